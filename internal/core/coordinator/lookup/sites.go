package lookup

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// siteHubLife is how long another site's hub name is remembered after that site last stated the name.
const siteHubLife = time.Minute

// siteHub is the hub name that most members of another site use.
type siteHub struct {
	name        string
	coordinator wire.Addr
	stated      time.Time
}

// HubName returns the hub name that more than half of this site's members use, or nothing if there is no such name.
func (b *Broker) HubName() string { return b.hubs.usualName() }

// SiteUsesHub takes the [Broker.HubName] of another site.
func (b *Broker) SiteUsesHub(now time.Time, site string, coordinator wire.Addr, name string) {
	b.siteHubs[site] = siteHub{name, coordinator, now}
}

// siteWarnings names the sites whose hub name differs from this site's.
func (b *Broker) siteWarnings(now time.Time) (warnings []string) {
	own := b.HubName()
	for _, site := range slices.Sorted(maps.Keys(b.siteHubs)) {
		hub := b.siteHubs[site]
		differs := own != "" && hub.name != "" && hub.name != own
		if differs && now.Sub(hub.stated) < siteHubLife && len(warnings) < maxNamed {
			warnings = append(warnings, fmt.Sprintf(
				"the hub of site %.200s (%s) is named %.200s, but this site's is named %.200s, so the sites share no listings; "+
					"if both are one hub, give every machine the same --hub-name", site, hub.coordinator, hub.name, own))
		}
	}
	return warnings
}
