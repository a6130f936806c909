package swarm

import "slices"

// TCP shares an uplink equally between connections, so a release with many askers would take nearly all of a holder that
// has several. But its askers can supply each other, while the one asker of another release has nobody else. So while
// some release depends on this node, no release gets many more uploads at once than that one. The quota rises for as long
// as it leaves the uplink idle.

// updateQuota works out how many uploads each release may have at once. Zero means any number.
func (s *Swarm) updateQuota() {
	askers, needy := map[uint32]int{}, map[uint32]bool{}
	for _, n := range s.neighbours {
		if n.uploading || n.invited || !n.queued.IsZero() {
			askers[n.release]++
		}
	}
	least, most := maxNeighbours, 0
	for _, n := range s.neighbours {
		if len(askers) > 1 && askers[n.release] > 0 && !needy[n.release] && !n.slow && n.unsentFile() != nil {
			needy[n.release] = true
			least = min(least, askers[n.release])
		}
		most = max(most, askers[n.release])
	}
	const full = 0.9
	switch {
	case least >= most:
		s.quota = 0
	case s.up.latest < full*s.up.rate:
		s.quota = min(max(s.quota+1, least), most)
	default:
		s.quota = max(s.quota-1, least)
	}
}

// overQuota reports whether a neighbour's release has all the uploads that it may, or the neighbour has had one for long enough.
func (s *Swarm) overQuota(n *neighbour) bool {
	if s.quota == 0 {
		return false
	}
	uploads := 0
	for _, other := range s.neighbours {
		if other != n && other.release == n.release && s.slotsTaken(other) > 0 {
			uploads++
		}
	}
	overdue := func(other *neighbour) bool {
		return other.release == n.release && !other.queued.IsZero() && s.now.Sub(other.queued) > stuckAfter
	}
	return uploads >= s.quota || (n.queued.IsZero() && slices.ContainsFunc(s.neighbours, overdue))
}
