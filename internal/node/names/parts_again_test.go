package names

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// inTwoParts publishes v2 from two machines, and returns once both commands have ended.
func (f *fleet) inTwoParts(site []*machine, first, second []source.Entry) []*rank {
	ranks := []*rank{f.startPart(site[1], 1, 2, first...), f.startPart(site[2], 2, 2, second...)}
	for _, r := range ranks {
		<-r.done
	}
	return ranks
}

var shards = []source.Entry{shard("a", 'a'), shard("b", 'b'), shard("c", 'c'), shard("d", 'd')}

// publishShards publishes them all as v2, the first few of them in part 1.
func (f *fleet) publishShards(site []*machine, first int) {
	f.t.Helper()
	for _, r := range f.inTwoParts(site, shards[:first], shards[first:]) {
		r.wantWhole(shards...)
	}
}

func TestPartsThatArePublishedAgainOutliveAnUnpublishThatTheyHaveNotSeen(t *testing.T) {
	t.Parallel()
	onTwoSites(t, func(f *fleet, here, there []*machine, _ *moodyDisk) {
		f.publishShards(here, 2)
		f.move(1, there...)
		if _, err := there[0].Unpublish(f.t.Context(), tagOf("v2"), ignore); err != nil {
			f.t.Fatal(err)
		}
		f.publishShards(here, 2)
		f.move(0, there...)
		time.Sleep(time.Minute)
		f.wantLatest(there[1], "v2")
	})
}

func TestAPartThatIsPublishedAgainHasBothCopiesHashed(t *testing.T) {
	t.Parallel()
	onSite(t, 4, func(f *fleet, site []*machine) {
		f.publishShards(site, 2)
		for _, repeater := range site {
			hashed := make([]atomic.Bool, len(site))
			for i, m := range site {
				set(m, &m.secure, func(context.Context, []source.Entry, func()) error {
					hashed[i].Store(true)
					return nil
				})
			}
			r := f.startPart(repeater, 2, 2, shards[2:]...)
			r.wantWhole(shards...)
			for i, m := range site {
				if named := slices.Contains(r.outcome.Keepers, m.config.Self); named != hashed[i].Load() {
					f.t.Errorf("%s is named as a keeper: %v, and has hashed a copy: %v", m.config.Self, named, !named)
				}
			}
		}
	})
}

func TestPartsThatLackFilesAreNotTheContentOfTheirTag(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.publishShards(site, 2)
		for _, r := range f.inTwoParts(site, shards[:1], shards[3:]) {
			r.wantError(errcode.Invalid, "for good")
		}
		f.inTwoParts(site, shards[:2], shards[3:])[1].wantError(errcode.Invalid, "for good")
		f.startPart(site[0], 1, 1, shards[1:]...).wantError(errcode.Invalid, "for good")
		f.publishShards(site, 3)
	})
}

func TestAPartThatIsSentAgainUndoesNoUnpublish(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		var c command
		send := func() error {
			_, err := site[1].PublishPart(c.request(f.t), tagOf("v2"), source.Part{Index: 1, Count: 1}, source.Shards{}, shards, ignore)
			return err
		}
		if err := send(); err != nil {
			f.t.Fatal(err)
		}
		if _, err := site[0].Unpublish(f.t.Context(), tagOf("v2"), ignore); err != nil {
			f.t.Fatal(err)
		}
		if err := send(); !errcode.Is(err, errcode.RevisionNotFound) {
			f.t.Errorf("the second request ended with %v", err)
		}
		f.wantLatest(site[0], "v1")
	})
}

func TestAPartIsNotEndedByAnEarlierUnpublishThatItsMachineHearsOfLate(t *testing.T) {
	t.Parallel()
	onTwoSites(t, func(f *fleet, here, there []*machine, _ *moodyDisk) {
		f.move(1, there...)
		f.publishShards(here, 2)
		if _, err := here[0].Unpublish(f.t.Context(), tagOf("v2"), ignore); err != nil {
			f.t.Fatal(err)
		}
		early := f.startPart(there[1], 2, 2, shards[2:]...)
		f.move(0, there...)
		time.Sleep(time.Minute)
		f.startPart(here[1], 1, 2, shards[:2]...)
		early.wantWhole(shards...)
	})
}

func TestAPartOfATagFromAnEarlierReleaseMayBeRepeatedAlone(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		whole := source.Listing{Files: shards}
		old := wire.Binding{Name: target.Repo, Tag: "v2", Sum: whole.Sum(), Sequence: 1, Generation: 2}
		old.ID, _ = whole.ReleaseID()
		for _, m := range site[:2] {
			_, _ = m.copies.keep(wire.KeepCopy{Binding: old, Files: shards})
		}
		for _, m := range site[1:] {
			f.startPart(m, 2, 2, shards[2:]...).wantWhole(shards...)
		}
	})
}
