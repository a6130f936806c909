package core

import "github.com/kettle-swarm/kettle/internal/wire"

// SiteContacts returns the nodes of another site that this one has learnt of, the most promising first. Only a coordinator knows any.
func (n *Node) SiteContacts(site string) []wire.Addr {
	if n.coordinator == nil {
		return nil
	}
	return n.coordinator.SiteContacts(site)
}

// Call sends the coordinator a request that is [wire.InCore]. Its reply goes to Config.Replied, unless the session ends first.
func (n *Node) Call(call *wire.Call) {
	r := &n.reporter
	_, needsReport := call.Request.Value.(*wire.Checkpoint)
	if r.session == nil || r.first || needsReport && n.election.Seeking() { // A node that is seeking sends no reports.
		tell(n.cfg.Replied, call.Postpone())
		return
	}
	r.urgent = r.urgent || needsReport
	n.Send(call)
}

// Sessions counts the sessions that the node has begun with a coordinator.
func (n *Node) Sessions() int { return n.sessions }
