package names

import (
	"context"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// The parts that a Python program publishes are its ranks, which nobody runs again by hand. So a rank whose part
// has failed says so, until all the others have failed too. Otherwise they would wait for that part for ever.

// retryTime is how long the other ranks give one that has failed to try again.
const retryTime = partLife / 2

// rankFailed is the kind of problem with which one rank ends the others. It does not pass, so they stop waiting.
const rankFailed errcode.Kind = "rank-failed"

// asTemporary gives such a problem the kind that a command reports. Nothing need be wrong with that command, and it may be run again.
func asTemporary(err error) error {
	if errcode.Is(err, rankFailed) {
		return errcode.New(errcode.Unavailable, "%v", err)
	}
	return err
}

// announceFailure is PublishPart for a [source.FailedPart]. It returns that failure once no rank is left to tell.
func (s *Service) announceFailure(ctx context.Context, target source.Target, part source.Part, shards source.Shards) error {
	problem := errcode.New(rankFailed, "the rank with part %s of %s has failed, so this part does not wait for it: %s", part, target, shards.Failed)
	// An earlier release's coordinator takes this for the withdrawal of a part that is not there.
	call := wire.PartCall{Name: target.Repo, Tag: target.Revision, Part: part, Withdrawn: true, Problem: problem, Shards: shards}
	for began := time.Now(); ; {
		call.Waited = time.Since(began)
		reply, err := s.routePart(ctx, call)
		var bound bool // The other ranks then succeed or fail by the table.
		s.read(func(t *registry.Table) { bound = len(t.Tagged(target.Repo, target.Revision)) > 0 })
		if err == nil && reply.Lacking == 0 || bound && call.Waited > 6*partLife {
			return asTemporary(problem)
		}
		if !pause(ctx, retryPatience, nil) {
			return ctx.Err()
		}
	}
}

// failedRank is the last word of a rank whose part has failed.
type failedRank struct {
	attempt int
	heard   time.Time
}

// hearFailure ends the ranks that are waiting for one that has failed, and counts those that have yet to say that they have failed too.
// It ends only parts that are there during the call, so the failure of a program that has gone ends none of its next run.
func (m *meeting) hearFailure(call wire.PartCall, now time.Time) wire.PartReply {
	m.failed[call.Part] = failedRank{call.Shards.Attempt, now}
	if m.parts[call.Part] == nil && call.Waited >= retryTime {
		for part, p := range m.parts {
			isRank := p.shards.Attempt > 0 && part.Count == call.Part.Count
			if isRank && p.problem == nil && p.shards.Attempt <= call.Shards.Attempt && now.Sub(p.arrived) >= retryTime {
				p.problem = call.Problem
			}
		}
	}
	reply := wire.PartReply{Lacking: call.Part.Count}
	for part, other := range m.failed {
		if part.Count == call.Part.Count && other.attempt >= call.Shards.Attempt {
			reply.Lacking--
		}
	}
	return reply
}
