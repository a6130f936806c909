package names

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestAPublishThatIsDrainedAfterItsTagIsBoundDoesNotPassForRefused(t *testing.T) {
	onSite(t, 3, func(f *fleet, site []*machine) {
		whole := site[0].site
		minority := whole
		minority.Majority = false
		site[0].Observe(minority) // So the publish stops between its copies and its binding.
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
		defer cancel()
		_, err := site[1].Publish(ctx, source.Target{Repo: target.Repo, Revision: "v2"}, release.ID, files, func(reason string) {
			if strings.Contains(reason, "needs a majority") && site[1].copies.setDrained(true) == nil {
				site[0].Observe(whole)
			}
		})
		if tag := f.lookUp(site[2], "v2"); tag != "v2" || !errcode.Is(err, errcode.Unavailable) {
			f.t.Errorf("the tag is %q, and the publish ended with %v", tag, err)
		}
	})
}

func TestANameWithoutATagOutlivesAnUnpublishOfItsLatest(t *testing.T) {
	onSite(t, 3, func(f *fleet, site []*machine) {
		v2 := release // Nobody has its list of files.
		v2.Tag, v2.Sequence, v2.Generation = "v2", 9, 2
		v2.Sum[0]++
		site[0].learn(v2)
		latest := source.Target{Repo: target.Repo, Revision: source.DefaultRevision}
		listing, err := site[1].Resolve(f.t.Context(), latest, func(string) {
			_, _ = site[0].Unpublish(f.t.Context(), source.Target{Repo: target.Repo, Revision: v2.Tag}, func(string) {})
		})
		if err != nil || listing.Published.Tag != "v1" {
			f.t.Errorf("the name means %+v: %v", listing.Published, err)
		}
	})
}

// A download that is waiting for a file asks Withdrawn about its listing, and ends with that error.
func TestADownloadOfANameWithoutATagOutlivesAnUnpublishOfItsLatest(t *testing.T) {
	onSite(t, 3, func(f *fleet, site []*machine) {
		ctx, quiet := f.t.Context(), func(string) {}
		v2, other := source.Target{Repo: target.Repo, Revision: "v2"}, slices.Clone(files)
		other[0].Key.Digest[0]++
		other[0].Root[0]++
		id := manifest.FileID(1, other[0].Key.Digest, other[0].Root)
		if _, err := site[0].Publish(ctx, v2, id, other, quiet); err != nil {
			f.t.Fatal(err)
		}
		listing, err := site[1].Resolve(ctx, source.Target{Repo: target.Repo, Revision: source.DefaultRevision}, quiet)
		if err != nil || listing.Published.Tag != v2.Revision {
			f.t.Fatalf("the name means %+v: %v", listing.Published, err)
		}
		if _, err := site[0].Unpublish(ctx, v2, quiet); err != nil {
			f.t.Fatal(err)
		}
		f.wantLatest(site[1], "v1")
		if err := site[1].Withdrawn(listing); !errcode.Is(err, errcode.Changed) {
			f.t.Errorf("v1 is live, but the download does not start over: %v", err)
		}
	})
}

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

func TestNoLinkIsBorrowedFromAMemberThatHasOnlyRestarted(t *testing.T) {
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.kill(site[1:]...)
		time.Sleep(callTimeout + retryPause)
		f.start(site[1])
		member := site[1].config.Self
		site[0].ownRegistrar().callBack(member, site[1].Dial(site[0].config.Self, "here", wire.ForNames).(*wireEnd).other)
		synctest.Wait()
		if site[0].calls.borrows() {
			f.t.Error("its link is borrowed, and so status would warn of closed ports")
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
			time.Sleep(pollPause)
			f.wantLatest(site[0], "v2")
		}
		if said := strings.Join(site[1].Warnings(), "\n"); !strings.Contains(said, "from "+site[0].config.Self.String()) {
			f.t.Errorf("the warnings are: %s", said)
		}
		f.mustPublish(site[0], "v3")

		f.mu.Lock()
		site[0].mute = false
		f.mu.Unlock()
		time.Sleep(time.Minute)
		if said := site[1].Warnings(); len(said) > 0 {
			f.t.Errorf("once it can dial again, the warnings are: %s", said)
		}
	})
}

// The other site has published the same files again behind a firewall, which is lifted as the unpublish begins to spread.
func TestAnUnpublishEndsWhatASiteThatAnswersLateHasPublished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		here, there := f.addSite("here", 2), f.addSite("there", 2)
		off := &machine{fleet: f}
		refuse := func(refuses bool) {
			f.mu.Lock()
			defer f.mu.Unlock()
			for _, m := range f.machines {
				m.forwarded = map[wire.Addr]*machine{}
				for _, other := range f.machines {
					if refuses && other.config.Site != m.config.Site {
						m.forwarded[other.config.Self] = off
					}
				}
			}
		}
		var unpublishing atomic.Pointer[Service]
		here[0].beforeSend = func() {
			if s := unpublishing.Load(); s != nil && !s.Published(release.ID) {
				refuse(false)
			}
		}
		for _, publisher := range []*machine{here[0], there[0]} {
			f.kill(f.machines...)
			refuse(publisher == there[0])
			f.start(f.machines...)
			f.agree(here, here...)
			f.agree(there, there...)
			f.mustPublish(publisher, "v1")
		}
		unpublishing.Store(here[0].Service)
		outcome, err := here[0].Unpublish(t.Context(), source.Target{Repo: target.Repo, Revision: "v1"}, func(string) {})
		if err != nil || len(outcome.Unanswered) == 0 && f.lookUp(there[0], "v1") != "none" {
			t.Errorf("the tag is still there, no site is named, and the unpublish ends with %v", err)
		}
	})
}
