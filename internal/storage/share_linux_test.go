package storage

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
)

const alice, bob = 60002, 60003

// share links a key's data to a path, if the store allows it.
func share(t *testing.T, s *Store, key source.Key, to Recipient, path string) error {
	data, err := os.Open(s.path(key, sealedSuffix))
	check(t, err)
	defer data.Close()
	info, err := vfs.Describe(data)
	check(t, err)
	return s.Share(key, data, Version{info.Modified, info.Touched}, to, func() error { return os.Link(data.Name(), path) })
}

func TestKeysWithOneInodeHaveOneAudience(t *testing.T) {
	dir := t.TempDir()
	store := openStore(t, vfs.OS{}, dir)
	_, err := importFile(t, store, userFile(t, dir, small.data, 0o600))
	check(t, err)
	owner := Recipient{UID: os.Geteuid()}
	check(t, share(t, store, small.key, owner, filepath.Join(dir, "own")))
	wantError(t, share(t, store, small.gitKey(), Recipient{UID: alice}, filepath.Join(dir, "hers")), ErrShared)

	check(t, os.Remove(filepath.Join(dir, "own")))
	check(t, share(t, store, small.gitKey(), Recipient{UID: alice}, filepath.Join(dir, "hers")))
	wantError(t, share(t, store, small.key, Recipient{UID: bob}, filepath.Join(dir, "his")), ErrTaken)
	wantError(t, share(t, store, small.key, owner, filepath.Join(dir, "own")), ErrShared)
}

func TestAFileThatWasTouchedAfterItsHashGetsNoAudience(t *testing.T) {
	dir := t.TempDir()
	store := openStore(t, vfs.OS{}, dir)
	_, err := store.ImportStream(t.Context(), bytes.NewReader(small.data))
	check(t, err)
	own := filepath.Join(dir, "own")
	check(t, share(t, store, small.key, Recipient{UID: os.Geteuid()}, own))
	file, err := store.Open(t.Context(), small.key)
	check(t, err)
	defer file.Close()
	record, err := file.Seal(t.Context())
	check(t, err)
	vfstest.Forge(t, own)
	check(t, os.Remove(own))

	data, err := os.Open(file.Path())
	check(t, err)
	defer data.Close()
	wantError(t, store.Share(small.key, data, record.Version, Recipient{UID: alice}, func() error { return nil }), ErrShared)
}

func TestWithoutACLsOnlyTheOwnerLinksPrivateFiles(t *testing.T) {
	dir := t.TempDir()
	if err := unix.Mount("ramfs", dir, "ramfs", 0, ""); errors.Is(err, unix.EPERM) && os.Getenv("CI") != "true" {
		t.Skip("this test needs root, to mount a filesystem without ACLs")
	} else {
		check(t, err)
	}
	t.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) })
	store := openStore(t, vfs.OS{}, dir)
	_, err := store.ImportStream(t.Context(), bytes.NewReader(small.data))
	check(t, err)
	link := filepath.Join(dir, "link")
	wantError(t, share(t, store, small.key, Recipient{UID: alice, Private: true}, link), errors.ErrUnsupported)
	check(t, share(t, store, small.key, Recipient{UID: os.Geteuid(), Private: true}, link))
	if info, err := os.Stat(link); err != nil || info.Mode() != 0o400 {
		t.Errorf("the owner's link: %v, %v", info, err)
	}
}

func TestAHandleOnADeletedDeliveryCannotReachAKeptFile(t *testing.T) {
	dir := t.TempDir()
	store := openStore(t, vfs.OS{}, dir)
	_, err := store.ImportStream(t.Context(), bytes.NewReader(small.data))
	check(t, err)
	delivery := filepath.Join(dir, "delivery")
	check(t, share(t, store, small.key, Recipient{UID: os.Geteuid()}, delivery))
	check(t, os.Chmod(delivery, 0o600))
	handle, err := os.OpenFile(delivery, os.O_WRONLY, 0)
	check(t, err)
	defer handle.Close()
	check(t, errors.Join(handle.Chmod(0o444), os.Remove(delivery)))

	file, err := store.Open(t.Context(), small.key)
	check(t, err)
	defer file.Close()
	_, err = file.Isolate(t.Context())
	check(t, err)
	_, err = handle.WriteString("saved over")
	check(t, err)
	if kept, _ := os.ReadFile(file.Path()); !bytes.Equal(kept, small.data) {
		t.Error("the write reached the kept file")
	}
}

func TestVolumesShareOnlyWithEachOtherAndWithAPin(t *testing.T) {
	dir := t.TempDir()
	store := openStore(t, vfs.OS{}, dir)
	_, err := store.ImportStream(t.Context(), bytes.NewReader(small.data))
	check(t, err)
	volume, hers := Recipient{Hold: true, ReadOnlyMount: true}, filepath.Join(dir, "hers")
	check(t, share(t, store, small.key, Recipient{UID: alice}, hers))
	wantError(t, share(t, store, small.key, volume, filepath.Join(dir, "first")), ErrShared)

	check(t, os.Remove(hers))
	check(t, share(t, store, small.key, volume, filepath.Join(dir, "first")))
	wantError(t, share(t, store, small.key, Recipient{UID: alice}, hers), ErrShared)
	store.Protection = protectAll(Unshared)
	check(t, share(t, store, small.key, volume, filepath.Join(dir, "second")))
	if store.Overwritable(small.key) {
		t.Error("a pin would take a second copy for read-only mounts")
	}
}
