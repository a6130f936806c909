package names

import (
	"context"
	"slices"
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
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.kill(site[0])
		time.Sleep(callTimeout)
		site[0].mute = true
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
	m.onKeep = func(request wire.KeepCopy) {
		if request.Binding.Sequence > 0 {
			once()
		}
	}
	return f.publish(m, "v2")
}

func TestAPublishThatIsDrainedAfterItsTagIsBoundDoesNotPassForRefused(t *testing.T) {
	onSite(t, 3, func(f *fleet, site []*machine) {
		err := f.publishAround(site[1], func() { _ = site[1].copies.setDrained(true) })
		if tag := f.lookUp(site[2], "v2"); tag != "v2" || !errcode.Is(err, errcode.Unavailable) {
			f.t.Errorf("the tag is %q, and the publish ended with %v", tag, err)
		}
	})
}

func TestAPublishSucceedsOnlyIfItsTagIsLive(t *testing.T) {
	onSite(t, 3, func(f *fleet, site []*machine) {
		err := f.publishAround(site[1], func() { site[1].learn(registry.Unpublished(site[1].tagged("v2")[0])) })
		if !errcode.Is(err, errcode.RevisionNotFound) {
			f.t.Errorf("the publish ended with %v", err)
		}
	})
}

func TestAPublishEndsWithTheBindingOnTheDisksOfTwoKeepersInTwoRacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 12)
		site[9].config.Rack = "apart"
		f.boot(site...)
		f.mustPublish(site[7], "v1")
		for _, m := range []*machine{site[7], site[9]} {
			if p := m.folder.ReadPromise(registry.Key(release)); p.Binding.Sequence == 0 {
				t.Errorf("%s has the promise %+v", m.config.Self, p)
			}
		}
	})
}

func TestOnlyLastingMachinesKeepAReleaseUnlessAllAreSpot(t *testing.T) {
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
