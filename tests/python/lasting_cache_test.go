package python

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// movedBranch is a site whose model has had two commits, and a cache that no job knows of.
type movedBranch struct {
	site
	me                cluster.User
	cache, old, later string
}

func newMovedBranch(t *testing.T) movedBranch {
	s := newSite(t, 2)
	m := movedBranch{site: s, me: s.on(0), cache: s.TempDir()}
	m.old = filepath.Base(m.me.Run(0, "kettle", "pull", "org/model").Stdout)
	_, err := s.Hub.Commit("org/model", hub.DefaultBranch, []hub.File{{Path: "more.json", Size: 9}, {Path: "model.safetensors", Size: 9}})
	s.Must(err)
	s.Await("the site has the later commit", func() bool {
		m.later = filepath.Base(m.me.Run(0, "kettle", "pull", "org/model").Stdout)
		return m.later != m.old
	})
	return m
}

// job reads the model into the cache, and returns what main then means there.
func (m movedBranch) job(target, held string, pythonFlags ...string) string {
	script, err := filepath.Abs("lasting_cache.py")
	m.Must(err)
	command := append([]string{"run", target, "--", m.python}, pythonFlags...)
	m.me.Run(0, "kettle", append(command, script, m.cache, held)...)
	ref, _ := os.ReadFile(m.ref())
	return string(ref)
}

func (m movedBranch) ref() string {
	return filepath.Join(m.cache, "models--org--model", "refs", "main")
}

func TestAJobLeavesNoOldCommitAsMainInACacheThatItsCodeNames(t *testing.T) {
	m := newMovedBranch(t)
	if ref := m.job("org/model@"+m.old, m.old); ref != "" {
		t.Errorf("in an empty cache, main now means %s", ref)
	}
	m.me.Run(0, "kettle", "pull", "org/model", "--cache-dir", m.cache)
	if ref := m.job("org/model@"+m.old, m.old); ref != m.later {
		t.Errorf("main has gone from %s to %s", m.later, ref)
	}
}

func TestAJobOfMainMovesOnlyARefThatIsOlderThanItsAnswer(t *testing.T) {
	m := newMovedBranch(t)
	if ref := m.job("org/model", m.later); ref != m.later {
		t.Errorf("in an empty cache, main means %q", ref)
	}
	for age, want := range map[time.Duration]string{time.Hour: m.later, -time.Hour: m.old} {
		m.Must(errors.Join(os.WriteFile(m.ref(), []byte(m.old), 0o644), os.Chtimes(m.ref(), time.Time{}, time.Now().Add(-age))))
		if ref := m.job("org/model", m.later); ref != want {
			t.Errorf("a ref that was %v old means %s, not %s", age, ref, want)
		}
	}
}

func TestAnOfflineJobGetsNoOlderCommitFromAFolderThatItsCodeNames(t *testing.T) {
	m := newMovedBranch(t)
	local := m.TempDir()
	m.me.Run(0, "kettle", "pull", "org/model@"+m.old, "--to", local)
	m.me.Run(0, "kettle", "pull", "org/model@"+m.old, "--cache-dir", m.cache)
	m.Must(os.MkdirAll(filepath.Dir(m.ref()), 0o755))
	m.Must(errors.Join(os.WriteFile(m.ref(), []byte(m.old), 0o644), os.Chtimes(m.ref(), time.Time{}, time.Now().Add(-time.Hour))))
	script, err := filepath.Abs("offline_job.py")
	m.Must(err)
	job := func(outcome string) {
		m.me.Run(0, "kettle", "run", "org/model", "--", m.python, script, m.cache, local, outcome)
	}
	job("refused")
	const read = "import sys, huggingface_hub as hub; hub.snapshot_download(sys.argv[1], local_dir=sys.argv[2], local_files_only=True)"
	partialJobs := func(code int, hows ...string) {
		t.Helper()
		for _, how := range hows {
			flag, name, _ := strings.Cut(how, " ")
			said := m.me.Run(code, "kettle", "run", flag, "org/model", "--", m.python, "-c", read, name, local).Stderr
			if code != 0 && !strings.Contains(said, "not the file") {
				t.Errorf("a job with %s that asks for %s says %s", flag, name, said)
			}
		}
	}
	const streamed, filtered = "--stream org/model", "--include=*.json org/model"
	partialJobs(1, "--include=* Org/Model", streamed)
	m.me.Run(0, "kettle", "pull", "org/model@"+m.later, "--to", local)
	m.me.Run(0, "kettle", "pull", "org/model@"+m.later, "--cache-dir", m.cache)
	job("held")

	// These jobs do not hold the weights, and go by their digests.
	weights := filepath.Join(local, "model.safetensors")
	m.Must(os.WriteFile(filepath.Join(local, "mine.safetensors"), []byte("an adapter"), 0o644))
	partialJobs(0, streamed, filtered)
	m.Must(os.Remove(weights))
	partialJobs(1, streamed) // The user's own file would take their place.
	m.Must(os.WriteFile(weights, []byte("123456789"), 0o644))
	notes := filepath.Join(local, ".cache", "huggingface", "download") // The hub's client leaves these, and other writers do not remove them.
	m.Must(errors.Join(os.MkdirAll(notes, 0o755), os.WriteFile(filepath.Join(notes, "model.safetensors.metadata"), []byte(m.later+"\netag\n9e9\n"), 0o644)))
	partialJobs(1, streamed, filtered)
}

func TestAJobsPythonKeepsItsPathAndItsSitecustomize(t *testing.T) {
	s := newSite(t, 1)
	s.Must(os.WriteFile(filepath.Join(s.installed, "sitecustomize.py"), []byte("print('ran')\nMINE = 1\n"), 0o644))
	me := s.on(0)
	python := []string{s.python, "-c", "import sitecustomize, sys; print(sitecustomize.MINE, sys.path)"}
	nested := append([]string{"run", "org/model", "--", "kettle", "run", "org/model", "--"}, python...)
	if got, want := me.Run(0, "kettle", nested...).Stdout, me.Run(0, python[0], python[1:]...).Stdout; got != want {
		t.Errorf("in a job it prints %q, and otherwise %q", got, want)
	}
}

func TestAnIsolatedPythonLeavesNoOldCommitAsMain(t *testing.T) {
	m := newMovedBranch(t)
	var bug error
	if m.job("org/model@"+m.old, m.old, "-I") == m.old {
		bug = errors.New("main means the job's commit")
	}
	knownissue.Expect(t, bug)
}

// A module that the hook imported would take the place of the job's own module of that name, such as an operator.py.
func TestTheHookImportsNothingIntoAJob(t *testing.T) {
	s := newSite(t, 2)
	me := s.on(0)
	const script = `import sys; print(sorted(set(sys.modules) - {"sitecustomize"}))`
	plain := me.Run(0, s.python, "-c", script).Stdout
	if job := me.Run(0, "kettle", "run", "org/model", "--", s.python, "-c", script).Stdout; job != plain {
		t.Errorf("a job starts with %s, and not with %s", job, plain)
	}
}
