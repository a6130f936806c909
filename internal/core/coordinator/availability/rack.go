package availability

import (
	"slices"

	"github.com/bits-and-blooms/bitset"
)

// Rack is the usable holdings of one file in one rack. The caller must neither change nor keep its lists.
type Rack struct {
	Holdings []*Holding
	// Gateways are those that wait for the file, and may take it from other racks.
	Gateways []*Holding

	usable counter
}

// Rack returns the file's holdings in the member's rack, or nil if the member is in none.
func (h *Holding) Rack() *Rack { return h.rack }

// Gateway reports whether the member may take the file from other racks.
func (h *Holding) Gateway() bool { return h.gateway }

// Owner reports whether the member was the first gateway of its rack.
func (h *Holding) Owner() bool { return h.owner }

// Appoint makes the member a gateway for as long as it wants the file.
func (h *Holding) Appoint(owner bool) {
	h.gateway, h.owner = true, owner
	h.count()
}

// Exporters returns the usable holdings that members of other racks should be sent to: the gateways, those that do not
// wait for the file, and those in no rack. The caller must neither change nor keep the list.
func (f *File) Exporters() []*Holding { return f.list(asExporter) }

// Beyond returns a new set of the pieces that a usable member outside a rack holds.
func (f *File) Beyond(r *Rack) *bitset.BitSet {
	f.discount()
	return f.sums.usable.unequal(f, r.usable)
}

func (f *File) rack(name string) *Rack {
	if name != "" && f.sums.racks[name] == nil {
		if f.sums.racks == nil {
			f.sums.racks = map[string]*Rack{}
		}
		f.sums.racks[name] = &Rack{}
	}
	return f.sums.racks[name]
}

// SetRack says where a member is. Call it at the start of a session, while the member has no holdings.
func (t *Tracker) SetRack(m *Member, rack string) {
	if m.Rack == rack {
		return
	}
	t.racks[m.Rack] = slices.DeleteFunc(t.racks[m.Rack], func(other *Member) bool { return other == m })
	if len(t.racks[m.Rack]) == 0 {
		delete(t.racks, m.Rack)
	}
	if m.Rack = rack; rack != "" {
		t.racks[rack] = append(t.racks[rack], m)
	}
}
