package names

import (
	"context"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

// startRank is startPart for one of three ranks.
func (f *fleet) startRank(m *machine, index int, shards source.Shards, files ...source.Entry) *rank {
	s := m.Service
	ctx, stop := context.WithTimeout(s.ctx, 10*time.Minute)
	r := &rank{t: f.t, stop: stop, done: make(chan struct{})}
	go func() {
		defer close(r.done)
		r.outcome, r.err = s.PublishPart(ctx, tagOf("v2"), source.Part{Index: index, Count: 3}, shards, files, ignore)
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
