//go:build audit

package audit

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// pull is one run of `kettle pull`, and what was seen at its final paths.
type pull struct {
	*exec.Cmd
	dir          string
	out, said    bytes.Buffer
	began, ended time.Time
	done         chan struct{}
	wrong        []string
}

// pull starts to pull the repository on each node.
func (s *site) pull(nodes ...*node) []*pull { return s.pullWith(nodes, repo) }

func (s *site) pullWith(nodes []*node, args ...string) (pulls []*pull) {
	if !slices.Contains(args, "--timeout") {
		args = append(args, "--timeout", "90s")
	}
	for _, n := range nodes {
		dir, err := os.MkdirTemp(s.dir, filepath.Base(n.data)+"-pull")
		s.must(err)
		p := &pull{dir: dir, began: time.Now(), done: make(chan struct{})}
		p.Cmd = s.command(append([]string{"pull", "--data", n.data, "--to", dir, "--json"}, args...)...)
		p.Stdout, p.Stderr = &p.out, &p.said
		s.must(p.Start())
		s.Cleanup(func() { _ = p.Process.Kill(); <-p.done })
		go p.watch(s.files)
		pulls = append(pulls, p)
	}
	return pulls
}

// watch reads each final path as soon as it appears, until the pull has ended.
func (p *pull) watch(files release) {
	defer close(p.done)
	exited, seen := make(chan struct{}), map[string]bool{}
	go func() { _ = p.Wait(); p.ended = time.Now(); close(exited) }()
	for running := true; running; {
		select {
		case <-exited:
			running = false
		case <-time.After(5 * time.Millisecond):
		}
		for name, want := range files {
			if seen[name] {
				continue
			}
			got, err := os.ReadFile(filepath.Join(p.dir, name))
			if seen[name] = err == nil; seen[name] && !bytes.Equal(got, want) {
				p.wrong = append(p.wrong, name)
			}
		}
	}
	_ = os.WriteFile(p.dir+".log", append(p.out.Bytes(), p.said.Bytes()...), 0o600)
}

// end waits for pulls, and holds them to their exit code and to promise 5.
func (s *site) end(code int, pulls []*pull) {
	s.Helper()
	for _, p := range pulls {
		<-p.done
		if len(p.wrong) > 0 {
			s.Errorf("WRONG OR PARTIAL FILE in %s: %v", p.dir, p.wrong)
		}
		if got := p.ProcessState.ExitCode(); got != code || (code > 0 && p.said.Len() == 0) {
			said := p.said.String()
			s.Errorf("%s: exit %d, want %d: %s", filepath.Base(p.dir), got, code, said[max(0, len(said)-400):])
		}
	}
}

// succeed holds pulls to promises 1 and 2, and logs the worst wait.
func (s *site) succeed(pulls []*pull) {
	s.Helper()
	s.end(0, pulls)
	var worst time.Duration
	for _, p := range pulls {
		worst = max(worst, p.ended.Sub(p.began))
		if entries := p.delivered(); p.ProcessState.Success() && len(entries) != len(s.files) {
			s.Errorf("%s holds %v", p.dir, entries)
		}
		for line := range strings.Lines(p.out.String()) {
			var event struct{ Event, Path, ID string }
			if json.Unmarshal([]byte(line), &event) == nil && event.Event == "file" {
				s.identify(event.Path, event.ID, p.dir)
			}
		}
	}
	size := float64(s.files.size())
	s.Logf("worst wait %.1f s, origin %.2f times", worst.Seconds(), float64(s.bytes(""))/size)
}

// delivered lists the pull's folder, without a .cache that has only the record of a pull.
func (p *pull) delivered() []os.DirEntry {
	entries, _ := os.ReadDir(p.dir)
	count := func(pattern string) int {
		found, _ := filepath.Glob(filepath.Join(p.dir, pattern))
		return len(found)
	}
	onlyRecord := count(".cache/*") == 1 && count(".cache/*/*") == 1 && count(".cache/huggingface/.kettle-pull-*") == 1
	return slices.DeleteFunc(entries, func(e os.DirEntry) bool { return e.Name() == ".cache" && onlyRecord })
}

// identify compares a reported identifier with what `kettle hash` first gave for that path.
func (s *site) identify(name, id, dir string) {
	if s.ids[name] == "" {
		out, _ := s.command("hash", filepath.Join(dir, name)).Output()
		s.ids[name] = strings.TrimSpace(string(out))
	}
	if id != s.ids[name] {
		s.Errorf("%s has two identifiers: %s and %s", name, id, s.ids[name])
	}
}

// bound holds the hub's count of every file to a multiple of its size.
func (s *site) bound(times float64) {
	s.Helper()
	for name := range s.files {
		s.boundFile(name, times)
	}
}

func (s *site) boundFile(name string, times float64) {
	s.Helper()
	sent, size := s.bytes(name), len(s.files[name])
	// A piece that is not yet saved dies with its fetcher, and no peer ever held it. A copy that reached a seal always
	// counts. Larger files must absorb the loss within the bound.
	if size <= 256*kib {
		s.mu.Lock()
		sent -= s.orphaned[name]
		s.mu.Unlock()
		if s.unsealed[name] > 0 {
			sealed := 0
			for _, bytes := range s.seals(name) {
				sealed += bytes
			}
			sent = min(sent, max(sealed, s.bytes(name)-s.unsealed[name]))
		}
	}
	if ratio := float64(sent) / float64(size); ratio > times {
		s.Errorf("the origin sent %s %.2f times, over %.2f", name, ratio, times)
	}
}

// finish is succeed and the plain bound of promise 3.
func (s *site) finish(pulls []*pull) {
	s.Helper()
	s.succeed(pulls)
	s.bound(1.3)
}

// say checks that every pull, which has ended, told its user something.
func (s *site) say(pulls []*pull, text string) {
	s.Helper()
	for _, p := range pulls {
		if !strings.Contains(p.said.String()+p.out.String(), text) {
			s.Errorf("%s never said %q: %s", p.dir, text, &p.said)
		}
	}
}
