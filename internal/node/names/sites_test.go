package names

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestTheTagThatWasPublishedLastInASplitIsTheLatest(t *testing.T) {
	t.Parallel()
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

func TestASiteWhoseSeedsDoNotResolveDoesNotAnswer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 2)
		for _, m := range site {
			m.config.Remotes = func() map[string][]wire.Addr { return map[string][]wire.Addr{"east": nil} }
		}
		f.boot(site...)
		f.mustPublish(site[0], "v1")
		_, doubt, _ := site[1].lookUp(t.Context(), source.Target{Repo: target.Repo, Revision: "latest"})
		if !slices.Equal(doubt.unanswered, []string{"east"}) || f.lookUp(site[1], "v2") != "" {
			t.Errorf("the silent sites are %v, and v2 is %q", doubt.unanswered, f.lookUp(site[1], "v2"))
		}
	})
}

func TestASiteThatTheCoordinatorDoesNotNameDoesNotAnswer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 3)
		asker := site[2]
		asker.config.Remotes = func() map[string][]wire.Addr { return map[string][]wire.Addr{"east": nil} }
		f.boot(site...)
		f.mustPublish(site[0], "v1")
		denial := errcode.New(errcode.FileNotFound, "no node knows it")
		for m, want := range map[*machine]errcode.Kind{site[1]: errcode.FileNotFound, asker: errcode.Unavailable} {
			_, short := m.Expand(t.Context(), "0123456789ab", [16]byte{}, func(string) {})
			if whole := m.DoubtDenial(t.Context(), denial); !errcode.Is(short, want) || !errcode.Is(whole, want) {
				t.Errorf("a short identifier gets %v, and a whole one %v", short, whole)
			}
		}
		_, doubt, _ := asker.lookUp(t.Context(), source.Target{Repo: target.Repo, Revision: "latest"})
		if !slices.Equal(doubt.unanswered, []string{"east"}) {
			t.Errorf("the silent sites are %v", doubt.unanswered)
		}
	})
}

// The silent site may have published it again.
func TestAnUnpublishedTagIsNotDeniedWhileASiteDoesNotAnswer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 2)
		for _, m := range site {
			m.config.Remotes = func() map[string][]wire.Addr { return map[string][]wire.Addr{"east": nil} }
		}
		f.boot(site...)
		f.mustPublish(site[0], "v1")
		tag := source.Target{Repo: target.Repo, Revision: "v1"}
		if _, err := site[0].Unpublish(t.Context(), tag, func(string) {}); err != nil {
			t.Fatal(err)
		}
		if _, _, err := site[1].lookUp(t.Context(), tag); !errcode.Is(err, errcode.Unavailable) {
			t.Errorf("got %v", err)
		}
	})
}

// The other site has published the same files again behind a firewall, which is lifted as the unpublish begins to spread.
func TestAnUnpublishEndsWhatASiteThatAnswersLateHasPublished(t *testing.T) {
	t.Parallel()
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

// The other side of a split has published the tag again.
func TestAnUnpublishEndsOnlyThePublishesThatItHasSeen(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		here, there := f.addSite("here", 2), f.addSite("there", 2)
		f.start(there...)
		f.boot(here...)
		f.agree(there, there...)
		f.mustPublish(here[0], "v1")
		f.move(1, there...)
		f.mustPublish(here[0], "v1")
		if err := f.unpublish(there[0]); err != nil {
			t.Fatal(err)
		}
		f.move(0, there...)
		time.Sleep(time.Minute)
		f.wantLatest(there[1], "v1")
		if err := f.unpublish(there[0]); err != nil || f.lookUp(here[1], "v1") != "none" {
			t.Errorf("the tag has outlived an unpublish that saw every publish: %v", err)
		}
	})
}

func TestASiteWithoutItsVotersStillHearsOfAnothersTags(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		here, there := f.addSite("here", 3), f.addSite("there", 2)
		f.start(there...)
		f.boot(here...)
		f.agree(there, there...)
		f.kill(here[1:]...)
		f.mustPublish(there[0], "v1")
		if b, d, err := here[0].lookUp(t.Context(), target); err != nil || b.ID != release.ID || !slices.Equal(d.unanswered, []string{"here"}) {
			t.Errorf("v1 is %s, with %+v: %v", b.ID, d, err)
		}
	})
}
