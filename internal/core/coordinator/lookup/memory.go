package lookup

import (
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
	// taken is when the origin gave the listing. It is zero if that is in the future, and so unknown.
	taken time.Time
}

// judge decides whether the saved listing in a reply may be used in place of the origin's answer, and how it ranks.
func (b *Broker) judge(now time.Time, r *recall, m *wire.Memory, remote bool) (memory, bool) {
	target := r.question.Target
	if m.Listing == nil || !m.Listing.Answers(target) {
		return memory{}, false
	}
	offered := memory{listing: m.Listing, remote: remote, pinned: m.Pinned, partial: m.Pinned && m.Lacks}
	if m.Listing.Taken.Before(b.site.WallTime(now).Add(clockSlack)) {
		offered.taken = m.Listing.Taken
	}
	if last := b.history.last(r.question.Hub, target); last != nil {
		switch {
		case last.private && !m.Listing.Private && !m.Pinned && !offered.taken.After(last.Taken):
			return memory{}, false // The repository has been closed since.
		case m.Listing.Commit != last.Commit && !offered.remote && offered.taken.After(last.Taken):
			offered.taken = last.Taken.Add(-1) // This member has missed the correction.
		case m.Listing.Commit == last.Commit && r.sumOf(m.Listing) != last.Sum:
			return memory{}, false
		case m.Listing.Commit == last.Commit:
			offered.taken = last.Taken
		}
	}
	return offered, true
}

// outranks reports whether m is a better stand-in than other, which may be empty.
func (m memory) outranks(other memory) bool {
	switch {
	case other.listing == nil:
		return true
	case m.pinned && other.pinned && m.partial != other.partial:
		return other.partial
	case m.remote != other.remote && m.listing.Commit != "" && m.listing.Commit == other.listing.Commit:
		return other.remote // For the same commit, prefer what the hub told this site.
	case m.taken.Equal(other.taken):
		return m.listing.Taken.After(other.listing.Taken)
	default:
		return m.taken.After(other.taken)
	}
}
