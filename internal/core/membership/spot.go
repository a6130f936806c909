package membership

import "github.com/kettle-swarm/kettle/internal/wire"

// Machine is a member on which the site can keep what must not be lost.
type Machine struct {
	Addr wire.Addr
	Rack string
	Seed bool
}

// Lasting returns the lasting members that are present and not leaving, in order of succession. If every member is marked as
// spot, all count as lasting. Only the coordinator knows them, so any other node gets none.
func (e *Election) Lasting() (machines []Machine) {
	r := e.roster
	if r == nil {
		return nil
	}
	allSpot := r.count(func(m *Entry) bool { return !m.Spot && (m.Present() || m.role == voter) }) == 0
	for m := range r.all {
		if m.Present() && !m.Leaving() && (allSpot || !m.Spot) {
			machines = append(machines, Machine{Addr: m.Addr, Rack: m.Rack, Seed: r.cfg.isSeed(m.Addr)})
		}
	}
	return machines
}
