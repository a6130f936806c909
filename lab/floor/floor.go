// Package floor computes the least time in which the links allow a pull to finish.
package floor

import "time"

// MuteShare is the part of a release under which a healthy machine counts as mute: its uplink went unused.
const MuteShare = 0.03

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

// Pull is what stands between a pooling site and its files at the moment that a machine asks.
type Pull struct {
	// SiteLacks must enter the site: by its origin link or, when sites pool, by
	// its links to other sites too.
	SiteLacks int64
	Origin    int64
	Between   []int64
	// FleetLacks is what no site has. It must pass the origin link of one of the
	// sites, whose rates are Origins.
	FleetLacks int64
	Origins    []int64
}

// Pooled returns the least time in which the files can enter the site, when the sites share the origin's work.
func (p Pull) Pooled() time.Duration {
	return max(
		flow{p.SiteLacks, together(append([]int64{p.Origin}, p.Between...))}.time(),
		flow{p.FleetLacks, together(p.Origins)}.time())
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
