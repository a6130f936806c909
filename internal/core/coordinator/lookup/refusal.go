package lookup

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// repeatRefusalAfter is how long a refusal that has been announced stands for its repetitions. A crowd that shares one answer
// reports one refusal from every member, and each announcement goes to every member.
const repeatRefusalAfter = 250 * time.Millisecond

// announcement is a refusal, and whether the other sites were told.
type announcement struct {
	wire.Refusal
	remote bool
}

// Refused tells every node of every site that the origin has refused a member.
func (b *Broker) Refused(now time.Time, refusal wire.Refusal) {
	b.announce(now, announcement{refusal, true})
}

// RefusedRemotely tells this site's members of a refusal in another site.
func (b *Broker) RefusedRemotely(now time.Time, refusal wire.Refusal) {
	b.announce(now, announcement{refusal, false})
}

func (b *Broker) announce(now time.Time, a announcement) {
	if now.Sub(b.announcedSince) >= repeatRefusalAfter {
		b.announced, b.announcedSince = map[announcement]bool{}, now
	}
	if !b.announced[a] {
		b.announced[a] = true
		b.site.Announce(&a.Refusal, a.remote)
	}
}

// announceClosed tells every node that a question's name is not public, when no member will report that.
func (b *Broker) announceClosed(now time.Time, q *query) {
	b.Refused(now, wire.Refusal{Target: q.Target, Hub: q.Hub, Extent: wire.RepoRefused})
}
