package names

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestAPublishDoesNotLackRoomWhileAMachineIsAwayForAMoment(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 3)
		site[1].secure = func(context.Context, []source.Entry, func()) error { return errcode.New(errcode.NoSpace, "it is full") }
		f.boot(site...)
		f.move(1, site[2])
		time.Sleep(callTimeout)
		time.AfterFunc(callTimeout, func() { f.move(0, site[2]) })
		f.mustPublish(site[0], "v1")

		f.kill(site[2])
		f.agree(site[:2], site[:2]...)
		if err := f.publishOther(site[0], "v2"); !errcode.Is(err, errcode.NoSpace) {
			t.Errorf("once it is dead, a publish ends with %v", err)
		}
	})
}

func TestACoordinatorThatCannotDialHoldsUpNoPublish(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.kill(site[0])
		time.Sleep(callTimeout)
		site[0].mute.Store(true)
		f.start(site[0])
		f.agree(site, site...)
		f.mustPublish(site[1], "v2")
		for range 30 { // No link is lost for being idle.
			time.Sleep(beatPause)
			f.wantLatest(site[0], "v2")
		}
	})
}

// publishAround publishes v2, and calls meanwhile once the tag is bound and the command has yet to end.
func (f *fleet) publishAround(m *machine, meanwhile func()) error {
	once := sync.OnceFunc(meanwhile)
	set(m, &m.onKeep, func(request wire.KeepCopy) {
		if request.Binding.Sequence > 0 {
			once()
		}
	})
	return f.publish(m, "v2")
}

func TestAPublishThatIsDrainedAfterItsTagIsBoundDoesNotPassForRefused(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		err := f.publishAround(site[1], func() {
			_ = site[1].copies.setDrained(true)
			for _, other := range []*machine{site[0], site[2]} { // If its promise came first, the publish would rightly succeed.
				other.copies.promising.Lock()
				other.copies.mu.Lock()
				for _, k := range other.copies.byKey {
					k.promiseIsCurrent = false
				}
				other.copies.mu.Unlock()
				other.copies.promising.Unlock()
			}
		})
		if tag := f.lookUp(site[2], "v2"); tag != "v2" || !errcode.Is(err, errcode.Unavailable) {
			f.t.Errorf("the tag is %q, and the publish ended with %v", tag, err)
		}
	})
}

func TestAPublishSucceedsOnlyIfItsTagIsLive(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		err := f.publishAround(site[1], func() { site[1].learn(registry.Unpublished(site[1].tagged("v2")[0])) })
		if !errcode.Is(err, errcode.RevisionNotFound) {
			f.t.Errorf("the publish ended with %v", err)
		}
	})
}

func TestAPublishEndsWithTheBindingOnTheDisksOfTwoKeepersInTwoRacks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 12)
		site[9].config.Rack = "apart"
		f.boot(site...)
		f.mustPublish(site[7], "v1")
		for _, m := range []*machine{site[7], site[9]} {
			if p := m.readPromise(registry.Key(release)); p.Binding.Sequence == 0 {
				t.Errorf("%s has the promise %+v", m.config.Self, p)
			}
		}
	})
}

func TestOnlyLastingMachinesKeepAReleaseUnlessAllAreSpot(t *testing.T) {
	t.Parallel()
	for _, lasting := range []int{0, 1, 2} {
		synctest.Test(t, func(t *testing.T) {
			f := newFleet(t)
			site := f.addSite("here", 6)
			for _, m := range site[lasting:] {
				m.config.Spot = true
			}
			f.boot(site...)
			err := f.publish(site[5], "v1")
			time.Sleep(2 * proposalLife)
			switch keepers := keepersOf(site); {
			case lasting == 1 && (err == nil || len(keepers) > 0),
				lasting == 2 && (err != nil || !slices.Equal(keepers, site[:2])),
				lasting == 0 && (err != nil || len(keepers) != 2 || len(site[0].warnings()) > 0):
				t.Errorf("with %d lasting machines, the keepers are %v: %v", lasting, addrsOf(keepers), err)
			}
		})
	}
}

func TestAPublishSaysThatTheVotersAreMissingWhileItsCopyIsMade(t *testing.T) {
	t.Parallel()
	onSite(t, 8, func(f *fleet, site []*machine) {
		rest := site[5:]
		for _, m := range rest {
			set(m, &m.secure, func(ctx context.Context, _ []source.Entry, _ func()) error {
				<-ctx.Done()
				return ctx.Err()
			})
		}
		f.kill(site[:5]...)
		f.agree(site, rest...)
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
		defer cancel()
		var said []string
		_, _ = rest[0].Publish(ctx, source.Target{Repo: target.Repo, Revision: "v2"}, release.ID, files,
			func(reason string) { said = append(said, reason) })
		if len(said) != 1 || !strings.Contains(said[0], "making a copy") || !strings.Contains(said[0], "kettle recover") {
			f.t.Errorf("the publish said %q", said)
		}
	})
}

// The publisher has died, so only the table can tell the keeper.
func TestAKeeperThatHearsLateOfABindStillHasItsCopy(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		bound, abandoned := release, release
		bound.Tag, bound.Sequence = "v2", 0
		abandoned.Tag, abandoned.Sequence = "v3", 0
		keeper := site[2]
		for _, b := range []wire.Binding{bound, abandoned} {
			if _, err := keeper.copies.keep(wire.KeepCopy{Binding: b, Files: files}); err != nil {
				f.t.Fatal(err)
			}
		}
		f.move(1, keeper)
		time.Sleep(2 * proposalLife)
		if !keeper.copies.has(registry.Key(bound)) {
			f.t.Fatal("the copy was given up while its tag could still be bound")
		}
		if _, _, err := site[0].bind(f.t.Context(), ignore, bound); err != nil {
			f.t.Fatal(err)
		}
		f.move(0, keeper)
		time.Sleep(proposalLife)
		if p := keeper.readPromise(registry.Key(bound)); p.Binding.Sequence == 0 {
			f.t.Errorf("it has the promise %+v", p)
		}
		if keeper.copies.has(registry.Key(abandoned)) {
			f.t.Error("it keeps what was never bound")
		}
	})
}

// The request waits in the socket of a machine that is paused, and its publisher gives up.
func TestABindThatOutlivesItsCopiesBindsNothing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		here, there := f.addSite("here", 3), f.addSite("there", 3)
		there[0].lag = 2 * proposalLife
		f.start(there...)
		f.boot(here...)
		f.agree(there, there...)
		f.mustPublish(here[0], "v1")

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := there[1].Publish(ctx, source.Target{Repo: target.Repo, Revision: "v2"}, release.ID, files, func(string) {}); err == nil {
			t.Fatal("the publish did not wait for the other site")
		}
		time.Sleep(3 * proposalLife)
		f.wantLatest(here[1], "v1")
		f.wantLatest(there[1], "v1")
	})
}

func TestAPublishNeedsNoClockThatAgreesWithTheLeaders(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{-time.Hour, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			f := newFleet(t)
			here, there := f.addSite("here", 2), f.addSite("there", 2)
			here[0].skew, here[1].skew = skew, skew
			f.start(there...)
			f.boot(here...)
			f.agree(there, there...)
			f.mustPublish(here[1], "v1")
			f.mustPublish(there[1], "v2")
			f.wantLatest(here[0], "v2")
		})
	}
}
