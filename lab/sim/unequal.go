package sim

import (
	"math/rand/v2"
	"time"
)

// waitLimit is how many times its floor a run of DrawUnequal may take.
const waitLimit = 1.3

// DrawUnequal returns a random scenario that is judged by time as well as by bytes.
// Nothing fails in it, but the links may be thin, some machines may hardly be able to
// upload, and the release may start on one machine instead of at the hub.
func DrawUnequal(seed uint64) Scenario {
	d := dice{rand.New(rand.NewPCG(seed, 2))}
	nodes := oneOf(d, 10, 20, 40, 80, 160)
	origin := oneOf[int64](d, 2, 4, 8) * MiB
	s := Cold(seed, nodes, 0, origin)
	site := &s.Sites[0]
	site.Link = origin * oneOf[int64](d, 1, 2, 3, 5, 10, 20) / 2
	site.Weak = nodes * oneOf(d, 0, 0, 1, 2, 3) / 10
	site.WeakUp = site.Link / 100
	site.Holders = oneOf(d, 0, 0, 1)
	s.Pulls = s.Pulls[:nodes-site.Holders]
	if d.oneIn(2) {
		s.WeakAskFirst(2 * time.Second)
	}

	// The release is as large as the floor allows in half a minute.
	s.Releases[0] = []int64{MiB}
	size := int64(30 * MiB / s.Floor().Seconds())
	shards := oneOf[int64](d, 1, 2, 5)
	s.Releases[0] = []int64{900}
	for i := range shards {
		s.Releases[0] = append(s.Releases[0], size*2*(i+1)/(shards*(shards+1)))
	}
	s.MaxWait = time.Duration(waitLimit * float64(s.Floor()))
	return s
}

// WeakAskFirst delays the pulls of all but the first site's weak uploaders.
func (s *Scenario) WeakAskFirst(lead time.Duration) {
	for i, p := range s.Pulls {
		if !s.Sites[0].IsWeak(p.Node) {
			s.Pulls[i].At += lead
		}
	}
}

// Floor returns the least time in which the links of a single site could bring its one
// release to every machine that asks.
func (s Scenario) Floor() time.Duration {
	site := s.Sites[0]
	var size int64
	for _, file := range s.Releases[0] {
		size += file
	}
	source := site.Origin
	uplinks := int64(site.Nodes-site.Weak)*site.Link + int64(site.Weak)*site.WeakUp
	if site.Holders > 0 {
		source = int64(site.Holders) * site.Link
	} else {
		uplinks += site.Origin
	}
	rate := min(source, site.Link, uplinks/int64(len(s.Pulls)))
	return time.Duration(float64(size) / float64(rate) * float64(time.Second))
}
