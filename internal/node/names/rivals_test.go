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
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// publishOther is publish for other files than the usual ones. It waits for longer.
func (f *fleet) publishOther(m *machine, tag string) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), 10*time.Minute)
	defer cancel()
	other := slices.Clone(files)
	other[0].Key.Digest[0]++
	other[0].Root[0]++
	id := manifest.FileID(1, other[0].Key.Digest, other[0].Root)
	_, err := m.Publish(ctx, source.Target{Repo: target.Repo, Revision: tag}, id, other, func(string) {})
	return err
}

func (m *machine) tagged(tag string) (bindings []wire.Binding) {
	m.read(func(t *registry.Table) { bindings = t.Tagged(target.Repo, tag) })
	return bindings
}

// withUnheardBinding runs a test on a site whose coordinator has bound v2 to other files, and was cut off before it could tell
// anybody. The channel gives the end of that publish.
func withUnheardBinding(t *testing.T, test func(f *fleet, site []*machine, first <-chan error)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 5)
		cut := sync.OnceFunc(func() { f.move(1, site[0]) })
		site[0].beforeSend = func() {
			f.mu.Lock()
			on := site[0].Service != nil
			f.mu.Unlock()
			if on && len(site[0].tagged("v2")) > 0 {
				cut()
			}
		}
		f.boot(site...)
		f.mustPublish(site[0], "v1")
		first := make(chan error, 1)
		go func() { first <- f.publishOther(site[0], "v2") }()
		time.Sleep(callTimeout)
		if len(site[0].tagged("v2")) != 1 || len(site[1].tagged("v2")) != 0 {
			t.Fatal("the cut came at another moment")
		}
		f.agree(site, site[1:]...)
		test(f, site, first)
	})
}

func TestABindingThatNobodyHeardOfDoesNotSpoilAConfirmedTag(t *testing.T) {
	withUnheardBinding(t, func(f *fleet, site []*machine, first <-chan error) {
		f.mustPublish(site[2], "v2")
		f.kill(site[2]) // The majority must remember who won.
		f.move(0, site...)
		left := slices.Delete(slices.Clone(site), 2, 3)
		f.agree(left, left...)
		if err := <-first; !errcode.Is(err, errcode.Invalid) {
			f.t.Errorf("the loser's publish ended with %v", err)
		}
		time.Sleep(time.Minute)
		for _, m := range left {
			f.wantLatest(m, "v2")
			if b := m.tagged("v2"); len(b) != 1 || b[0].ID != release.ID {
				f.t.Errorf("v2 is %+v", b)
			}
			kept, _ := m.Kept()
			for _, r := range kept {
				if r.Paths[files[0].Key] == "" {
					f.t.Errorf("%s still keeps the loser's files", m.config.Self)
				}
			}
		}
	})
}

func TestABindingThatNobodyHeardOfIsNotDelivered(t *testing.T) {
	withUnheardBinding(t, func(f *fleet, site []*machine, first <-chan error) {
		b, _, err := site[0].lookUp(f.t.Context(), source.Target{Repo: target.Repo, Revision: "v2"}, func(string) {})
		if !errcode.Is(err, errcode.Unavailable) {
			f.t.Errorf("v2 is %+v: %v", b, err)
		}
		<-first
	})
}

func TestATagWithTwoTentativeBindingsCanBePulledByIdentifier(t *testing.T) {
	onSite(t, 3, func(f *fleet, site []*machine) {
		one := release
		one.Tag, one.Tentative = "v2", true
		one.ID[0]++
		other := one
		other.ID[0]++
		site[0].learn(one, other)
		for _, revision := range []string{one.Commit(), one.Commit()[:12]} {
			if tag := f.lookUp(site[1], revision); tag != "v2" {
				f.t.Errorf("%s is %q", revision, tag)
			}
		}
	})
}

func TestABindingThatNobodyHeardOfIsConfirmedIfItHasNoRival(t *testing.T) {
	withUnheardBinding(t, func(f *fleet, site []*machine, first <-chan error) {
		f.move(0, site...)
		f.agree(site, site...)
		if err := <-first; err != nil {
			f.t.Error(err)
		}
		f.wantLatest(site[3], "v2")
	})
}

func TestATagThatIsBoundAgainLaterDoesNotBecomeTheLatest(t *testing.T) {
	for _, confirmed := range []bool{false, true} { // by a registrar that wakes, or in a site that is cut off
		for _, nonce := range []uint32{0, 1} { // for the same call of publish, or for another
			onSite(t, 3, func(f *fleet, site []*machine) {
				again := site[0].tagged("v1")[0]
				f.mustPublish(site[1], "v2")
				again.Nonce, again.Tentative = again.Nonce+nonce, !confirmed
				again.Sequence = site[0].tagged("v2")[0].Sequence + 1
				site[0].learn(again)
				f.wantLatest(site[2], "v2")
			})
		}
	}
}

func TestTheTagThatWasPublishedLastInASplitIsTheLatest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		east, west := f.addSite("east", 2), f.addSite("west", 2)
		f.start(west...)
		f.boot(east...)
		f.agree(west, west...)
		caveat := func() string {
			listing, err := east[1].Resolve(t.Context(), source.Target{Repo: target.Repo, Revision: "latest"}, func(string) {})
			if err != nil {
				t.Fatal(err)
			}
			return listing.Published.Caveat
		}
		f.mustPublish(east[0], "step-100")
		f.move(1, west...)
		f.mustPublish(east[0], "step-200")
		f.mustPublish(east[0], "step-300")
		f.mustPublish(west[0], "step-400")
		f.move(0, west...)
		time.Sleep(time.Minute)
		if f.wantLatest(east[1], "step-400"); caveat() == "" {
			t.Error("nothing says that the order rests on clocks")
		}

		ahead := release // It was bound by a machine whose clock is a year ahead.
		ahead.Tag, ahead.Sequence = "step-500", uint64(time.Now().AddDate(1, 0, 0).UnixMilli())
		east[0].learn(ahead)
		f.mustPublish(west[0], "step-600")
		if f.wantLatest(east[1], "step-600"); caveat() != "" {
			t.Errorf("a later publish has the caveat that %s", caveat())
		}
	})
}

func TestALookupConfirmsATagWhosePublisherHasDied(t *testing.T) {
	onSite(t, 3, func(f *fleet, site []*machine) {
		orphan := release
		orphan.Tag, orphan.Sequence, orphan.Tentative = "v2", site[0].tagged("v1")[0].Sequence+1, true
		site[0].learn(orphan)
		f.wantLatest(site[1], "v1")
		if tag := f.lookUp(site[1], "v2"); tag != "v2" {
			f.t.Fatalf("v2 is %q", tag)
		}
		rival := orphan
		rival.Sum[0]++
		site[2].learn(rival)
		time.Sleep(callTimeout)
		if b := site[2].tagged("v2"); len(b) != 1 || b[0].Sum != release.Sum {
			f.t.Errorf("after it was delivered, v2 is %+v", b)
		}
	})
}

func TestABeatenBindingWhosePublisherHasDiedIsEndedOnceEverySiteAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site, other := f.addSite("here", 3), f.addSite("there", 1)
		f.boot(site...)
		f.boot(other...)
		f.mustPublish(site[0], "v1")
		loser := release
		loser.ID[0]++
		loser.Sequence, loser.Tentative = 1, true
		live := func() bool {
			time.Sleep(time.Minute)
			b, _ := site[2].binding(registry.Key(loser))
			return b.Live()
		}
		f.move(1, other...)
		if site[1].learn(loser); !live() {
			t.Error("it was ended, though the silent site may have confirmed it")
		}
		if f.move(0, other...); live() {
			t.Error("it is still kept")
		}
		f.wantLatest(site[2], "v1")
	})
}
