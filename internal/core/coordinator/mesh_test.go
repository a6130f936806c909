package coordinator_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestALonelyMemberMeetsOnlyThoseWithAPartInItsFile(t *testing.T) {
	o := newSite(12)
	lonely, sharers := o.members[0], o.members[1:7]
	for _, m := range sharers {
		o.report(m, sealed)
	}
	sharers[0].silent = true
	o.pass(2 * time.Second)
	for range 20 {
		o.report(lonely, wire.Holding{Key: key, State: wire.Partial, Want: wire.Want{Release: 1}, Lonely: true})
		peers := wiretest.Take[wire.Introduce](lonely.Link)[0].Peers
		suitable := 0
		for _, m := range sharers[1:] {
			if slices.Contains(peers, m.Peer()) {
				suitable++
			}
		}
		if len(peers) != 4 || suitable != 4 {
			t.Fatalf("it met %v, of whom %d are distinct and can supply it", peers, suitable)
		}
	}
}

// Members on an island of the mesh have neighbours enough, so none of them is lonely.
// Only a rescue leads them to the one node that has the file.
func TestAnIslandIsIntroducedToTheHolder(t *testing.T) {
	o := newSite(22)
	holder, island := o.members[1], o.members[2:]
	o.report(holder, sealed)
	starve := func() (rescues int) {
		for _, m := range island {
			o.report(m, wire.Holding{Key: key, State: wire.Partial, Want: wire.Want{Release: 1}, Starved: true})
			for _, met := range wiretest.Take[wire.Introduce](m.Link) {
				if rescues++; !met.Rescue || !slices.Equal(met.Peers, []wire.Addr{holder.Peer()}) {
					t.Errorf("%s got %+v, want a rescue by %s", m.Peer(), met, holder.Peer())
				}
			}
		}
		o.pass(500 * time.Millisecond)
		return rescues
	}

	if early := starve() + starve(); early > 0 {
		t.Errorf("%d rescues came before the mesh had had time to spread the pieces itself", early)
	}
	if rescues := starve(); rescues == 0 || rescues == len(island) {
		t.Errorf("%d of %d starved members were sent to the holder, want some but not all", rescues, len(island))
	}
}

// askFor has a member report that it wants many files of one release, and has no neighbours.
func (o *testSite) askFor(m *member, files int) {
	var holdings []wire.Holding
	for n := range files {
		h := wanting
		h.Key, h.Lonely, h.Starved = wiretest.Key(n, pieces), true, true
		holdings = append(holdings, h)
	}
	o.report(m, holdings...)
}

func TestAMemberIsIntroducedOnceForAWholeRelease(t *testing.T) {
	o := newSite(12)
	for _, m := range o.members {
		o.askFor(m, 50)
	}
	if met := wiretest.Take[wire.Introduce](o.members[11].Link); len(met) != 1 || len(met[0].Peers) != 4 {
		t.Errorf("it had %d introductions, want one to four peers", len(met))
	}
}

// BenchmarkASecondOfAWideRelease has every member ask for 200 shards, and then gain pieces of one. Each reports ten times a
// second, which is far more often than in a real site of that size.
func BenchmarkASecondOfAWideRelease(b *testing.B) {
	for _, members := range []int{300, 3000} {
		b.Run(fmt.Sprint(members), func(b *testing.B) {
			o := newSite(members)
			began := time.Now()
			for _, m := range o.members {
				o.askFor(m, 200)
				o.Flush(o.now)
			}
			asking, gained := time.Since(began), wanting
			for second := 0; b.Loop(); second++ {
				gained.Held = wire.Pack(wiretest.Run(key, 0, second%pieces))
				for _, m := range o.members {
					o.report(m, gained)
				}
				o.pass(time.Second)
			}
			b.ReportMetric(asking.Seconds(), "s/asking")
		})
	}
}
