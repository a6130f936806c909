package coding

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/internal/codec"
)

// This file chooses among the bases that could fit a part of a file. There may be thousands: each rank of a trainer saves
// tensors of the same names and sizes, at every step. So a node compares them all with a file once, and then keeps to
// the few that were related. See journal/a-base-among-thousands.md.

// match is a range of the file that is being sent, and another version of it. The zero value says that there is none.
type match struct {
	base       *base
	start, end int64
	// shift is added to an offset in the file, to give the offset in the base.
	shift int64
}

// placer says where a base would have the next part of a chunk. The match lies within the chunk.
type placer func(*base) (match, bool)

// query is a chunk that needs bases.
type query struct {
	encoder *Encoder
	chunk   []byte
	offset  int64
	// buffer is as long as any chunk.
	buffer   []byte
	deadline time.Time
}

// read returns both versions of a match. Theirs lasts until the next call, and is nil if the base has been evicted or is private.
func (q query) read(m match) (ours, theirs []byte) {
	ours, theirs = q.chunk[m.start-q.offset:m.end-q.offset], q.buffer[:m.end-m.start]
	if !q.encoder.mayUse(m.base) {
		return ours, nil
	}
	if _, err := m.base.ReadAt(theirs, m.start+m.shift); err != nil {
		return ours, nil
	}
	return ours, theirs
}

// trail is one link's choice of bases for a file.
type trail struct {
	search *search
	// chosen are the last few winners of a search, the latest first.
	chosen []*base
	// trusted is for how many more bytes they are used without a search, and resting for how many there is no search at all.
	trusted, resting int
	// expected is the distance of the latest winner's probe.
	expected float64
}

// count notes that the link sends some more of the file.
func (t *trail) count(bytes int) {
	t.trusted -= bytes
	t.resting -= bytes
	t.search.sent.Add(int64(bytes))
}

// find returns a match whose base is related to the chunk, and the base's bytes.
func (t *trail) find(q query, place placer) (match, []byte) {
	if t.resting > 0 {
		return q.follow(place, t.chosen, math.Inf(1))
	}
	// A base that does much worse than its probe may have won on a tensor that is frozen, or that every rank has.
	if t.trusted > 0 {
		if m, theirs := q.follow(place, t.chosen, maxSurprise*t.expected); m.base != nil {
			return m, theirs
		}
	}
	if best, distance := t.search.closest(q, place); best != nil {
		t.chosen = slices.Insert(slices.DeleteFunc(t.chosen, func(b *base) bool { return b == best }), 0, best)
		t.chosen, t.trusted, t.expected = t.chosen[:min(len(t.chosen), maxChosen)], regionLength, distance
	} else {
		t.resting = len(q.encoder.common) * restPerBase
	}
	return q.follow(place, t.chosen, math.Inf(1))
}

// follow returns the match with the first of some bases that is related, and within a distance.
func (q query) follow(place placer, bases []*base, maxDistance float64) (match, []byte) {
	for _, b := range bases {
		m, fits := place(b)
		if !fits {
			continue
		}
		if ours, theirs := q.read(m); theirs != nil {
			if distance, related := codec.Distance(ours, theirs); related && distance <= maxDistance {
				return m, theirs
			}
		}
	}
	return match{}, nil
}

// verdict is how a base has compared with a file.
type verdict uint8

const (
	untried verdict = iota
	unrelated
	related
	// won means that the base was the closest that some peer had.
	won
)

// searches are those for one file.
type searches struct{ byPlace, byName search }

// search is what all of a node's links have found out about the bases of a file.
type search struct {
	// sent counts the bytes of the file that have been coded, which pay for trying unrelated bases again.
	sent atomic.Int64

	mu       sync.Mutex // guards what follows. It is held during a search, so that other links wait for the result.
	verdicts map[*base]verdict
	retried  int // how many verdicts have been forgotten
}

// closest returns the peer's base that differs least from the start of a chunk's next part, or nil if none is related.
func (s *search) closest(q query, place placer) (best *base, distance float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.verdicts == nil {
		s.verdicts = map[*base]verdict{}
	}
	best, distance, passedOver := s.compare(q, place)
	// They may have been judged by a tensor that was new, or that every rank has.
	if budget := freeRetries*len(s.verdicts) + int(s.sent.Load()/bytesPerRetry); best == nil && len(passedOver) > 0 && s.retried < budget {
		s.retried += len(passedOver)
		for _, b := range passedOver {
			s.verdicts[b] = untried
		}
		best, distance, _ = s.compare(q, place)
	}
	return best, distance
}

// compare probes the bases that are untried or have won, and the most recently used of the related ones. It returns the
// others that would fit too. What the deadline leaves untried is probed for a later frame.
func (s *search) compare(q query, place placer) (best *base, least float64, passedOver []*base) {
	var failed []*base
	runnersUp := 0
	for _, b := range q.encoder.common {
		if !q.encoder.mayUse(b) {
			continue
		}
		m, fits := place(b)
		if !fits || m.end-m.start < minProbeLength {
			continue
		}
		v := s.verdicts[b]
		if v == related {
			runnersUp++
		}
		if v == unrelated || (v == related && runnersUp > maxRunnersUp) {
			passedOver = append(passedOver, b)
			continue
		}
		if v == untried && time.Now().After(q.deadline) {
			continue
		}
		// The middle is past any header, which would be the same for every rank.
		m.start += max(m.end-m.start-probeLength, 0) / 2
		m.end = min(m.end, m.start+probeLength)
		distance, isRelated := 0.0, false
		if ours, theirs := q.read(m); theirs != nil {
			distance, isRelated = codec.Distance(ours, theirs)
		}
		if !isRelated {
			failed = append(failed, b)
			continue
		}
		if s.verdicts[b] = max(v, related); best == nil || distance < least {
			best, least = b, distance
		}
	}
	for _, b := range failed {
		if best != nil || s.verdicts[b] == untried { // If none is related, the fault may be the tensor's.
			s.verdicts[b] = unrelated
		}
	}
	if best != nil {
		s.verdicts[best] = won
	}
	return best, least, passedOver
}
