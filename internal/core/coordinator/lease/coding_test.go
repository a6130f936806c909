package lease_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

const wanRate = 4 << 20

var large = wiretest.Key(7, 4096)

// importing returns two sites, of which the first wants a file that it can get only from the second.
func importing() pair {
	p := newPair(wanRate)
	for _, m := range p[1].members {
		p[1].hold(m, large, 0, large.Layout().Pieces())
	}
	p[0].failure = errcode.New(errcode.Unavailable, "down")
	p[0].want(large, p[0].members...)
	return p
}

func TestTheRateBetweenSitesCountsTheBytesThatCross(t *testing.T) {
	const seconds = 20
	for name, ratioOf := range map[string]func(piece int) float64{
		"raw":            func(int) float64 { return 1 },
		"coded":          func(int) float64 { return 0.67 },
		"deltas":         func(int) float64 { return 0.1 },
		"some unchanged": func(piece int) float64 { return float64(piece/100%2)*0.66 + 0.01 },
	} {
		p := importing()
		var crossed int64
		p[0].code = func(_ *member, l *wire.Lease, ret *wire.Return) {
			ret.Saved = int64(float64(ret.Bytes) * (1 - ratioOf(l.First)))
			crossed += ret.Bytes - ret.Saved
		}
		p.pass(seconds * time.Second)
		if share := float64(crossed) / (wanRate * seconds); share < 0.85 || share > 1.15 {
			t.Errorf("%s: the link carried %.2f times its rate", name, share)
		}
	}
}

func TestImportsGoBetweenTheNodesThatHaveTheBase(t *testing.T) {
	for _, expects := range []bool{true, false} {
		p := importing()
		importer, supplier := p[0].members[2], p[1].members[1].Addr
		want := importer.wants[large]
		want.HasBase = expects
		importer.wants[large] = want
		p[0].hold(importer, large, 0, 0)
		p[0].code = func(m *member, l *wire.Lease, ret *wire.Return) {
			ret.Saved = ret.Bytes / 3
			if m == importer && l.From == supplier {
				ret.Saved = ret.Bytes - ret.Bytes/100
				ret.Delta = true
			}
		}
		// Without deltas, this would take minutes.
		p.pass(15 * time.Second)
		if held := importer.held[large]; !held.All() {
			t.Errorf("if the importer expects a base (%v), %d of %d pieces arrive", expects, held.Count(), held.Len())
		}
	}
}

func TestAMemberThatWronglyExpectsABaseDoesNotGetEveryImport(t *testing.T) {
	p := importing()
	hopeful := p[0].members[2]
	want := hopeful.wants[large]
	want.HasBase = true
	hopeful.wants[large] = want
	p[0].hold(hopeful, large, 0, 0)
	leases := map[*member]int{}
	p[0].code = func(m *member, _ *wire.Lease, _ *wire.Return) { leases[m]++ }
	p.pass(10 * time.Second)
	if len(leases) < 2 {
		t.Errorf("%d members imported", len(leases))
	}
}

func TestAnIdleOriginRacesAnImportThatHasStalled(t *testing.T) {
	p := newPair(1 << 30)
	p[1].hold(p[1].members[0], key, 0, pieces)
	p[0].want(key, p[0].members...)
	imports := 0
	p[0].stalls = func(*wire.Lease) bool {
		imports++
		return imports == 3
	}
	// The stalled import is not late, and so not taken back, for more than a second.
	p.pass(time.Second)
	if imports < 3 || !p[0].members[0].held[key].All() {
		t.Errorf("after %d imports, %d of %d pieces are in", imports, p[0].members[0].held[key].Count(), pieces)
	}
}

// The import takes the piece over on the member's disk, so what the origin sends for it is wasted.
func TestTheOriginDoesNotRaceAnImportOnceTheSlackIsSpent(t *testing.T) {
	p, small := newPair(1<<30), wiretest.Key(2, 1)
	p[1].hold(p[1].members[0], key, 0, pieces)
	p[1].hold(p[1].members[0], small, 0, 1)
	s, m := p[0], p[0].members[0]
	s.want(key, m)
	p.pass(time.Second) // Now the site knows how long an import should take.
	m.hung = true
	s.want(small, m)
	fetches := 0
	for range 20 {
		p.pass(tick)
		for _, l := range m.leases {
			if l.Site == "" {
				fetches++
				s.Return(s.now, m.Member, wire.Return{ID: l.ID, Bytes: l.Bytes(), Wasted: l.Bytes(), Elapsed: tick})
			}
		}
		m.leases = nil
	}
	if fetches != 1 {
		t.Errorf("the origin was asked %d times", fetches)
	}
}

// A published release has no origin.
func TestSeveralMembersImportAFileThatHasNoOrigin(t *testing.T) {
	p := newPair(wanRate)
	p[1].hold(p[1].members[0], key, 0, key.Layout().Pieces())
	for _, m := range p[0].members {
		m.wants[key] = wire.Want{Release: 1}
		p[0].hold(m, key, 0, 0)
	}
	p.pass(time.Minute)
	for _, m := range p[0].members {
		if held := m.held[key]; !held.All() {
			t.Errorf("%s has %d of %d pieces", m.Addr, held.Count(), held.Len())
		}
	}
}
