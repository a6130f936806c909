package gc_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/gc"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// unit is the size of every file, so that limits can be counted in files.
const unit = 1 << 20

// machine is a collector with a real store and catalog. It plays the rest of the
// node, and the coordinator. Files are known by name.
type machine struct {
	*gc.Collector
	t       *testing.T
	cfg     gc.Config
	disk    *vfstest.FS
	names   map[source.Key]string
	pulling []source.Key
	later   []source.Key // what the pull will ask for after those

	keeps     []string // the files that this machine is the keeper of
	unheard   int      // for how many more quarters of a second the coordinator is silent
	damaged   []string
	lastWord  func(name string) // runs just before a removal
	asking    func()            // runs when the uses of files are asked for
	verifying func()            // runs just before a file is verified

	mu    sync.Mutex // guards the rest
	uses  map[string]gc.Use
	asked []source.Key // whose uses have been asked for
}

// onMachine runs a test in virtual time.
func onMachine(t *testing.T, limits gc.Config, test func(*testing.T, *machine)) {
	synctest.Test(t, func(t *testing.T) {
		m := &machine{
			t: t, cfg: limits, disk: vfstest.New(), names: map[source.Key]string{},
			uses: map[string]gc.Use{}, lastWord: func(string) {}, verifying: func() {}, asking: func() {},
		}
		m.cfg.Data, m.cfg.Log = t.TempDir(), slog.New(slog.NewTextHandler(t.Output(), nil))
		m.cfg.Store = must(storage.Open(m.disk, "/store"))
		defer m.cfg.Store.Close()
		m.cfg.Catalog = must(catalog.Open(vfs.OS{}, filepath.Join(m.cfg.Data, "catalog")))
		m.restart()
		test(t, m)
	})
}

func (m *machine) restart() { m.Collector = gc.New(m.cfg, m) }

func content(name string) []byte { return append([]byte(name), make([]byte, unit-len(name))...) }

func (m *machine) key(name string) source.Key {
	key := source.Key{Kind: source.SHA256, Digest: sha256.Sum256(content(name)), Size: unit}
	m.names[key] = name
	return key
}

// store seals files an hour apart, the oldest first.
func (m *machine) store(names ...string) {
	for _, name := range names {
		file := m.write(name, m.key(name).Layout().Pieces())
		must(file.Seal(m.t.Context()))
		check(file.Close())
		time.Sleep(time.Hour)
	}
}

// add is store for an import, which stores a small file under two keys. Nothing keeps it.
func (m *machine) add(name string) {
	path := filepath.Join(m.t.TempDir(), name)
	check(os.WriteFile(path, content(name), 0o600))
	file := must(os.Open(path))
	defer file.Close()
	room := must(m.cfg.Store.Reserve(storage.Need{Imports: []storage.Import{{Size: unit, Copy: true}}}))
	defer room.Release()
	for _, r := range must(room.Import(m.t.Context(), 0, file)) {
		m.names[r.Key] = name
	}
	time.Sleep(time.Hour)
}

// begin leaves a file with one piece, as a pull that was broken off does.
func (m *machine) begin(name string) { check(m.write(name, 1).Close()) }

// write puts a file's first pieces in the store, whatever the quota.
func (m *machine) write(name string, pieces int) *storage.File {
	m.cfg.Store.SetQuota(0)
	defer m.cfg.Store.SetQuota(m.cfg.Quota)
	file, layout := must(m.cfg.Store.Open(m.t.Context(), m.key(name))), m.key(name).Layout()
	for piece := range pieces {
		w := file.Write(piece, nil)
		must(w.Write(content(name)[layout.Offset(piece):][:layout.Length(piece)]))
		must(w.Commit())
	}
	return file
}

// list remembers a release.
func (m *machine) list(repo string, names ...string) {
	listing := source.Listing{Repo: repo, Commit: fmt.Sprintf("%x", sha256.Sum256([]byte(repo)))[:40], Taken: time.Now()}
	for _, name := range names {
		listing.Files = append(listing.Files, source.Entry{Path: name, Key: m.key(name)})
	}
	check(m.cfg.Catalog.Save(source.Target{Repo: repo, Revision: "main"}, listing, nil))
}

// pull opens the first file of a pull, and gives it up again.
func (m *machine) pull(names ...string) error {
	m.pulling = nil
	for _, name := range names {
		m.pulling = append(m.pulling, m.key(name))
	}
	file, err := m.Open(m.t.Context(), m.pulling[0])
	if err != nil {
		return err
	}
	return file.Close()
}

func (m *machine) run(action inventory.Action, names ...string) inventory.Report {
	return must(m.Manage(m.t.Context(), inventory.Request{Action: action, Names: names}, inventory.Caller{Operator: true}))
}

func (m *machine) patrol(d time.Duration) {
	ctx, cancel := context.WithTimeout(m.t.Context(), d)
	defer cancel()
	m.Patrol(ctx)
}

func (m *machine) use(name string, use gc.Use) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.uses[name] = use
}

// wantFiles takes a name for each key that is stored, in order.
func (m *machine) wantFiles(want ...string) {
	m.t.Helper()
	var got []string
	for _, r := range m.cfg.Store.Inventory() {
		got = append(got, m.names[r.Key])
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		m.t.Errorf("the store has %q, want %q", got, want)
	}
}

func (m *machine) wantListings(want ...string) {
	m.t.Helper()
	var got []string
	for item := range m.cfg.Catalog.All() {
		got = append(got, item.Repo)
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		m.t.Errorf("the catalog has %q, want %q", got, want)
	}
}

func (m *machine) Uses(keys []source.Key) (uses []gc.Use, _ error) {
	m.asking()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.asked = append(m.asked, keys...)
	for _, key := range keys {
		use := m.uses[m.names[key]]
		uses = append(uses, gc.Use{Wanted: use.Wanted || m.cfg.Store.Reserved(key), Traded: use.Traded})
	}
	return uses, nil
}

func (m *machine) Ask(ctx context.Context, surplus *wire.Surplus) (wire.Keep, error) {
	for ; m.unheard > 0; m.unheard-- {
		select {
		case <-ctx.Done():
			return wire.Keep{}, ctx.Err()
		case <-time.After(time.Second / 4):
		}
	}
	kept := slices.DeleteFunc(slices.Clone(surplus.Keys), func(key source.Key) bool { return !slices.Contains(m.keeps, m.names[key]) })
	return wire.Keep{Keys: kept}, nil
}

func (m *machine) Remove(_ context.Context, key source.Key, force bool) (bool, error) {
	m.lastWord(m.names[key])
	if use := must(m.Uses([]source.Key{key}))[0]; use.Wanted || use.Traded && !force {
		return false, nil
	}
	return true, m.cfg.Store.Remove(key)
}

func (m *machine) Verify(_ context.Context, key source.Key) (gc.Health, error) {
	m.verifying()
	switch record, stored := m.cfg.Store.Record(key); {
	case !stored || slices.Contains(m.damaged, m.names[key]):
		return gc.Damaged, nil
	case !record.Sealed:
		return gc.Unfinished, nil
	default:
		return gc.Whole, nil
	}
}

func (m *machine) Unshare(context.Context, source.Key) error { return nil }
func (m *machine) Companions(source.Key) (now, later []source.Key, _ error) {
	return m.pulling, m.later, nil
}

func (m *machine) AwaitListings() error                 { return nil }
func (m *machine) CloseAbandoned(context.Context) error { return nil }

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
