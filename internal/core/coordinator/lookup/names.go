package lookup

import (
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A token may have been refused under one name of a repository, and ask by another. The node that has the listing, the one
// that heard the refusal and the one that knows both names to be the same may be three. So two more searches join what they
// know: one for the other names, and one for the verdicts on each.

// weighOtherNames takes a private listing out of what a recall has found, if its caller has been refused under another name
// since it was last let in by this one. Then it calls done, at once if no such refusal can exist.
func (b *Broker) weighOtherNames(now time.Time, r *recall, found *wire.Memory, done func(time.Time)) {
	l, allowed := found.Listing, r.verdicts.Caller.At
	if l == nil || !l.Private || l.Realm == "" || found.Pinned || r.question.OfMemory() || !refusedSince(r.verdicts.Latest, allowed) {
		done(now)
		return
	}
	missed := false // One that is late now may be the one that knows, so the whole search is made again.
	search := func(now time.Time, target source.Target, then func(time.Time, *wire.Memory)) {
		var next *recall
		question := wire.Question{Target: target, Credential: r.question.Credential, Saved: true}
		next = b.recall(now, question, r.hub, true, func(now time.Time, m *wire.Memory, _ bool) {
			for member := range r.replied {
				missed = missed || !next.replied[member]
			}
			then(now, m)
		})
	}
	finish := func(now time.Time) {
		if missed {
			found.Listing = nil
		}
		done(now)
	}
	reconsider := func() {
		best := r.offers.best(r.verdicts)
		found.Listing, found.Pinned = best.listing, best.pinned
	}
	own := source.Target{Repo: l.Repo, URL: l.URL, Revision: wire.NamesOf + l.Realm}
	search(now, own, func(now time.Time, names *wire.Memory) {
		if refusedSince(names.Verdicts.Revision, r.verdicts.Revision.At) {
			r.verdicts.Revision = names.Verdicts.Revision
			reconsider()
		}
		others := slices.DeleteFunc(names.Aliases, func(a wire.Alias) bool { return strings.EqualFold(a.Revision, l.Repo) })
		others = others[:min(len(others), wire.MaxNames)]
		left := len(others)
		if left == 0 {
			finish(now)
		}
		for _, alias := range others {
			other := source.Target{Repo: alias.Revision, Revision: wire.VerdictOn}
			if l.URL != "" {
				other.Repo, other.URL = "", alias.Revision
			}
			search(now, other, func(now time.Time, m *wire.Memory) {
				// The name may have passed to another repository since.
				_, realm, _ := wire.MergeAliases([]wire.Alias{alias}, m.Aliases)[0].Named()
				if realm == l.Realm && refusedSince(m.Verdicts.Caller, allowed) {
					r.verdicts.Caller = m.Verdicts.Caller
					reconsider()
				}
				if left--; left == 0 {
					finish(now)
				}
			})
		}
	})
}
