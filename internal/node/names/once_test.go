package names

import (
	"context"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/plan"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// command is a user's command, which remembers its plan from one request to the next.
type command struct{ planned plan.Plan }

func (c *command) request(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	t.Cleanup(cancel)
	return plan.With(ctx, c.planned, func(_ context.Context, p plan.Plan) error {
		c.planned = p
		return nil
	})
}

func tagOf(tag string) source.Target { return source.Target{Repo: target.Repo, Revision: tag} }

func ignore(string) {}

func TestAnUnpublishThatIsSentAgainSparesALaterPublish(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		var c command
		for range 2 {
			f.mustPublish(site[2], "v1")
			if _, err := site[1].Unpublish(c.request(f.t), target, ignore); err != nil {
				f.t.Fatal(err)
			}
		}
		f.wantLatest(site[0], "v1")
	})
}

func TestARetirementThatIsSentAgainChoosesNoOtherTag(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		var c command
		for _, tag := range []string{"v2", "v1"} {
			f.mustPublish(site[2], tag)
			if _, err := site[1].Retire(c.request(f.t), tagOf("v2"), 1, ignore); err != nil {
				f.t.Fatal(err)
			}
		}
		if got := f.lookUp(site[0], "v1"); got != "v1" {
			f.t.Errorf("v1 is %q", got)
		}
	})
}

func TestAPublishThatIsSentAgainUndoesNoUnpublish(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		var c command
		if _, err := site[1].Publish(c.request(f.t), tagOf("v2"), release.ID, files, ignore); err != nil {
			f.t.Fatal(err)
		}
		if _, err := site[2].Unpublish(f.t.Context(), tagOf("v2"), ignore); err != nil {
			f.t.Fatal(err)
		}
		if _, err := site[1].Publish(c.request(f.t), tagOf("v2"), release.ID, files, ignore); !errcode.Is(err, errcode.RevisionNotFound) {
			f.t.Errorf("the second request ended with %v", err)
		}
		f.wantLatest(site[0], "v1")
	})
}

func TestAChangeOfOrdersThatIsSentAgainUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	order := registry.Order{StandingOrder: wire.StandingOrder{Target: "org/model@main", Newest: 1, Interval: time.Minute}}
	give := func(t *registry.Table) ([]registry.Order, error) {
		given, err := t.Give(order, time.Now())
		return []registry.Order{given}, err
	}
	end := func(t *registry.Table) ([]registry.Order, error) {
		return []registry.Order{t.Orders()[0].End(time.Now())}, nil
	}
	onSite(t, 3, func(f *fleet, site []*machine) {
		send := func(c *command, choose func(*registry.Table) ([]registry.Order, error), standing int) {
			f.t.Helper()
			_, err := site[1].ChangeOrders(c.request(f.t), ignore, choose)
			var orders []registry.Order
			if site[1].read(func(t *registry.Table) { orders = t.Orders() }); err != nil || len(orders) != standing {
				f.t.Fatalf("%d orders stand: %v", len(orders), err)
			}
		}
		var keep, unkeep, keepAgain command
		send(&keep, give, 1)
		send(&unkeep, end, 0)
		send(&keep, give, 0)
		send(&keepAgain, give, 1)
		send(&unkeep, end, 1)
	})
}

// moodyDisk is a real one whose syncs may be slow, and whose files may be unable to grow.
type moodyDisk struct {
	vfs.OS
	slow, full atomic.Bool
}

type moodyFile struct {
	vfs.File
	disk *moodyDisk
}

func (d *moodyDisk) Open(path string, access vfs.Access) (vfs.File, error) {
	file, err := d.OS.Open(path, access)
	return moodyFile{file, d}, err
}

func (f moodyFile) WriteAt(p []byte, offset int64) (int, error) {
	if info, _ := f.Stat(); f.disk.full.Load() && offset+int64(len(p)) > info.Size {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(p, offset)
}

func (f moodyFile) Sync() error {
	if f.disk.slow.Load() {
		time.Sleep(callTimeout + time.Second)
	}
	return f.File.Sync()
}

// onTwoSites runs a test on two sites that have published v1. The first, which decides, saves its tables on the given disk.
func onTwoSites(t *testing.T, test func(f *fleet, here, there []*machine, disk *moodyDisk)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		f, disk := newFleet(t), &moodyDisk{}
		defer disk.slow.Store(false)
		here, there := f.addSite("here", 3), f.addSite("there", 3)
		for _, m := range here {
			m.disk = disk
		}
		f.start(there...)
		f.boot(here...)
		f.agree(there, there...)
		f.mustPublish(here[0], "v1")
		test(f, here, there, disk)
	})
}

func TestSlowVotersOnlyDelayAChange(t *testing.T) {
	t.Parallel()
	onTwoSites(t, func(f *fleet, here, there []*machine, disk *moodyDisk) {
		disk.slow.Store(true)
		f.mustPublish(here[1], "v2")
		f.mustPublish(there[1], "v3")
		if err := f.unpublish(here[1]); err != nil {
			f.t.Error(err)
		}
	})
}

func TestAnUnpublishNamesASiteThatHasNotSavedIt(t *testing.T) {
	t.Parallel()
	for _, slow := range []bool{false, true} {
		onTwoSites(t, func(f *fleet, _, there []*machine, disk *moodyDisk) {
			disk.slow.Store(slow)
			if outcome, err := there[1].Unpublish(f.t.Context(), target, ignore); err != nil || slices.Contains(outcome.Unanswered, "here") != slow {
				f.t.Errorf("slow: %v; it names %v, and ends with %v", slow, outcome.Unanswered, err)
			}
		})
	}
}

func TestAnUnpublishSparesAPublishThatCameAfterItWhenASiteAnswersLate(t *testing.T) {
	t.Parallel()
	onTwoSites(t, func(f *fleet, here, there []*machine, _ *moodyDisk) {
		setClosed := func(closed bool) {
			for _, m := range there {
				for _, caller := range here {
					f.mu.Lock()
					if caller.forwarded == nil {
						caller.forwarded = map[wire.Addr]*machine{}
					}
					if delete(caller.forwarded, m.config.Self); closed {
						caller.forwarded[m.config.Self] = &machine{fleet: f}
					}
					f.mu.Unlock()
				}
			}
		}
		setClosed(true)
		s, later := here[0].Service, here[0].tagged("v1")[0]
		later.Nonce++
		s.calls.HangUp()
		set(here[0], &here[0].beforeSend, func() {
			if !s.Published(release.ID) {
				setClosed(false)
				s.learn(later)
			}
		})
		if err := f.unpublish(here[0]); err != nil {
			f.t.Fatal(err)
		}
		f.wantLatest(here[1], "v1")
	})
}
