package runner

import (
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/lab/client"
	"github.com/kettle-swarm/kettle/lab/floor"
)

// The stock knows who wants and who has each file, from the hub's counters and
// from pulls that have ended. Floors and progress follow from it.
type stock struct {
	*run

	mu    sync.Mutex // guards what follows, and the items
	items map[string]*item
	// wanted is the sum of all pulls' sizes.
	wanted int64
	// sentBefore and sentDue are the hub's bytes before the clock started, and
	// those that it must send from then on.
	sentBefore, sentDue int64
}

// An item is one content, with the indexes of the nodes and sites that have it
// whole, and of the sites that the plan has want it.
type item struct {
	size                int64
	nodes, sites, wants map[int]bool
	// asked holds when each site first asked for it.
	asked map[int]time.Time
}

func newStock(r *run) *stock { return &stock{run: r, items: map[string]*item{}} }

// item returns a file's entry. The caller holds the lock.
func (s *stock) item(f client.File) *item {
	if s.items[f.SHA256] == nil {
		s.items[f.SHA256] = &item{f.Content.Size(), map[int]bool{}, map[int]bool{}, map[int]bool{}, map[int]time.Time{}}
	}
	return s.items[f.SHA256]
}

// add notes that a node has some files whole.
func (s *stock) add(node int, files []client.File) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range files {
		s.item(f).nodes[node], s.item(f).sites[s.plan.Nodes[node].Site] = true, true
	}
}

// siteHolds reports whether a node's site has all the files whole.
func (s *stock) siteHolds(node int, files []client.File) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range files {
		if !s.item(f).sites[s.plan.Nodes[node].Site] {
			return false
		}
	}
	return true
}

// want notes a pull of the plan, and returns what computes its floors as it starts.
func (s *stock) want(node int, files []client.File) func() (site, pooled time.Duration) {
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
	return func() (time.Duration, time.Duration) { return s.floors(node, files) }
}

func (s *stock) pooled() bool { return s.plan.WANRate > 0 }

// floors takes stock of what a node, its site and the fleet lack right now.
func (s *stock) floors(node int, files []client.File) (site, pooled time.Duration) {
	here := s.plan.Nodes[node].Site
	pull := floor.Pull{Link: s.rates.node[node], Disk: s.rates.disk, Origin: int64(s.plan.OriginRate(here))}
	sent := make([]map[string]int64, len(s.plan.Sites))
	for i, site := range s.plan.Sites {
		sent[i] = s.hub.Counters(site.Name).Files
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	var head time.Duration // how long ago the site first asked
	for _, f := range files {
		it := s.item(f)
		if it.asked[here].IsZero() {
			it.asked[here] = time.Now()
		}
		if !it.nodes[node] {
			pull.MachineLacks += it.size
		}
		if !it.sites[here] {
			pull.SiteLacks += max(0, it.size-sent[here][f.SHA256])
			head = max(head, time.Since(it.asked[here]))
		}
		if lacks := it.size; len(it.sites) == 0 {
			for _, bytes := range sent {
				lacks -= bytes[f.SHA256]
			}
			pull.FleetLacks += max(0, lacks)
		}
	}
	if !s.pooled() {
		return pull.Site(), 0
	}
	s.pool(&pull, here, s.item(files[0]), head)
	return pull.Site(), pull.Pooled()
}

// pool adds the other sites to a pull's routes. The hub cannot see what they have
// sent the site during its head start, so that is taken to be all they could.
func (s *stock) pool(pull *floor.Pull, here int, it *item, head time.Duration) {
	for other := range s.plan.Sites {
		if it.wants[other] {
			pull.Origins = append(pull.Origins, int64(s.plan.OriginRate(other)))
		}
		if other != here && (it.wants[other] || it.sites[other]) {
			rate := floor.Slower(int64(s.plan.WANRate), s.rates.between[[2]int{min(here, other), max(here, other)}])
			pull.Between = append(pull.Between, rate)
			pull.SiteLacks = max(pull.FleetLacks, pull.SiteLacks-int64(head.Seconds()*float64(rate)))
		}
	}
}

func (s *stock) sent() (total int64) {
	for _, site := range s.plan.Sites {
		total += s.hub.Sent(site.Name)
	}
	return total
}

func (s *stock) startClock() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sentBefore = s.sent()
}

// progress is the share of its due that the hub has sent or, if that is more, the
// share of their bytes that the pulls have. Only the first is exact to the moment.
func (s *stock) progress() float64 {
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
