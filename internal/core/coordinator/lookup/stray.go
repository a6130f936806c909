package lookup

import (
	"fmt"
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// In an outage nobody can second what one member remembers of a hub on plain HTTP. So each says where the hub's name leads on its
// machine. A stray is a member on which it leads to none of the others' addresses, although most of them agree. Its memory comes last.

// noteLeads takes the addresses in a member's reply to a recall.
func (h *hubs) noteLeads(member wire.Addr, leads []string) {
	if u, known := h.of[member]; known && len(leads) > 0 && !slices.Equal(u.leads, leads) {
		u.leads = leads
		h.of[member], h.straysKnown = u, false
	}
}

// findStrays brings the list of strays up to date.
func (h *hubs) findStrays() {
	if h.straysKnown {
		return
	}
	h.strays, h.straysKnown = nil, true
	usual, count, said, most := h.usual(), map[string]int{}, []wire.Addr{}, 0
	for _, member := range h.members {
		if u := h.of[member]; u.address == usual && len(u.leads) > 0 {
			said = append(said, member)
			for _, lead := range u.leads {
				count[lead]++
				most = max(most, count[lead])
			}
		}
	}
	if 2*most > len(said) && most > 1 {
		h.strays = slices.DeleteFunc(said, func(member wire.Addr) bool {
			return slices.ContainsFunc(h.of[member].leads, func(lead string) bool { return count[lead] > 1 })
		})
	}
}

// dropStrays empties a recall that has trusted a listing from a member which has turned out to be a stray. The next one ranks it rightly.
func (b *Broker) dropStrays(r *recall) {
	if b.hubs.findStrays(); slices.ContainsFunc(b.hubs.strays, func(member wire.Addr) bool { return slices.Contains(r.plain, member) }) {
		r.offers = offers{}
	}
}

func (h *hubs) strayWarnings() []string {
	if h.findStrays(); len(h.strays) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("the hub's name leads to another address on %s than on the other members, "+
		"so what is remembered there is used last; check its DNS and /etc/hosts", name(h.strays))}
}
