package names

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A copy may be slow because of its keeper's link or disk, or because of the publisher's own. Only trying another machine can tell. So a
// slow keeper gets a challenger, which copies beside it for a short trial. Whichever is whole first keeps the release.

const (
	// minChallenged is the size below which the time of a copy says nothing about its keeper.
	minChallenged = 4 << 20
	// measurePause spaces the questions of how far a copy has come.
	measurePause = 500 * time.Millisecond
	// paceWindow is how long a keeper's pace is measured for, and trialTime how long a challenger's is.
	paceWindow, trialTime = 1500 * time.Millisecond, 3 * time.Second
	// firstFairPace, in bytes a second, is what a publisher expects until a trial has shown what its links can do.
	firstFairPace = 1 << 30
	// A keeper is slow if it is this many times slower than the fair pace, or than its challenger.
	slowFactor = 2
	// paceLife is how long the outcome of a trial is remembered.
	paceLife = 30 * time.Minute
)

// paces is what trials have shown to this publisher. It is safe for concurrent use, and the zero value is ready.
type paces struct {
	mu sync.Mutex
	// beaten has when each machine last lost to a challenger.
	beaten map[wire.Addr]time.Time
	// fair is the pace of the last keeper that did not, at the time unbeaten.
	fair     float64
	unbeaten time.Time
}

func (p *paces) slowMachines() []wire.Addr {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.beaten, func(_ wire.Addr, at time.Time) bool { return time.Since(at) > paceLife })
	return slices.Collect(maps.Keys(p.beaten))
}

func (p *paces) isSlow(pace float64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.unbeaten) > paceLife {
		p.fair = firstFairPace
	}
	return slowFactor*pace < p.fair
}

func (p *paces) noteBeaten(addr wire.Addr) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.beaten == nil {
		p.beaten = map[wire.Addr]time.Time{}
	}
	p.beaten[addr] = time.Now()
}

func (p *paces) noteUnbeaten(pace float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.fair, p.unbeaten = pace, time.Now()
}

// reading is how many bytes a node had at some time.
type reading struct {
	held int64
	at   time.Time
}

// gauge has the first and the latest reading of a node's copy.
type gauge struct{ first, last reading }

func (g gauge) span() time.Duration { return g.last.at.Sub(g.first.at) }

// pace is in bytes a second. The span must not be zero.
func (g gauge) pace() float64 { return float64(g.last.held-g.first.held) / g.span().Seconds() }

func (g gauge) with(r reading) gauge {
	if g.last = r; g.first.at.IsZero() {
		g.first = r
	}
	return g
}

// trial is a challenger that copies beside a slow keeper. A publish has at most one at a time, and one in all for each keeper of a share.
type trial struct {
	keeper, challenger wire.Keeper
	// chosen are the recruiter's nodes as the trial began. The challenger is none of them, and is known to go only with those.
	chosen []wire.Keeper
	// pace is the keeper's from before the trial. Passed is set once the challenger has been seen to be faster.
	pace   float64
	passed bool
}

// challenge begins or judges a trial. It follows a round in which some chosen node's copy was not whole.
func (r *recruiter) challenge(ctx context.Context) {
	if r.trial != nil {
		r.judge(ctx)
		return
	}
	for _, node := range r.chosen {
		g := r.gauges[node.Addr]
		if r.size < minChallenged || r.challenged[node.Addr] || g.span() < paceWindow {
			continue
		}
		if r.endsSoon(node) || !r.paces.isSlow(g.pace()) {
			continue
		}
		select {
		case r.trials <- struct{}{}:
		default: // Its outcome may show that this pace is fair.
			return
		}
		r.challenged[node.Addr] = true
		if other, found := r.findChallenger(ctx, node); found {
			r.trial, r.asked[other.Addr] = &trial{keeper: node, challenger: other, chosen: slices.Clone(r.chosen), pace: g.pace()}, other
			r.steps[other.Addr] = r.describeCopy(other.Addr)
			return
		}
		<-r.trials
	}
}

// endsSoon reports whether a node whose pace is known will have all the files within a second.
func (r *recruiter) endsSoon(node wire.Keeper) bool {
	g := r.gauges[node.Addr]
	return float64(r.size-g.last.held) <= g.pace()
}

// findChallenger returns a machine that has not been asked, and would leave the copies as far apart as the keeper does.
func (r *recruiter) findChallenger(ctx context.Context, keeper wire.Keeper) (_ wire.Keeper, found bool) {
	query := r.placement()
	for _, node := range r.chosen {
		if node.Addr != keeper.Addr {
			query.Beside = node
		}
	}
	placed, _ := call.Coordinator(ctx, r.calls, &query) // Without an answer there is none.
	i := slices.IndexFunc(placed.Candidates, func(node wire.Keeper) bool {
		asApart := !registry.SameRack(node, query.Beside) || registry.SameRack(keeper, query.Beside)
		return asApart && node.Site == keeper.Site && !slices.Contains(query.Except, node.Addr) && !slices.Contains(query.Hints.Slow, node.Addr)
	})
	if i < 0 {
		return wire.Keeper{}, false
	}
	return placed.Candidates[i], true
}

// judge renews the challenger's copy, and ends the trial if it has an outcome.
func (r *recruiter) judge(ctx context.Context) {
	t := r.trial
	if !slices.EqualFunc(r.chosen, t.chosen, func(a, b wire.Keeper) bool { return a.Addr == b.Addr }) {
		r.endTrial() // One has failed, and the challenger or a machine of its rack may have taken that place.
		return
	}
	place := slices.IndexFunc(r.chosen, func(node wire.Keeper) bool { return node.Addr == t.keeper.Addr })
	whole, err := r.renew(ctx, t.challenger)
	switch g := r.gauges[t.challenger.Addr]; {
	case whole:
		if r.endsSoon(t.keeper) { // The challenger has only caught up, by copying from the keeper too.
			r.paces.noteUnbeaten(t.pace)
		} else {
			r.paces.noteBeaten(t.keeper.Addr)
		}
		r.chosen[place] = t.challenger
		r.dismiss(t.keeper)
		r.endTrial()
	case err != nil:
		r.failed[t.challenger.Addr] = failure{time.Now(), err}
		r.endTrial()
	case t.passed || g.span() < trialTime:
	case g.pace() > slowFactor*t.pace || g.last.held == r.size:
		t.passed = true
	default:
		r.paces.noteUnbeaten(max(t.pace, g.pace()))
		r.endTrial()
	}
}

// concludeTrial ends a trial that the keeper has won by being whole first.
func (r *recruiter) concludeTrial() {
	if r.trial != nil {
		r.paces.noteUnbeaten(r.trial.pace)
		r.endTrial()
	}
}

// endTrial dismisses the challenger, unless that has been chosen.
func (r *recruiter) endTrial() {
	if !hasNode(r.chosen, r.trial.challenger) {
		r.dismiss(r.trial.challenger)
	}
	r.trial = nil
	<-r.trials
}

// dismiss tells a node that its copy is not needed. If the node does not hear of that in time, its copy is trimmed later.
func (r *recruiter) dismiss(node wire.Keeper) {
	request := r.request()
	request.Withdrawn = true
	r.told[node.Addr] = false
	_, _ = ask(r.ctx, r.Service, peerOf(node), request, retryPatience)
}
