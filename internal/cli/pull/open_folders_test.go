package pull

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAnIdleFolderIsUsedAgainUnlessItHasBeenReplaced(t *testing.T) {
	dir, folders := t.TempDir(), newOpenFolders(making)
	defer folders.close()
	open := func() (root *os.Root) {
		if err := folders.use(dir, "a/b", func(f parent) error {
			root = f.root
			return f.root.WriteFile("file", nil, 0o600)
		}); err != nil {
			t.Fatal(err)
		}
		return root
	}
	if first := open(); open() != first {
		t.Error("the folder was opened twice")
	}
	if err := os.Rename(filepath.Join(dir, "a"), filepath.Join(dir, "moved")); err != nil {
		t.Fatal(err)
	}
	open()
	if _, err := os.Stat(filepath.Join(dir, "a/b/file")); err != nil {
		t.Error(err)
	}
}
