// Package floor computes the least time in which the links allow a pull to
// finish. A floor never assumes that a pull shares a link with another release,
// so overlapping releases can only make a wait look worse than it is.
package floor

import "time"

// A flow is some bytes that must pass a bottleneck. A Rate of zero is unlimited.
type flow struct {
	Bytes int64
	Rate  int64
}

func (f flow) time() time.Duration {
	if f.Rate == 0 {
		return 0
	}
	return time.Duration(float64(f.Bytes) / float64(f.Rate) * float64(time.Second))
}

// Pull is what stands between a machine and its files at the moment it asks.
type Pull struct {
	// MachineLacks must pass both the machine's link and its disk.
	MachineLacks int64
	Link, Disk   int64
	// SiteLacks must enter the site: by its origin link or, when sites pool, by
	// its links to other sites too.
	SiteLacks int64
	Origin    int64
	Between   []int64
	// FleetLacks is what no site has. It must pass the origin link of one of the
	// sites that want it, whose rates are Origins.
	FleetLacks int64
	Origins    []int64
}

// Site returns the floor when the site fetches for itself.
func (p Pull) Site() time.Duration {
	return max(p.machine(), flow{p.SiteLacks, p.Origin}.time())
}

// Pooled returns the floor when the sites share the origin's work.
func (p Pull) Pooled() time.Duration {
	return max(p.machine(),
		flow{p.SiteLacks, together(append([]int64{p.Origin}, p.Between...))}.time(),
		flow{p.FleetLacks, together(p.Origins)}.time())
}

func (p Pull) machine() time.Duration {
	return max(flow{p.MachineLacks, p.Link}.time(), flow{p.MachineLacks, p.Disk}.time())
}

// together returns the rate of links used side by side.
func together(rates []int64) int64 {
	var sum int64
	for _, rate := range rates {
		if rate == 0 {
			return 0
		}
		sum += rate
	}
	return sum
}

// Slower returns the rate of two links used one after the other.
func Slower(a, b int64) int64 {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}
