package lease

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/federation"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// noticePause is how long a file must be held up before the members are told why, and the least time between two
// notices. It keeps brief delays from being announced to a whole site.
const noticePause = time.Second

// notice is what a file's wanters were last told.
type notice struct {
	waiting string
	quiet   time.Time // nothing new is said before this
}

// Waiting returns why a file is not moving, or nothing.
func (t *Table) Waiting(key source.Key) string {
	if w := t.watches[key]; w != nil {
		return w.notice.waiting
	}
	return ""
}

// explain tells those who want a file why it is not moving, or that it never will.
func (p *plan) explain(n *need) {
	if p.hopeless(n) {
		p.fail(n.Key, n.origin.Obstacle(p.now))
	}
	told := &n.watch.notice
	waiting := p.obstacle(n)
	if (waiting == "" && told.waiting == "") || told.quiet.IsZero() {
		told.quiet = p.now.Add(noticePause)
	}
	prompt := p.Stranded && told.waiting == ""
	if waiting == told.waiting || (waiting != "" && p.now.Before(told.quiet) && !prompt) {
		return
	}
	*told = notice{waiting, p.now.Add(noticePause)}
	for _, h := range n.Tally().Wanters { // That includes the suspects.
		p.cfg.Send(h.Member.Addr, &wire.Notice{Key: n.Key, Waiting: waiting})
	}
}

// hopeless reports whether the origin has replaced the file, and pieces of the
// old one are nowhere to be had. A file that is merely missing may come back.
func (p *plan) hopeless(n *need) bool {
	if n.origin == nil || !n.origin.Failing() || !errcode.Is(n.origin.Obstacle(p.now), errcode.Changed) || n.proving() {
		return false
	}
	if n.MayBeStored() {
		return false
	}
	lost := n.All().Difference(n.tally.Paid)
	for _, site := range p.cfg.Sites {
		theirs := site.Availability(n.Key)
		if site.Reachable() && (theirs == nil || theirs.Proving) {
			return false
		}
		if theirs != nil {
			lost.InPlaceDifference(theirs.Held)
		}
	}
	return lost.Any()
}

// obstacle returns why a file is not moving, or nothing.
func (p *plan) obstacle(n *need) string {
	if n.doubted() {
		return p.auditStatus(n)
	}
	absent := n.All().Difference(n.tally.Once)
	if absent.None() {
		return ""
	}
	importing := p.leasesOf[n.Key].running((*lease).imports) > 0
	remote := slices.ContainsFunc(p.cfg.Sites, func(s *federation.Site) bool {
		return s.Availability(n.Key) != nil && s.Availability(n.Key).Held.IntersectionCardinality(absent) > 0
	})
	var why string
	switch {
	case p.Blocked != "":
		why = p.Blocked
	case p.unenlisted(n):
		why = "the coordinator has yet to hear which files are in the pack"
	case n.proving() && len(n.tally.Unproven) == 0:
		why = "the coordinator is asking which nodes store the file"
	case n.proving():
		why = fmt.Sprintf("%s is checking its copy", n.tally.Unproven[0].Member.Addr)
	case remote && p.originFails(n) && p.importTrouble(n, absent) != nil:
		why = "another site has them, but " + p.importTrouble(n, absent).Message + "; check the network between the sites"
	case importing || (remote && p.mayImport(n)):
		return ""
	case n.origin == nil && !n.MayBeStored() && n.All().Difference(n.tally.Paid).Any():
		why = wire.NoSourceLeft
	case n.origin == nil:
		why = "no node that answers has them, and " + wire.NoOrigin
	case p.silentPackFetcher(n.Key) != nil:
		why = fmt.Sprintf("%s may have fetched them in a pack, and is silent; waiting for it to answer, or to count as dead",
			p.silentPackFetcher(n.Key).Addr)
	case p.packs.inherited && p.comesInPack(n.Key):
		why = "a node that has yet to report to the new coordinator may have fetched them in a pack; waiting for it to answer, or to count as dead"
	case p.cutOffAdvice(n) != "":
		why = p.cutOffAdvice(n)
	case n.pause != nil:
		why = "no node that answers has them, and " + n.pause.String()
	case n.lacking.Any() && !p.underway(n) && len(n.withheldBy) > 0 && n.origin.Wastes():
		why = n.withheldAdvice()
	case n.origin.Obstacle(p.now) != nil:
		why = "no node that answers has them, and " + n.origin.Obstacle(p.now).Message
	case n.lacking.Any() && !p.underway(n) && p.tooCostly(n) && !n.watch.lentMissing.IsZero():
		why = "this site once fetched them for another, which does not answer, and fetching them again would pass " +
			"the origin bound; waiting for it to answer, or for --dead-after to pass"
	case n.lacking.Any() && !p.underway(n) && p.tooCostly(n) && len(n.withheldBy) > 0:
		why = n.withheldAdvice()
	case n.lacking.Any() && !p.underway(n) && p.tooCostly(n):
		why = "only a silent node may have them, and fetching them again would pass the origin bound; " +
			"waiting for it to answer, or for --dead-after to pass"
	case n.origin.Crawling():
		why = "no node that answers has them, and the origin keeps stalling"
	case n.origin.Silent():
		why = "no node that answers has them, and the origin is sending little or nothing"
	default:
		return ""
	}
	return fmt.Sprintf("the site lacks %s: %s", describe(absent), why)
}

// tooCostly reports whether the slack is all that keeps the origin from being asked.
func (p *plan) tooCostly(n *need) bool {
	pieces := p.wanting(n)
	return pieces.None() || !p.prudent(n, n.firstRun(pieces, 0, 1))
}

// fail ends every pull of a file.
func (t *Table) fail(key source.Key, why *errcode.Error) {
	if f := t.cfg.Tracker.File(key); f != nil {
		for _, h := range f.Tally().Wanters {
			t.cfg.Send(h.Member.Addr, &wire.Notice{Key: key, Problem: why})
		}
	}
}

// describe lists a set's first few runs: "5 of 9 pieces (0-3, 7)".
func describe(pieces *bitset.BitSet) string {
	const maxRuns = 4
	var runs []string
	for first, ok := pieces.NextSet(0); ok; first, ok = pieces.NextSet(first) {
		if len(runs) == maxRuns {
			runs = append(runs, "…")
			break
		}
		end := first + 1
		for pieces.Test(end) {
			end++
		}
		text := fmt.Sprint(first)
		if end-first > 1 {
			text = fmt.Sprintf("%d-%d", first, end-1)
		}
		runs = append(runs, text)
		first = end
	}
	return fmt.Sprintf("%d of %d pieces (%s)", pieces.Count(), pieces.Len(), strings.Join(runs, ", "))
}
