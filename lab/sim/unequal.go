package sim

import "time"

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
