package hfproxy

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func begin(name, version byte) sending {
	return sending{Name: manifest.Hash{name}, Version: manifest.Hash{version}, Begins: true}
}

func resume(name, version byte) sending {
	return sending{Name: manifest.Hash{name}, Version: manifest.Hash{version}}
}

// inBubble runs a test on a simulated clock. Open gives it ledgers of the file at path.
func inBubble(t *testing.T, test func(t *testing.T, path string, open func() *ledger)) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "data", "resumes")
		test(t, path, func() *ledger {
			l := openLedger(path)
			t.Cleanup(l.close)
			return l
		})
	})
}

func TestAVersionIsRememberedForAWeekAfterItsLastUse(t *testing.T) {
	inBubble(t, func(t *testing.T, _ string, open func() *ledger) {
		l := open()
		for range 100 {
			time.Sleep(sentRenewal * 9 / 10)
			l.admit(t.Context(), begin(1, 1))
		}
		if time.Sleep(sentMemory); open().admit(t.Context(), resume(1, 2)) {
			t.Error("forgotten too early")
		}
		if time.Sleep(sentRenewal); !l.admit(t.Context(), resume(1, 2)) {
			t.Error("never forgotten")
		}
	})
}

func TestALedgerThatCannotBeSavedStillDecidesAndIsSavedLater(t *testing.T) {
	inBubble(t, func(t *testing.T, path string, open func() *ledger) {
		if err := os.WriteFile(filepath.Dir(path), nil, 0o600); err != nil {
			t.Fatal(err)
		}
		l := open()
		if !l.admit(t.Context(), begin(1, 1)) || l.admit(t.Context(), resume(1, 2)) {
			t.Error("it decides wrongly")
		}
		synctest.Wait()
		if err := os.Remove(filepath.Dir(path)); err != nil {
			t.Fatal(err)
		}
		if time.Sleep(2 * savePause); open().admit(t.Context(), resume(1, 2)) {
			t.Error("it was never saved")
		}
	})
}

func TestJobsThatShareAFileKeepEachOthersRecords(t *testing.T) {
	inBubble(t, func(t *testing.T, _ string, open func() *ledger) {
		for name, l := range []*ledger{open(), open()} {
			l.admit(t.Context(), begin(byte(name), 1))
			l.close()
		}
		if l := open(); l.admit(t.Context(), resume(0, 2)) || l.admit(t.Context(), resume(1, 2)) {
			t.Error("a record is lost")
		}
	})
}

func TestADamagedLedgerIsReplaced(t *testing.T) {
	inBubble(t, func(t *testing.T, path string, open func() *ledger) {
		open().admit(t.Context(), begin(1, 1))
		synctest.Wait()
		if err := os.Truncate(path, 20); err != nil {
			t.Fatal(err)
		}
		open().admit(t.Context(), begin(2, 1))
		if synctest.Wait(); open().admit(t.Context(), resume(2, 2)) {
			t.Error("nothing is saved any more")
		}
	})
}

func TestALedgerThatAnyoneCanWriteToIsBounded(t *testing.T) {
	inBubble(t, func(t *testing.T, _ string, open func() *ledger) {
		l, s := open(), begin(0, 1)
		for i := range uint32(maxSent + 10) {
			binary.BigEndian.PutUint32(s.Name[:], i)
			l.admit(t.Context(), s)
		}
		if s.Version[0], s.Begins = 2, false; l.last.Len() > maxSent || l.admit(t.Context(), s) {
			t.Errorf("it has %d names, or lacks the latest", l.last.Len())
		}
	})
}

func by(caller callers, s sending) sending {
	s.caller = caller
	return s
}

func TestAnotherCallersStartFreesNoClosedRange(t *testing.T) {
	inBubble(t, func(t *testing.T, _ string, open func() *ledger) {
		const ann, bob, newcomer = 1, 2, 4
		l := open()
		for _, s := range []sending{by(ann, begin(1, 1)), by(bob, begin(1, 2)), by(bob, begin(1, 3))} {
			l.admit(t.Context(), s)
			time.Sleep(time.Minute)
		}
		l = open()
		for caller, want := range map[callers]bool{ann: false, bob: true, newcomer: true} {
			if l.admit(t.Context(), by(caller, resume(1, 3))) != want {
				t.Errorf("caller %d should be admitted: %t", caller, want)
			}
		}
		if l.admit(t.Context(), by(ann, begin(1, 3))); !l.admit(t.Context(), by(ann, resume(1, 3))) {
			t.Error("a caller's own start does not free its ranges")
		}
	})
}

// A reader of Parquet that has just begun the new version sends the very same requests.
func TestACallersSecondDownloadFreesNoClosedRangeOfItsFirst(t *testing.T) {
	inBubble(t, func(t *testing.T, _ string, open func() *ledger) {
		l := open()
		l.admit(t.Context(), by(1, begin(1, 1)))
		l.admit(t.Context(), by(1, begin(1, 2)))
		var bug error
		if l.admit(t.Context(), by(1, resume(1, 2))) {
			bug = errors.New("the first download would be joined to the second version")
		}
		knownissue.Expect(t, bug)
	})
}
