package lease_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// sources models a server for each file. Each has a rate in bytes a second, which its leases share.
type sources struct {
	*site
	rates   map[source.Key]float64
	brought map[wire.LeaseID]float64
	began   map[wire.LeaseID]time.Time
}

func newSources(s *site, rates map[source.Key]float64) *sources {
	return &sources{s, rates, map[wire.LeaseID]float64{}, map[wire.LeaseID]time.Time{}}
}

func (s *sources) pass(d time.Duration) {
	for range d / tick {
		s.plan()
		running := map[source.Key]float64{}
		for _, m := range s.members {
			for _, l := range m.leases {
				if running[l.Key]++; s.began[l.ID].IsZero() {
					s.began[l.ID] = s.now
				}
			}
		}
		s.now = s.now.Add(tick)
		for _, m := range s.members {
			m.leases = slices.DeleteFunc(m.leases, func(l *wire.Lease) bool { return s.flow(m, l, s.rates[l.Key]/running[l.Key]) })
		}
		s.trade()
	}
}

func (s *sources) flow(m *member, l *wire.Lease, rate float64) (done bool) {
	s.brought[l.ID] += rate * tick.Seconds()
	pieces := min(int(s.brought[l.ID])/int(l.Key.Layout().PieceLength), l.Count)
	if s.hold(m, l.Key, l.First, l.First+pieces); pieces < l.Count {
		return false
	}
	s.sent[l.Key] += pieces
	s.Return(s.now, m.Member, wire.Return{ID: l.ID, Bytes: l.Bytes(), Elapsed: s.now.Sub(s.began[l.ID])})
	return true
}

func TestASlowSourceDoesNotHoldUpAFastOne(t *testing.T) {
	const mib = 1 << 20
	slow, fast := wiretest.Key(1, 400), wiretest.Key(2, 1000)
	s := newSources(newSite(3), map[source.Key]float64{slow: mib, fast: 32 * mib})
	s.want(slow, s.members[2])
	s.pass(20 * time.Second)
	s.want(fast, s.members[1])
	s.pass(25 * time.Second) // Alone, it would take eight.
	if s.sent[fast] != 1000 || s.sent[slow] < 160 {
		t.Errorf("the fast source has sent %d of 1000 pieces, and the slow one %d of the 180 that it could", s.sent[fast], s.sent[slow])
	}
}

func TestASlowSourceDoesNotHoldUpSmallFiles(t *testing.T) {
	const kib, files = 1 << 10, 200
	slow := wiretest.Key(1, 400)
	s := newSources(newSite(3), map[source.Key]float64{slow: 1024 * kib})
	s.want(slow, s.members[2])
	s.pass(40 * time.Second)
	m := s.members[1]
	for i := range files {
		key := source.Key{Kind: source.SHA256, Digest: [32]byte{2, byte(i)}, Size: 128 * kib}
		s.rates[key], m.wants[key] = 32<<20, wire.Want{Release: 2, Origin: true, Later: 64 << 20}
		s.hold(m, key, 0, 0)
	}
	if s.pass(5 * time.Second); len(s.sent) != 1+files {
		t.Errorf("%d of %d small files have come", len(s.sent)-1, files)
	}
}

func TestASlowResponseThatCannotBeResumedIsNotBrokenOff(t *testing.T) {
	const mib = 1 << 20
	for rate, kept := range map[float64]bool{mib / 5: true, 0: false} {
		earlier, whole := wiretest.Key(1, 256), wiretest.Key(2, 160)
		s := newSources(newSite(3), map[source.Key]float64{earlier: 64 * mib, whole: rate})
		s.want(earlier, s.members[0])
		s.pass(5 * time.Second)
		for _, m := range s.members[1:] {
			m.wants[whole] = wire.Want{Release: 2, Origin: true, Unranged: true}
			s.hold(m, whole, 0, 0)
		}
		s.pass(190 * time.Second)
		if (s.revoked == 0) != kept {
			t.Errorf("at %.0f bytes a second, the response was broken off %d times", rate, s.revoked)
		}
	}
}

func TestAMemberWithCrawlingLeasesMayFetchAnotherRelease(t *testing.T) {
	crawling, fast := wiretest.Key(1, 400), wiretest.Key(2, 400)
	s := newSources(newSite(1), map[source.Key]float64{crawling: 16 << 10, fast: 32 << 20})
	s.want(crawling, s.members[0])
	s.pass(3 * time.Second)
	s.want(fast, s.members[0])
	if s.pass(15 * time.Second); s.sent[fast] != 400 {
		t.Errorf("the fast source has sent %d of 400 pieces", s.sent[fast])
	}
}

func TestPiecesThatWaitForTheirVersionCheckAreProgress(t *testing.T) {
	for last, kept := range map[int]bool{40: true, 3: false} {
		s, whole := newSite(2), wiretest.Key(2, 160)
		want := wire.Want{Release: 2, Origin: true, Unranged: true}
		for _, m := range s.members {
			m.wants[whole], m.hung, m.cutOff = want, true, true
			s.hold(m, whole, 0, 0)
		}
		for piece := range 40 {
			s.pass(10 * time.Second)
			for _, m := range s.members {
				if len(m.leases) > 0 {
					s.Tracker.Update(m.Member, wire.Holding{Key: whole, State: wire.Partial, Want: want, Arrived: min(piece+1, last)})
				}
			}
		}
		if s.asked == 0 || (s.revoked == 0) != kept {
			t.Errorf("with %d pieces that wait, %d of %d responses were broken off", last, s.revoked, s.asked)
		}
	}
}
