package names

import (
	"fmt"
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// Members join the coordinator, so a machine that can be dialled and cannot dial may well be the registrar. Its members
// call it when they are not polled, and it then polls them over those links. It does so only while it cannot dial a majority,
// because a member that lets no connection in should not count as a keeper.

// callBack takes a link on which a member has called, if that is needed to poll it.
func (r *registrar) callBack(addr wire.Addr, link wire.Link) {
	r.pollers.Lock()
	p := r.members[addr]
	start := p != nil && p.err != nil && !p.callingBack
	if start {
		p.callingBack = true
	}
	r.pollers.Unlock()
	if !start {
		return
	}
	r.spawn(func() {
		member := peer{addr: addr, site: r.cfg.Site}
		// It may only have restarted, so it is dialled first.
		if r.needsLink(member) && r.calls.borrow(member, link) {
			signal(p.wake)
			for needed := true; needed; {
				needed = pause(r.ctx, pollPause, nil) && r.calls.hasBorrowed(member) && r.needsLink(member)
			}
			r.calls.giveBack(member)
		}
		r.pollers.Lock()
		defer r.pollers.Unlock()
		p.callingBack = false
	})
}

// needsLink reports whether this node can dial neither a majority, nor a member.
func (r *registrar) needsLink(member peer) bool {
	if r.dialsMajority() {
		return false
	}
	member.dialled = true
	_, err := r.ask(r.ctx, member, wire.NameRequest{Sync: &wire.NameSync{State: r.describe(nil, member.site)}}, memberTimeout)
	return err != nil
}

// dialled is answers, without the members that were polled over their own links.
func (r *registrar) dialled(members []*poller) []wire.Voter {
	return slices.DeleteFunc(r.answers(members), func(v wire.Voter) bool {
		return r.calls.hasBorrowed(peer{addr: v.Addr, site: r.cfg.Site})
	})
}

// dialsMajority reports whether more than half of the site answers without borrowed links.
func (r *registrar) dialsMajority() bool {
	members, _ := r.enlist(false)
	return 2*len(r.dialled(members)) > len(members)+1
}

// closedPorts returns a warning if most members are in touch, but this node cannot dial them, or they cannot save.
func (r *registrar) closedPorts() (trouble string) {
	members, _ := r.enlist(true)
	answers := r.dialled(members)
	if 2*len(answers) > len(members) {
		return ""
	}
	heard, _ := r.heardFrom(members)
	unpolled := slices.DeleteFunc(heard, func(v wire.Voter) bool { return slices.Contains(answers, v) })
	if 2*(len(answers)+len(unpolled)) <= len(members) {
		return ""
	}
	closed := slices.MinFunc(unpolled, func(a, b wire.Voter) int { return a.Addr.Compare(b.Addr) })
	return fmt.Sprintf("publishing may wait, because most members cannot be called from %s or cannot save, such as %s; "+
		"run `kettle doctor` on both", r.cfg.Self, closed.Addr)
}
