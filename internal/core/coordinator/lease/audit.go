package lease

import (
	"cmp"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// auditWait is how long to wait, before asking the origin, for some other node in any site to seal a doubted file. Its
// piece hashes would identify the bad piece at no cost to the origin.
const auditWait = 2 * time.Second

// secondCopyWait replaces auditWait for a member that may have the sound one of two copies of a piece. The second was fetched
// because that member was slow, so it is likely to be the last to finish.
const secondCopyWait = 30 * time.Second

// askAgain is how long to wait before asking the same site again to help with an audit.
const askAgain = 30 * time.Second

// acknowledgeWait is how long an audit waits for members that are present, but whose reports may be old.
const acknowledgeWait = 5 * time.Second

// maxHandovers is how often a slow auditor is replaced. If its replacements are slow too, the origin is the cause.
const maxHandovers = 2

// audit is the search for the bad piece in a doubted file: one that has all its pieces, each matching the hash that
// came with it, but the wrong digest. One member compares its copy with the origin's on behalf of the site. Once it has
// sealed the file, the others compare their piece hashes with that member's.
type audit struct {
	since   time.Time // zero while nobody doubts the file
	retryAt time.Time
	next    int                  // the first piece that no audit has confirmed, so that a new auditor resumes there
	asked   map[string]time.Time // when each other site last failed to help
	// failed is when each member last found the origin's bytes wrong. Its callers may have named a false source.
	failed map[wire.Addr]time.Time
	// advanced is when next last grew, and handovers how often the audit has been taken from a slow member.
	advanced  time.Time
	handovers int
	problem   *errcode.Error // why the origin last ended an audit, if it did
	// troubled is set if the last audit at the origin failed, for whatever reason. Pieces may then come from another site.
	troubled bool
	// verdict is set once the origin's own bytes have been found wrong, while another site may still supply the file.
	verdict *verdict
	// guided is the member that has another site's piece hashes, and so would read only the wrong pieces from the origin.
	guided *availability.Member
}

// arrangeAudit grants a lease to audit a doubted file when one is needed, and revokes it when it no longer is.
func (p *plan) arrangeAudit(n *need) {
	a := &n.watch.audit
	if !n.doubted() || n.tally.SilentSealed || n.MayBeStored() {
		for _, l := range p.leases {
			if l.Audit && l.Key == n.Key && !l.imports() && !l.draft() && len(n.tally.Sealed) > 0 {
				p.revoke(p.now, l)
			}
		}
		if *a = (audit{}); len(n.tally.Sealed) > 0 {
			p.book.SetAudited(n.Key, 0)
		}
		return
	}
	if n.Layout.Pieces() == 0 {
		p.fail(n.Key, errcode.New(errcode.Corrupt, "it is listed as empty, with the digest of something else; "+
			"tell whoever runs the origin"))
		return
	}
	if a.since.IsZero() {
		a.since = p.now
		a.next = min(n.budget.Audited(), n.Layout.Pieces()-1)
		a.asked, a.failed = map[string]time.Time{}, map[wire.Addr]time.Time{}
	}
	p.followAudit(n)
	p.reviewVerdict(n.Key, p.now)
	w := wire.Lease{Key: n.Key, First: a.next, Count: n.Layout.Pieces() - a.next, Audit: true}
	crosses := p.mayImport(n) || a.troubled
	guided := slices.ContainsFunc(n.tally.Doubted, func(h *availability.Holding) bool {
		if n.source != nil {
			return h.Member == a.guided && slices.Contains(n.fetchers, h)
		}
		return h.Member == a.guided && h.Wants() && p.mayAudit(n, h)
	})
	if crosses || !guided {
		w.From, w.Site = p.sealedRemotely(n)
	}
	remote := w.Site != ""
	w.HashesOnly = remote && !crosses
	atOrigin := !remote || w.HashesOnly // by this lease, or by the member's next
	// Another site is asked even while the origin is, which may never answer.
	running := p.leasesOf[n.Key].running(func(l *lease) bool { return l.Audit && (!remote || l.imports() || (l.guided && !crosses)) })
	if a.verdict.barsOrigin(n) && !remote || running > 0 || p.Blocked != "" || n.proving() || p.now.Before(a.retryAt) {
		return
	}
	cheap := remote || (guided && n.budget.Affords(n.Layout.PieceLength))
	if !cheap && (p.mayBeRight(n) || p.maySeal(n)) {
		return
	}
	if atOrigin && n.source != nil {
		p.auditByHelper(n, w)
		return
	}
	able := func(h *availability.Holding) bool { return h.Wants() && !h.Opening && (!atOrigin || p.mayAudit(n, h)) }
	turn := p.now // Members take turns, so that one whose source is right gets its own.
	for _, h := range n.tally.Doubted {
		if at := a.failed[h.Member.Addr]; able(h) && at.Before(turn) {
			turn = at
		}
	}
	inTurn := func(h *availability.Holding) bool { return able(h) && !a.failed[h.Member.Addr].After(turn) }
	to := a.guided
	if remote || !guided {
		to = p.choose(n, n.tally.Doubted, inTurn)
	}
	if to != nil {
		p.grantAudit(n, w, to)
		// An audit's timeouts are long, so probe now whether its member reaches the hub.
		if !remote && n.ofHub {
			p.cfg.Hub.Doubt(p.now, to.Addr)
		}
	}
}

func (p *plan) grantAudit(n *need, w wire.Lease, to *availability.Member) {
	p.grant(n, w, to).guided = to == n.watch.audit.guided
	n.watch.audit.guided = nil // A member uses the hashes once.
}

// auditByHelper gives a helper the audit of a file whose askers cannot reach the hub. An audit ends when the file
// seals, so the helper must first have all of it.
func (p *plan) auditByHelper(n *need, w wire.Lease) {
	i := slices.IndexFunc(n.fetchers, func(h *availability.Holding) bool { return h.State == wire.Doubted })
	if i < 0 {
		p.storeOnHelper(n)
	} else if !p.now.Before(p.helpers.pausedUntil) {
		if w.Site == "" {
			w.Source = n.source
		}
		p.grantAudit(n, w, n.fetchers[i].Member)
	}
}

// mayAudit reports whether a member can compare a file with the origin. If none reaches the hub, all go on trying.
func (p *plan) mayAudit(n *need, h *availability.Holding) bool {
	return p.origin.pauses.mayFetch(h) && (n.cutOff || !n.ofHub || p.cfg.Hub.Reaches(h.Member.Addr))
}

// followAudit notes how far the audit has come, and takes it from a member that is much slower than
// the site's leases are. It judges only steps that were reported: an auditor reports none once it has
// replaced a piece, and taking the audit away then would lose that repair.
func (p *plan) followAudit(n *need) {
	a := &n.watch.audit
	before := a.next
	for _, h := range n.tally.Doubted {
		a.next = min(max(a.next, h.Audited), n.Layout.Pieces()-1)
	}
	if a.next == before {
		return
	}
	p.book.SetAudited(n.Key, a.next)
	step := int64(a.next-before) * n.Layout.PieceLength
	for _, l := range p.leases {
		if !l.Audit || l.Key != n.Key || l.imports() || l.draft() || l.askedBack() {
			continue
		}
		took := min(p.now.Sub(a.advanced), p.now.Sub(l.granted))
		if p.origin.Lateness(step, took) > 0 && len(n.tally.Doubted) > 1 && a.handovers < maxHandovers {
			a.handovers++
			p.revoke(p.now, l)
			p.fetchers.of(l.to).heldUp(p.now)
		}
	}
	a.advanced = p.now
}

// mending reports whether an audit at the origin will bring the pieces that the file lacks. An auditor drops a bad
// piece before it reads it again, and reports the new one only when it seals the file. Like any other lease, an audit
// is not waited for beyond hungAfter.
func (p *plan) mending(n *need) bool {
	return p.now.Sub(n.watch.auditedAt) < auditWait || p.leasesOf[n.Key].running(func(l *lease) bool {
		return l.Audit && !l.imports() && p.now.Sub(l.granted) < hungAfter
	}) > 0
}

// maySeal reports whether it is still worth waiting for some other node to seal the file.
func (p *plan) maySeal(n *need) bool {
	others := len(p.cfg.Sites) > 0 || len(n.tally.Doubted) < len(n.tally.Wanters)
	waited := p.now.Sub(n.watch.audit.since)
	unfinished := func(h *availability.Holding) bool { return h.State == wire.Partial && h.Member.Present() && h.Wants() }
	return others && waited < auditWait || n.budget.Spent() > 0 && waited < secondCopyWait && slices.ContainsFunc(n.Holdings, unfinished)
}

// mayBeRight reports whether a silent member may have a correct copy of the file: it may have finished a lease since it
// fell silent, or it may hold the other copy of a piece that was fetched twice.
func (p *plan) mayBeRight(n *need) bool {
	silent := slices.ContainsFunc(n.Holdings, func(h *availability.Holding) bool {
		return !h.Member.Present() && !h.Member.Dormant()
	})
	// One that reports and never acknowledges the term must not stop the repair for good.
	awaited := p.Awaiting && (!p.AllPresent || p.now.Sub(n.watch.audit.since) < acknowledgeWait)
	return awaited || (silent && n.budget.Spent() > 0) ||
		p.leased(n.File, func(l *lease) bool { return !l.to.Present() }).Any()
}

// sealedRemotely returns a node of another site that has sealed the file, and that site.
func (p *plan) sealedRemotely(n *need) (wire.Addr, string) {
	for _, site := range p.cfg.Sites {
		theirs := site.Availability(n.Key)
		if theirs == nil || p.now.Sub(n.watch.audit.asked[site.Name]) < askAgain {
			continue
		}
		for _, supplier := range theirs.Suppliers {
			if supplier.Sealed {
				return supplier.Addr, site.Name
			}
		}
	}
	return wire.Addr{}, ""
}

// audited handles the end of an audit's lease. The file fails for the whole site only if the origin's own bytes have
// changed, or are wrong and no other site can supply them. After any other failure the audit is granted again, to another member if there is one.
func (t *Table) audited(now time.Time, l *lease, ret wire.Return) {
	w := t.watch(l.Key)
	a := &w.audit
	if l.HashesOnly && ret.Bytes > 0 {
		a.guided = l.to
		for _, search := range t.leasesOf[l.Key] {
			if search.Audit && !search.imports() && !search.guided && !search.draft() {
				t.revoke(now, search)
			}
		}
		return
	}
	a.retryAt = now.Add(auditWait) // The auditor's next report may say that it has sealed the file.
	if l.imports() {
		if a.asked != nil {
			a.asked[l.Site] = now
		}
		return
	}
	t.noteContact(now, l, ret)
	w.auditedAt = now
	a.problem, a.troubled = nil, ret.Problem != nil
	switch why := ret.Problem; {
	case why == nil:
	case why.Kind == errcode.Corrupt || why.Kind == errcode.Changed:
		if why.Kind == errcode.Changed {
			t.fail(l.Key, why)
		} else {
			a.verdict = cmp.Or(a.verdict, &verdict{reached: now})
			a.verdict.why, a.verdict.told = why, nil
			clear(a.asked)
			t.reviewVerdict(l.Key, now)
		}
		if a.failed != nil {
			a.failed[l.to.Addr] = now
		}
	default:
		a.problem = t.blame(now, l, ret)
		if a.problem != nil {
			a.retryAt = a.retryAt.Add(a.problem.RetryAfter)
		}
	}
}

// auditStatus tells those who wait for a doubted file what is being done.
func (p *plan) auditStatus(n *need) string {
	const looking = "the pieces do not add up to the origin's digest; the site is looking for the wrong one"
	switch problem, verdict := n.watch.audit.problem, n.watch.audit.verdict; {
	case verdict != nil:
		return verdict.status()
	case n.origin == nil && len(p.leasesOf[n.Key]) == 0: // That ends a pull whose URL has expired.
		return looking + ", but " + wire.NoOrigin
	case n.pause != nil:
		return looking + ", but " + n.pause.String()
	case problem != nil:
		return looking + "; its last try ended with: " + problem.Message
	default:
		return looking
	}
}
