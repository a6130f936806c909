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

// hubs records which hub each member uses.
type hubs struct {
	of      map[wire.Addr]user
	members []wire.Addr // the keys of the map, in order of arrival
	// names and routes count the members by user.name and by user.route. Neither has a count of zero.
	names, routes map[string]int
	// arrivals counts the sessions that have named a hub. It numbers the members, so that a repeated Correction is sent
	// only to those that have arrived since the last one.
	arrivals int
}

// user is one member's use of a hub.
type user struct {
	// name is the member's --hub-name. Only members with equal names share listings, grants and refusals.
	name string
	// route is the member's URL for the hub, with its proxy if it has one. Members with different routes may fare
	// differently at one hub, so they do not wait on each other's lookups.
	route   string
	arrival int  // counted from 1
	helps   bool // it will put questions for others
	listed  bool // its hub has given it a listing
}

func newHubs() hubs {
	return hubs{of: map[wire.Addr]user{}, names: map[string]int{}, routes: map[string]int{}}
}

func (h *hubs) set(member wire.Addr, name, route string) {
	h.forget(member)
	h.arrivals++
	h.of[member] = user{name: name, route: route, arrival: h.arrivals}
	h.names[name]++
	h.routes[route]++
	h.members = append(h.members, member)
}

func (h *hubs) forget(member wire.Addr) {
	old, known := h.of[member]
	if !known {
		return
	}
	delete(h.of, member)
	h.members = without(h.members, member)
	decrement(h.names, old.name)
	decrement(h.routes, old.route)
}

func decrement(counts map[string]int, key string) {
	if counts[key]--; counts[key] == 0 {
		delete(counts, key)
	}
}

// usualName returns the hub name that more than half of the members use, or nothing if there is no such name.
func (h *hubs) usualName() string {
	for name, count := range h.names {
		if 2*count > len(h.of) {
			return name
		}
	}
	return ""
}

// isUsualRoute reports whether more than half of the members use a route.
func (h *hubs) isUsualRoute(route string) bool { return 2*h.routes[route] > len(h.of) }

// uses reports whether a member has said that it uses the hub of some name.
func (h *hubs) uses(member wire.Addr, name string) bool {
	u, known := h.of[member]
	return known && u.name == name
}

// foreign reports whether a member's hub is not the usual one.
func (h *hubs) foreign(member wire.Addr) bool {
	own, usual := h.of[member].name, h.usualName()
	return own != "" && usual != "" && own != usual
}

// users returns the members that use a hub, in order, leaving out the first so many arrivals. The empty name
// stands for an origin that is the same to all members.
func (h *hubs) users(name string, skip int) []wire.Addr {
	var users []wire.Addr
	for member, used := range h.of {
		if (name == "" || used.name == name) && used.arrival > skip {
			users = append(users, member)
		}
	}
	slices.SortFunc(users, wire.Addr.Compare)
	return users
}

// warnings names the members that do not use the usual hub. If no hub is usual, that is all of them.
func (h *hubs) warnings() []string {
	if len(h.names) < 2 {
		return nil
	}
	usual := h.usualName()
	others := "other members use another name"
	if usual != "" {
		others = fmt.Sprintf("most members use %.200s", usual)
	}
	var warnings []string
	for _, name := range slices.Sorted(maps.Keys(h.names)) {
		if name != usual && len(warnings) < maxNamed {
			warnings = append(warnings, fmt.Sprintf(
				"the hub of %s is named %.200s, but %s, so they share no listings; check --hub, and if both are one hub, "+
					"give every machine the same --hub-name", someOf(h.users(name, 0)), name, others))
		}
	}
	return warnings
}

// someOf lists the first few members.
func someOf(members []wire.Addr) string {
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
