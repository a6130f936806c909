package core

import (
	"github.com/kettle-swarm/kettle/internal/wire"
)

// View is a member's view of itself.
type View struct {
	Coordinator, Successor      wire.Addr
	Members, Leases, Neighbours int
	Warnings                    []string
	// Helping counts the files that the member is fetching or holding only for others.
	Helping int
	// Isolated says why the member is not part of a majority of its site, or is empty.
	Isolated string
}

// View describes the member.
func (m *Member) View() View {
	info := m.election.Info()
	view := View{
		Coordinator: info.Coordinator, Successor: m.election.Successor(), Members: max(info.Members, 1),
		Leases: len(m.leases), Neighbours: m.swarm.Neighbours(), Warnings: m.election.Warnings(),
	}
	view.Helping = m.helping()
	view.Isolated = m.election.Isolated()
	for _, addr := range m.swarm.Banned() {
		view.Warnings = append(view.Warnings, addr.String()+" is shunned for sending wrong data, or none; check its memory, disk and firewall")
	}
	return view
}

// Coordinator returns whom the member follows, if anyone, and whether it is without a majority of its site.
func (m *Member) Coordinator() (_ wire.Addr, isolated bool) {
	if m.election.Seeking() {
		return wire.Addr{}, true
	}
	return m.election.Info().Coordinator, m.election.Isolated() != ""
}

// CutOff reports whether the node seems to have lost its network.
func (m *Member) CutOff() bool { return m.election.Unanswered(m.now) }

// Adrift says why the node has no coordinator, or nothing if it has one.
func (m *Member) Adrift() string {
	if m.election.Seeking() {
		return m.election.Warnings()[0]
	}
	return ""
}
