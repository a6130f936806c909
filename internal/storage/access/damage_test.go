package access_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/access"
)

var (
	public = source.Key{Kind: source.SHA256, Digest: manifest.Hash{3}, Size: 1}
	guest  = access.Subject{Name: owner, Credential: [16]byte{1}}
)

// reopen opens the ledger of a node that stores two files, and remembers listings.
func reopen(t *testing.T, data string) *access.Ledger {
	t.Helper()
	l, err := access.Open(access.Config{
		Data: data, Files: []source.Key{kept, public},
		Stored: func(source.Key) bool { return true }, Remembers: func() bool { return true },
	})
	must(t, err)
	return l
}

// turned returns a data folder in which a file has turned private and a caller has been refused, and a copy from before.
func turned(t *testing.T) (data, before string) {
	t.Helper()
	data, before = t.TempDir(), t.TempDir()
	l := open(t, data)
	l.MarkNew(kept)
	l.MarkNew(public)
	must(t, l.Grant(guest, access.Grant{Scope: owner, At: noon}))
	must(t, os.CopyFS(before, os.DirFS(data)))
	must(t, l.MarkPrivate([]source.Key{kept}, owner))
	must(t, l.Refuse(guest, noon.Add(time.Second), false))
	return data, before
}

func wantClosed(t *testing.T, what, data string) {
	t.Helper()
	for range 2 { // The first start must not hide the damage from the second.
		l := reopen(t, data)
		if !l.PrivateElsewhere(kept, thief) {
			t.Errorf("%s: the file is public", what)
		}
		if v := l.Standing(guest); granted(l, guest) || !v.Refused && (!v.At.IsZero() || !l.Doubted()) {
			t.Errorf("%s: the caller is let in", what)
		}
	}
}

func TestNoLostOrOldRecordOpensAnything(t *testing.T) {
	for _, name := range []string{"access", "marks"} {
		data, _ := turned(t)
		must(t, os.RemoveAll(filepath.Join(data, name)))
		wantClosed(t, name+" is lost", data)

		data, before := turned(t)
		must(t, os.RemoveAll(filepath.Join(data, name)))
		must(t, os.Rename(filepath.Join(before, name), filepath.Join(data, name)))
		wantClosed(t, name+" is old", data)
	}
	wantClosed(t, "all is lost", t.TempDir())
}

func TestNoDamageToTheLogOpensAnything(t *testing.T) {
	data, _ := turned(t)
	text, err := os.ReadFile(filepath.Join(data, "access"))
	must(t, err)
	for i := 0; i < len(text); i += 7 {
		flipped := bytes.Clone(text)
		flipped[i] ^= 1
		for what, damaged := range map[string][]byte{"flipped": flipped, "cut": text[:i]} {
			spoilt := t.TempDir()
			must(t, os.CopyFS(spoilt, os.DirFS(data)))
			must(t, os.WriteFile(filepath.Join(spoilt, "access"), damaged, 0o600))
			wantClosed(t, what, spoilt)
		}
	}
}

func TestASoundLedgerIsBelieved(t *testing.T) {
	data, before := turned(t)
	for range 2 {
		if l := reopen(t, data); l.Doubted() || len(l.Owners(public)) > 0 || l.PrivateElsewhere(kept, owner) {
			t.Errorf("doubted: %v; the owners are %x and %x", l.Doubted(), l.Owners(public), l.Owners(kept))
		}
		if l := reopen(t, before); !granted(l, guest) {
			t.Errorf("the grant has become %+v", l.Standing(guest))
		}
	}
}

func TestWhatTheLogCouldNotTakeStaysClosed(t *testing.T) {
	_, data := turned(t)
	l, log := reopen(t, data), filepath.Join(data, "access")
	must(t, os.Rename(log, log+".aside"))
	must(t, os.Mkdir(log, 0o700))
	if err := l.MarkPrivate([]source.Key{kept}, owner); err == nil || errors.Is(err, access.ErrExposed) {
		t.Errorf("the mark ended with %v", err)
	}
	_ = l.Refuse(guest, noon.Add(time.Second), false)
	must(t, os.Remove(log))
	must(t, os.Rename(log+".aside", log))
	wantClosed(t, "unwritten", data)
}

func TestAFileThatTurnsPrivateLeavesTheMarkOfItsPack(t *testing.T) {
	pack := source.Key{Kind: source.Pack, Digest: manifest.Hash{9}, Size: 99}
	openPacked := func(data string) *access.Ledger {
		l, err := access.Open(access.Config{
			Data: data, Files: []source.Key{kept, public}, Stored: func(source.Key) bool { return true }, Remembers: func() bool { return true },
			PacksOf: func(key source.Key) []source.Key { return map[bool][]source.Key{true: {pack}}[key != pack] },
		})
		must(t, err)
		return l
	}
	for _, lost := range []string{"nothing", "access", "marks"} {
		data := t.TempDir()
		open(t, data).MarkPacked(pack, []source.Key{kept, public})
		l := openPacked(data)
		if owners := l.PackOwners([]source.Key{kept, public}); len(owners) > 0 {
			t.Fatalf("the files of a public pack have the owners %x", owners)
		}
		must(t, l.MarkPrivate([]source.Key{kept}, owner))
		must(t, os.RemoveAll(filepath.Join(data, lost)))
		l = openPacked(data)
		if !l.PrivateElsewhere(kept, thief) || l.PrivateElsewhere(public, thief) != (lost == "marks") || len(l.PackOwners([]source.Key{public, kept})) == 0 {
			t.Errorf("with %s lost, the files have the owners %x and %x", lost, l.Owners(kept), l.Owners(public))
		}
	}
}
