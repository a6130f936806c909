package names

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// coordinator is what a node does for published releases while it coordinates its site. It saves nothing and decides no
// name, so two at once do no harm, and a new one needs only the members' statuses.
type coordinator struct {
	*Service
	ctx   context.Context // It ends with the role.
	began time.Time
	// wake starts a round of repair, and posted one of telling the members.
	wake, posted chan struct{}
	// lacking has the bindings with too few whole copies. Only run uses it.
	lacking map[uint64]*lack
	// fresh has, for each live binding, until when its keepers may not have reported it. Only run uses it.
	fresh    map[uint64]time.Time
	meetings meetings

	guard sync.Mutex // guards what follows, and the pollers' fields; taken before Service.mu
	// lasting and absent are the last answer of Host.Lasting.
	lasting map[wire.Addr]wire.Keeper
	absent  bool
	// missed has when each machine left that list, for Config.DeadAfter.
	missed map[wire.Addr]time.Time
	sites  map[string]*poller
	// current is the notice for the members, and told has the version that each has had.
	current wire.NameNotice
	told    map[wire.Addr]uint64
}

// newCoordinator is called with Service.mu held.
func newCoordinator(s *Service) *coordinator {
	return &coordinator{
		Service: s, ctx: s.term, began: time.Now(), wake: make(chan struct{}, 1), posted: make(chan struct{}, 1),
		sites: map[string]*poller{}, told: map[wire.Addr]uint64{}, missed: map[wire.Addr]time.Time{},
		current: s.notice, // Its warnings stand until the keepers have reported.
	}
}

func (c *coordinator) run() {
	c.enlist()
	for ok := pause(c.ctx, retryPatience, nil); ok; ok = pause(c.ctx, c.tick(beatPause), c.wake) {
		c.enlist()
		if !c.inUse() {
			c.post(nil, c.diskWarnings())
		} else if c.countMembers(c.ctx) == nil {
			c.repair(c.index())
		}
		pause(c.ctx, retryPause, nil) // Reports that come together share a round.
	}
}

// countMembers asks the membership which machines could keep a copy.
func (c *coordinator) countMembers(ctx context.Context) error {
	machines, absent, err := c.host.Lasting(ctx)
	if err != nil || len(machines) == 0 { // The role is ending.
		return call.ErrNoCoordinator
	}
	lasting := make(map[wire.Addr]wire.Keeper, len(machines))
	allSpot := !c.replica.Status().Lasting // The membership forgets a lasting machine that has stopped.
	for _, m := range machines {
		if !m.Spot || allSpot {
			m.Site, m.Spot, m.Makeshift = c.cfg.Site, false, m.Spot
			lasting[m.Addr] = m
		}
	}
	c.guard.Lock()
	defer c.guard.Unlock()
	maps.DeleteFunc(c.missed, func(_ wire.Addr, at time.Time) bool { return time.Since(at) > c.cfg.DeadAfter })
	for addr := range c.lasting {
		if _, present := lasting[addr]; !present {
			c.missed[addr] = time.Now()
		}
	}
	c.lasting, c.absent = lasting, absent
	return nil
}

// KeepersChanged says that the result of Host.Keepers has changed. It does not block.
func (s *Service) KeepersChanged() {
	if _, own, _ := s.findCoordinator(); own != nil {
		signal(own.wake)
	}
}

// ownKeepers returns this site's present members that have copies.
func (c *coordinator) ownKeepers() []wire.Keeper {
	nodes, _ := c.host.Keepers(c.ctx) // It fails only as the role ends.
	c.guard.Lock()
	defer c.guard.Unlock()
	for i, node := range nodes {
		if _, counts := c.lasting[node.Addr]; counts { // All members are marked as spot.
			nodes[i].Spot, nodes[i].Makeshift = false, node.Spot
		}
	}
	return nodes
}

// keepers returns the fleet's keepers that answer, and the other sites' samples of further machines.
func (c *coordinator) keepers() []wire.Keeper {
	nodes := c.ownKeepers()
	c.guard.Lock()
	defer c.guard.Unlock()
	for _, p := range c.sites {
		nodes = append(nodes, p.keepers...)
	}
	return nodes
}

// index has the keepers, and after them every lasting member.
func (c *coordinator) index() *registry.CopyIndex {
	nodes := c.keepers()
	c.guard.Lock()
	nodes = slices.AppendSeq(nodes, maps.Values(c.lasting))
	c.guard.Unlock()
	return registry.NewCopyIndex(nodes)
}

// wholeKeepers answers a [wire.FindKeepers].
func (c *coordinator) wholeKeepers(key uint64) (nodes []wire.Keeper) {
	var shares []wire.Binding
	c.read(func(t *registry.Table) { shares = t.LiveShares(key) })
	index := registry.NewCopyIndex(c.keepers())
	for _, share := range shares {
		whole := wire.Copy{Key: registry.CopyKey(share), State: wire.CopyWhole}
		for _, node := range index.Having(whole.Key, whole.State) {
			node.Copies = []wire.Copy{whole}
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// keepersForOtherSites returns this site's keepers, and a few lasting members at random.
func (c *coordinator) keepersForOtherSites() []wire.Keeper {
	keepers := c.ownKeepers()
	c.guard.Lock()
	defer c.guard.Unlock()
	spare := slices.Collect(maps.Values(c.lasting))
	rand.Shuffle(len(spare), func(i, j int) { spare[i], spare[j] = spare[j], spare[i] })
	return append(keepers, spare[:min(len(spare), 2*maxSample)]...)
}

// place says who has a release, and who should be asked to keep it.
func (c *coordinator) place(ctx context.Context, _ wire.Link, query *wire.PlaceCopy) (reply wire.PlaceReply, _ error) {
	pause(ctx, retryPatience-time.Since(c.began), nil) // The keepers report meanwhile.
	if err := c.countMembers(ctx); err != nil {
		return reply, err
	}
	racks, err := c.host.Racks(ctx)
	if err != nil {
		return reply, call.ErrNoCoordinator
	}
	// A large site's register replaces an absent voter at once. But it may have a voter that a new coordinator has no record of.
	maps.Copy(racks, c.replica.Racks())
	index := c.index()
	reply.Keepers = index.Having(query.Key, wire.CopyWhole, wire.CopyFilling, wire.CopyStalled, wire.CopyCached)
	reply.Candidates = index.CandidatesBy(query.Key, query.Beside, query.Hints)
	reply.Apart = c.absentRack(racks, reply.Candidates, query.Beside)
	asked := map[wire.Addr]bool{}
	for _, addr := range query.Except {
		asked[addr] = true
	}
	if i := slices.IndexFunc(reply.Candidates, func(node wire.Keeper) bool { return !asked[node.Addr] }); i >= 0 {
		reply.Candidates = shortlist(reply.Candidates, i, query.Beside, asked)
	}
	reply.Unanswered = c.silentSites()
	c.guard.Lock()
	defer c.guard.Unlock()
	if _, reply.Lasting = c.lasting[query.Beside.Addr]; c.absent {
		reply.Unanswered = append(reply.Unanswered, c.cfg.Site)
	}
	return reply, nil
}

// shortlist returns the best candidate that has not been asked. If that would leave both copies in one rack, it returns one from another
// rack, even if that has failed lately, or else adds all those of other racks, so that the asker can tell why they will not do.
func shortlist(candidates []wire.Keeper, best int, beside wire.Keeper, asked map[wire.Addr]bool) []wire.Keeper {
	list := []wire.Keeper{candidates[best]}
	for _, node := range candidates {
		switch {
		case !registry.SameRack(list[0], beside) || !inOtherRack(node, beside):
		case !asked[node.Addr]:
			return []wire.Keeper{node}
		default:
			list = append(list, node)
		}
	}
	return list
}

func inOtherRack(a, b wire.Keeper) bool { return a.Site == b.Site && a.Rack != b.Rack }

// absentRack returns a lasting machine that is not dead, from a rack that has neither a keeper nor any of the candidates.
// It changes racks, which has those of the lasting machines.
func (c *coordinator) absentRack(racks map[wire.Addr]string, candidates []wire.Keeper, keeper wire.Keeper) wire.Addr {
	if !c.replica.Status().Lasting && !slices.ContainsFunc(candidates, func(node wire.Keeper) bool { return node.Makeshift }) {
		return wire.Addr{} // The site has only spot machines, and none of those would do.
	}
	c.mu.Lock()
	site, outnumbered := c.site, c.outnumbered
	c.mu.Unlock()
	// Only a majority declares members dead. Voters that can go on without one wait as long as that would.
	outwaited := !site.Majority && min(time.Since(outnumbered), time.Since(c.began)) > c.cfg.DeadAfter && c.replica.Status().Leader.IsValid()
	covered := map[string]bool{}
	for _, node := range append(slices.Clip(candidates), keeper) {
		if delete(racks, node.Addr); node.Site == c.cfg.Site {
			covered[node.Rack] = true
		}
	}
	c.guard.Lock()
	defer c.guard.Unlock()
	for _, addr := range site.Members {
		if _, lately := c.missed[addr]; outwaited && !lately {
			continue
		}
		if rack, known := racks[addr]; known && !covered[rack] {
			return addr
		}
	}
	return wire.Addr{}
}
