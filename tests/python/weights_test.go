package python

import (
	"bytes"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
)

// repository returns a repository with the files of a folder.
func repository(t *testing.T, name, folder string) hub.Repo {
	repo := hub.Repo{Name: name}
	err := fs.WalkDir(os.DirFS(folder), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(filepath.Join(folder, path))
		repo.Files = append(repo.Files, hub.File{Path: path, Size: int64(len(data)), Data: bytes.NewReader(data)})
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return repo
}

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
		repos = append(repos, repository(t, "odd/"+name.Name(), filepath.Join(folder, name.Name())))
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
