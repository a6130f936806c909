package names

import (
	"context"
	"slices"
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

// A rank publishes the steps of a name in order. If a signal has all ranks save a last step while they are one call apart, the rank that is
// ahead queues that step behind one which the others never begin. So a rank says what it has queued, and the step that was skipped fails.

// skipTime is how long two ranks must have waited at different tags. It rules out the parts of a run that has died.
const skipTime = memberTimeout

// announceNext is PublishPart for [source.Shards.Next]. It lasts until ctx ends.
func (s *Service) announceNext(ctx context.Context, target source.Target, part source.Part, next string) error {
	if _, err := source.ParseNewTag(target.Repo + "@" + next); err != nil {
		return err
	}
	// An earlier release's coordinator takes this for the withdrawal of a part that is not there.
	call := wire.PartCall{Name: target.Repo, Tag: target.Revision, Part: part, Withdrawn: true, Shards: source.Shards{Next: next}}
	for {
		// The other rank may instead have finished the step, of which this machine has yet to hear.
		if reply, _ := s.routePart(ctx, call); len(reply.Missing) > 0 && s.isUnbound(ctx, target) {
			failing := call
			failing.Problem = errcode.New(rankFailed, "the rank with part %d/%d has skipped %s and gone on to %s, so this part does not wait for it",
				reply.Missing[0], part.Count, target, next)
			_, _ = s.routePart(ctx, failing) // If it is lost, it is sent again.
		}
		if !pause(ctx, beatPause, nil) {
			return ctx.Err()
		}
	}
}

// isUnbound reports whether a tag is not published, by the word of every site that answers.
func (s *Service) isUnbound(ctx context.Context, target source.Target) (unbound bool) {
	if _, err := s.withMajority(ctx, func(string) {}); err != nil {
		return false
	}
	s.read(func(t *registry.Table) {
		unbound = !slices.ContainsFunc(t.Tagged(target.Repo, target.Revision), wire.Binding.Live)
	})
	return unbound
}

// hearNext names as missing a rank that waits at the caller's next meeting, and not at this one. If there is one, the call's problem ends
// the ranks that wait here. Next may be nil.
func (m *meeting) hearNext(call wire.PartCall, next *meeting) wire.PartReply {
	isRank := func(p *waitingPart) bool { return p != nil && p.shards.Attempt > 0 && p.problem == nil }
	own := m.parts[call.Part]
	if next == nil || !isRank(own) {
		return wire.PartReply{}
	}
	for part, other := range next.parts {
		together := min(own.heard.Sub(other.arrived), other.heard.Sub(own.arrived))
		if part.Count != call.Part.Count || m.parts[part] != nil || !isRank(other) || together < skipTime {
			continue
		}
		for _, p := range m.parts {
			if isRank(p) {
				p.problem = call.Problem
			}
		}
		return wire.PartReply{Lacking: 1, Missing: []int{part.Index}}
	}
	return wire.PartReply{}
}
