//go:build audit

package audit

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

const strickenSize = 96 * mib

// An intrusion spoils the start of a file that is arriving, once. What it leaves
// open stays so until the pull has ended.
type intrusion func(s *site, path string) (left *os.File, err error)

var intrusions = map[string]intrusion{
	"closes": func(_ *site, path string) (*os.File, error) {
		f, err := scribble(path)
		if err == nil {
			err = f.Close()
		}
		return nil, err
	},
	"stays": func(_ *site, path string) (*os.File, error) { return scribble(path) },
	"maps": func(s *site, path string) (*os.File, error) {
		f, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return nil, err
		}
		defer f.Close()
		page, err := syscall.Mmap(int(f.Fd()), 0, 4*kib, syscall.PROT_WRITE|syscall.PROT_READ, syscall.MAP_SHARED)
		if err == nil {
			copy(page[1000:], "intruder")
			s.Cleanup(func() { _ = syscall.Munmap(page) })
		}
		return nil, err
	},
	// These never open the file.
	"regrows": func(_ *site, path string) (*os.File, error) {
		return nil, errors.Join(os.Truncate(path, 1000), os.Truncate(path, strickenSize))
	},
	"truncates": func(_ *site, path string) (*os.File, error) { return nil, os.Truncate(path, 1000) },
}

func scribble(path string) (*os.File, error) {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err == nil {
		_, err = f.WriteAt([]byte("intruder"), 1000)
	}
	return f, err
}

// At full speed a node is nearly always in a write of its own, which hides a stranger's change time.
func TestAStrangerWritesIntoADownload(t *testing.T) {
	t.Parallel()
	const size, rounds = strickenSize, 8
	files := newRelease(rand.New(rand.NewPCG(*seed, 0)), map[string]int{"big.bin": size})
	for how, intrude := range intrusions {
		for _, from := range []string{"origin", "peer"} {
			t.Run(how+"-"+from, func(t *testing.T) {
				t.Parallel()
				s := plan(t, "main", map[string]int{"origin": 1, "peer": 2}[from], files)
				s.rate, s.env = 1<<40, []string{"GOMAXPROCS=8"}
				s.boot()
				victim, struck := s.nodes[len(s.nodes)-1], 0
				each(s.except(victim), (*node).add)
				for range rounds {
					pulls := s.pull(victim)
					if part := victim.arriving(size/4+s.rng.Int64N(size/2), pulls[0]); part != "" {
						left, err := intrude(s, part)
						if err == nil {
							struck++
						}
						s.Cleanup(func() { _ = left.Close() })
					}
					s.succeed(pulls)
					victim.wipe()
					s.must(os.RemoveAll(pulls[0].dir))
					victim.boot()
					s.await("it is back", func() bool { return victim.status().Members == len(s.nodes) })
					time.Sleep(time.Second)
				}
				if struck == 0 {
					t.Error("every download was over before it could be struck")
				}
			})
		}
	}
}

// arriving returns the node's partial file once so many bytes are in it, or "" if the pull ends first.
func (n *node) arriving(bytes int64, p *pull) string {
	for {
		parts, _ := filepath.Glob(filepath.Join(n.data, "store", "content", "*.part"))
		var info syscall.Stat_t
		if len(parts) > 0 && syscall.Stat(parts[0], &info) == nil && info.Blocks*512 >= bytes {
			return parts[0]
		}
		select {
		case <-p.done:
			return ""
		case <-time.After(200 * time.Microsecond):
		}
	}
}
