package hfproxy

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func admit(t *testing.T, l *Ledger, version string, part Part) bool {
	t.Helper()
	ok, err := l.Admit("name", version, part, 0)
	if err != nil {
		t.Fatal(err)
	}
	return ok
}

// A client completes a wrong file with a tail and any part of another version,
// unless that is a later Whole, which makes it start over.
func TestNoSequenceMixesVersions(t *testing.T) {
	seed := rand.Uint64()
	t.Log("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	type given struct {
		version string
		part    Part
	}
	for range 30 {
		dir := t.TempDir()
		var history []given
		for range 6 {
			next := given{string(rune('a' + random.IntN(2))), Part(random.IntN(3))}
			mixes := false
			for _, g := range history {
				mixes = mixes || g.version != next.version && next.part != Whole && (g.part == Tail || next.part == Tail)
			}
			if admit(t, NewLedger(dir), next.version, next.part) == mixes {
				t.Fatalf("after %v, %v was admitted: %v", history, next, mixes)
			}
			if !mixes {
				history = append(history, next)
			}
		}
	}
}

func TestAPartIsRememberedForAWeek(t *testing.T) {
	l, now := NewLedger(filepath.Join(t.TempDir(), "served")), time.Now()
	l.now = func() time.Time { return now }
	admit(t, l, "old", Whole)
	now = now.Add(renewal - time.Minute)
	admit(t, l, "old", Whole)
	if now = now.Add(Memory); admit(t, l, "new", Tail) {
		t.Error("forgotten too early")
	}
	if now = now.Add(renewal); !admit(t, l, "new", Tail) {
		t.Error("never forgotten")
	}
}

func TestADamagedPageMayHaveSaidAnything(t *testing.T) {
	l := NewLedger(t.TempDir())
	if err := os.WriteFile(l.Path("name"), []byte("{\"a"), 0o600); err != nil {
		t.Fatal(err)
	}
	if !admit(t, l, "a", Whole) || admit(t, l, "a", Tail) || admit(t, l, "a", Inner) {
		t.Error("only the whole file is safe")
	}
}
