package names

import (
	"context"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

// startRank is startPart for one of three ranks that publish from memory.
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

func TestARankThatHasFailedEndsTheOthersOfItsAttemptHoweverLate(t *testing.T) {
	t.Parallel()
	a, b, c := shard("a", 'a'), shard("b", 'b'), shard("c", 'c')
	first, second := source.Shards{Layout: "own"}, source.Shards{Layout: "own", Attempt: 1}
	onSite(t, 3, func(f *fleet, site []*machine) {
		early := f.startRank(site[0], 1, first, a)
		notice := f.startRank(site[1], 2, source.FailedPart("its disk is full", 0))
		early.wantError(errcode.Invalid, "its disk is full")
		again := f.startRank(site[0], 1, second, a)
		time.Sleep(time.Minute)
		f.startRank(site[2], 3, first, c).wantError(errcode.Invalid, "part 2/3")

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
			ranks = append(ranks, f.startRank(m, i+1, source.FailedPart("no room", 0)))
		}
		for _, r := range ranks {
			r.wantError(errcode.Invalid, "no room")
		}
		f.wantTags(site[0], "v1")
	})
}
