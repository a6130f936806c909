package names

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// shard returns a file whose content a letter stands for.
func shard(path string, content byte) source.Entry {
	return source.Entry{Path: path, Key: source.Key{Kind: source.SHA256, Size: 1, Digest: manifest.Hash{content}}, Root: manifest.Hash{content}}
}

// rank is a command that publishes one part of v2.
type rank struct {
	t       *testing.T
	stop    context.CancelFunc
	done    chan struct{}
	outcome Outcome
	err     error
}

func (f *fleet) startPart(m *machine, index, count int, files ...source.Entry) *rank {
	s := m.Service
	ctx, stop := context.WithTimeout(s.ctx, 10*time.Minute)
	r := &rank{t: f.t, stop: stop, done: make(chan struct{})}
	go func() {
		defer close(r.done)
		r.outcome, r.err = s.PublishPart(ctx, source.Target{Repo: target.Repo, Revision: "v2"}, source.Part{Index: index, Count: count},
			source.Shards{},
			files, func(string) {})
	}()
	f.t.Cleanup(func() { stop(); <-r.done })
	time.Sleep(time.Second)
	return r
}

// wantWhole checks that the command has published some files, and that two machines keep them.
func (r *rank) wantWhole(files ...source.Entry) {
	r.t.Helper()
	<-r.done
	if id, _ := (source.Listing{Files: files}).ReleaseID(); r.err != nil || r.outcome.Bindings[0].ID != id || len(r.outcome.Keepers) < 2 {
		r.t.Fatalf("a part ends with %+v and %v", r.outcome, r.err)
	}
}

func (r *rank) wantError(kind errcode.Kind, says string) {
	r.t.Helper()
	if <-r.done; !errcode.Is(r.err, kind) || !strings.Contains(r.err.Error(), says) {
		r.t.Fatalf("a part ends with %v", r.err)
	}
}

// slowCopies has the machines take a while over each copy.
func slowCopies(site []*machine, d time.Duration) {
	for _, m := range site {
		set(m, &m.secure, func(ctx context.Context, _ []source.Entry, _ func()) error {
			pause(ctx, d, nil)
			return ctx.Err()
		})
	}
}

func TestPartsInTwoSitesMakeOneReleaseAndMayBeRepeated(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		here, there := f.addSite("here", 2), f.addSite("there", 2)
		f.boot(here...)
		f.boot(there...)
		a, b, shared := shard("a", 'a'), shard("b", 'b'), shard("config", 'c')
		ranks := []*rank{f.startPart(here[1], 2, 2, b, shared), f.startPart(there[0], 2, 2, b, shared)}
		if len(here[0].tagged("v2")) > 0 {
			t.Fatal("the tag is bound without its first part")
		}
		for _, r := range append(ranks, f.startPart(there[1], 1, 2, a, shared)) {
			r.wantWhole(a, b, shared)
		}
		f.startPart(here[0], 2, 2, b, shared).wantWhole(a, b, shared)
		f.startPart(here[0], 2, 2, shard("b", 'x')).wantError(errcode.Invalid, "for good")
	})
}

func TestPartsThatDisagreeAreRefusedAndUseNoTagUp(t *testing.T) {
	t.Parallel()
	onSite(t, 2, func(f *fleet, site []*machine) {
		a, b := shard("a", 'a'), shard("b", 'b')
		for says, second := range map[string]func() *rank{
			`about "a"`:       func() *rank { return f.startPart(site[1], 2, 2, b, shard("a", 'x')) },
			"number of parts": func() *rank { return f.startPart(site[1], 2, 3, b) },
			"which files":     func() *rank { return f.startPart(site[1], 1, 2, b) },
			"one folder":      func() *rank { return f.startPart(site[1], 2, 2, shard("a/inside", 'x')) },
		} {
			first := f.startPart(site[0], 1, 2, a)
			second().wantError(errcode.Invalid, says)
			first.wantError(errcode.Invalid, says)
		}
		f.startPart(site[0], 1, 2, a)
		f.startPart(site[1], 2, 2, b).wantWhole(a, b)
	})
}

func TestNoPartOfARunThatHasCrashedEntersTheNextRunsRelease(t *testing.T) {
	t.Parallel()
	onSite(t, 4, func(f *fleet, site []*machine) {
		interrupted := f.startPart(site[1], 2, 3, shard("b", 'x'))
		f.startPart(site[3], 3, 3, shard("c", 'y'))
		interrupted.stop()
		f.kill(site[3])

		a, b, c := shard("a", 'a'), shard("b", 'b'), shard("c", 'c')
		f.startPart(site[0], 1, 3, a)
		f.startPart(site[1], 2, 3, b)
		f.startPart(site[2], 3, 3, c).wantWhole(a, b, c)
	})
}

func TestAPartWhoseMachineDiesDuringTheCopyCanBeReplaced(t *testing.T) {
	t.Parallel()
	onSite(t, 4, func(f *fleet, site []*machine) {
		slowCopies(site, time.Hour)
		a, b := shard("a", 'a'), shard("b", 'b')
		first := f.startPart(site[1], 1, 2, a)
		f.startPart(site[3], 2, 2, shard("b", 'x'))
		f.kill(site[3])
		slowCopies(site, time.Second)
		f.startPart(site[2], 2, 2, b).wantWhole(a, b)
		first.wantWhole(a, b)
	})
}

func TestPartsOutliveTheirCoordinator(t *testing.T) {
	t.Parallel()
	onSite(t, 4, func(f *fleet, site []*machine) {
		slowCopies(site, 5*time.Second)
		a, b := shard("a", 'a'), shard("b", 'b')
		ranks := []*rank{f.startPart(site[2], 1, 2, a), f.startPart(site[3], 2, 2, b)}
		f.kill(site[0])
		f.agree(site, site[1:]...)
		for _, r := range ranks {
			r.wantWhole(a, b)
		}
	})
}

func TestPartsThatArePublishedAgainRestoreAReleaseThatHasLostBothKeepers(t *testing.T) {
	t.Parallel()
	onSite(t, 6, func(f *fleet, site []*machine) {
		a, b := shard("a", 'a'), shard("b", 'b')
		f.startPart(site[3], 2, 2, b)
		first := f.startPart(site[4], 1, 2, a)
		first.wantWhole(a, b)
		for _, m := range site {
			if slices.Contains(first.outcome.Keepers, m.config.Self) {
				f.wipe(m)
				f.start(m)
			}
		}
		f.agree(site, site...)

		wrong := f.startPart(site[3], 2, 2, shard("b", 'x'))
		f.startPart(site[4], 1, 2, a).wantError(errcode.Invalid, "for good")
		wrong.wantError(errcode.Invalid, "for good")
		second := f.startPart(site[3], 2, 2, b)
		f.startPart(site[4], 1, 2, a).wantWhole(a, b)
		second.wantWhole(a, b)
	})
}

func TestEveryPartThatHasDisagreedIsRefused(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		var ranks []*rank
		for i, m := range site {
			ranks = append(ranks, f.startPart(m, i+1, 3, shard("a", byte('a'+i))))
		}
		for _, r := range ranks {
			r.wantError(errcode.Invalid, `about "a"`)
		}
	})
}

func TestADrainedMachinePublishesNoPart(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		if _, err := site[2].Drain(f.t.Context(), false, ignore); err != nil {
			f.t.Fatal(err)
		}
		a, b := shard("a", 'a'), shard("b", 'b')
		first := f.startPart(site[0], 1, 2, a)
		f.startPart(site[2], 2, 2, b).wantError(errcode.Invalid, "is drained")
		if bound := site[0].tagged("v2"); len(bound) > 0 {
			f.t.Fatalf("its part is in %v", bound)
		}
		f.startPart(site[1], 2, 2, b).wantWhole(a, b)
		first.wantWhole(a, b)
	})
}

func TestAPartNamesKeepersInTwoRacksThoughThereIsASpareCopy(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 3)
		site[2].config.Rack = "apart"
		f.boot(site...)
		outcome, err := site[0].Publish(t.Context(), target, release.ID, files, ignore)
		if err != nil {
			t.Fatal(err)
		}
		var keepers []wire.Keeper
		for _, m := range site {
			keeper := m.asKeeper()
			keeper.Copies = []wire.Copy{{Key: registry.Key(release), State: wire.CopyWhole}}
			keepers = append(keepers, keeper)
		}
		p := &participant{Service: site[1].Service, began: time.Now(), waiting: ignore}
		if outcome, err = p.confirm(t.Context(), outcome.Bindings[0], files, keepers); err != nil || !slices.Contains(outcome.Keepers, site[2].config.Self) {
			t.Errorf("the keepers are %v: %v", outcome.Keepers, err)
		}
	})
}
