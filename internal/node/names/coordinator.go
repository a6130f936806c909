package names

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// registrar is the role of the node that polls its site's members and the other sites. It lasts until another node is
// ahead in line. It speaks for its site only after a head count, so an old or empty disk does no harm.
type registrar struct {
	*Service
	ctx  context.Context // It ends with the role.
	stop context.CancelFunc
	wake chan struct{}
	// lacking has the bindings with too few whole copies. Only run uses it.
	lacking map[uint64]*lack
	// fresh has, for each live binding, until when its publish may still be under way. Only run uses it.
	fresh map[uint64]time.Time

	pollers sync.Mutex // guards what follows, and the pollers' fields; taken before Service.mu
	members map[wire.Addr]*poller
	sites   map[string]*poller
	notice  wire.NamePoll
	count   headCount // the latest
	// counting is set while a head count is under way, and closed when that ends.
	counting chan struct{}
	// challenge is drawn anew whenever a member turns out to have restarted.
	challenge uint64
	// parting is when a voter last said that it is about to leave.
	parting time.Time
	// silentSeeds are no members, and did not answer when they were last asked.
	silentSeeds []wire.Addr
	askedSeeds  time.Time
}

// poller keeps in touch with one member, or with one other site through any of its nodes.
type poller struct {
	site string
	// seeds are where to call, and contacts where the other site has said to.
	seeds, contacts []wire.Addr
	stop            context.CancelFunc
	wake            chan struct{}

	// next is closed when the poll that starts next has ended. Spread says that the peer must save the table and
	// pass it on. It is set again after a poll that fails, so a peer does not count as answering until it has done so.
	next   chan struct{}
	spread bool
	// These describe the last poll.
	tried   bool
	err     error
	keepers []wire.Keeper
	missing []wire.Seed
	// run is the member's, as last heard.
	run wire.Voter
	// callingBack is set while a link of the member's is borrowed, or about to be.
	callingBack bool
	// shown is the challenge that it repeated when it last called with a table equal to this node's.
	shown uint64
}

// errMinority is a poll of a site whose registrar hears from no majority.
var errMinority = errors.New("only a part of the site answers")

// newRegistrar is called with Service.mu held.
func newRegistrar(s *Service) *registrar {
	r := &registrar{
		Service: s, wake: make(chan struct{}, 1), members: map[wire.Addr]*poller{}, sites: map[string]*poller{},
		challenge: rand.Uint64() | 1,
		notice:    wire.NamePoll{Warnings: s.warnings}, // They stand until the first round of repair.
	}
	r.ctx, r.stop = context.WithCancel(s.ctx)
	return r
}

func (r *registrar) run() {
	polling := false
	for ok := true; ok; ok = pause(r.ctx, r.tick(pollPause), r.wake) {
		if !r.inUse() {
			polling = false
			r.enlist(false)
			continue
		}
		ask := wire.NameSync{Reach: wire.ReachSite}
		if !polling { // The pollers rest while there is no namespace, and nobody else may have heard of this one.
			polling = true
			ask = wire.NameSync{Reach: wire.ReachFleet, Spread: true}
		}
		r.gather(r.ctx, ask)
		r.tendVotes()
		r.repair(registry.NewCopyIndex(r.keepers(wire.ReachFleet)))
		r.endBeaten()
	}
}

// enlist starts and stops pollers to match the roster, and returns them. Until the fleet is known to have a namespace,
// a few members are enough to find out.
func (r *registrar) enlist(everyone bool) (members, sites []*poller) {
	r.mu.Lock()
	line := r.line
	r.mu.Unlock()
	listed := map[wire.Addr]bool{}
	r.pollers.Lock()
	defer r.pollers.Unlock()
	for i, addr := range line {
		listed[addr] = true
		if addr != r.cfg.Self && r.members[addr] == nil && (everyone || i < maxSample) {
			r.members[addr] = r.startPoller(r.cfg.Site, []wire.Addr{addr})
		}
	}
	for addr, p := range r.members {
		if !listed[addr] {
			p.stop()
			delete(r.members, addr)
		}
	}
	for site, seeds := range r.cfg.Remotes() {
		if r.sites[site] == nil { // One whose seeds' names do not resolve is a site that does not answer.
			r.sites[site] = r.startPoller(site, seeds)
		} else if len(seeds) > 0 {
			r.sites[site].seeds = seeds
		}
	}
	return slices.Collect(maps.Values(r.members)), slices.Collect(maps.Values(r.sites))
}

func (r *registrar) startPoller(site string, seeds []wire.Addr) *poller {
	p := &poller{site: site, seeds: seeds, wake: make(chan struct{}, 1), next: make(chan struct{})}
	var ctx context.Context
	ctx, p.stop = context.WithCancel(r.ctx)
	signal(p.wake)
	r.spawn(func() {
		for pause(ctx, r.pollPause(p), p.wake) {
			r.poll(ctx, p)
		}
	})
	return p
}

// pollPause returns the time until the next poll. While the fleet has no namespace a member is hardly polled, since it
// would call the registrar if it had one. Another site is still polled, because its --remote need not name this site.
func (r *registrar) pollPause(p *poller) time.Duration {
	if p.site != r.cfg.Site {
		return pollPause
	}
	return r.tick(pollPause)
}

// poll makes one exchange, and releases those who were waiting for it.
func (r *registrar) poll(ctx context.Context, p *poller) {
	r.pollers.Lock()
	done := p.next
	ask := wire.NameSync{Keepers: true, Spread: p.spread}
	notice := r.notice
	p.next = make(chan struct{})
	p.spread = false
	r.pollers.Unlock()
	defer close(done)

	var reply *wire.NameReply
	var err error
	if p.site == r.cfg.Site {
		ctx, cancel := context.WithTimeout(ctx, memberTimeout)
		defer cancel()
		ask.Poll = &notice
		reply, err = r.exchange(ctx, peer{addr: p.seeds[0], site: p.site}, ask, 0)
	} else {
		ask.Reach = wire.ReachSite
		reply, err = r.callSite(ctx, p, func(ctx context.Context, to peer) (*wire.NameReply, error) {
			return r.exchange(ctx, to, ask, 0)
		})
	}

	r.pollers.Lock()
	defer r.pollers.Unlock()
	before, ended := wholeCopies(p.keepers), errors.Is(p.err, errEnded)
	p.tried = true
	p.err = err
	p.keepers, p.missing = nil, nil
	if err == nil {
		p.keepers, p.missing = reply.Keepers, reply.MissingSeeds
		if p.site == r.cfg.Site {
			r.noteRun(p, reply.State.Sender)
		}
		if len(reply.Unanswered) > 0 {
			p.err = errMinority
		}
	}
	p.spread = p.spread || ask.Spread && p.err != nil
	if wholeCopies(p.keepers) != before || errors.Is(err, errEnded) != ended {
		signal(r.wake)
	}
}

func wholeCopies(keepers []wire.Keeper) (count int) {
	for _, node := range keepers {
		for _, held := range node.Copies {
			if held.State == wire.CopyWhole {
				count++
			}
		}
	}
	return count
}

// lost has a member polled at once if its link has closed, so that a keeper or a voter that has crashed is missed
// at once.
func (r *registrar) lost(addr wire.Addr) {
	r.pollers.Lock()
	defer r.pollers.Unlock()
	if p := r.members[addr]; p != nil && (p.err == nil || wholeCopies(p.keepers) > 0) {
		signal(p.wake)
	}
}

// callSite calls the nodes of another site in turn, until one answers. The one that answered is tried first next time,
// and one that did not is tried last.
func (r *registrar) callSite(ctx context.Context, p *poller, call func(context.Context, peer) (*wire.NameReply, error),
) (reply *wire.NameReply, err error) {
	ctx, cancel := context.WithTimeout(ctx, siteTimeout)
	defer cancel()
	r.pollers.Lock()
	order := distinct(p.contacts, p.seeds)
	r.pollers.Unlock()
	err = errSilent
	for tries := len(order); tries > 0; tries-- {
		reply, err = call(ctx, peer{addr: order[0], site: p.site, anyNode: true})
		if !errors.Is(err, errSilent) {
			break
		}
		order = append(order[1:], order[0])
		if ctx.Err() != nil {
			break
		}
	}
	if err == nil && len(reply.Contacts) > 0 {
		order = reply.Contacts
	}
	r.pollers.Lock()
	defer r.pollers.Unlock()
	p.contacts = order
	return reply, err
}

func distinct(lists ...[]wire.Addr) (addrs []wire.Addr) {
	for _, addr := range slices.Concat(lists...) {
		if !slices.Contains(addrs, addr) {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

// gather brings the table up to date. Members tell the registrar their news at once, so it waits only for those that it
// has never tried, or never heard while this node is learning the namespaces. Other sites are asked anew.
//
// With Spread it waits for every member, and counts only the nodes that have the table on their disks.
func (r *registrar) gather(ctx context.Context, ask wire.NameSync) (reply wire.NameReply) {
	everyone := r.inUse()
	members, sites := r.enlist(everyone)
	if ask.Reach < wire.ReachFleet {
		sites = nil
	}
	r.pollers.Lock()
	untried := slices.DeleteFunc(slices.Clone(members), func(p *poller) bool {
		return p.tried && !ask.Spread && (p.err == nil || r.informed())
	})
	r.pollers.Unlock()
	r.await(ctx, slices.Concat(untried, sites), ask.Spread)
	if !everyone && r.inUse() { // The sample has shown that there is more to learn.
		return r.gather(ctx, ask)
	}
	if !r.hasSiteMajority() || ask.Spread && everyone && (!r.savedByMajority(members) || !r.outlastCounts(ctx, members)) {
		reply.Unanswered = []string{r.cfg.Site}
	}
	r.pollers.Lock()
	for _, p := range sites {
		if !p.tried || p.err != nil {
			reply.Unanswered = append(reply.Unanswered, p.site)
		} else if len(p.missing) > 0 {
			reply.MissingSeeds = append(reply.MissingSeeds, wire.Seed{Site: p.site, Addr: p.missing[0].Addr})
		}
	}
	r.pollers.Unlock()
	slices.Sort(reply.Unanswered)
	if ask.Keepers {
		reply.Keepers = r.keepers(ask.Reach)
	}
	return reply
}

// savedByMajority saves the table, and reports whether most voters have, after their polls have spread it.
func (r *registrar) savedByMajority(members []*poller) bool {
	runs := r.answers(members)
	if r.save() != nil {
		runs = runs[1:]
	}
	return registry.Majority(r.electorate(), runs) && 2*len(runs) > len(members) // The roster may just have grown.
}

// outlastCounts waits until the members that have missed a change cannot answer from an earlier head count. One that refuses
// connections may be a registrar behind a firewall. It returns false if it is interrupted.
func (r *registrar) outlastCounts(ctx context.Context, members []*poller) bool {
	r.pollers.Lock()
	missed := slices.ContainsFunc(members, func(p *poller) bool { return p.err != nil && !errors.Is(p.err, errMinority) })
	r.pollers.Unlock()
	return !missed || pause(ctx, headCountLife, nil)
}

// await has each poller make a poll that starts now or later, and waits for them. Requests that come together share one.
func (r *registrar) await(ctx context.Context, pollers []*poller, spread bool) {
	ctx, cancel := context.WithTimeout(ctx, siteTimeout)
	defer cancel()
	defer context.AfterFunc(r.ctx, cancel)()
	brief, cancelBrief := context.WithTimeout(ctx, retryPatience)
	defer cancelBrief()

	limits := map[chan struct{}]context.Context{}
	owners := map[chan struct{}]*poller{}
	r.pollers.Lock()
	for _, p := range pollers {
		p.spread = p.spread || spread
		owners[p.next] = p
		limits[p.next] = ctx
		if p.err != nil {
			limits[p.next] = brief
		}
		signal(p.wake)
	}
	r.pollers.Unlock()
	for done, limit := range limits {
		select {
		case <-done:
		case <-limit.Done():
			r.giveUpOn(owners[done], done)
		}
	}
}

// giveUpOn counts a poller's peer as silent unless the awaited poll has ended. An earlier answer says nothing about now.
func (r *registrar) giveUpOn(p *poller, done <-chan struct{}) {
	r.pollers.Lock()
	defer r.pollers.Unlock()
	select {
	case <-done:
	default:
		p.err = errSilent
	}
}

// keepers returns the reports of the nodes that answer. Of this site, another site is told only of those that have
// copies, of a few that have the most room, and of a few at random, in case those refuse.
func (r *registrar) keepers(reach wire.Reach) []wire.Keeper {
	r.pollers.Lock()
	wanted := r.notice.Wanted
	r.pollers.Unlock()
	nodes := []wire.Keeper{r.copies.report(wanted)}
	if r.calls.borrows() { // It could fetch no copy, so it is asked last.
		nodes[0].Room = 0
	}

	r.pollers.Lock()
	defer r.pollers.Unlock()
	for _, p := range r.members {
		nodes = append(nodes, p.keepers...)
	}
	if reach == wire.ReachFleet {
		for _, p := range r.sites {
			nodes = append(nodes, p.keepers...)
		}
		return nodes
	}
	slices.SortFunc(nodes, func(a, b wire.Keeper) int { return cmp.Compare(b.Room, a.Room) })
	others := nodes[min(len(nodes), maxSample):]
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	sample := min(len(nodes), 2*maxSample)
	rest := slices.DeleteFunc(nodes[sample:], func(k wire.Keeper) bool { return len(k.Copies) == 0 })
	return nodes[:sample+len(rest)]
}
