package runner

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/lab/client"
	"github.com/kettle-swarm/kettle/lab/floor"
)

// The tracker knows who wants and who has each file, from the hub's counters and
// from pulls that have ended. Floors and progress follow from it.
type tracker struct {
	*run

	mu    sync.Mutex // guards what follows, and the items
	items map[string]*item
	// started holds the requests that have been made, by their numbers in the plan.
	started map[int]start
	// wanted is the sum of all pulls' sizes.
	wanted int64
	// sentBefore and sentDue are the hub's bytes before the clock started, and
	// those that it must send from then on.
	sentBefore, sentDue int64
	// fromSitesBefore holds what each site had received from the others before the clock started.
	fromSitesBefore []int64
	intoRacksBefore [][]int64
}

// An item is one content. Nodes and sites are indexes.
type item struct {
	// index numbers the items from zero.
	index int
	size  int64
	// nodes holds when each node came to have it whole.
	nodes map[int]time.Duration
	// sites are those that have it whole, and wants those that the plan has want it.
	sites, wants map[int]bool
	// asked holds when each site first asked for it.
	asked map[int]time.Time
}

// A start is how things stood when a request was made.
type start struct {
	// files holds the indexes of the items that it wants, and siteLacks what its site lacked of every item.
	files     []int
	siteLacks []int64
	// pooled is the time that what the site lacked needs, through the links of all sites.
	pooled time.Duration
}

func newTracker(r *run) *tracker {
	return &tracker{run: r, items: map[string]*item{}, started: map[int]start{}}
}

// item returns a file's entry. The caller holds the lock.
func (s *tracker) item(f client.File) *item {
	if s.items[f.SHA256] == nil {
		s.items[f.SHA256] = &item{
			index: len(s.items), size: f.Content.Size(),
			nodes: map[int]time.Duration{}, sites: map[int]bool{}, wants: map[int]bool{}, asked: map[int]time.Time{},
		}
	}
	return s.items[f.SHA256]
}

// add notes that a node has some files whole.
func (s *tracker) add(node int, files []client.File) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.lab.Now()
	for _, f := range files {
		it := s.item(f)
		it.nodes[node] = cmp.Or(it.nodes[node], now)
		it.sites[s.plan.Nodes[node].Site] = true
	}
}

// siteHolds reports whether a node's site has all the files whole.
func (s *tracker) siteHolds(node int, files []client.File) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range files {
		if !s.item(f).sites[s.plan.Nodes[node].Site] {
			return false
		}
	}
	return true
}

// want notes a pull of the plan.
func (s *tracker) want(node int, files []client.File) {
	s.mu.Lock()
	defer s.mu.Unlock()
	site := s.plan.Nodes[node].Site
	for _, f := range files {
		it := s.item(f)
		fleetGetsIt := s.pooled() && len(it.wants)+len(it.sites) > 0
		if !it.wants[site] && !it.sites[site] && !fleetGetsIt {
			s.sentDue += it.size
		}
		it.wants[site] = true
		s.wanted += it.size
	}
}

func (s *tracker) pooled() bool { return s.plan.WANRate > 0 }

// noteStart records what a site and the fleet lack right now, as one of the plan's requests is made.
func (s *tracker) noteStart(number int, files []client.File) {
	here := s.plan.Nodes[s.plan.Pulls[number].Node].Site
	pull := floor.Pull{Origin: int64(s.plan.OriginRate(here))}
	sent := make([]map[string]int64, len(s.plan.Sites))
	for i, site := range s.plan.Sites {
		sent[i] = s.hub.Counters(site.Name).Files
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	now := start{siteLacks: make([]int64, len(s.items))}
	for sha256, it := range s.items {
		if !it.sites[here] {
			now.siteLacks[it.index] = max(0, it.size-sent[here][sha256])
		}
	}
	var head time.Duration // how long ago the site first asked
	for _, f := range files {
		it := s.item(f)
		if it.asked[here].IsZero() {
			it.asked[here] = time.Now()
		}
		if !slices.Contains(now.files, it.index) { // two paths may have one content
			now.files = append(now.files, it.index)
		}
		if !it.sites[here] {
			pull.SiteLacks += now.siteLacks[it.index]
			head = max(head, time.Since(it.asked[here]))
		}
		if lacks := it.size; len(it.sites) == 0 {
			for _, bytes := range sent {
				lacks -= bytes[f.SHA256]
			}
			pull.FleetLacks += max(0, lacks)
		}
	}
	if s.pooled() {
		s.pool(&pull, here, head)
		now.pooled = pull.Pooled()
	}
	s.started[number] = now
}

// inflows returns the rates at which other sites can add to what a site's origin link brings it. They add nothing if
// they must send through that same link.
func (s *tracker) inflows(site int) (rates []int64) {
	for other := range s.plan.Sites {
		if other != site && s.pooled() && s.rates.shared[site] == 0 {
			link := s.rates.between[[2]int{min(site, other), max(site, other)}]
			rates = append(rates, floor.Slower(int64(s.plan.WANRate), link.Rate))
		}
	}
	return rates
}

// pool adds the other sites to a pull's routes, whether or not they want the files: any of them can lend its origin
// link. The hub cannot see what they have sent the site during its head start, so that is taken to be all they could.
func (s *tracker) pool(pull *floor.Pull, here int, head time.Duration) {
	for site := range s.plan.Sites {
		pull.Origins = append(pull.Origins, int64(s.plan.OriginRate(site)))
	}
	pull.Between = s.inflows(here)
	brings := pull.Between
	if s.rates.shared[here] > 0 {
		brings = []int64{pull.Origin}
	}
	for _, rate := range brings {
		pull.SiteLacks = max(pull.FleetLacks, pull.SiteLacks-int64(head.Seconds()*float64(rate)))
	}
}

func (s *tracker) sent() (total int64) {
	for _, site := range s.plan.Sites {
		total += s.hub.Sent(site.Name)
	}
	return total
}

func (s *tracker) startClock() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sentBefore = s.sent()
	for site := range s.plan.Sites {
		s.fromSitesBefore = append(s.fromSitesBefore, s.lab.Network.FromSites(site))
		s.intoRacksBefore = append(s.intoRacksBefore, s.lab.Network.IntoRacks(site))
	}
}

// intoRack returns the most that has entered any rack of a site since the clock started.
func (s *tracker) intoRack(site int) (most int64) {
	for rack, payload := range s.lab.Network.IntoRacks(site) {
		most = max(most, payload-s.intoRacksBefore[site][rack])
	}
	return most
}

// progress is the share of its due that the hub has sent or, if that is more, the
// share of their bytes that the pulls have. Only the first is exact to the moment.
func (s *tracker) progress() float64 {
	var have int64
	for _, m := range s.machines {
		have += m.Progress().Have
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	progress := float64(have) / float64(max(s.wanted, 1))
	if s.sentDue > 0 {
		progress = max(progress, float64(s.sent()-s.sentBefore)/float64(s.sentDue))
	}
	return progress
}

// holdAt stops the hub at a share of its due, if it has any.
func (s *tracker) holdAt(progress float64) (release func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sentDue == 0 {
		return func() {}
	}
	return s.hub.HoldAt(s.sentBefore + int64(math.Ceil(progress*float64(s.sentDue))))
}
