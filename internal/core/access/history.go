package access

import (
	"cmp"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// History joins what some nodes remember of the origin's answers to one question; see [wire.Access]. The zero value is empty.
//
// A node that was down during a refusal still has its old yes, and the node with the grant need not be the node with the listing.
// So every node reports, and the latest word of all counts.
type History struct {
	// Each word is the latest that any node has reported, and so is each time in the maps.
	everyone, caller, named, revision word
	grants                            map[source.Owner]time.Time    // by scope
	suspensions                       map[wire.Suspension]time.Time // The keys have no Age.
}

// word is the origin's yes or refusal. The zero value means that no node has heard either.
type word struct {
	refused bool
	at      time.Time
}

// refusedSince reports whether the word is a refusal that may be later than a listing's date.
func (w word) refusedSince(listed time.Time) bool {
	return w.refused && w.at.After(listed.Add(-clockSkew))
}

// Add takes a report that a node wrote between two times. A yes is dated as early as it can be, and a refusal as late.
func (h *History) Add(report wire.Access, asked, arrived time.Time) {
	if h.grants == nil {
		h.grants, h.suspensions = map[source.Owner]time.Time{}, map[wire.Suspension]time.Time{}
	}
	keepLater := func(known *word, news *wire.Word) {
		if news == nil {
			return
		}
		at := asked
		if news.Refused {
			at = arrived
		}
		if at = at.Add(-news.Age); at.After(known.at) {
			*known = word{news.Refused, at}
		}
	}
	keepLater(&h.everyone, report.Anyone)
	keepLater(&h.caller, report.Caller)
	keepLater(&h.named, report.Named)
	keepLater(&h.revision, report.Revision)
	for _, g := range report.Grants {
		if at := asked.Add(-g.Age); at.After(h.grants[g.Scope]) {
			h.grants[g.Scope] = at
		}
	}
	for _, s := range report.Suspensions {
		at := arrived.Add(-s.Age)
		if s.Age = 0; at.After(h.suspensions[s]) {
			h.suspensions[s] = at
		}
	}
}

// Report returns the history as one site reports it to another.
func (h *History) Report(now time.Time) wire.Access {
	aged := func(w word) *wire.Word {
		if w.at.IsZero() {
			return nil
		}
		return &wire.Word{Refused: w.refused, Age: now.Sub(w.at)}
	}
	report := wire.Access{Anyone: aged(h.everyone), Caller: aged(h.caller), Named: aged(h.named), Revision: aged(h.revision)}
	for scope, at := range h.grants {
		report.Grants = append(report.Grants, wire.Grant{Scope: scope, Age: now.Sub(at)})
	}
	slices.SortFunc(report.Grants, func(x, y wire.Grant) int {
		return cmp.Or(cmp.Compare(x.Age, y.Age), slices.Compare(x.Scope[:], y.Scope[:]))
	})
	report.Grants = report.Grants[:min(len(report.Grants), wire.MaxGrants)]
	for s, at := range h.suspensions {
		s.Age = now.Sub(at)
		report.Suspensions = append(report.Suspensions, s)
	}
	report.Suspensions = wire.LatestSuspensions(report.Suspensions)
	return report
}

// suspension returns the latest suspension of a repository's grants or, if closed is set, of its public listings.
func (h *History) suspension(repository source.Owner, closed bool) word {
	at := h.suspensions[wire.Suspension{Repository: repository, Closed: closed}]
	if ofAll := h.suspensions[wire.Suspension{Closed: closed}]; ofAll.After(at) {
		at = ofAll
	}
	return word{refused: !at.IsZero(), at: at}
}
