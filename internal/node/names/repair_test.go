package names

import (
	"context"
	"errors"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// crowded returns a site in which only the first two machines and the last can take a copy, and the last looks worst.
// The first two keep v1.
func crowded(t *testing.T, size int, delay time.Duration) (f *fleet, first, second, spare *machine) {
	f = newFleet(t)
	site := f.addSite("here", size)
	for _, m := range site[2 : size-1] {
		set(m, &m.secure, func(ctx context.Context, _ []source.Entry, _ func()) error {
			pause(ctx, delay, nil)
			return errcode.New(errcode.NoSpace, "the disk is full of held files")
		})
	}
	site[0].config.Rack, site[size-1].config.Rack = "shared", "shared"
	f.boot(site...)
	f.publishTo(site[0], site[1], "v1")
	return f, site[0], site[1], site[size-1]
}

func TestALostCopyIsReplacedHoweverManyBetterMachinesRefuseIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, _, second, spare := crowded(t, 25, time.Second)
		f.kill(second)
		time.Sleep(2 * time.Minute)
		if !spare.copies.has(registry.Key(release)) {
			t.Error("the only machine with room has no copy")
		}
	})
}

func TestADrainFindsTheOneMachineThatDoesNotRefuse(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, first, _, _ := crowded(t, 8, refusalTime/2)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		if _, err := first.Drain(ctx, false, func(string) {}); err != nil {
			t.Error(err)
		}
	})
}

func TestAKeepersRebootLeavesTheCopiesInTwoRacks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 3)
		alone := site[0]
		alone.config.Rack = "apart"
		f.boot(site...)
		const tags = 12
		for tag := range tags {
			f.mustPublish(alone, strconv.Itoa(tag))
		}
		f.kill(site[1])
		time.Sleep(time.Minute)
		f.start(site[1])
		f.agree(site, site...)
		time.Sleep(time.Minute)
		kept := func(m *machine) int { return len(m.copies.report().Copies) }
		if kept(alone) != tags || kept(site[1])+kept(site[2]) != tags {
			t.Errorf("one rack keeps %d releases, and the other %d and %d", kept(alone), kept(site[1]), kept(site[2]))
		}
	})
}

func TestAListThatNoKeeperCouldReadAtItsStartIsReadAgain(t *testing.T) {
	t.Parallel()
	onSite(t, 2, func(f *fleet, site []*machine) {
		key := registry.Key(release)
		paths := []string{site[0].promisePath(key), site[1].promisePath(key)}
		f.kill(site...)
		for _, path := range paths { // A folder in its place makes every read fail.
			if err := errors.Join(os.Rename(path, path+".real"), os.Mkdir(path, 0o700)); err != nil {
				f.t.Fatal(err)
			}
		}
		f.boot(site...)
		for _, path := range paths {
			if err := errors.Join(os.Remove(path), os.Rename(path+".real", path)); err != nil {
				f.t.Fatal(err)
			}
		}
		time.Sleep(time.Minute)
		for _, m := range site {
			if state, err := m.copies.keep(wire.KeepCopy{Binding: release}); state != wire.CopyWhole {
				f.t.Errorf("the copy on %s is in state %d (%v)", m.config.Self, state, err)
			}
		}
	})
}

func TestOneCopysProgressDoesNotHideAnothersStall(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		m := f.addSite("here", 1)[0]
		set(m, &m.secure, func(ctx context.Context, files []source.Entry, moved func()) error {
			for pause(ctx, time.Second, nil) {
				if files[0].Path == "moving" {
					moved()
				}
			}
			return ctx.Err()
		})
		f.boot(m)
		keep := func(path string) wire.CopyState {
			files := []source.Entry{{Path: path, Key: files[0].Key, Root: manifest.Hash{1}}}
			b := release
			b.Tag, b.Sum = path, source.Listing{Files: files}.Sum()
			state, _ := m.copies.keep(wire.KeepCopy{Binding: b, Files: files})
			return state
		}
		keep("moving")
		keep("stuck")
		time.Sleep(20 * stallTime)
		if moving, stuck := keep("moving"), keep("stuck"); moving != wire.CopyFilling || stuck != wire.CopyStalled {
			t.Errorf("the copy that moves is in state %d, and the one that does not in %d", moving, stuck)
		}
	})
}

// decay damages the copies of some machines unseen. The result says how many a hash has yet to find and repair.
func decay(machines ...*machine) (damaged func() int) {
	var left atomic.Int64
	for _, m := range machines {
		left.Add(1)
		repair := sync.OnceFunc(func() { left.Add(-1) })
		set(m, &m.secure, func(ctx context.Context, _ []source.Entry, _ func()) error {
			pause(ctx, time.Minute/2+time.Second, nil)
			repair()
			return nil
		})
	}
	return func() int { return int(left.Load()) }
}

func TestNobodyReliesOnACopyWithoutAFreshHash(t *testing.T) {
	t.Parallel()
	key := registry.Key(release)
	for name, c := range map[string]struct {
		rely      func(f *fleet, keepers []*machine)
		unchecked int
	}{
		"a drain": {func(f *fleet, keepers []*machine) {
			if _, err := keepers[0].Drain(f.t.Context(), false, func(string) {}); err != nil {
				f.t.Fatal(err)
			}
		}, 1},
		"a second publish": {func(f *fleet, keepers []*machine) { f.mustPublish(keepers[0], "v1") }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onSite(t, 3, func(f *fleet, site []*machine) {
				time.Sleep(time.Minute)
				keepers := slices.DeleteFunc(slices.Clone(site), func(m *machine) bool { return !m.copies.has(key) })
				damaged := decay(keepers...)
				if c.rely(f, keepers); damaged() != c.unchecked {
					t.Errorf("%d damaged copies are left", damaged())
				}
			})
		})
	}
}

func TestASpareCopyIsKeptUntilTheOthersHaveBeenHashed(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		key := registry.Key(release)
		keeps := func(m *machine) bool { return m.copies.has(key) }
		time.Sleep(time.Minute)
		third := site[slices.IndexFunc(site, func(m *machine) bool { return !keeps(m) })]
		damaged := decay(site...)
		if _, err := third.copies.keep(wire.KeepCopy{Binding: release, Files: files}); err != nil {
			t.Fatal(err)
		}
		for began := time.Now(); !slices.ContainsFunc(site, func(m *machine) bool { return !keeps(m) }); time.Sleep(time.Second) {
			if time.Since(began) > queueTime {
				t.Fatal("no copy is trimmed")
			}
		}
		unchecked := 0
		if keeps(third) { // The copy that was given up needed no hash.
			unchecked = 1
		}
		if damaged() != unchecked {
			t.Errorf("%d damaged copies are left", damaged())
		}
	})
}

func TestAMachineThatCannotKeepAReleaseIsStillItsSource(t *testing.T) {
	t.Parallel()
	for _, drained := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newFleet(t)
			site := f.addSite("here", 7)
			holder, keepers := site[1], site[5:]
			set(holder, &holder.cache, files)
			if !drained {
				holder.secure = noRoom
			}
			f.boot(site...)
			if _, err := holder.Drain(t.Context(), !drained, func(string) {}); err != nil {
				t.Fatal(err)
			}
			f.publishTo(keepers[1], keepers[0], "v1")
			f.kill(keepers...)
			time.Sleep(time.Minute)
			if kept := slices.DeleteFunc(site[:5], func(m *machine) bool { return !m.copies.has(registry.Key(release)) }); len(kept) != 2 {
				t.Errorf("if it is drained is %t, and %d machines keep the release", drained, len(kept))
			}
		})
	}
}

func noRoom(context.Context, []source.Entry, func()) error {
	return errcode.New(errcode.NoSpace, "there is no room for a copy of its own")
}

func TestALostCopyIsReplacedHoweverManyBetterMachinesStall(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, _, second, spare := crowded(t, 10, time.Hour)
		f.kill(second)
		for range 12 {
			time.Sleep(stallTime)
			if n := len(slices.DeleteFunc(slices.Clone(f.machines[2:]), func(m *machine) bool { return !m.copies.has(registry.Key(release)) })); n > 3 {
				t.Fatalf("%d machines hold room for one copy", n)
			}
		}
		if !spare.copies.has(registry.Key(release)) {
			t.Error("the only machine that can get a copy has none")
		}
	})
}

func TestACopyThatShowsNoProgressForLongStillEnds(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 8)
		for _, m := range site[2:] {
			set(m, &m.secure, func(ctx context.Context, _ []source.Entry, _ func()) error {
				pause(ctx, 10*stallTime, nil)
				return ctx.Err()
			})
		}
		f.boot(site...)
		f.publishTo(site[0], site[1], "v1")
		f.kill(site[1])
		if time.Sleep(12 * stallTime); len(site[0].warnings()) > 0 {
			t.Errorf("the warnings are %q", site[0].warnings())
		}
	})
}

func TestAnAbandonedPublishDoesNotFailTheNextForLackOfRoom(t *testing.T) {
	t.Parallel()
	for _, heard := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			f := newFleet(t)
			site := f.addSite("here", 2)
			keeper := site[1]
			keeper.secure = func(ctx context.Context, wanted []source.Entry, _ func()) error {
				if wanted[0].Key == files[0].Key {
					<-ctx.Done()
					return ctx.Err()
				} else if keeper.copies.has(registry.Key(release)) {
					return noRoom(ctx, nil, nil)
				}
				return nil
			}
			f.boot(site...)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if heard {
				_, _ = site[0].Publish(ctx, target, release.ID, files, func(string) {})
			} else { // Its publisher has crashed.
				proposal := release
				proposal.Sequence = 0
				_, _ = keeper.copies.keep(wire.KeepCopy{Binding: proposal, Files: files})
			}
			time.Sleep(retryPause)
			began := time.Now()
			if err := f.publishOther(site[0], "v2"); err != nil || heard && time.Since(began) > callTimeout {
				t.Errorf("if the keeper has heard is %t, and the next publish ends after %s with %v", heard, time.Since(began), err)
			}
		})
	}
}

func TestASiteGoesOnPublishingWhileItLooksForManyReleasesOfAnother(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 3)
		for _, m := range site {
			m.searchTime = memberTimeout / 10
		}
		f.boot(site...)
		for i := range 20 { // Their keepers are out of reach.
			b := release
			b.Tag, b.Sequence, b.Generation = "step-"+strconv.Itoa(i), 1, 2
			b.Sum[0]++
			site[0].learn(b)
		}
		time.Sleep(time.Minute)
		f.mustPublish(site[1], "v1")
	})
}

func TestAPublishSucceedsAsSoonAsRoomHasBeenMade(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 2)
		var room atomic.Bool
		site[1].secure = func(ctx context.Context, _ []source.Entry, _ func()) error {
			if room.Load() {
				return nil
			}
			return noRoom(ctx, nil, nil)
		}
		f.boot(site...)
		if err := f.publish(site[0], "v1"); !errcode.Is(err, errcode.NoSpace) {
			t.Fatalf("without room: %v", err)
		}
		room.Store(true)
		f.mustPublish(site[0], "v1")
	})
}

func TestRepeatedLooksAtTheCacheRestHoweverQuickTheyAre(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const releases = 20
		f := newFleet(t)
		m, looks := f.addSite("here", 1)[0], make(chan time.Time, 100*releases)
		m.onSearch = func() { looks <- time.Now() }
		f.start(m)
		var keys []uint64
		for i := range releases {
			b := release
			b.Tag, b.Sequence, b.Generation = "step-"+strconv.Itoa(i), 1, 2
			b.Sum[0]++
			m.learn(b)
			keys = append(keys, registry.Key(b))
		}
		m.finds.want(keys)
		var last time.Time
		for i := range 2 * releases { // The first round has no rests.
			at := <-looks
			if i > releases && at.Sub(last) < time.Millisecond {
				t.Fatalf("look %d came %v after the one before", i, at.Sub(last))
			}
			last = at
		}
	})
}

func TestALostCopyIsReplacedWithoutTheVoters(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 9)
		f.boot(site...)
		rest := site[5:]
		f.publishTo(rest[0], rest[1], "v1")
		f.kill(site[:6]...)
		f.agree(site, rest[1:]...)
		time.Sleep(time.Minute)
		if f.wantLatest(rest[1], ""); len(keepersOf(site)) != 2 {
			t.Errorf("the keepers are %v", addrsOf(keepersOf(site)))
		}
	})
}

func TestAKeeperThatIsMarkedAsSpotHandsItsCopyOver(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		marked := keepersOf(site)[1]
		f.kill(marked)
		marked.config.Spot = true
		f.start(marked)
		f.agree(site, site...)
		time.Sleep(time.Minute)
		if keepers := keepersOf(site); len(keepers) != 2 || slices.Contains(keepers, marked) {
			f.t.Errorf("the keepers are %v", addrsOf(keepers))
		}
	})
}

func TestEveryMemberWarnsOfALostKeeperUntilItIsReplaced(t *testing.T) {
	t.Parallel()
	onSite(t, 7, func(f *fleet, site []*machine) {
		time.Sleep(time.Minute)
		f.move(1, keepersOf(site)[1])
		for i, wait := range []time.Duration{beatPause + time.Second, time.Minute} {
			time.Sleep(wait)
			for _, m := range site {
				if m.zone == 0 && (len(m.warnings()) > 0) != (i == 0) {
					f.t.Fatalf("after %s, the warnings on %s are %q", wait, m.config.Self, m.warnings())
				}
			}
		}
	})
}

func TestCopiesInOneRackAreSpreadOnceAnotherHasRoom(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 5)
		for _, m := range site[2:] {
			m.config.Rack, m.secure = "apart", noRoom
		}
		f.boot(site[:2]...)
		f.mustPublish(site[0], "v1")
		f.start(site[2:]...)
		f.agree(site, site...)
		time.Sleep(time.Minute)
		if keepers := keepersOf(site); !slices.Equal(keepers, site[:2]) {
			t.Fatalf("at first the keepers are %v", addrsOf(keepers))
		}
		set(site[4], &site[4].secure, nil)
		time.Sleep(3 * time.Minute)
		if keepers := keepersOf(site); len(keepers) != 2 || keepers[1] != site[4] {
			t.Errorf("the keepers are %v", addrsOf(keepers))
		}
	})
}

// Each lacks another file, and has no room to get it back.
func TestAThirdMachineJoinsTheCopiesOfTwoFullKeepers(t *testing.T) {
	t.Parallel()
	onSite(t, 4, func(f *fleet, site []*machine) {
		keepers := keepersOf(site)
		for _, m := range keepers {
			set(m, &m.secure, noRoom)
		}
		f.restart(site...)
		time.Sleep(queueTime)
		if now := keepersOf(site); len(now) != 2 || slices.Contains(now, keepers[0]) || slices.Contains(now, keepers[1]) {
			f.t.Errorf("the keepers were %v, and are %v", addrsOf(keepers), addrsOf(now))
		}
	})
}
