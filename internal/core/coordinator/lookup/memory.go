package lookup

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// clockSlack is how far ahead of the coordinator's clock a listing's time may be and still be believed.
const clockSlack = time.Hour

// memory is a remembered listing, with the reasons to prefer it to another.
type memory struct {
	listing *source.Listing
	scope   source.Owner // of a private listing
	remote  bool
	pinned  bool
	// partial is set for a pin that lacks some of its files, which the origin now refuses.
	partial bool
	// trusted is set if neither a single member with a wrong hub nor another site's hub can be behind the listing.
	trusted bool
	// usual is set for another site's listing if several members use its hub.
	usual bool
	// taken is when the origin gave the listing. It is zero if that is in the future, and so unknown.
	taken time.Time
}

// judge decides whether the saved listing in a reply may be used in place of the origin's answer, and how it ranks.
func (b *Broker) judge(now time.Time, r *recall, from wire.Addr, m *wire.Memory, remote bool) (memory, bool) {
	target := r.question.Target
	if m.Listing == nil || !m.Listing.Answers(target) {
		return memory{}, false
	}
	offered := memory{listing: m.Listing, remote: remote, pinned: m.Pinned, partial: m.Pinned && m.Lacks}
	if m.Listing.Taken.Before(b.site.WallTime(now).Add(clockSlack)) {
		offered.taken = m.Listing.Taken
	}
	hub := b.hubs.of[from].address
	usual := b.hubs.usual()
	switch {
	case target.Origin() != source.HubOrigin, !remote && hub == r.hub: // Any other origin's name means the same to every node.
		offered.trusted = true
	case !remote && hub != "" && hub != usual:
		return memory{}, false // A listing from an unusual hub is used only for that hub's own users.
	case r.hub != "" && r.hub != usual && b.history.heardFrom(r.hub):
		return memory{}, false // The askers have a working hub that is not the site's.
	case remote:
		offered.usual = m.Members > 1
		offered.trusted = offered.usual && (m.Hub == "" || sameHub(m.Hub, r.hub)) // A site of 0.2.0 names no hub.
	}

	if last := b.history.last(r.hub, target); last != nil {
		switch {
		case last.private && !m.Listing.Private && !m.Pinned && !offered.taken.After(last.Taken):
			return memory{}, false // The repository has been closed since.
		case m.Listing.Commit != last.Commit && !offered.remote && offered.taken.After(last.Taken):
			offered.taken = last.Taken.Add(-1) // This member has missed the correction.
		case m.Listing.Commit == last.Commit && r.sumOf(m.Listing) != last.Sum:
			return memory{}, false
		case m.Listing.Commit == last.Commit:
			offered.trusted = true
			offered.taken = last.Taken
		}
	}
	if target.Origin() == source.HubOrigin && slices.Contains(b.hubs.strays, from) {
		offered.trusted = false
	}
	return offered, true
}

// outranks reports whether m is a better stand-in than other, which may be empty.
func (m memory) outranks(other memory) bool {
	switch {
	case other.listing == nil:
		return true
	case m.trusted != other.trusted && !m.vouchesFor(other) && !other.vouchesFor(m):
		return m.trusted
	case !m.trusted && !other.trusted && m.usual != other.usual:
		return m.usual
	case m.pinned && other.pinned && m.partial != other.partial:
		return other.partial
	case m.remote != other.remote && m.listing.Commit != "" && m.listing.Commit == other.listing.Commit:
		return other.remote // For the same commit, prefer what this site's own hub said.
	case m.taken.Equal(other.taken):
		return m.listing.Taken.After(other.listing.Taken)
	default:
		return m.taken.After(other.taken)
	}
}

// vouchesFor reports whether another site's listing is from the hub of a trusted one, since it gave both the same identifier.
func (m memory) vouchesFor(other memory) bool {
	return m.trusted && other.usual && m.listing.Realm != "" && m.listing.Realm == other.listing.Realm
}
