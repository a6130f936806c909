package core

import "github.com/kettle-swarm/kettle/internal/wire"

// Another site's coordinator that cannot reach this site's asks a member to forward its link.

// forwards are the links that are forwarded, at the member and at the coordinator.
type forwards struct {
	// otherHalf pairs a link from another site with this member's link to the coordinator, both ways.
	otherHalf map[wire.Link]wire.Link
	// callers has what each link from a forwarding member stands for.
	callers map[wire.Link]*forwarded
}

// forwarded is a member's link, as if it came from the node of another site that it is for.
type forwarded struct {
	wire.Link
	caller *wire.Forward
}

func (f *forwarded) Site() string    { return f.caller.Site }
func (f *forwarded) Peer() wire.Addr { return f.caller.From }

// receiveRemote takes a message from a ForRemote link.
func (n *Node) receiveRemote(link wire.Link, msg wire.Message) {
	f := &n.forwards
	request, asks := msg.(*wire.Forward)
	ours := link.Site() == n.cfg.Site.Name
	switch {
	case f.otherHalf[link] != nil:
		f.otherHalf[link].Send(msg)
	case n.coordinator != nil && f.callers[link] != nil:
		n.coordinator.ReceiveRemote(n.now, f.callers[link], msg)
	case n.coordinator != nil && asks && ours:
		f.callers[link] = &forwarded{link, request}
	case n.coordinator != nil:
		n.coordinator.ReceiveRemote(n.now, link, msg)
	case asks && !ours && n.election.Info().Coordinator.IsValid():
		onward := n.host.Dial(n.election.Info().Coordinator, n.cfg.Site.Name, wire.ForRemote)
		onward.Send(&wire.Forward{Site: link.Site(), From: link.Peer()})
		f.otherHalf[link], f.otherHalf[onward] = onward, link
	default:
		link.Send(n.election.Info())
		link.Close()
	}
}

// closedRemote takes the end of a ForRemote link.
func (n *Node) closedRemote(link wire.Link, cause wire.Cause) {
	f := &n.forwards
	delete(f.callers, link)
	if other := f.otherHalf[link]; other != nil {
		other.Close()
		delete(f.otherHalf, link)
		delete(f.otherHalf, other)
	} else if n.coordinator != nil {
		n.coordinator.ClosedRemote(link, cause)
	}
}
