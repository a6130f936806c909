package listings

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/access"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// What a machine stores, it delivers without its site. A node that finds no coordinator therefore asks the origin by itself,
// but only about a release of which it has files, so that a firewall around a whole site starts no stampede. It may not call the
// origin down, so only a public listing can stand in for that.

// aloneAfter is how long a node seeks a coordinator before it does so. A takeover is over sooner.
const aloneAfter = 3 * time.Second

// noGrace is shorter than the age of any grant.
const noGrace = -time.Nanosecond

// isAlone reports whether the node has had no coordinator for that long.
func (r *resolver) isAlone() bool {
	if r.core.WhyNoCoordinator() == "" {
		r.seeking = time.Time{}
	} else if r.seeking.IsZero() {
		r.seeking = time.Now()
	}
	return !r.seeking.IsZero() && time.Since(r.seeking) >= aloneAfter
}

// stored returns what the node remembers of a question if it has some of the files, or else nil.
func (g *gate) stored(q wire.Question) *wire.Memory {
	memory := g.recall(q)
	if memory.Listing == nil || !slices.ContainsFunc(source.Keys(memory.Listing.Files), g.isWhole) {
		return nil
	}
	return memory
}

// answerAlone returns a final answer that needs no coordinator, or the origin's temporary problem, or nil.
func (s *Service) answerAlone(ctx context.Context, q wire.Question, token string) *wire.Answer {
	var alone bool
	if s.loop.Call(func() { alone = s.resolver.isAlone() }) != nil || !alone || q.Kind != wire.FindListing {
		return nil
	}
	memory := s.gate.stored(q)
	if memory == nil {
		return nil
	}
	remembered := &wire.Answer{Question: q, Listing: memory.Listing, Stranger: memory.Stranger, Aliases: memory.Aliases, Asked: time.Now()}
	if q.OfMemory() {
		return remembered
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A file that has to be downloaded to be named needs the coordinator's leave.
	answer, _ := s.resolver.askOrigin(ctx, q, token, nil, cancel)
	switch why := answer.Problem; {
	case ctx.Err() != nil:
		return nil
	case why != nil && why.Kind == errcode.Unavailable && !why.Exhausted && standsInAlone(memory):
		remembered.Remembered = true
		return remembered
	}
	return answer
}

// standsInAlone reports whether this node's own memory may answer for an origin that has failed it. There is no grace,
// since the origin may be refusing the caller elsewhere in the site.
func standsInAlone(memory *wire.Memory) bool {
	now, evidence := time.Now(), access.Evidence{Release: access.ReleaseOf(*memory.Listing), Origin: access.Unknown, Grace: noGrace}
	evidence.Release.Pinned = memory.Pinned
	evidence.History.Add(memory.Access, now, now)
	return access.Decide(evidence, now).Verdict == access.Allow
}

// ownsName is [Host.OwnsName], except that a node without its site's majority need not learn the fleet's namespaces to ask
// the hub again about a release that it has had from there.
func (s *Service) ownsName(ctx context.Context, q wire.Question, waiting func(reason string)) (bool, error) {
	for first := true; ; first = false {
		brief, cancel := context.WithTimeout(ctx, 2*progressPause)
		own, err := s.host.OwnsName(brief, q.Target.Repo, waiting)
		cancel()
		if ctx.Err() == nil && errors.Is(err, context.DeadlineExceeded) {
			var isolated bool
			err = s.loop.Call(func() { isolated = s.core.View().Isolated != "" || s.resolver.isAlone() })
			if first = false; err == nil && (!isolated || s.gate.stored(q) == nil) {
				continue
			}
		}
		if !first {
			waiting("")
		}
		return own, err
	}
}
