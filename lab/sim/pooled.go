package sim

import "time"

// PooledFloor is the least time that the release of [Pooled] can take.
const PooledFloor = 10 * time.Second

// Pooled returns sites of six machines that pool their origin links, and all pull one release at once. The nth site's link is
// rates[n%len(rates)] bytes a second.
func Pooled(seed uint64, sites, shards int, rates ...int64) Scenario {
	s := Cold(seed, 6, 0, 0)
	first, pulls := s.Sites[0], s.Pulls
	first.Link, s.Sites, s.Pulls, s.Processors = 10*Gigabit, nil, nil, RealProcessors()
	var total int64
	for site := range sites {
		first.Origin = rates[site%len(rates)]
		s.Sites, s.WANRate, total = append(s.Sites, first), max(s.WANRate, 3*first.Origin), total+first.Origin
		for _, p := range pulls {
			p.Site = site
			s.Pulls = append(s.Pulls, p)
		}
	}
	s.Releases[0] = nil
	for range shards {
		s.Releases[0] = append(s.Releases[0], total*int64(PooledFloor/time.Second)/int64(shards))
	}
	return s
}
