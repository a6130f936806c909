package membership

import "github.com/kettle-swarm/kettle/internal/wire"

// Racks returns the rack of each lasting member that is not drained, present or not. Only the coordinator knows them, so any other
// node gets none.
func (e *Election) Racks() map[wire.Addr]string {
	racks := map[wire.Addr]string{}
	if e.roster == nil {
		return racks
	}
	for m := range e.roster.all {
		if record, known := e.roster.registrar.At(m.Addr); known && record.ID != 0 && !record.Spot && !record.Drained {
			racks[m.Addr] = record.Rack
		}
	}
	return racks
}
