package coordinator

import (
	"fmt"
	"slices"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const maxAlarms = 8

// checkIdentifier compares the identifier of a newly sealed copy of a URL's file with those of the site's other copies.
// Such a file has no digest from the origin, so if two copies differ nothing says which is right, and every pull of the
// file fails. If they agree, the member is told that it may deliver the file. Asked is set if the report answers the
// coordinator's request for the identifier of a stored copy.
func (c *Coordinator) checkIdentifier(
	from *availability.Member, f *availability.File, sealed wire.Holding, asked bool,
) {
	if f.Key.Kind != source.URL || sealed.State != wire.Sealed {
		return
	}
	ids, more := f.Identifiers()
	i := slices.IndexFunc(ids, func(id manifest.Hash) bool { return id != sealed.ID })
	switch {
	case i >= 0:
		c.disagree(f, ids[i], sealed.ID)
	case more: // A member that stores the file has been asked for its identifier.
	case asked:
		c.agree(sealed.ID, f.Holdings...)
	default:
		c.agree(sealed.ID, from.Holding(f.Key))
	}
}

// disagree fails every pull of a file that has two identifiers.
func (c *Coordinator) disagree(f *availability.File, first, second manifest.Hash) {
	why := errcode.New(errcode.Corrupt,
		"source key %s has two identifiers in this site, %s and %s, and its origin gives no digest to settle it; "+
			"remove the file with `kettle rm` and pull it again", f.Key, first, second)
	// Every local user can read a warning, and an identifier is enough to pull by.
	alarm := fmt.Sprintf("a file of %d bytes from a bare URL has two identifiers in this site; "+
		"pulls of it fail and say which", f.Key.Size)
	if len(c.alarms) < maxAlarms && !slices.Contains(c.alarms, alarm) {
		c.alarms = append(c.alarms, alarm)
	}
	for _, h := range f.Holdings {
		if h.Want.Any() {
			c.send(h.Member.Addr, &wire.Notice{Key: f.Key, Problem: why})
		}
	}
}

// agree tells those of some holders that wait to deliver a file that no other identifier is known for it.
func (c *Coordinator) agree(id manifest.Hash, holdings ...*availability.Holding) {
	for _, h := range holdings {
		if h.State == wire.Sealed && h.Want.Any() {
			c.send(h.Member.Addr, &wire.Notice{Key: h.File().Key, Agreed: id})
		}
	}
}
