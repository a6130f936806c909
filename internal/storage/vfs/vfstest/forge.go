package vfstest

import (
	"errors"
	"os"
	"testing"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Forge changes the first byte of a real file and puts its mode and modification time back, as its owner can. Only the
// change time shows it, so Forge goes on until the filesystem's clock has moved.
func Forge(t testing.TB, path string) {
	t.Helper()
	before, err := os.Stat(path)
	if err != nil {
		t.Fatal(err)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	content[0]++
	for now := before; err == nil && vfs.ChangeTime(now).Equal(vfs.ChangeTime(before)); {
		err = errors.Join(os.Chmod(path, 0o600), os.WriteFile(path, content, 0), os.Chmod(path, before.Mode()),
			os.Chtimes(path, before.ModTime(), before.ModTime()))
		if err == nil {
			now, err = os.Stat(path)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
}
