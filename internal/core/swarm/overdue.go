package swarm

import (
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/bits-and-blooms/bitset"
)

func X(name string, def float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return def
}

var xT, xX, xSlots, xHolder, xBack = X("T", 3), X("X", 3), X("SLOTS", 0), X("HOLDER", 1), X("BACK", 0)

type arrears struct {
	offered, overdue bitset.BitSet
}

func (r *route) arrearsOf(f *file) *arrears {
	if r.arrears[f] == nil {
		r.arrears[f] = &arrears{}
	}
	return r.arrears[f]
}

func (r *route) overdue(f *file, piece int) bool { return r.arrearsOf(f).overdue.Test(uint(piece)) }

func (s *Swarm) reviewArrears(r *route) {
	gap := r.watch.pace()
	expire := func(list []announcement, allowed time.Duration) []announcement {
		return slices.DeleteFunc(list, func(a announcement) bool {
			if a.file.route() != r || a.file.held.Test(uint(a.piece)) {
				return true
			}
			if s.now.Sub(a.heard) < allowed {
				return false
			}
			r.arrearsOf(a.file).overdue.Set(uint(a.piece))
			a.file.invalidatePicks()
			return true
		})
	}
	depth := float64(max(r.watch.stripes[0].depth, r.watch.stripes[1].depth))
	if gap == 0 {
		gap = hopTime / 2
	}
	r.promised = expire(r.promised, max(leastPatience*3/5, time.Duration(xT*float64(gap))))
	r.offered = expire(r.offered, max(2*leastPatience, time.Duration((xX+depth/2)*float64(gap))))
	for _, n := range s.neighbours {
		for i, q := range n.requests {
			if q.route == r && !q.cancelled && (i > 0 || q.ahead) && r.overdue(q.file, q.piece) {
				s.withdraw(n, q)
			}
		}
	}
}

func (w *routeWatch) pace() (gap time.Duration) {
	for _, s := range w.stripes {
		if s.supply.count >= 3 && (gap == 0 || s.supply.gap() < gap) {
			gap = s.supply.gap()
		}
	}
	if gap == 0 {
		return w.gap()
	}
	return gap
}

func (s *Swarm) servesChildrenFirst(n *neighbour) bool {
	children, others, backlog := 0, 0, 0
	holder := true
	for _, o := range s.neighbours {
		if o.follows != 0 && slices.ContainsFunc(o.views, func(v *view) bool { return v.wants }) && !o.slow {
			children++
			for _, v := range o.views {
				holder = holder && !v.file.wants()
			}
			backlog = max(backlog, int(o.link.Queued()>>18))
		} else if o != n && s.slots.slotsTaken(o) > 0 {
			others++
		}
	}
	if children == 0 || n.follows != 0 {
		return false
	}
	return (xHolder > 0 && holder && n.unsentFile() != nil) || (xSlots > 0 && float64(others) >= xSlots) || (xBack > 0 && float64(backlog) >= xBack)
}
