package names

import (
	"context"
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// Observe plays the node, which tells the calls of a new coordinator as well.
func (m *machine) Observe(site Site) {
	m.Service.Observe(site)
	m.calls.Observe(site.Coordinator, 0)
}

// siteContacts plays the coordinators' polls. They find the coordinator of another site, and its next members, if the machine's
// seeds lead there or that coordinator's seeds lead here.
func (m *machine) siteContacts(_ context.Context, site string) []wire.Addr {
	seeds := get(m, &m.config.Remotes)()[site]
	for _, other := range get(m, &m.fleet.machines) {
		side := get(other, &other.side)
		coordinates := len(side) > 0 && side[0] == other && get(other, &other.Service) != nil
		if other.config.Site != site || !coordinates || get(other, &other.zone) != get(m, &m.zone) {
			continue
		}
		isSeed := func(member *machine) bool { return slices.Contains(seeds, member.config.Self) }
		if slices.ContainsFunc(side, isSeed) || len(get(other, &other.config.Remotes)()[m.config.Site]) > 0 {
			return slices.Concat(addrsOf(side[:min(len(side), maxSample)]), seeds)
		}
	}
	return seeds
}

// bodyOf returns the request or the result in a message, or nil.
func bodyOf(m wire.Message) any {
	switch m := m.(type) {
	case *wire.Call:
		return m.Request.Value
	case *wire.Reply:
		return m.Result.Value
	}
	return nil
}
