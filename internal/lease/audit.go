package lease

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/census"
	"github.com/kettle-swarm/kettle/internal/problem"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// auditWait is how long a wrong digest waits for some other node, here or in
// another site, to seal the file. Its hashes would find the bad piece for free.
const auditWait = 2 * time.Second

// askAgain spaces the audits against one other site.
const askAgain = 30 * time.Second

// audit is the search for the wrong claim in a doubted file. One member does it
// for the site: once it has sealed, the others compare their hashes with its own.
type audit struct {
	since   time.Time // zero while nobody doubts the file
	retryAt time.Time
	next    int                  // where an audit should start, so that a lost one is not repeated
	asked   map[string]time.Time // when each other site last failed to help
}

func (p *plan) audit(n *need) {
	a := &n.account.audit
	if len(n.tally.Doubted) == 0 || len(n.tally.Sealed) > 0 || n.tally.SilentSealed {
		for _, l := range p.leases {
			if l.Audit && l.Key == n.Key && l.Site == "" && l.round == 0 && len(n.tally.Sealed) > 0 {
				p.revoke(p.now, l)
			}
		}
		*a = audit{}
		return
	}
	if n.Layout.Pieces() == 0 {
		p.fail(n.Key, problem.New(problem.Corrupt, "it is listed as empty, with the digest of something else; "+
			"tell whoever runs the origin"))
		return
	}
	if a.since.IsZero() {
		a.since, a.asked = p.now, map[string]time.Time{}
	}
	for _, h := range n.tally.Doubted {
		a.next = min(max(a.next, h.Audited), n.Layout.Pieces()-1)
	}
	w := wire.Lease{Key: n.Key, First: a.next, Count: n.Layout.Pieces() - a.next, Audit: true}
	w.From, w.Site = p.sealedAbroad(n)
	// Another site is asked even while the origin is, which may never answer.
	running := p.count(func(l *lease) bool { return l.Audit && l.Key == n.Key && (w.Site == "" || l.Site != "") })
	if running > 0 || p.Blocked != "" || n.proving() || p.now.Before(a.retryAt) {
		return
	}
	if w.Site == "" && p.mayBeRight(n) {
		return
	}
	hope := len(p.Sites) > 0 || len(n.tally.Doubted) < len(n.tally.Wanters)
	if w.Site == "" && hope && p.now.Sub(a.since) < auditWait {
		return
	}
	to := p.choose(n.tally.Doubted, func(h *census.Holding) bool { return h.Wants() && (h.Want.Origin || w.Site != "") })
	if to != nil {
		p.grant(n, w, to)
	}
}

// mayBeRight reports whether a silent member may have the file right: it has gone on
// with a lease, or it holds the other copy of a piece that was fetched twice.
func (p *plan) mayBeRight(n *need) bool {
	silent := slices.ContainsFunc(n.Holdings, func(h *census.Holding) bool { return !h.Member.Usable() })
	return p.Awaiting || (silent && n.spent > 0) || p.leased(n.File, func(l *lease) bool { return !l.to.Usable() }).Any()
}

func (p *plan) sealedAbroad(n *need) (wire.Addr, string) {
	for _, site := range p.Sites {
		stock := site.Stock(n.Key)
		if stock == nil || p.now.Sub(n.account.audit.asked[site.Name]) < askAgain {
			continue
		}
		for _, supplier := range stock.Suppliers {
			if supplier.Sealed {
				return supplier.Addr, site.Name
			}
		}
	}
	return wire.Addr{}, ""
}

func (t *Table) audited(now time.Time, l *lease, why *problem.Error) {
	a := &t.account(l.Key).audit
	a.retryAt = now.Add(auditWait) // Its seal may be a report behind.
	switch {
	case l.Site != "":
		if a.asked != nil {
			a.asked[l.Site] = now
		}
	case why != nil && !why.Passing():
		t.fail(l.Key, why)
	case why != nil:
		a.retryAt = a.retryAt.Add(why.RetryAfter)
	}
}
