package swarm

import (
	"slices"
	"time"
)

// TCP shares a link equally between connections, so a release with many askers would take nearly all of any link that it
// shares with another. That is wrong in two places. A holder's popular release needs it least, since its askers can supply
// each other. And a node that wants two releases should get the shorter first.

// quota limits how many transfers one release may have on a link at once. Zero means any number.
type quota int

// adjust moves the quota towards the transfers of a release that is short of them, but raises it for as long as the link
// carries less than it can. Most is how many some release would have without it.
func (q *quota) adjust(short, most int, rate, capacity float64) {
	const full = 0.9
	switch limit := int(*q); {
	case short >= most:
		*q = 0
	case limit == 0:
		*q = quota(most)
	case rate < full*capacity:
		*q = quota(min(max(limit+1, short), most))
	default:
		*q = quota(max(limit/2, short))
	}
}

func (q quota) allows(transfers int) bool { return q == 0 || transfers < int(q) }

// updateUploadQuota gives no release many more uploads than the one with the fewest askers, of those that depend on this node.
func (s *Swarm) updateUploadQuota() {
	askers := map[uint32]int{}
	for _, n := range s.neighbours {
		if n.uploading || n.invited || !n.queued.IsZero() {
			askers[n.release]++
		}
	}
	short, most := maxNeighbours, 0
	for _, n := range s.neighbours {
		if count := askers[n.release]; len(askers) > 1 && count > 0 && count < short && !n.slow && n.unsentFile() != nil {
			short = count
		}
		most = max(most, askers[n.release])
	}
	s.uploadQuota.adjust(short, most, s.up.latest, s.up.rate)
}

// overQuota reports whether a neighbour's release has all the uploads that it may, or another's turn has come.
func (s *Swarm) overQuota(n *neighbour) bool {
	if s.uploadQuota == 0 {
		return false
	}
	uploads := 0
	for _, other := range s.neighbours {
		if other != n && other.release == n.release && s.slots.slotsTaken(other) > 0 {
			uploads++
		}
	}
	overdue := func(other *neighbour) bool {
		return other.release == n.release && !other.queued.IsZero() && s.now.Sub(other.queued) > stuckAfter
	}
	return !s.uploadQuota.allows(uploads) || (n.queued.IsZero() && slices.ContainsFunc(s.neighbours, overdue))
}

// downloadQuota is the state for sharing the downlink between releases.
type downloadQuota struct {
	// quota applies to all releases but first, the one with the least left of those that are behind their neighbours.
	quota quota
	first *release
	// bytes had come by the tick at counted.
	bytes   int64
	counted time.Time
	// peak is the highest rate since the quota was last lifted. That happens now and then, or a low peak could confirm itself.
	peak   float64
	lifted time.Time
}

// updateDownloadQuota gives no release many more suppliers than a shorter one has, while that one is behind.
func (s *Swarm) updateDownloadQuota() {
	in := &s.downQuota
	rate := float64(s.down.received-in.bytes) / s.now.Sub(in.counted).Seconds()
	in.bytes, in.counted, in.first = s.down.received, s.now, nil
	if s.now.Sub(in.lifted) > restTime {
		in.quota, in.peak, in.lifted = 0, 0, s.now
	}
	in.peak = max(in.peak, rate)
	for _, f := range s.order {
		if len(s.releases) > 1 && f.wants() && (in.first == nil || f.release.left < in.first.left) && s.behind(f) {
			in.first = f.release
		}
	}
	short := s.suppliers(in.first)
	if short == 0 {
		short = maxNeighbours
	}
	in.quota.adjust(short, len(s.neighbours), rate, in.peak)
}

// behind reports whether a sound neighbour has many pieces of a file that the node lacks.
func (s *Swarm) behind(f *file) bool {
	return slices.ContainsFunc(f.views, func(v *view) bool { return s.supplies(v) && v.has.DifferenceCardinality(f.held) >= wellAhead })
}

// suppliers counts the healthy neighbours that are sending pieces of a release.
func (s *Swarm) suppliers(r *release) (count int) {
	for _, n := range s.neighbours {
		if r != nil && n.supplying() && !s.stuck(n) && n.requests[len(n.requests)-1].file.release == r {
			count++
		}
	}
	return count
}

// heldBack reports whether a file's release has all the suppliers that it may.
func (s *Swarm) heldBack(f *file) bool {
	in := &s.downQuota
	return in.quota != 0 && f.release.left > in.first.left && !in.quota.allows(s.suppliers(f.release))
}
