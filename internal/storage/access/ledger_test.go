package access_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/access"
)

var (
	kept    = source.Key{Kind: source.SHA256, Digest: manifest.Hash{1}, Size: 1}
	evicted = source.Key{Kind: source.SHA256, Digest: manifest.Hash{2}, Size: 1}
	owner   = access.OwnerOf("org/private")
	noon    = time.Date(2027, 1, 1, 12, 0, 0, 1, time.UTC)
	thief   = access.OwnerOf("thief/bait")
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, data string) *access.Ledger {
	t.Helper()
	l, err := access.Open(access.Config{
		Data: data, Stored: func(key source.Key) bool { return key != evicted }, Remembers: func() bool { return false },
	})
	must(t, err)
	return l
}

func TestFactsSurviveRestartsAndATornWrite(t *testing.T) {
	data := t.TempDir()
	refused := access.Caller{Repo: owner, Credential: [16]byte{1}}
	readmitted := access.Caller{Repo: owner}
	l := open(t, data)
	must(t, l.Record(noon, map[access.Caller]bool{refused: true}))
	for range 10 { // enough for the file to be compacted
		must(t, l.Record(noon, map[access.Caller]bool{readmitted: true}))
		must(t, l.Record(noon.Add(-time.Hour), map[access.Caller]bool{readmitted: false}))
	}
	path := filepath.Join(data, "access")
	text, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, append(text, "\nprivate 00"...), 0o600))
	must(t, l.MarkPrivate([]source.Key{kept, evicted}, owner))

	for range 2 {
		l = open(t, data)
		if v := l.Verdict(refused); !v.Refused || !v.At.Equal(noon) || l.Verdict(readmitted).Refused {
			t.Error("the hub's last answers were lost")
		}
		if !l.PrivateElsewhere(kept, thief) || l.PrivateElsewhere(kept, owner) || l.PrivateElsewhere(evicted, thief) {
			t.Errorf("the owners are %x and %x", l.Owners(kept), l.Owners(evicted))
		}
	}
}

func TestAFloodOfRefusalsIsBoundedAndReopensNothing(t *testing.T) {
	data := t.TempDir()
	l := open(t, data)
	guarding, heard := access.Caller{Repo: owner}, access.Caller{Repo: thief}
	must(t, l.Record(noon, map[access.Caller]bool{guarding: true, heard: true}, guarding))
	for round := range byte(100) {
		junk := map[access.Caller]bool{}
		for i := range 1000 {
			junk[access.Caller{Repo: owner, Credential: [16]byte{1, round, byte(i), byte(i >> 8)}}] = true
		}
		must(t, l.Record(noon.Add(time.Duration(round)*time.Second), junk))
	}
	info, err := os.Stat(filepath.Join(data, "access"))
	must(t, err)
	l = open(t, data)
	if info.Size() > 4<<20 || !l.Verdict(guarding).Refused || l.Verdict(heard).Refused {
		t.Errorf("the file has %d bytes, with %+v and %+v", info.Size(), l.Verdict(guarding), l.Verdict(heard))
	}
}

func TestBeingFirstToClaimAFileIsNotOwningIt(t *testing.T) {
	l := open(t, t.TempDir())
	must(t, l.MarkPrivate([]source.Key{kept}, thief, access.OwnerOf("thief/second"), owner))
	if !l.PrivateElsewhere(kept, thief) {
		t.Error("the thief needs no proof")
	}
}

func TestAFailedWriteIsRepeated(t *testing.T) {
	data := filepath.Join(t.TempDir(), "absent")
	l := open(t, data)
	for range 2 {
		if l.MarkPrivate([]source.Key{kept}, owner) == nil {
			t.Fatal("a fact that is not on the disk was reported as saved")
		}
	}
	must(t, os.Mkdir(data, 0o700))
	must(t, l.MarkPrivate([]source.Key{kept}, owner))
	if !open(t, data).PrivateElsewhere(kept, thief) {
		t.Error("the fact was never written")
	}
}
