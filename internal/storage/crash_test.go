package storage

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
)

var (
	seedFlag = flag.Uint64("seed", 0, "the seed of random tests; 0 picks one")
	cutsFlag = flag.Int("cuts", 2, "power cuts to try at each step")
)

func newRandom(t *testing.T) *rand.Rand {
	seed := *seedFlag
	if seed == 0 {
		seed = rand.Uint64()
	}
	t.Logf("replay with -seed %d", seed)
	return rand.New(rand.NewPCG(seed, 0))
}

const dataDir = "/var/kettle"

// small has two pieces, which keeps thousands of recoveries cheap.
var small = newSample(manifest.MinPieceLength + 1001)

// promises is what the store has told its caller about one key.
type promises struct {
	held, durable, dropped []int
	sealed                 bool
}

// moment is the disk just before one operation, and the promises made until then.
type moment struct {
	op   vfstest.Op
	fs   *vfstest.FS
	made map[source.Key]promises
}

// life drives a store, notes its promises, and stops at the first error.
type life struct {
	t     *testing.T
	fs    *vfstest.FS
	store *Store
	file  *File
	err   error

	mu      sync.Mutex
	made    map[source.Key]promises
	moments []moment
}

// live runs a story, keeping a moment for every operation but reads. The hook
// decides the fate of each.
func live(t *testing.T, story func(*life), hook vfstest.Hook) *life {
	l := &life{t: t, fs: vfstest.New(), made: map[source.Key]promises{}}
	l.fs.SetHook(func(op vfstest.Op) error {
		l.mu.Lock()
		defer l.mu.Unlock()
		if op.Verb != "ReadAt" {
			l.moments = append(l.moments, moment{op, l.fs.Kill(), maps.Clone(l.made)})
		}
		return hook(op)
	})
	if l.store, l.err = Open(l.fs, dataDir); l.err == nil {
		story(l)
		l.err = errors.Join(l.err, l.store.Close())
	}
	l.moments = append(l.moments, moment{vfstest.Op{Verb: "the end"}, l.fs.Kill(), l.made})
	return l
}

func (l *life) promise(key source.Key, change func(*promises)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	p := l.made[key]
	change(&p)
	l.made[key] = p
}

func without(pieces []int, piece int) []int {
	return slices.DeleteFunc(slices.Clone(pieces), func(p int) bool { return p == piece })
}

func (l *life) step(do func() error) {
	if l.err == nil {
		l.err = do()
	}
}

// then notes a promise about the open file, if the last step succeeded.
func (l *life) then(change func(*promises)) {
	if l.err == nil {
		l.promise(l.file.key, change)
	}
}

func (l *life) open(key source.Key) {
	l.step(func() (err error) { l.file, err = l.store.Open(l.t.Context(), key); return err })
}

func (l *life) write(piece int) {
	l.then(func(p *promises) { p.dropped = without(p.dropped, piece) })
	l.step(func() error { return put(l.file, piece, nil, small.piece(piece)) })
	l.then(func(p *promises) { p.held = append(slices.Clone(p.held), piece) })
}

func (l *life) sync() {
	l.step(func() error { return l.file.Sync() })
	l.then(func(p *promises) { p.durable = p.held })
}

func (l *life) seal() {
	l.step(func() error { _, err := l.file.Seal(l.t.Context()); return err })
	l.then(func(p *promises) { p.durable, p.sealed = p.held, true })
}

func (l *life) drop(piece int) {
	l.then(func(p *promises) { *p = promises{held: without(p.held, piece), durable: without(p.durable, piece)} })
	l.step(func() error { return l.file.Drop(piece) })
	l.then(func(p *promises) { p.dropped = []int{piece} })
}

func (l *life) download(key source.Key) {
	l.open(key)
	l.write(1)
	l.sync()
	l.write(0)
	l.seal()
}

func (l *life) add() {
	l.step(func() error { _, err := l.store.ImportStream(l.t.Context(), bytes.NewReader(small.data)); return err })
	if l.err == nil {
		l.promise(small.key, func(p *promises) { *p = promises{held: []int{0, 1}, durable: []int{0, 1}, sealed: true} })
	}
}

var stories = map[string]func(*life){
	"download": func(l *life) { l.download(small.key) },
	"direct download": func(l *life) {
		l.store.minDirectPiece = 0
		l.download(small.key)
	},
	"drop": func(l *life) {
		l.open(small.key)
		l.write(0)
		l.write(1)
		l.sync()
		l.drop(1)
		l.write(1)
		l.seal()
	},
	"second delivery": func(l *life) {
		l.open(small.key)
		l.write(0)
		l.write(1)
		l.seal() // with no sync before it
		l.step(func() error { return l.file.Close() })
		l.open(small.key)
		l.seal()
	},
	"unseal": func(l *life) {
		l.download(small.urlKey())
		l.drop(1)
		l.write(1)
		l.seal()
	},
	"repair of a kept file": func(l *life) {
		l.store.Protection = protectAll(Isolated)
		l.download(small.key)
		l.drop(1)
		l.write(1)
		l.seal()
	},
	"isolation": func(l *life) {
		l.download(small.key)
		l.step(func() error { return classify(l.fs.Link(l.file.Path(), "/var/delivery")) })
		l.step(func() error { _, err := l.file.Isolate(l.t.Context()); return err })
	},
	"twins": func(l *life) {
		l.download(small.gitKey())
		l.download(small.urlKey())
		l.open(small.key)
		l.seal() // with the data of its twins
		l.then(func(p *promises) { p.held, p.durable = []int{0, 1}, []int{0, 1} })
	},
	"import": func(l *life) {
		l.open(small.key)
		l.write(1)
		l.sync()
		l.step(func() error { return l.file.Close() })
		l.add()
	},
}

// audit recovers the store on fs, and returns the first promise that it breaks.
// With finish, it also sees each download to its end.
func audit(t *testing.T, fs *vfstest.FS, made map[source.Key]promises, finish bool) error {
	store, err := Open(fs, dataDir)
	if err != nil {
		return err
	}
	defer store.Close()
	inventory := store.Inventory()
	for _, key := range slices.SortedFunc(maps.Keys(made), source.Key.Compare) {
		p := made[key]
		if p.sealed && !slices.ContainsFunc(inventory, func(r Record) bool { return r.Key == key && r.Sealed }) {
			return fmt.Errorf("%v is no longer sealed", key)
		}
		f, err := store.Open(t.Context(), key)
		if err != nil {
			return err
		}
		held := small.held(t, f)
		for piece := range small.layout.Pieces() {
			if has := slices.Contains(held, piece); !has && slices.Contains(p.durable, piece) {
				return fmt.Errorf("durable piece %d is lost", piece)
			} else if has && slices.Contains(p.dropped, piece) {
				return fmt.Errorf("dropped piece %d is back", piece)
			}
		}
		// What recovery holds, it reports as durable at once.
		made[key] = promises{durable: held, sealed: p.sealed}
		if finish {
			small.finish(t, f)
		}
	}
	return nil
}

// afterKill returns the promises that hold when only the process dies.
func afterKill(made map[source.Key]promises) map[source.Key]promises {
	made = maps.Clone(made)
	for key, p := range made {
		p.durable = p.held
		made[key] = p
	}
	return made
}

func healthy(vfstest.Op) error { return nil }

func TestCrashAtEveryStep(t *testing.T) {
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random := newRandom(t)
			l := live(t, story, healthy)
			check(t, l.err)
			for i, m := range l.moments {
				err := recoverTwice(t, m.fs.Kill(), afterKill(m.made), random)
				for range *cutsFlag {
					err = errors.Join(err, audit(t, m.fs.Crash(random.Uint64()), maps.Clone(m.made), true))
				}
				if err != nil {
					t.Fatalf("crash before step %d, %v: %v", i, m.op, err)
				}
			}
		})
	}
}

// recoverTwice audits fs, and then again after a power cut at the end.
func recoverTwice(t *testing.T, fs *vfstest.FS, made map[source.Key]promises, random *rand.Rand) error {
	if err := audit(t, fs, made, false); err != nil {
		return err
	}
	return audit(t, fs.Crash(random.Uint64()), made, false)
}

func TestCrashAtEveryStepOfRecovery(t *testing.T) {
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random := newRandom(t)
			moments := live(t, story, healthy).moments
			for range 2 * *cutsFlag {
				m := moments[random.IntN(len(moments))]
				fs := m.fs.Crash(random.Uint64())
				var mu sync.Mutex
				var during []*vfstest.FS
				fs.SetHook(func(op vfstest.Op) error {
					mu.Lock()
					defer mu.Unlock()
					if op.Verb != "ReadAt" {
						during = append(during, fs.Crash(random.Uint64()))
					}
					return nil
				})
				check(t, audit(t, fs, maps.Clone(m.made), false))
				for i, again := range during {
					if err := audit(t, again, maps.Clone(m.made), false); err != nil {
						t.Fatalf("crash before %v, and at step %d of recovery: %v", m.op, i, err)
					}
				}
			}
		})
	}
}

// The crash tests mean something only if they notice a sync that is not done.
func TestEveryKindOfSyncIsMissed(t *testing.T) {
	for _, skipped := range []vfstest.Op{
		{Verb: "Sync", Name: partSuffix},
		{Verb: "Sync", Name: ledgerSuffix},
		{Verb: "SyncDir", Name: "/content"},
		{Verb: "SyncDir", Name: dataDir},
		{Verb: "SyncDir", Name: "/var"},
	} {
		moments := live(t, stories["download"], func(op vfstest.Op) error {
			if op.Verb == skipped.Verb && strings.HasSuffix(op.Name, skipped.Name) {
				return vfstest.ErrSkip
			}
			return nil
		}).moments
		last := moments[len(moments)-1]
		var broken error
		for seed := uint64(0); seed < 100 && broken == nil; seed++ {
			broken = audit(t, last.fs.Crash(seed), maps.Clone(last.made), false)
		}
		if broken == nil {
			t.Errorf("no promise broke without %v", skipped)
		}
	}
}

func TestFailureAtEveryStep(t *testing.T) {
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random := newRandom(t)
			for failing, steps := 1, 1; failing <= steps; failing++ {
				var failed vfstest.Op
				steps = 0
				cause := []error{syscall.EIO, syscall.ENOSPC}[random.IntN(2)]
				l := live(t, story, func(op vfstest.Op) error {
					if op.Verb == "ReadAt" {
						return nil // see TestAnUnreadablePieceIsTheOnlyLoss
					}
					if steps++; steps != failing {
						return nil
					}
					failed = op
					return cause
				})
				if l.err != nil {
					steps++ // the story was cut short, so there may be more
				}
				if l.err != nil && !errcode.Is(l.err, errcode.Disk) && !errcode.Is(l.err, errcode.NoSpace) && !errors.Is(l.err, ErrIncomplete) {
					t.Fatalf("%v failed, and the caller got %v", failed, l.err)
				}
				if err := recoverTwice(t, l.fs.Kill(), l.made, random); err != nil {
					t.Fatalf("%v failed at step %d: %v", failed, failing, err)
				}
			}
		})
	}
}
