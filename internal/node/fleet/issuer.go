package fleet

import (
	"cmp"
	"context"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/node/plan"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// repeatPause is how long a query or a command goes unanswered before it is sent again.
	repeatPause = time.Second
	// maxPolls is how many machines of a site are asked in a second whether they are still at work.
	maxPolls = 4000
	// backlog is how many answers can wait for one request. Any more are dropped, and asked for again.
	backlog = 1024
)

// Issuer sends requests to the fleet. It is safe for concurrent use.
type Issuer struct {
	home    string
	send    func(wire.Message)
	inboxes call.Inboxes[wire.Message]
}

// NewIssuer returns the issuer of a node in the site named home. Send passes a message to the coordinator, or drops it.
func NewIssuer(home string, send func(wire.Message)) *Issuer {
	return &Issuer{home: home, send: send}
}

// Heard takes a MachineList or a CommandResult for the request of that ID. It does not block.
func (i *Issuer) Heard(id uint64, m wire.Message) { i.inboxes.Deliver(id, m) }

// exchange is one request under way. It belongs to the goroutine that called Do.
type exchange struct {
	*Issuer
	Request
	id    uint64
	inbox <-chan wire.Message
}

// Do carries a request out. If it fails with a mistake in the selection, no machine has been sent anything.
func (i *Issuer) Do(ctx context.Context, r Request) (Report, error) {
	if err := r.Selection.Check(); err != nil {
		return Report{}, err
	}
	body, err := json.Marshal(command{Manage: r.Manage, By: r.By})
	if err != nil || len(body) > wire.MaxCommand-(wire.MaxRecipients+1)*maxStampText {
		return Report{}, errcode.New(errcode.Invalid, "that is too many names for one command; give fewer at a time")
	}
	id := rand.Uint64() | 1
	inbox, done := i.inboxes.Open(id, backlog)
	defer done()
	x := &exchange{Issuer: i, Request: r, id: id, inbox: inbox}
	lists, err := x.gatherLists(ctx)
	if err != nil {
		return Report{}, err
	}
	report, err := x.choose(lists)
	if err != nil {
		return Report{}, err
	}
	return report, x.ask(ctx, report.Machines)
}

// gatherLists returns the latest list of each site that has answered. It stops early once all that matter are certain.
func (x *exchange) gatherLists(ctx context.Context) (map[string]*wire.MachineList, error) {
	lists := map[string]*wire.MachineList{}
	deadline := time.After(x.Patience)
	repeat := time.NewTicker(repeatPause)
	defer repeat.Stop()
	x.send(&wire.MachineQuery{ID: x.id})
	for lists[x.home] == nil || len(x.unlisted(lists)) > 0 {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-repeat.C:
			x.send(&wire.MachineQuery{ID: x.id})
		case m := <-x.inbox:
			if list, ok := m.(*wire.MachineList); ok {
				lists[list.Site] = list
			}
		case <-deadline:
			if lists[x.home] == nil {
				return nil, errcode.New(errcode.Unavailable,
					"site %s has no coordinator that answers; see `kettle status`", x.home)
			}
			return lists, nil
		}
	}
	return lists, nil
}

func (x *exchange) sites(lists map[string]*wire.MachineList) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat([]string{x.home}, lists[x.home].Others, x.Remotes))))
}

// unlisted says why each selected site that lacks a certain list does so.
func (x *exchange) unlisted(lists map[string]*wire.MachineList) map[string]string {
	why := map[string]string{}
	for _, site := range x.sites(lists) {
		switch list := lists[site]; {
		case !x.Selection.covers(site):
		case list == nil && !slices.Contains(lists[x.home].Others, site):
			why[site] = "the coordinator of " + x.home + " has no --remote for it"
		case list == nil:
			why[site] = "its coordinator does not answer"
		case list.Unsure != "":
			why[site] = list.Unsure
		}
	}
	return why
}

// choose returns a report of the selected machines. Those that can be asked are Up, and have no answer yet.
func (x *exchange) choose(lists map[string]*wire.MachineList) (Report, error) {
	sites := x.sites(lists)
	for _, site := range x.Selection.Sites {
		if !slices.Contains(sites, site) {
			return Report{}, errcode.New(errcode.Invalid,
				"there is no site %q; this one knows of %s, and learns of others from --remote", site, strings.Join(sites, ", "))
		}
	}
	report := Report{Machines: []Machine{}, Unlisted: x.unlisted(lists)}
	for _, site := range sites {
		if list := lists[site]; list != nil && x.Selection.covers(site) {
			for _, m := range list.Machines {
				switch {
				case !x.Selection.match(m), m.MayBeWiped && !x.endsIdentifier():
				case m.Gone && x.Manage != nil && !x.isOnlyNamesake(lists, m) && !x.misses(lists, m): // It is no longer part of its site.
					report.Gone = append(report.Gone, describe(list, m))
				default:
					report.Machines = append(report.Machines, describe(list, m))
				}
			}
		}
	}
	slices.SortFunc(report.Machines, func(a, b Machine) int {
		return cmp.Or(cmp.Compare(a.Site, b.Site), a.Addr.Compare(b.Addr))
	})
	for _, host := range x.Selection.Hosts {
		named := func(m Machine) bool { return wire.Hosts{host}.Match(m.Addr, m.Name) }
		if len(report.Unlisted) == 0 && !slices.ContainsFunc(report.Machines, named) {
			return Report{}, errcode.New(errcode.Invalid, "no selected machine is called %s; `kettle nodes` lists them", host)
		}
	}
	return report, nil
}

// endsIdentifier reports whether the request removes or unpins an identifier, which a single machine may be alone in knowing.
func (x *exchange) endsIdentifier() bool {
	m := x.Manage
	return m != nil && m.MustLast() && m.Action != inventory.Pin && slices.ContainsFunc(m.Names, inventory.MayBeIdentifier)
}

// misses reports whether an action is incomplete without a machine that has gone. It is not if that has joined another site.
func (x *exchange) misses(lists map[string]*wire.MachineList, m wire.MachineInfo) bool {
	same := func(other wire.MachineInfo) bool {
		return !other.Gone && !m.Displaced && other.Addr == m.Addr && (undescribed(m) || other.Name == m.Name)
	}
	for _, list := range lists {
		if list != nil && slices.ContainsFunc(list.Machines, same) {
			return false
		}
	}
	return m.Lasting && x.Manage.MustLast()
}

// isOnlyNamesake reports whether --host names a machine, and none that is still in a site. One that has moved is listed at both places.
func (x *exchange) isOnlyNamesake(lists map[string]*wire.MachineList, m wire.MachineInfo) bool {
	return slices.ContainsFunc(x.Selection.Hosts, func(host string) bool {
		present := func(other wire.MachineInfo) bool {
			return !other.Gone && wire.Hosts{host}.Match(other.Addr, other.Name)
		}
		for site, list := range lists {
			if list != nil && x.Selection.covers(site) && slices.ContainsFunc(list.Machines, present) {
				return false
			}
		}
		return wire.Hosts{host}.Match(m.Addr, m.Name)
	})
}

func describe(list *wire.MachineList, info wire.MachineInfo) Machine {
	m := Machine{
		Site: list.Site, Name: info.Name, Addr: info.Addr, Labels: append(wire.Labels{}, info.Labels...), Build: info.Build,
		Coordinator: info.Addr == list.Coordinator && !info.Displaced, State: Up,
	}
	switch {
	case info.Gone:
		m.State = Gone
	case info.Silent || undescribed(info):
		m.State = Silent
	}
	for _, h := range list.Holdups {
		if h.Addr == m.Addr && !info.Displaced {
			m.Holdup = h.Why
		}
	}
	return m
}

// recipient is a machine that has yet to answer.
type recipient struct {
	*Machine
	asked time.Time
	// running is set once it has said, since it was last asked, that it has taken the command.
	running bool
	// stamp is its latest, if any. Until it has run out, the machine may act.
	stamp   *stamp
	stamped time.Time
}

// recipients are the machines that have yet to answer, by site.
type recipients map[string]map[wire.Addr]*recipient

// ask sends the command to the machines that are up, and fills in their answers. Those that give none become Silent.
func (x *exchange) ask(ctx context.Context, machines []Machine) error {
	pending := recipients{}
	for i := range machines {
		if m := &machines[i]; m.State == Up {
			if pending[m.Site] == nil {
				pending[m.Site] = map[wire.Addr]*recipient{}
			}
			m.State = Silent
			pending[m.Site][m.Addr] = &recipient{Machine: m}
		}
	}
	deadline := time.Now().Add(x.Patience)
	// acting is when the last stamp that was sent back runs out. Giving up earlier would let a machine act afterwards.
	var acting time.Time
	repeat := time.NewTicker(repeatPause / 4)
	defer repeat.Stop()
	for len(pending) > 0 {
		switch now := time.Now(); {
		case len(x.inbox) > 0: // Choosing whom to ask takes a pass over all recipients, so the replies that wait are read first.
		case now.Before(deadline):
			if err := pending.warnCommand(ctx); err != nil {
				return err
			}
			acting = latest(acting, x.repeat(now, pending))
		case !now.Before(acting):
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-repeat.C:
		case m := <-x.inbox:
			if result, ok := m.(*wire.CommandResult); ok && pending.take(result) {
				deadline = time.Now().Add(x.Patience)
			}
		}
	}
	return nil
}

// warnCommand keeps the command's plan saying whether a machine may yet act, for the case that it is interrupted.
func (pending recipients) warnCommand(ctx context.Context) error {
	stamped := false
	for _, waiting := range pending {
		for _, r := range waiting {
			stamped = stamped || r.stamp != nil
		}
	}
	if plan.Of(ctx).Begun == stamped {
		return nil
	}
	return plan.Settle(ctx, func(p *plan.Plan) { p.Begun = stamped })
}

func latest(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

// repeat sends the command to those who are due, and returns when the stamps that it has sent run out.
func (x *exchange) repeat(now time.Time, pending recipients) (acting time.Time) {
	for site, waiting := range pending {
		to := due(now, waiting)
		if len(to) == 0 {
			continue
		}
		c := command{Manage: x.Manage, By: x.By}
		for _, addr := range to {
			if r := waiting[addr]; r.stamp != nil {
				c.Stamps = append(c.Stamps, *r.stamp)
				acting = latest(acting, r.stamped.Add(stampLife))
			}
		}
		body, _ := json.Marshal(c) // Do has tried this.
		x.send(&wire.Command{ID: x.id, Site: site, To: to, Body: body})
	}
	return acting
}

// take reads a machine's reply, and reports whether that was progress: its answer, its first stamp, or word that
// it is carrying the command out.
func (pending recipients) take(result *wire.CommandResult) (progress bool) {
	r := pending[result.Site][result.From]
	if r == nil {
		return false
	}
	var said reply
	if err := json.Unmarshal(result.Body, &said); err != nil {
		said = failure(errcode.New(errcode.Invalid, "its answer cannot be read: %v", err))
	}
	if said.Stamp != nil {
		first := r.stamp == nil
		r.stamp, r.stamped, r.running = said.Stamp, time.Now(), said.Running
		if !said.Running {
			r.asked = time.Time{}
		}
		return first || said.Acting
	}
	r.State, r.Answer = Up, said.Answer
	delete(pending[result.Site], result.From)
	if len(pending[result.Site]) == 0 {
		delete(pending, result.Site)
	}
	return true
}

// due returns the machines of a site to ask now, and marks them as asked. Answers share the coordinator's sessions with
// heartbeats and leases, so only a few are outstanding at a time. Those that have waited longest go first, and
// among equals those whose stamps are running out.
func due(now time.Time, recipients map[wire.Addr]*recipient) (to []wire.Addr) {
	var waiting []*recipient
	room, pollPause := wire.MaxRecipients, max(repeatPause, time.Duration(len(recipients))*time.Second/maxPolls)
	for _, r := range recipients {
		switch since := now.Sub(r.asked); {
		case r.running && since < pollPause:
		case since < repeatPause:
			room--
		default:
			waiting = append(waiting, r)
		}
	}
	if room < min(len(waiting), wire.MaxRecipients/2) { // Each message costs the coordinator a pass over its roster.
		return nil
	}
	slices.SortFunc(waiting, func(a, b *recipient) int { return cmp.Or(a.asked.Compare(b.asked), b.stamped.Compare(a.stamped)) })
	for _, r := range waiting[:min(room, len(waiting))] {
		r.asked, r.running = now, false
		to = append(to, r.Addr)
	}
	return to
}
