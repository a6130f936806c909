package listings

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// The machines that add one file for one version of a URL share its comparison with the server, as they do a proof. Only
// a match is taken on another's word. After anything else each compares by itself, or they would all fail one by one.

// comparisonSilence is how long an addition waits for a coordinator that says nothing, before it compares by itself.
const comparisonSilence = 10 * time.Second

// HashForSite returns the SHA-256 of a file at its origin. If that is the expected one, the site reads it once.
func (s *Service) HashForSite(ctx context.Context, key source.Key, expected manifest.Hash, hashOrigin func() (manifest.Hash, error),
) (manifest.Hash, error) {
	query := func(word string) wire.ProofQuery {
		return wire.ProofQuery{ID: rand.Uint64(), Owner: access.OwnerOf(fmt.Sprint(word, expected)), Key: key}
	}
	match, doubt := query("matches\n"), query("may not match\n")
	tell := func(q wire.ProofQuery, outcome wire.ProofOutcome) {
		q.Outcome = outcome
		s.loop.Post(func() { s.core.Send(&q) })
	}
	if s.awaitComparison(ctx, match, doubt) {
		return expected, nil
	}
	reading, stop := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for loop.Sleep(reading, proofRetry) == nil {
			tell(match, wire.ProofUnderWay)
		}
	}()
	sum, err := hashOrigin()
	stop()
	<-stopped
	if err == nil && sum == expected {
		tell(match, wire.ProofPassed)
	} else if ctx.Err() == nil {
		tell(doubt, wire.ProofPassed)
	}
	return sum, err
}

// awaitComparison returns true once the site has seen a match, and false once this node is to compare.
func (s *Service) awaitComparison(ctx context.Context, match, doubt wire.ProofQuery) bool {
	replies := make(chan *wire.ProofReply, 2)
	for _, q := range []wire.ProofQuery{match, doubt} {
		s.proofReplies.Store(q.ID, replies)
		defer s.proofReplies.Delete(q.ID)
	}
	var heard time.Time
	for began := time.Now(); time.Since(began) < comparisonSilence || time.Since(heard) < comparisonSilence; {
		var isolated bool
		if s.loop.Call(func() {
			s.core.Send(&match)
			s.core.Send(&doubt)
			isolated = s.core.View().Isolated != ""
		}) != nil {
			return false
		}
		for again := time.After(proofRetry); again != nil; {
			select {
			case <-ctx.Done():
				return false
			case <-again:
				again = nil
			case reply := <-replies:
				if reply.Proven || reply.YourTurn && reply.ID == match.ID {
					return reply.Proven && reply.ID == match.ID
				} else if !isolated {
					heard = time.Now()
				}
			}
		}
	}
	return false
}
