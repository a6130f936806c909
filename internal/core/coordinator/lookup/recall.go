package lookup

import (
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/access"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// recallTimeout is how long members have to reply. Other sites, which ask their
// own members in turn, get twice that.
const recallTimeout = time.Second

// replyTime is added for each member that is asked, since the coordinator has all the replies to read.
const replyTime = 200 * time.Microsecond

// recall is a search of the nodes' saved listings for the best answer to a question.
type recall struct {
	question wire.Question
	remote   bool // other sites are asked too
	pending  int
	replied  map[wire.Addr]bool
	everyone bool
	asked    time.Time // by the wall clock
	deadline time.Time
	offers   offers
	history  access.History
	// best is the listing that answers an identifier so far or, once the recall is over, a name.
	best      memory
	match     source.Match // of the one offer, if the question is an identifier
	lacking   bool         // its sender lacks some of the files
	stranger  bool         // as in wire.Memory, for that offer
	ownership wire.Ownership
	owned     bool // The question's file is among those that are owned.
	pinHeard  bool
	aliases   []wire.Alias
	// unfoundedSite is another site that has answered, and has not been founded.
	unfoundedSite string
	// files are those of the last listing that was hashed, and sum is their hash.
	files []source.Entry
	sum   manifest.Hash
	done  func(now time.Time, r *recall, found *wire.Memory, everyone bool)
}

// Recall searches this site's memory on behalf of another site.
func (b *Broker) Recall(now time.Time, question wire.Question, reply func(*wire.Memory)) {
	if len(b.recalls) < maxQuestions {
		b.recall(now, question, false, func(_ time.Time, _ *recall, found *wire.Memory, everyone bool) {
			found.Partial, found.Unfounded = !everyone, !b.site.Founded()
			reply(found)
		})
	}
}

func (b *Broker) recall(now time.Time, question wire.Question, remote bool, done func(time.Time, *recall, *wire.Memory, bool)) {
	r := &recall{
		question: question, remote: remote, deadline: now.Add(recallTimeout), done: done,
		replied: map[wire.Addr]bool{}, asked: b.site.WallTime(now),
	}
	if remote {
		r.deadline = r.deadline.Add(recallTimeout)
	}
	b.recalls = append(b.recalls, r)
	r.pending, r.everyone = b.site.Broadcast(&wire.Recall{Question: question}, remote)
	r.deadline = r.deadline.Add(time.Duration(r.pending) * replyTime)
}

// sumOf returns a listing's Sum. Most members offer the same files, and comparing them is far quicker than hashing them.
func (r *recall) sumOf(l *source.Listing) manifest.Hash {
	same := len(r.files) > 0 && len(r.files) == len(l.Files) && (&r.files[0] == &l.Files[0] || slices.Equal(r.files, l.Files))
	if !same {
		r.files, r.sum = l.Files, l.Sum()
	}
	return r.sum
}

// missed reports whether there are some members, and none of them has replied.
func (r *recall) missed(members []wire.Addr) bool {
	return len(members) > 0 && !slices.ContainsFunc(members, func(m wire.Addr) bool { return r.replied[m] })
}

// Remembered takes a member's reply to a recall.
func (b *Broker) Remembered(now time.Time, from wire.Addr, m *wire.Memory) {
	b.replied(now, from, m, false)
}

// RememberedRemotely takes another site's reply to a recall.
func (b *Broker) RememberedRemotely(now time.Time, site string, from wire.Addr, m *wire.Memory) {
	for _, r := range b.recalls {
		if m.Unfounded && r.remote && r.question == m.Question {
			r.unfoundedSite = site
		}
	}
	b.replied(now, from, m, true)
}

// unfounded says why a search that found nothing is no denial, or returns nothing if every site that answered is founded.
func (r *recall) unfounded(own Site) string {
	switch {
	case !own.Founded():
		return wire.UnfoundedAdvice("this site")
	case r.unfoundedSite != "":
		return wire.UnfoundedAdvice("site " + r.unfoundedSite)
	}
	return ""
}

func (b *Broker) replied(now time.Time, from wire.Addr, m *wire.Memory, remote bool) {
	counted := false
	for _, r := range b.recalls {
		if r.question != m.Question || r.replied[from] || (remote && !r.remote) {
			continue
		}
		r.everyone = r.everyone && !m.Partial
		r.pinHeard = r.pinHeard || m.PinHeard
		r.aliases = wire.MergeAliases(r.aliases, m.Aliases)
		r.history.Add(m.Access, r.asked, b.site.WallTime(now))
		if m.Ownership != nil {
			r.addOwnership(m.Ownership)
		} else if id := r.question.Target.ID; m.Listing != nil && !id.IsZero() {
			r.identify(m, m.Listing.Match(id))
		} else if offered, ok := b.judge(now, r, m, remote); ok {
			r.offers.add(offered)
		}
		if !counted && r.pending > 0 {
			r.pending--
			r.replied[from] = true
			counted = true
		}
	}
	b.tickRecalls(now)
}

// identify takes a listing that is offered for an identifier.
func (r *recall) identify(m *wire.Memory, match source.Match) {
	if match == source.Disproven {
		return
	}
	// A listing that is offered to a stranger is the last resort, since only a hub that answers can let that have it.
	if match > r.match || match == r.match && !m.Stranger && (r.stranger || r.lacking && !m.Lacks) {
		r.best = memory{listing: m.Listing}
		r.match, r.stranger, r.lacking = match, m.Stranger, m.Lacks || m.Stranger
	}
}

func (b *Broker) tickRecalls(now time.Time) {
	var over []*recall
	b.recalls = slices.DeleteFunc(b.recalls, func(r *recall) bool {
		// An identifier has only one meaning, so the first proof will do, if its sender has the files. Otherwise another
		// node may have them under other keys.
		if r.match == source.Proven && !r.lacking || r.owned || r.pending == 0 || now.After(r.deadline) {
			over = append(over, r)
			return true
		}
		return false
	})
	for _, r := range over {
		if r.question.Target.ID.IsZero() {
			r.best = r.offers.best(r.history, b.site.WallTime(now))
		}
		best := r.best
		found := &wire.Memory{Question: r.question, Listing: best.listing, Pinned: best.pinned, Stranger: r.stranger}
		found.Access = r.history.Report(b.site.WallTime(now))
		if r.question.Kind == wire.FindOwners || r.question.Kind == wire.FindReader {
			found.Ownership = &r.ownership
			r.ownership.Partial = r.ownership.Partial || r.pending > 0
		}
		found.Lacks, found.PinHeard, found.Aliases = r.lacking || best.partial, r.pinHeard, r.aliases
		r.done(now, r, found, r.everyone && r.pending == 0 && (!r.pinHeard || len(b.site.Unreached()) == 0))
	}
}

// nameSilent returns the end of a sentence that names a few of those who cannot be asked, if any are known.
func (b *Broker) nameSilent() string {
	const few = 4
	silent := b.site.Unreached()
	if len(silent) == 0 {
		return ""
	}
	return ", such as " + strings.Join(silent[:min(len(silent), few)], ", ")
}
