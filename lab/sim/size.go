package sim

import (
	"math/rand/v2"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/membership"
)

// DrawRealSize returns a random scenario like those of Draw, but with shards of about 5 GB, an origin link of 2 Gbit/s
// and the default timers. Pieces, leases and slack then have the proportions that they have in use.
func DrawRealSize(seed uint64) Scenario {
	const gigabit = 125_000_000
	d := dice{rand.New(rand.NewPCG(seed, 5))}
	s := d.settings(seed)
	s.DeadAfter = membership.DefaultDeadAfter
	s.SplitWait = operatorWait
	s.Operator = true
	s.RestartGrace = membership.DefaultRestartGrace

	site := d.site(1)
	site.Origin = 2 * gigabit
	site.Link = oneOf[int64](d, 10, 25) * gigabit
	site.Connection = 40 * MiB
	s.Sites = []Site{site}

	files := []int64{700, 9 * MiB} // a configuration and a tokenizer
	for range 1 + d.IntN(3) {
		files = append(files, 4_500_000_000+d.Int64N(500_000_000))
	}
	s.Releases = [][]int64{files}
	s.Pulls = d.pulls(s.Sites, 0)
	for range 1 + d.IntN(6) {
		f := d.fault(s)
		if f.For != Forever {
			f.For = min(f.For, s.SplitWait+time.Minute) // Nothing new happens after that.
		}
		s.Faults = append(s.Faults, f)
	}
	return s
}
