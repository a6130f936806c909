package core

import "github.com/kettle-swarm/kettle/internal/wire"

// SetStatus replaces some parts of the node's status, and tells the coordinator at once. Every later coordinator is told too.
// The caller must not change those parts afterwards.
func (n *Node) SetStatus(news wire.MemberStatus) {
	n.status, n.reporter.status = n.status.With(news), n.reporter.status.With(news)
	n.reporter.urgent = true
}

// Members returns the members that are not dead, with their latest statuses. Any node but the coordinator gets none.
func (n *Node) Members() []wire.Member {
	if n.coordinator == nil {
		return nil
	}
	return n.coordinator.Members()
}

// Keepers returns the present members that have copies of published releases. Any node but the coordinator gets none.
func (n *Node) Keepers() []wire.Keeper {
	if n.coordinator == nil {
		return nil
	}
	return n.coordinator.Keepers()
}

// TakeKeepersChanged reports whether the result of Keepers has changed since the last call.
func (n *Node) TakeKeepersChanged() bool {
	return n.coordinator != nil && n.coordinator.TakeKeepersChanged()
}
