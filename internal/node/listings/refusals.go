package listings

import (
	"cmp"
	"context"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/access"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Every node of every site is told of a refusal, so that none lets the caller back in from memory during a later outage.

// extentOf returns what the nodes must be told of a lookup's error, or zero. A repository that is hidden from one token is closed to
// all, unless the origin then shows it to a caller with none. One that is denied to a token is closed to all only if the hub calls it
// gated, or the origin refuses a caller with none too.
func (s *Service) extentOf(ctx context.Context, target source.Target, token string, err error) wire.Extent {
	refusal, why := access.ExtentOf(err, token), errcode.From(err)
	switch {
	case refusal == 0 || why.Local || why.OverAllowance && token == "":
		return 0
	case refusal != wire.RepoRefused, token == "", why.Gated && target.Origin() == source.HubOrigin,
		s.isClosedNow(ctx, target, why.Kind == errcode.RepoNotFound):
		return refusal
	}
	return wire.TokenRefused
}

// isClosedNow reports whether the origin, asked after this call began, keeps a target from callers with no token. If the origin
// does not say, the answer is presumed.
func (s *Service) isClosedNow(ctx context.Context, target source.Target, presumed bool) bool {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, anonymousTime) // A later refusal is taken up by noteUnheard.
	defer cancel()
	for {
		r, err := s.lookUp(ctx, s.question(target, ""), "", func(string) {})
		switch {
		case access.ExtentOf(err, "") != 0 && errcode.From(err).Local: // Another member has been served.
			return false
		case err != nil:
			return presumed || s.extentOf(ctx, target, "", err) != 0
		case !r.Remembered && (r.Private || !r.Allowed.Before(began)):
			return r.Private
		case r.Remembered && loop.Sleep(ctx, progressPause) != nil: // Memory may be standing in for a failure that is over.
			return presumed
		}
	}
}

// refusedBy acts on an origin's answer that is no listing. It tells the fleet of the refusal, unless the extent is zero, and then
// looks for a pin. It returns the release if some node has pinned that, or an error if a node that is away may have.
func (s *Service) refusedBy(ctx context.Context, q wire.Question, extent wire.Extent, why error) (_ resolution, pinned bool, away error) {
	if ctx.Err() != nil { // The caller has left since the refusal, which the others must hear of all the same.
		ctx = s.loop.Context()
	}
	brief, cancel := context.WithTimeout(ctx, PinSearchTime)
	defer cancel()
	if extent != 0 {
		// The search for a pin follows on the same links, so each node that replies has recorded the refusal.
		s.announce(brief, q.Refusal(extent))
	}
	q.Kind = wire.FindPin
	pin, pinned, err := s.findPin(brief, q)
	if pinned {
		return pin, true, nil
	}
	away = s.pinAway(q.Target, why, err)
	if aliases := aliasesIn(err); len(aliases) > 0 && !q.Target.NamesCommit() {
		q.Target.Revision = aliases[0].Commit
		pin, pinned, awayToo := s.refusedBy(ctx, q, 0, why) // The hub has said nothing of the commit.
		if pinned {
			return pin, true, nil
		}
		away = cmp.Or(away, awayToo)
	}
	return resolution{}, false, away
}

// announce records a refusal here, and has the coordinator send it to every node that it can reach.
func (s *Service) announce(ctx context.Context, refusal wire.Refusal) {
	s.gate.refused(refusal)
	_, _ = call.Coordinator(ctx, s.cfg.Calls, &refusal) // With no coordinator, this node's own record overrules the others' grants later.
}

// findPin returns the pinned release that answers a question, from the fleet or else from this node. If there is none, the error says
// how the fleet's search ended.
func (s *Service) findPin(ctx context.Context, q wire.Question) (pin resolution, pinned bool, _ error) {
	began := time.Now()
	pin, err := s.lookUp(ctx, q, "", func(string) {})
	if err == nil {
		s.gate.notePin(q.Target)
	} else if own, pinned := s.gate.pinned(q.Target); pinned {
		own.Asked = began
		pin = fromOrigin(own, began)
	} else {
		return resolution{}, false, err
	}
	pin.Remembered = true
	return pin, true, nil
}

func withPinAdvice(err error, target source.Target) error {
	why := errcode.From(err)
	why.Message += "; if it used to be public, an operator can keep it available with `kettle pin " + target.Repo +
		"` on a node that has it"
	return why
}
