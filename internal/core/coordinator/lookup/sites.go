package lookup

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// maxDisputes bounds how many other sites are noted as having a different hub.
const maxDisputes = 64

// dispute is evidence that another site's hub is not this site's. Addresses cannot show that, since sites may reach one
// hub in different ways, but two file lists for one commit do.
type dispute struct {
	commit      string
	coordinator wire.Addr
	found       time.Time
}

// disputes holds the evidence by site. The saved listings of such a site are not used.
type disputes map[string]dispute

// Compare takes what another site's hub said of a revision. If this site's hub has listed the same commit, Compare
// returns what it said, so that the other site can compare them too.
func (b *Broker) Compare(now time.Time, site string, from wire.Addr, theirs *wire.Correction) *wire.Correction {
	ours := b.history.ofCommit(b.hubs.usual(), theirs.Target.Repo, theirs.Commit)
	switch {
	case ours == nil:
		return nil
	case ours.Sum != theirs.Sum && len(b.disputes) < maxDisputes:
		b.disputes[site] = dispute{commit: theirs.Commit, coordinator: from, found: now}
	case ours.Sum == theirs.Sum && b.disputes[site].commit == theirs.Commit:
		delete(b.disputes, site)
	}
	if ours.Sum == theirs.Sum && len(b.alike) < maxDisputes {
		b.alike[site] = true
	}
	reply := ours.Correction
	return &reply
}

func (ds disputes) expire(now time.Time) {
	maps.DeleteFunc(ds, func(_ string, d dispute) bool { return now.Sub(d.found) > warnFor })
}

func (ds disputes) warnings() []string {
	var warnings []string
	for _, site := range slices.Sorted(maps.Keys(ds))[:min(len(ds), maxNamed)] {
		warnings = append(warnings, fmt.Sprintf(
			"the hub of site %.200s (%s) and this site's list different files for one commit, "+
				"so its remembered listings are not used; check --hub in both sites", site, ds[site].coordinator))
	}
	return warnings
}
