package names

import (
	"maps"
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// links has the machines that this one talks to. It answers each over the link on which it last heard it, whoever dialled,
// so a machine that cannot dial still takes part.
type links struct {
	peers map[wire.Addr]*peer
	// used has when each open link last carried a message.
	used map[wire.Link]ticks
	// order lists those links, and some that have closed.
	order []wire.Link
}

type peer struct {
	addr wire.Addr
	link wire.Link // nil if there is none
	// established is set once something has come over the link. Until then the transport's own deadlines apply.
	established bool
	// overdue is when an answer must have come, or zero if none is expected.
	overdue ticks
	// endedAt is when its last link ended.
	endedAt ticks
	follower
}

func newLinks() links { return links{peers: map[wire.Addr]*peer{}, used: map[wire.Link]ticks{}} }

func (p *peer) expect(now ticks) {
	if p.overdue == 0 {
		p.overdue = now + lostTime
	}
}

func (r *Replica) peer(addr wire.Addr) *peer {
	if r.peers[addr] == nil {
		r.peers[addr] = &peer{addr: addr, endedAt: r.now - redialTime}
	}
	return r.peers[addr]
}

// send reports false if the message was dropped, because the peer's link has only just ended.
func (r *Replica) send(to *peer, m wire.Message) bool {
	if to.link == nil {
		if r.now-to.endedAt < redialTime {
			return false
		}
		to.link = r.host.Dial(to.addr, r.cfg.Site, wire.ForTable)
	}
	r.use(to.link)
	to.link.Send(m)
	return true
}

func (r *Replica) use(link wire.Link) {
	if _, known := r.used[link]; !known {
		r.order = append(r.order, link)
	}
	r.used[link] = r.now
}

func (r *Replica) heardOn(link wire.Link) *peer {
	r.use(link)
	p := r.peer(link.Peer())
	p.link, p.established, p.overdue = link, true, 0
	return p
}

// Closed takes the end of a ForTable link.
func (r *Replica) Closed(link wire.Link) {
	if _, open := r.used[link]; !open {
		return
	}
	delete(r.used, link)
	addr := link.Peer()
	if addr == r.upstream.addr {
		r.loseUpstream()
	}
	p := r.peers[addr]
	if p == nil || p.link != link {
		return
	}
	r.dropFollower(p)
	*p = peer{addr: addr, endedAt: r.now}
}

func (r *Replica) close(link wire.Link) {
	link.Close()
	r.Closed(link)
}

// hangUp closes the link to a machine. The next message dials at once.
func (r *Replica) hangUp(addr wire.Addr) {
	if p := r.peers[addr]; p != nil && p.link != nil {
		r.close(p.link)
		p.endedAt = r.now - redialTime
	}
}

// tendLinks closes the links that are silent or unused, and forgets the peers that have none.
func (r *Replica) tendLinks() {
	if r.now%second != 0 {
		return
	}
	for _, link := range r.order {
		used, open := r.used[link]
		p := r.peers[link.Peer()]
		current := p != nil && p.link == link
		needed := current && (p.follow != nil || p.addr == r.upstream.addr || p.addr == r.lastCoordinator)
		silent := current && p.established && (p.overdue != 0 && r.now > p.overdue || p.silentFor(lostTime, r.now))
		if open && (silent || !needed && r.now-used > idleTime) {
			r.close(link)
		}
	}
	r.order = slices.DeleteFunc(r.order, func(link wire.Link) bool { _, open := r.used[link]; return !open })
	maps.DeleteFunc(r.peers, func(_ wire.Addr, p *peer) bool { return p.link == nil && r.now-p.endedAt > idleTime })
}
