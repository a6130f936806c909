package lease

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/problem"
	"github.com/kettle-swarm/kettle/internal/remote"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// noticePause keeps passing hitches from being announced to a whole site.
const noticePause = time.Second

// notice is what a file's wanters were last told.
type notice struct {
	waiting string
	quiet   time.Time // nothing new is said before this
}

// Waiting returns why a file is not moving, or nothing.
func (t *Table) Waiting(key source.Key) string {
	if a := t.accounts[key]; a != nil {
		return a.notice.waiting
	}
	return ""
}

// explain tells those who want a file why it is not moving, or that it never will.
func (p *plan) explain(n *need) {
	if p.hopeless(n) {
		p.fail(n.Key, n.origin.problem)
	}
	waiting := p.obstacle(n)
	if waiting == "" && n.notice.waiting == "" || n.notice.quiet.IsZero() {
		n.notice.quiet = p.now.Add(noticePause)
	}
	if waiting == n.notice.waiting || (waiting != "" && p.now.Before(n.notice.quiet)) {
		return
	}
	n.notice = notice{waiting, p.now.Add(noticePause)}
	for _, h := range n.tally.Wanters {
		p.Send(h.Member.Addr, &wire.Notice{Key: n.Key, Waiting: waiting})
	}
}

// hopeless reports whether the origin has replaced the file, and pieces of the
// old one are nowhere to be had. A file that is merely missing may come back.
func (p *plan) hopeless(n *need) bool {
	if n.origin == nil || !n.origin.failing() || n.origin.problem.Kind != problem.Changed || n.proving() {
		return false
	}
	lost := n.All().Difference(n.tally.Paid)
	for _, site := range p.Sites {
		stock := site.Stock(n.Key)
		if site.Reachable() && (stock == nil || stock.Proving) {
			return false
		}
		if stock != nil {
			lost.InPlaceDifference(stock.Held)
		}
	}
	return lost.Any()
}

func (p *plan) obstacle(n *need) string {
	if len(n.tally.Doubted) > 0 && len(n.tally.Sealed) == 0 {
		return "the pieces do not add up to the origin's digest; the site is looking for the wrong one"
	}
	absent := n.All().Difference(n.tally.Once)
	if absent.None() {
		return ""
	}
	importing := p.count(func(l *lease) bool { return l.Key == n.Key && l.Site != "" }) > 0
	abroad := slices.ContainsFunc(p.Sites, func(s *remote.Site) bool {
		return s.Stock(n.Key) != nil && s.Stock(n.Key).Held.IntersectionCardinality(absent) > 0
	})
	var why string
	switch {
	case p.Blocked != "":
		why = p.Blocked
	case n.proving():
		why = fmt.Sprintf("%s is checking its copy", n.tally.Unproven[0].Member.Addr)
	case importing || (abroad && p.mayImport(n)):
		return ""
	case n.origin == nil:
		why = "no node that answers has them, and there is no origin to ask"
	case n.origin.problem != nil && (n.origin.failing() || p.now.Before(n.origin.until)):
		why = "no node that answers has them, and " + n.origin.problem.Message
	case n.lacking.Any() && p.leased(n.File, live).None() && p.tooCostly(n):
		why = "only a silent node may have them, and fetching them again would pass the origin bound; " +
			"waiting for it to answer, or for --dead-after to pass"
	default:
		return ""
	}
	return fmt.Sprintf("the site lacks %s: %s", describe(absent), why)
}

// tooCostly reports whether the slack is all that keeps the origin from being asked.
func (p *plan) tooCostly(n *need) bool {
	pieces := p.wanting(n)
	return pieces.None() || !p.prudent(&offer{need: n, lease: n.firstRun(pieces, 0, 1)})
}

func (t *Table) fail(key source.Key, why *problem.Error) {
	if f := t.Census.File(key); f != nil {
		for _, h := range f.Tally().Wanters {
			t.Send(h.Member.Addr, &wire.Notice{Key: key, Problem: why})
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
		runs, first = append(runs, text), end
	}
	return fmt.Sprintf("%d of %d pieces (%s)", pieces.Count(), pieces.Len(), strings.Join(runs, ", "))
}
