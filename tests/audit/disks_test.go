//go:build audit

package audit

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// damages change a file behind its node's back.
var damages = map[string]func(s *site, path string, info fs.FileInfo){
	"rot": func(s *site, path string, info fs.FileInfo) {
		s.must(os.Chmod(path, 0o600))
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		s.must(err)
		_, err = f.WriteAt([]byte("rotten"), 1000)
		s.must(err)
		s.must(f.Close())
		s.must(os.Chmod(path, info.Mode()))
		s.must(os.Chtimes(path, time.Time{}, info.ModTime()))
	},
	"truncated": func(s *site, path string, info fs.FileInfo) {
		s.must(os.Chmod(path, 0o600))
		s.must(os.Truncate(path, info.Size()-500*kib))
	},
	"removed": func(s *site, path string, _ fs.FileInfo) { s.must(os.Remove(path)) },
}

// damage applies one of damages to every large file in a node's data folder.
func (n *node) damage(how string) {
	found := false
	n.site.must(filepath.Walk(n.data, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Size() > 2*mib {
			damages[how](n.site, path, info)
			found = true
		}
		return nil
	}))
	if !found {
		n.site.Fatal("nothing to damage")
	}
}

// A hard-linked delivery is the same file, so this covers a user's edit too.
func TestTheOnlyCopyIsDamaged(t *testing.T) {
	t.Parallel()
	for how := range damages {
		for _, daemon := range []string{"up", "stopped", "killed"} {
			for _, asker := range []string{"itself", "peers"} {
				t.Run(how+"-"+daemon+"-"+asker, func(t *testing.T) {
					s := start(t, 3)
					holder := s.nodes[2]
					s.finish(s.pull(holder))
					map[string]func(){"up": func() {}, "stopped": holder.stop, "killed": holder.kill}[daemon]()
					if holder.damage(how); daemon != "up" {
						holder.boot()
					}
					s.succeed(s.pull(map[string][]*node{"itself": {holder}, "peers": s.except(holder)}[asker]...))
					s.bound(map[string]float64{"rot": 1.3, "truncated": 1.3, "removed": 2.05}[how])
				})
			}
		}
	}
}

func TestACopyIsDamagedInMidPull(t *testing.T) {
	t.Parallel()
	for how := range damages {
		t.Run(how, func(t *testing.T) {
			s := start(t, 3)
			pulls := s.pullWith(s.nodes, repo, "--include", "big.bin")
			s.reach(0.4)
			s.nodes[0].damage(how)
			s.end(0, pulls)
			s.finish(s.pull(s.nodes...))
		})
	}
}
