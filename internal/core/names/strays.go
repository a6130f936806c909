package names

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A stray is a disk on the register that has probably gone for good: another has its address, or it has turned up in another site.
// It may also be only off, so the operator is told, and the site goes on waiting for it.

// departure is what a disk tells the site that it has left, by way of its new one.
type departure struct {
	registration
	// To is its address there. Unless that is the same, it may be a snapshot whose original has stayed.
	To wire.Addr `json:"to"`
}

// depart records that a disk has come from another site, and given up the number that it had there.
func (r *Replica) depart(old Note, records [][]byte) {
	g := newRegister()
	for _, record := range records {
		g.merge(record, old.Site)
	}
	if e := g.latest[place{old.Owner, old.Disk}]; e.stands() {
		r.Learn(registerRecord{Site: old.Site, Departed: departure{e, r.cfg.Self}}.encode())
	}
}

func (g *register) noteDeparture(d departure) {
	var generation uint64
	if d.To == d.Addr {
		generation = d.Generation
	}
	g.departed[d.place] = max(g.departed[d.place], generation)
}

// hasDeparted reports whether a disk is certain to have left for another site since it was last entered.
func (g *register) hasDeparted(e registration) bool { return g.departed[e.place] >= e.Generation }

// describe names a disk that none of the machines has at its address.
func (g *register) describe(disk place, machines []wire.Standing) (name string, stray bool) {
	for _, s := range machines {
		if s.Self.Addr == disk.Addr {
			return "an earlier disk of " + disk.Addr.String(), true
		}
	}
	if _, seen := g.departed[disk]; seen {
		return disk.Addr.String() + " (whose disk, or a copy, has joined another site)", true
	}
	return disk.Addr.String(), false
}

// absent names the disks that none of the machines has at their addresses, and the strays among them.
func (g *register) absent(machines []wire.Standing) (all, strays []string) {
	heard := make(map[place]bool, len(machines))
	for _, s := range machines {
		heard[placeOf(s.Self)] = true
	}
	for _, e := range g.disks {
		if heard[e.place] {
			continue
		}
		name, stray := g.describe(e.place, machines)
		if all = append(all, name); stray {
			strays = append(strays, name)
		}
	}
	return slices.Compact(all), slices.Compact(strays)
}
