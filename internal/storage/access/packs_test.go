package access_test

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
)

var (
	firstPack  = source.Key{Kind: source.Pack, Digest: manifest.Hash{8}, Size: 99}
	secondPack = source.Key{Kind: source.Pack, Digest: manifest.Hash{9}, Size: 99}
)

// openOn opens the ledger of a node that stores some files, which have rows in some packs. Any other file may yet turn up.
func openOn(t *testing.T, disk *vfstest.FS, files []source.Key, packs ...source.Key) *access.Ledger {
	t.Helper()
	_ = disk.Mkdir("/data", 0o700) // It may be there.
	_ = disk.Mkdir("/data/marks", 0o700)
	must(t, errors.Join(disk.SyncDir("/"), disk.SyncDir("/data")))
	l, err := access.Open(access.Config{
		Data: "/data", FS: disk, Files: files, Stored: func(source.Key) bool { return true }, Remembers: func() bool { return false },
		PacksOf: func(key source.Key) []source.Key { return map[bool][]source.Key{true: packs}[key.Kind != source.Pack] },
	})
	must(t, err)
	return l
}

// refuse fails the writes of the log, and perhaps the making of marks.
func refuse(disk *vfstest.FS, marksToo bool) {
	disk.SetHook(func(op vfstest.Op) error {
		if op.Verb == "WriteAt" || marksToo && strings.Contains(op.Name, "/marks/") && (op.Verb == "Open" || op.Verb == "Link") {
			return syscall.ENOSPC
		}
		return nil
	})
}

func TestNoByteMayBeStoredUntilItsOwnerIs(t *testing.T) {
	files := []source.Key{kept}
	for _, marksFail := range []bool{false, true} {
		disk := vfstest.New()
		l := openOn(t, disk, nil)
		must(t, l.MarkPrivate(files, thief)) // Anyone can list a digest.
		refuse(disk, marksFail)
		for range 2 {
			if err := l.MarkPrivate(files, owner); errors.Is(err, access.ErrExposed) != marksFail {
				t.Fatalf("with marks failing %v, a new owner gives %v", marksFail, err)
			}
		}
		l.Unmark(kept) // A first download has come to nothing.
		for seed := range uint64(8) {
			if !marksFail && !openOn(t, disk.Crash(seed), files).PrivateElsewhere(kept, thief) {
				t.Fatal("a restart gives the file to its first owner alone")
			}
		}
		disk.SetHook(nil)
		must(t, l.MarkPrivate(files, owner))
	}
}

func TestAFileThatTurnsPrivateReliesOnTheMarkOfNoPack(t *testing.T) {
	files, disk := []source.Key{kept}, vfstest.New()
	l := openOn(t, disk, nil, firstPack, secondPack)
	must(t, errors.Join(l.MarkMoving(firstPack, files), l.MarkMoving(secondPack, files)))
	refuse(disk, true)
	_ = l.MarkPrivate(files, owner)
	for _, pack := range []source.Key{firstPack, secondPack} {
		if !openOn(t, disk.Crash(1), files, pack).PrivateElsewhere(kept, thief) {
			t.Errorf("it is public in %v", pack)
		}
	}
}

func TestFilesMoveToAnotherPackOnlyWithTheirMarks(t *testing.T) {
	files, disk := []source.Key{kept}, vfstest.New()
	l := openOn(t, disk, nil)
	if refuse(disk, true); l.MarkMoving(firstPack, files) == nil {
		t.Error("they may move without a mark")
	}
	disk.SetHook(nil)
	must(t, l.MarkMoving(firstPack, files))
	for seed := range uint64(8) {
		if owners := openOn(t, disk.Crash(seed), files, firstPack).Owners(kept); owners != nil {
			t.Fatalf("a power cut gives them the owners %x", owners)
		}
	}
}

func TestTheFilesOfAPackThatIsReadLateHaveTheirOwners(t *testing.T) {
	disk := vfstest.New()
	l := openOn(t, disk, nil)
	must(t, l.MarkPrivate([]source.Key{kept}, owner))
	l.MarkPacked(firstPack, []source.Key{public})
	l = openOn(t, disk.Kill(), nil)
	must(t, errors.Join(l.MarkFound(firstPack, []source.Key{public}), l.MarkFound(secondPack, []source.Key{kept, evicted})))
	for key, want := range map[source.Key][]access.Owner{public: nil, kept: {owner}, evicted: {access.Unknown}} {
		if got := l.Owners(key); !slices.Equal(got, want) {
			t.Errorf("%v has the owners %x, want %x", key, got, want)
		}
	}
}
