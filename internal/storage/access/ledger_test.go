package access_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/access"
)

var (
	kept    = source.Key{Kind: source.SHA256, Digest: manifest.Hash{1}, Size: 1}
	evicted = source.Key{Kind: source.SHA256, Digest: manifest.Hash{2}, Size: 1}
	owner   = source.OwnerOf("org/private")
	noon    = time.Date(2020, 1, 1, 12, 0, 0, 1, time.UTC)
	thief   = source.OwnerOf("thief/bait")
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
	refused := access.Subject{Name: owner, Credential: [16]byte{1}}
	readmitted := access.Subject{Name: owner}
	l := open(t, data)
	must(t, l.Refuse(refused, noon, false))
	for range 10 { // enough for the file to be compacted
		must(t, l.Refuse(readmitted, noon, false))
		must(t, l.Allow(readmitted, noon.Add(time.Second)))
	}
	path := filepath.Join(data, "access")
	text, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, append(text, "\n00000000 private 00"...), 0o600))
	l = open(t, data)
	must(t, l.MarkPrivate([]source.Key{kept, evicted}, owner))

	for range 2 {
		l = open(t, data)
		if v := l.Standing(refused); !v.Refused || !v.At.Equal(noon) || l.Standing(readmitted).Refused {
			t.Error("the hub's last answers were lost")
		}
		if !l.PrivateElsewhere(kept, thief) || l.PrivateElsewhere(kept, owner) || l.PrivateElsewhere(evicted, thief) {
			t.Errorf("the owners are %x and %x", l.Owners(kept), l.Owners(evicted))
		}
	}
}

func granted(l *access.Ledger, caller access.Subject) bool {
	at, _ := l.Standing(caller).Granted(owner)
	return !at.IsZero()
}

func TestWhatEndsAGrant(t *testing.T) {
	elsewhere, later := access.Subject{Name: thief, Credential: guest.Credential}, noon.Add(time.Minute)
	yes := func(l *access.Ledger, at time.Time) error { return l.Grant(guest, access.Grant{Scope: owner, At: at}) }
	for name, c := range map[string]struct {
		then  func(*access.Ledger) error
		lasts bool
	}{
		"a refusal": {then: func(l *access.Ledger) error { return l.Refuse(guest, later, false) }},
		"a refusal after the clock was set back": {
			then: func(l *access.Ledger) error { return l.Refuse(guest, noon.Add(-time.Hour), false) },
		},
		"an invalid token": {
			then: func(l *access.Ledger) error {
				return l.Refuse(access.Subject{Credential: guest.Credential}, later, false)
			},
		},
		"a refusal that an earlier yes follows": {
			then: func(l *access.Ledger) error {
				return errors.Join(l.Refuse(guest, later, false), yes(l, noon.Add(time.Second)))
			},
		},
		"not one that a later yes follows": {
			then: func(l *access.Ledger) error {
				return errors.Join(l.Refuse(guest, later, false), yes(l, later.Add(time.Second)))
			},
			lasts: true,
		},
		"not a refusal of another name": {then: func(l *access.Ledger) error { return l.Refuse(elsewhere, later, false) }, lasts: true},
	} {
		data := t.TempDir()
		l := open(t, data)
		must(t, errors.Join(yes(l, noon), c.then(l)))
		if granted(l, guest) != c.lasts || granted(open(t, data), guest) != c.lasts {
			t.Errorf("%s: the caller's standing is %+v", name, l.Standing(guest))
		}
	}
}

func TestAGrantIsOfOneHub(t *testing.T) {
	data := t.TempDir()
	at := func(hub string) *access.Ledger {
		l, err := access.Open(access.Config{Data: data, Hub: hub, Remembers: func() bool { return false }})
		must(t, err)
		return l
	}
	must(t, at("one").Grant(guest, access.Grant{Scope: owner, At: noon}))
	if !granted(at("one"), guest) || granted(at("another"), guest) {
		t.Error("the grant does not follow its hub")
	}
}

func TestAFileThatIsClosedAgainBelongsToAnyoneNoLonger(t *testing.T) {
	data, keys := t.TempDir(), []source.Key{kept}
	l := open(t, data)
	must(t, errors.Join(l.MarkPrivate(keys, owner), l.Belong(keys, access.Anyone)))
	if l = open(t, data); l.PrivateElsewhere(kept, thief) {
		t.Error("a file that a public source has served is private")
	}
	must(t, l.Close(keys, owner))
	if !open(t, data).PrivateElsewhere(kept, thief) {
		t.Error("the file is still public")
	}
}

func TestAListOfOwnersThatLeavesOutSomeSaysSo(t *testing.T) {
	for count, unknown := range map[int]bool{10: false, 100: true} {
		data := t.TempDir()
		l := open(t, data)
		l.MarkNew(kept)
		for i := range count {
			must(t, l.MarkPrivate([]source.Key{kept}, source.OwnerOf(strconv.Itoa(i))))
		}
		if owners := reopen(t, data).Owners(kept); slices.Contains(owners, access.Unknown) != unknown {
			t.Errorf("of %d owners, it has %x", count, owners)
		}
		must(t, os.Remove(filepath.Join(data, "access")))
		if owners := reopen(t, data).Owners(kept); !slices.Contains(owners, access.Unknown) {
			t.Errorf("with the log lost, of %d owners it has %x", count, owners)
		}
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
