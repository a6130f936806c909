package core

import (
	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// View is a summary of a node's state, for `kettle status`.
type View struct {
	Coordinator, Successor      wire.Addr
	Members, Leases, Neighbours int
	Warnings                    []string
	// Helping counts the files that the member is fetching or holding only for others.
	Helping int
	// Isolated says why the member is not part of a majority of its site, or is empty.
	Isolated string
}

// View describes the node.
func (n *Node) View() View {
	info := n.election.Info()
	view := View{
		Coordinator: info.Coordinator, Successor: n.election.Successor(), Members: max(info.Members, 1),
		Leases: len(n.leases), Neighbours: n.swarm.Neighbours(), Warnings: n.election.Warnings(),
	}
	view.Helping = n.helping()
	view.Isolated = n.election.Isolated()
	for _, addr := range n.swarm.Banned() {
		view.Warnings = append(view.Warnings,
			addr.String()+" is shunned for sending wrong data, or none; check its memory, disk and firewall")
	}
	return view
}

// Coordinator returns the address of the node's coordinator, if it has one, and whether the node is cut off from the
// majority of its site, or may be.
func (n *Node) Coordinator() (_ wire.Addr, isolated bool) {
	if n.election.Seeking() {
		return wire.Addr{}, true
	}
	return n.election.Info().Coordinator, n.election.Isolated() != "" || n.election.Unsure()
}

// Majority is [membership.Election.Majority].
func (n *Node) Majority() bool { return n.election.Majority() }

// SiteSize returns about how many members the site has. A newcomer knows that before it has a roster.
func (n *Node) SiteSize() int { return max(n.election.SiteSize(), n.election.Info().Members) }

// Seceded is [membership.Election.Seceded].
func (n *Node) Seceded() bool { return n.election.Seceded() }

// Present is [membership.Election.Present].
func (n *Node) Present() []wire.Addr { return n.election.Present() }

// Siteless is [membership.Election.Siteless].
func (n *Node) Siteless() bool { return n.election.Siteless() }

// NobodyToTell is [membership.Election.NobodyToTell].
func (n *Node) NobodyToTell() bool { return n.election.NobodyToTell() }

// Forgotten is [membership.Election.Forgotten].
func (n *Node) Forgotten() bool { return n.election.Forgotten(n.now) }

// Absent returns how many members the coordinator does not hear from. On the coordinator it is as current as Lasting, so a member that
// has just left that list counts here. Any other node knows only the last heartbeat's figure.
func (n *Node) Absent() int {
	if roster := n.election.Roster(); roster != nil {
		present, all := roster.Size()
		return all - present
	}
	return n.election.Absent()
}

// Lasting is [membership.Election.Lasting].
func (n *Node) Lasting() []membership.Machine { return n.election.Lasting() }

// Racks is [membership.Election.Racks].
func (n *Node) Racks() map[wire.Addr]string { return n.election.Racks() }

// CutOff reports whether the node seems to have lost its network.
func (n *Node) CutOff() bool { return n.election.Unanswered(n.now) }

// WhyNoCoordinator says why the node has no coordinator. It returns an empty string if it has one.
func (n *Node) WhyNoCoordinator() string {
	if n.election.Seeking() {
		return n.election.Warnings()[0]
	}
	return ""
}
