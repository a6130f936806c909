package lookup

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// maxNamed is how many hubs the warnings name, and how many members of each.
const maxNamed = 4

// hubs is which hub each member uses. One that has yet to say has the empty address.
type hubs struct {
	of      map[wire.Addr]user
	count   map[string]int // of members, by address
	members []wire.Addr    // the keys of the map, in order of arrival
	// arrivals counts the sessions that have named a hub. It numbers the members, so that a repeated Correction is sent
	// only to those that have arrived since the last one.
	arrivals int
	// strays are as in stray.go. They are out of date unless straysKnown is set.
	strays      []wire.Addr
	straysKnown bool
}

// user is one member's use of a hub.
type user struct {
	address string
	arrival int      // counted from 1
	helps   bool     // it will put questions for others
	leads   []string // as in wire.Memory
	listed  bool     // its hub has given it a listing
}

func newHubs() hubs { return hubs{of: map[wire.Addr]user{}, count: map[string]int{}} }

// set records a member's hub. The empty address forgets the member.
func (h *hubs) set(member wire.Addr, address string) {
	if old, known := h.of[member]; known {
		delete(h.of, member)
		h.straysKnown = h.straysKnown && len(old.leads) == 0
		h.members = without(h.members, member)
		h.count[old.address]--
		if h.count[old.address] == 0 {
			delete(h.count, old.address)
		}
	}
	if address != "" {
		h.arrivals++
		h.of[member] = user{address: address, arrival: h.arrivals}
		h.count[address]++
		h.members = append(h.members, member)
	}
}

// usual returns the hub that more than half of the members use, or nothing if there is none.
func (h *hubs) usual() string {
	for address, count := range h.count {
		if 2*count > len(h.of) {
			return address
		}
	}
	return ""
}

// foreign reports whether a member's hub is not the usual one, by whatever proxy.
func (h *hubs) foreign(member wire.Addr) bool {
	own, usual := h.of[member].address, h.usual()
	return own != "" && usual != "" && !sameHub(own, usual)
}

// users returns the members that use a hub, in order, leaving out the first so many arrivals. The empty address
// stands for an origin that is the same to all of them.
func (h *hubs) users(address string, skip int) []wire.Addr {
	var users []wire.Addr
	for member, used := range h.of {
		if (address == "" || used.address == address) && used.arrival > skip {
			users = append(users, member)
		}
	}
	slices.SortFunc(users, wire.Addr.Compare)
	return users
}

// warnings names the members that do not use the usual hub. If no hub is usual, that is all of them.
func (h *hubs) warnings() []string {
	if len(h.count) < 2 {
		return nil
	}
	usual := h.usual()
	others := "other members use another"
	if usual != "" {
		others = fmt.Sprintf("most members use %.200s", usual)
	}
	var warnings []string
	for _, address := range slices.Sorted(maps.Keys(h.count)) {
		if address != usual && len(warnings) < maxNamed {
			warnings = append(warnings, fmt.Sprintf(
				"the hub of %s is %.200s, but %s, so they share no lookups; give a site's members the same --hub",
				name(h.users(address, 0)), address, others))
		}
	}
	return warnings
}

// name lists the first few members.
func name(members []wire.Addr) string {
	var names []string
	for _, member := range members[:min(len(members), maxNamed)] {
		names = append(names, member.String())
	}
	text := strings.Join(names, ", ")
	if more := len(members) - len(names); more > 0 {
		text += fmt.Sprintf(" and %d more", more)
	}
	return text
}
