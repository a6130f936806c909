package python

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
)

// oddLayouts writes the table of layouts.py into a folder, and returns that with a repository for each row.
func oddLayouts(t *testing.T) (folder string, repos []hub.Repo) {
	folder = t.TempDir()
	save := exec.CommandContext(t.Context(), hubPython(t), "-B", "layouts.py", "save", folder)
	save.Env, save.Stderr = append(os.Environ(), "PYTHONPATH=../../python"), t.Output()
	if err := save.Run(); err != nil {
		t.Fatal(err)
	}
	names, err := os.ReadDir(folder)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range names {
		repo, err := hub.ReadRepo("odd/"+name.Name(), os.DirFS(filepath.Join(folder, name.Name())))
		if err != nil {
			t.Fatal(err)
		}
		repos = append(repos, repo)
	}
	return folder, repos
}

func TestEachOddLayoutGivesItsModelOrAnError(t *testing.T) {
	_, repos := oddLayouts(t)
	s := newSite(t, 1, repos...)
	s.on(0).Run(0, s.python, "-W", "error", s.script("layouts.py"), "check")
}

func TestAStateDictIsFilledOrTheCallFails(t *testing.T) {
	s := newSite(t, 2)
	s.on(0).Run(0, s.python, "-W", "error", s.script("copies.py"))
}

func TestAJobKeepsTheTagAndTheFilesThatItWasGiven(t *testing.T) {
	s := newSite(t, 2)
	s.on(0).Run(0, s.python, "-W", "error", s.script("jobs.py"))
}
