package names

import (
	"context"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// startRank is startPart for one of three ranks.
func (f *fleet) startRank(m *machine, index int, shards source.Shards, files ...source.Entry) *rank {
	return f.startRankAt(m, "v2", index, shards, files...)
}

func (f *fleet) startRankAt(m *machine, tag string, index int, shards source.Shards, files ...source.Entry) *rank {
	s := m.Service
	ctx, stop := context.WithTimeout(s.ctx, 10*time.Minute)
	r := &rank{t: f.t, stop: stop, done: make(chan struct{})}
	go func() {
		defer close(r.done)
		r.outcome, r.err = s.PublishPart(ctx, tagOf(tag), source.Part{Index: index, Count: 3}, shards, files, ignore)
	}()
	f.t.Cleanup(func() { stop(); <-r.done })
	time.Sleep(time.Second)
	return r
}

func TestRanksWhoseTensorsMakeNoModelAllFail(t *testing.T) {
	t.Parallel()
	own := func(names ...string) source.Shards { return source.Shards{Layout: "own", Tensors: names} }
	onSite(t, 3, func(f *fleet, site []*machine) {
		for says, parts := range map[string][]source.Shards{
			"parts 1 and 3 differ":                 {{Layout: "a"}, {Layout: "a"}, {Layout: "b"}},
			"parts 2 and 3 differ":                 {{}, {Layout: "a"}, own()},
			`parts 1 and 3 both have a tensor "w"`: {own("v", "w"), own("x"), own("w")},
		} {
			var ranks []*rank
			for i, shards := range parts {
				ranks = append(ranks, f.startRank(site[i], i+1, shards, shard("config", 'c')))
			}
			for _, r := range ranks {
				r.wantError(errcode.Invalid, says)
			}
		}
		f.wantTags(site[0], "v1")
	})
}

func firstFailure(reason string) source.Shards {
	shards := source.FailedPart(reason)
	shards.Attempt = 1
	return shards
}

func TestARankThatHasFailedEndsTheOthersOfItsAttemptHoweverLate(t *testing.T) {
	t.Parallel()
	a, b, c := shard("a", 'a'), shard("b", 'b'), shard("c", 'c')
	first, second := source.Shards{Attempt: 1}, source.Shards{Attempt: 2}
	onSite(t, 3, func(f *fleet, site []*machine) {
		early := f.startRank(site[0], 1, first, a)
		notice := f.startRank(site[1], 2, firstFailure("its disk is full"))
		early.wantError(errcode.Unavailable, "its disk is full")
		again := f.startRank(site[0], 1, second, a)
		time.Sleep(time.Minute)
		f.startRank(site[2], 3, first, c).wantError(errcode.Unavailable, "part 2/3")

		notice.stop()
		for _, r := range []*rank{again, f.startRank(site[2], 3, second, c), f.startRank(site[1], 2, second, b)} {
			r.wantWhole(a, b, c)
		}
	})
}

func TestRanksThatHaveAllFailedStopSayingSo(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		var ranks []*rank
		for i, m := range site {
			ranks = append(ranks, f.startRank(m, i+1, firstFailure("no room")))
		}
		for _, r := range ranks {
			r.wantError(errcode.Unavailable, "no room")
		}
		f.wantTags(site[0], "v1")
	})
}

func TestAStepFailsOnlyIfARankHasSkippedItForTheNext(t *testing.T) {
	t.Parallel()
	a, b, c := shard("a", 'a'), shard("b", 'b'), shard("c", 'c')
	first := source.Shards{Attempt: 1}
	onSite(t, 3, func(f *fleet, site []*machine) {
		ahead := []*rank{f.startRank(site[0], 1, first, a), f.startRank(site[1], 2, first, b)}
		f.startRank(site[0], 1, source.Shards{Next: "last"})
		// The third rank is only slow. Neither a command that is no rank, nor a rank at some other tag, says otherwise.
		others := []*rank{f.startRankAt(site[2], "last", 3, source.Shards{}, c), f.startRankAt(site[2], "other", 3, first, c)}
		time.Sleep(time.Minute)
		for i, r := range ahead {
			select {
			case <-r.done:
				t.Fatalf("part %d has ended with %v", i+1, r.err)
			default:
				others[i].stop()
				<-others[i].done
			}
		}

		behind := f.startRankAt(site[2], "last", 3, first, c)
		for _, r := range ahead {
			r.wantError(errcode.Unavailable, "part 3/3 has skipped")
		}
		for _, r := range []*rank{f.startRankAt(site[0], "last", 1, first, a), f.startRankAt(site[1], "last", 2, first, b), behind} {
			r.wantWhole(a, b, c)
		}
		f.wantTags(site[0], "v1", "last")
	})
}

func TestThePartOfARunThatHasDiedSkipsNoStep(t *testing.T) {
	began := time.Now()
	part := func(index int) source.Part { return source.Part{Index: index, Count: 2} }
	waiting := func(index int, arrived, heard time.Duration) *meeting {
		p := &waitingPart{shards: source.Shards{Attempt: 1}, arrived: began.Add(arrived), heard: began.Add(heard)}
		return &meeting{parts: map[source.Part]*waitingPart{part(index): p}}
	}
	for heard, skipped := range map[time.Duration]bool{time.Minute: false, time.Minute + skipTime: true} {
		reply := waiting(1, time.Minute, time.Minute+5*time.Second).hearNext(wire.PartCall{Part: part(1)}, waiting(2, 0, heard))
		if (reply.Lacking > 0) != skipped {
			t.Errorf("a part that was last heard after %v gives %+v", heard, reply)
		}
	}
}
