package coordinator

import (
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// caller is a member's call that has yet to be answered. The member does not repeat it within a session, so every path must end in
// answer or postpone.
type caller struct {
	link wire.Link
	call *wire.Call
}

// answer takes a pointer to the result.
func (c caller) answer(result any) { c.link.Send(c.call.Answer(result)) }

// postpone has the member ask again shortly.
func (c caller) postpone() { c.link.Send(c.call.Postpone()) }

// serve takes a request that is [wire.InCore].
func (c *Coordinator) serve(link wire.Link, call *wire.Call) {
	asker, from := caller{link, call}, c.roster.Sender(link)
	if from == nil || from.Leaving() {
		asker.postpone()
		return
	}
	switch request := call.Request.Value.(type) {
	case *wire.Checkpoint:
		c.startCheckpoint(asker, from, request)
	case *wire.Surplus:
		asker.answer(c.keep(from.Addr, request))
	case *wire.Draw:
		asker.answer(&wire.DrawReply{Wait: c.table.Draw(c.now, request.Bytes)})
	case *wire.Refusal:
		c.lookups.Refused(c.now, *request)
		asker.answer(&wire.NoResult{})
	case *wire.FindHolders:
		c.findHolders(asker, from.Addr, request)
	case *wire.Enlist:
		asker.answer(c.table.Enlist(c.now, request))
	case *wire.TakeSeat:
		asker.answer(c.seat(from.Addr, request))
	case *wire.Crossing:
		c.cross(asker, request)
	default:
		link.Send(&wire.Reply{ID: call.ID, Problem: errcode.New(errcode.Invalid, "%s does not know this request; upgrade it", c.cfg.Self)})
	}
}
