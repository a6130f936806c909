package keep_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/keep"
	"github.com/kettle-swarm/kettle/internal/node/keep/keeptest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// files is a record. Each of its letters stands for a file of 100 GB.
type files string

func keyOf(letter rune) (key source.Key) {
	key.Kind, key.Size, key.Digest[0] = source.SHA256, 100e9, byte(letter)
	return key
}

func (f files) Contents() *keep.Contents {
	listing := source.Listing{Repo: "org/" + string(f), Commit: string(f)}
	for _, letter := range f {
		listing.Files = append(listing.Files, source.Entry{Path: string(letter), Key: keyOf(letter)})
	}
	return keep.NewContents(inventory.NewRelease(listing, nil, [32]byte{}), listing.Files)
}

// machine is a keeper with one group, and its store.
type machine struct {
	keeptest.Store
	*keep.Group
	t        *testing.T
	data     string
	isolated bool
	keeper   *keep.Keeper
	records  *keep.Records[files]
	stop     func()

	mu                      sync.Mutex // guards what follows
	stored, decayed, linked map[source.Key]bool
	// full makes every reservation fail, unless some release yields.
	full           bool
	fetches, reads int
}

const readTime = time.Hour

func onMachine(t *testing.T, isolated bool, test func(*machine)) {
	synctest.Test(t, func(t *testing.T) {
		m := &machine{t: t, data: t.TempDir(), isolated: isolated, stop: func() {}}
		m.stored, m.decayed, m.linked = map[source.Key]bool{}, map[source.Key]bool{}, map[source.Key]bool{}
		m.restart()
		defer func() { m.stop() }()
		test(m)
	})
}

func (m *machine) restart() (read map[keep.Owner]files, unread []keep.Owner) {
	m.stop()
	m.keeper = keep.New(keep.Config{Data: m.data, Store: m, Log: slog.New(slog.DiscardHandler)})
	m.Group = m.keeper.NewGroup(keep.Policy{Isolated: m.isolated, MaxRetryPause: time.Minute, Changed: make(chan struct{}, 1)})
	m.records = keep.NewRecords[files](m.Group, keep.Folder{Path: "some/records"})
	read, unread, err := m.records.Load()
	m.must(err)
	ctx, cancel := context.WithCancel(m.t.Context())
	var running sync.WaitGroup
	running.Go(func() { m.Run(ctx) })
	m.stop = func() { cancel(); running.Wait() }
	return read, unread
}

func (m *machine) must(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatal(err)
	}
}

func (m *machine) locked(f func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f()
}

// ensure calls Ensure, and returns the state once any attempt has ended.
func (m *machine) ensure(owner keep.Owner, f files, rivals ...keep.Owner) keep.State {
	m.Ensure(owner, keep.Request{Source: func(ctx context.Context, attempt *keep.Attempt) error {
		return attempt.Secure(ctx, f.Contents(), func(_ context.Context, _ func(status.File), sealed keep.Sealed) (err error) {
			m.locked(func() { m.fetches++ })
			for _, e := range f.Contents().Files {
				m.locked(func() { m.stored[e.Key] = true })
				err = errors.Join(err, sealed(e, storage.Record{}, ""))
			}
			return err
		}, rivals...)
	}})
	synctest.Wait()
	return m.State(owner)
}

// keepAndSave makes a whole copy with a record.
func (m *machine) keepAndSave(owner keep.Owner, f files) {
	m.t.Helper()
	if s := m.ensure(owner, f); !s.Whole {
		m.t.Fatalf("the state is %+v", s)
	}
	m.must(m.records.Save(m.t.Context(), owner, f))
}

func (m *machine) wantKept(want string) {
	m.t.Helper()
	got := string(slices.DeleteFunc([]rune("abcd"), func(letter rune) bool { return m.keeper.Protection(keyOf(letter)) == storage.Unprotected }))
	if got != want {
		m.t.Fatalf("the kept files are %q, not %q", got, want)
	}
}

func (m *machine) recordOfOne() string { return filepath.Join(m.data, "some/records/0000000000000001") }

func (m *machine) Has(some []source.Entry) (has bool) {
	m.locked(func() { has = !slices.ContainsFunc(some, func(e source.Entry) bool { return !m.stored[e.Key] }) })
	return has
}

func (m *machine) Reserve(_ context.Context, _ []source.Key, yielding []inventory.Release, _ func(string)) (_ func(), err error) {
	m.locked(func() {
		if m.full && len(yielding) == 0 {
			err = errcode.New(errcode.NoSpace, "the disk is full")
		}
		for _, r := range yielding {
			for key := range r.Paths {
				delete(m.stored, key)
			}
		}
	})
	return func() {}, err
}

func (m *machine) Shares(key source.Key) (linked bool) {
	m.locked(func() { linked = m.linked[key] })
	return linked
}

func (m *machine) Unshare(_ context.Context, key source.Key) error {
	m.locked(func() { delete(m.linked, key) })
	return nil
}

func (m *machine) Isolate(ctx context.Context, key source.Key, _ storage.Record) (time.Time, error) {
	return time.Time{}, m.Unshare(ctx, key)
}

func (m *machine) IsIsolated(key source.Key, _ time.Time) bool { return !m.Shares(key) }

func (m *machine) Verify(_ context.Context, key source.Key) (err error) {
	m.locked(func() { m.reads++ })
	time.Sleep(readTime)
	m.locked(func() {
		if m.decayed[key] {
			m.stored[key], m.decayed[key], err = false, false, errors.New("a piece is bad")
		}
	})
	return err
}

func (m *machine) KeptFiles() []source.Key { return []source.Key{keyOf('a')} }

func (*machine) CheckHolds(context.Context) {}

func TestAFileIsKeptWhileAnyCopyHasIt(t *testing.T) {
	onMachine(t, true, func(m *machine) {
		m.keepAndSave(1, "ab")
		m.keepAndSave(2, "bc")
		m.wantKept("abc")
		m.Release(1)
		m.wantKept("bc")
		m.Erase()
		m.restart()
		m.wantKept("bc")
	})
}

func TestARecordThatIsSavedAgainAfterAReleaseIsNotErased(t *testing.T) {
	onMachine(t, false, func(m *machine) {
		m.keepAndSave(1, "a")
		m.Release(1)
		m.keepAndSave(1, "a")
		m.Erase()
		m.restart()
		m.wantKept("a")
	})
}

func TestAfterARestartAnIsolatedCopyIsWholeOnlyOnceItHasBeenRead(t *testing.T) {
	onMachine(t, true, func(m *machine) {
		m.keepAndSave(1, "a")
		if read, _ := m.restart(); read[1] != "a" || m.State(1).Whole {
			t.Fatalf("the records are %v, and the state is %+v", read, m.State(1))
		}
		if s := m.ensure(1, "a"); !s.Whole || m.fetches != 2 {
			t.Errorf("after %d fetches the state is %+v", m.fetches, s)
		}
	})
}

func TestACopyThatWasSharedBeforeARestartIsUnshared(t *testing.T) {
	onMachine(t, false, func(m *machine) {
		m.keepAndSave(1, "a")
		m.locked(func() { m.linked[keyOf('a')] = true })
		m.restart()
		m.Look(1, 0)
		if s := m.ensure(1, "a"); !s.Whole || m.Shares(keyOf('a')) {
			t.Errorf("the file is still shared, or the state is %+v", s)
		}
	})
}

func TestEveryFileIsKeptUntilADamagedRecordsCopyIsListedOrReleased(t *testing.T) {
	for want, end := range map[string]func(*machine){
		"a": func(m *machine) { m.ensure(1, "a") },
		"":  func(m *machine) { m.Release(1) },
	} {
		onMachine(t, true, func(m *machine) {
			m.keepAndSave(1, "a")
			m.must(os.Truncate(m.recordOfOne(), 5))
			_, unread := m.restart()
			if _, err := m.keeper.Kept(); err == nil || len(unread) != 1 {
				t.Fatalf("files may be removed, or the unread records are %v", unread)
			}
			m.wantKept("abcd")
			end(m)
			m.wantKept(want)
			if _, unread, _ := m.records.Load(); len(unread) > 0 || m.records.Saved(1) {
				t.Error("the damaged record still counts")
			}
		})
	}
}

func TestEveryFileIsKeptWhileTheRecordsCannotBeListed(t *testing.T) {
	onMachine(t, false, func(m *machine) {
		path := filepath.Join(m.data, "blocked")
		m.must(os.Symlink(path, path))
		records := keep.NewRecords[files](m.Group, keep.Folder{Path: "blocked"})
		if _, _, err := records.Load(); err == nil {
			t.Fatal("the folder is listed")
		}
		m.wantKept("abcd")
		m.must(os.Remove(path))
		_, _, err := records.Load()
		m.must(err)
		m.wantKept("")
	})
}

func TestALostFileLinkOrRecordIsNoticedWithinSeconds(t *testing.T) {
	for name, harm := range map[string]func(*machine){
		"file":   func(m *machine) { delete(m.stored, keyOf('b')) },
		"link":   func(m *machine) { m.linked[keyOf('b')] = true },
		"record": func(m *machine) { m.must(os.Remove(m.recordOfOne())) },
	} {
		onMachine(t, true, func(m *machine) {
			m.keepAndSave(1, "ab")
			m.locked(func() { harm(m) })
			if time.Sleep(5 * time.Second); m.State(1).Whole && m.records.Saved(1) {
				t.Errorf("the %s is not noticed", name)
			}
			m.wantKept("ab")
		})
	}
}

func TestACopyThatHasNeverFittedKeepsNothingAndIsRetriedAfterAPause(t *testing.T) {
	onMachine(t, false, func(m *machine) {
		m.full = true
		m.ensure(1, "a")
		m.wantKept("")
		if s := m.ensure(1, "a"); s.Attempts != 1 || !s.LacksRoom {
			t.Fatalf("the state is %+v", s)
		}
		m.locked(func() { m.full = false })
		if time.Sleep(time.Second); !m.ensure(1, "a").Whole {
			t.Error("the copy is not tried again")
		}
	})
}

func TestACopyThatYieldsItsRoomIsNeverWholeBesideItsSuccessor(t *testing.T) {
	onMachine(t, false, func(m *machine) {
		m.keepAndSave(1, "a")
		m.locked(func() { m.full = true })
		if next, old := m.ensure(2, "b", 1), m.State(1); !next.Whole || old.Whole || !old.Displaced {
			t.Errorf("the states are %+v and %+v", next, old)
		}
	})
}

func TestACheckCountsOnlyIfItBeganLateEnough(t *testing.T) {
	onMachine(t, false, func(m *machine) {
		m.keepAndSave(1, "a")
		asked := time.Now()
		if m.Check(1, asked) {
			t.Fatal("the copy is verified without a reading")
		}
		if time.Sleep(readTime + time.Second); !m.Check(1, asked) {
			t.Fatal("a sound copy is not verified")
		}
		m.locked(func() { m.decayed[keyOf('a')] = true })
		if m.Check(1, asked.Add(time.Second)) {
			t.Error("a reading that began earlier counts")
		}
		if time.Sleep(readTime + time.Second); m.State(1).Whole {
			t.Error("a damaged copy is still whole")
		}
	})
}

// scrubFor scrubs the one file that the inventory has.
func (m *machine) scrubFor(d time.Duration) {
	ctx, cancel := context.WithTimeout(m.t.Context(), d)
	defer cancel()
	m.keeper.Scrub(ctx, m)
}

func TestKeptFilesAreReadAtTheStartAndEachWeek(t *testing.T) {
	for d, want := range map[time.Duration]int{time.Second: 1, 15 * 24 * time.Hour: 3} {
		onMachine(t, false, func(m *machine) {
			m.stored[keyOf('a')] = true
			if m.scrubFor(d); m.reads != want {
				t.Errorf("%s had %d readings", d, m.reads)
			}
		})
	}
}

func TestTheScrubFindsDecayInAnIsolatedCopyAndDoesNotRepeatItsFirstReading(t *testing.T) {
	onMachine(t, true, func(m *machine) {
		m.keepAndSave(1, "a")
		m.locked(func() { m.decayed[keyOf('a')] = true })
		if m.scrubFor(time.Hour); m.reads != 0 {
			t.Fatal("the copy is read twice at the start")
		}
		if m.scrubFor(30 * time.Hour); m.State(1).Whole || !m.ensure(1, "a").Whole {
			t.Error("the damage is not found, or not repaired")
		}
	})
}
