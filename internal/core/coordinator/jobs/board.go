// Package jobs lets operators act on all of a site's machines at once. An order (`kettle prefetch`) has chosen machines
// download a release, and a survey collects their progress for the live page.
//
// Both are subscriptions that expire unless they are renewed. So a new coordinator needs nothing from the last one, and
// a site that nobody watches does no work. While there are any, the coordinator's [Board] polls the members in rounds
// (board.go), and sums up their replies (summary.go, straggler.go). Each member writes its reply from its [Logbook] of
// recent releases (logbook.go) and the progress of its jobs (job.go).
//
// The board also lists the site's machines for operators (list.go), relays operators' commands to them (relay.go), and
// tells the members which machines are holding others up (holdup.go).
//
// The package does no I/O and reads no clock.
package jobs

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// lapse is how long a subscription lasts without being renewed.
	lapse = 5 * time.Second
	// maxViewers is how many nodes can watch a site at once.
	maxViewers = 64
	// reviewPause is the time between reviews of the holdups, which go on while nobody watches.
	reviewPause = time.Second
)

// period is the time between rounds. It grows with the site, so that the
// coordinator reads at most 500 statuses a second.
func period(members int) time.Duration {
	return max(500*time.Millisecond, time.Duration(members)*2*time.Millisecond)
}

// Site is what a board needs of its coordinator.
type Site interface {
	// Members lists the members that are not dead.
	Members() []Recipient
	// Unsure says why that list may be incomplete. It is empty if the list is complete.
	Unsure() string
	Warnings() []string
	// Fetching returns a file's pieces that are on their way from the origin.
	Fetching(f *availability.File) *bitset.BitSet
	// Forward sends a message to another site's coordinator, if it answers.
	Forward(site string, m wire.Message)
	// Describe returns what is known of the machine at an address, and Left the machines that have left the site.
	Describe(addr wire.Addr) wire.Description
	Left() []wire.MachineRecord
	// Holdups returns the members that others are waiting for at this moment, the worst first.
	Holdups() []wire.Holdup
}

// Recipient is a member that a board can poll.
type Recipient struct {
	Addr wire.Addr
	// Link is nil while the member is silent.
	Link wire.Link
	// Retired is set on a silent member that the directory lists as drained, with nothing kept.
	Retired bool
}

// Config connects a board to its coordinator. Name is the site's name, and Others are those of the other sites.
type Config struct {
	Self    wire.Addr
	Name    string
	Others  []string
	Tracker *availability.Tracker
	Site    Site
}

// Board is the coordinator's side of orders and surveys.
type Board struct {
	cfg      Config
	statuses map[wire.Addr]*wire.JobReport
	outlines map[uint64]wire.Outline
	orders   []*order
	viewers  []*subscription
	routes   map[uint64]*subscription // by the ID of a query or a command

	holdups  holdups
	reviewed time.Time // when the holdups were last reviewed

	began   time.Time          // when the last round began
	awaited map[wire.Addr]bool // the members that have yet to reply; nil between rounds
	hurry   bool               // the next round should start early
}

// subscription is where to send each round's results.
type subscription struct {
	link    wire.Link
	renewed time.Time
}

// local reports whether the subscriber is a member. Only a member's requests are
// forwarded, so none can circle between sites.
func (s *subscription) local() bool { return s.link.Purpose() == wire.ForSite }

type order struct {
	wire.Order
	subscription
	// unknown are the members that have not said whether the order selects them. They stay listed if they die.
	unknown map[wire.Addr]bool
	// asked is what Sent was when the last round began.
	asked time.Duration
	// working are the members that got the order in the last round, and have not said since that their job has ended.
	working map[wire.Addr]bool
}

func (o *order) covers(site string) bool { return len(o.Sites) == 0 || slices.Contains(o.Sites, site) }

// NewBoard returns an empty board.
func NewBoard(cfg Config) *Board {
	return &Board{
		cfg: cfg, statuses: map[wire.Addr]*wire.JobReport{}, outlines: map[uint64]wire.Outline{}, routes: map[uint64]*subscription{},
	}
}

// Receive takes a message from a member or from another site. It ignores those
// that are not about orders, surveys or commands.
func (b *Board) Receive(now time.Time, link wire.Link, m wire.Message) {
	switch m := m.(type) {
	case *wire.Order:
		b.post(&order{Order: *m, subscription: subscription{link, now}, unknown: map[wire.Addr]bool{}})
	case *wire.Survey:
		b.view(&subscription{link, now})
	case *wire.MachineQuery:
		b.query(now, link, m)
	case *wire.Command:
		b.command(now, link, m)
	case *wire.MachineList:
		b.passBack(link, m.ID, m.Site, m)
	case *wire.CommandResult:
		b.passBack(link, m.ID, m.Site, m)
	case *wire.JobStatus:
		if i := b.find(m.Order); i >= 0 && b.orders[i].local() && m.Site == link.Site() {
			b.orders[i].link.Send(m)
		}
	case *wire.Summary:
		for _, v := range b.viewers {
			if v.local() && m.Site == link.Site() {
				v.link.Send(m)
			}
		}
	}
}

func (b *Board) find(id uint64) int {
	return slices.IndexFunc(b.orders, func(o *order) bool { return o.ID == id })
}

func (b *Board) post(o *order) {
	if len(b.orders) == wire.MaxOrders && b.find(o.ID) < 0 {
		o.link.Send(&wire.JobStatus{
			Order: o.ID, Site: b.cfg.Name, Others: b.cfg.Others,
			Unsure: "the site is busy with too many other prefetches",
		})
		return
	}
	if i := b.find(o.ID); i < 0 {
		b.orders = append(b.orders, o)
		b.hurry = true
	} else if !b.orders[i].Withdrawn {
		o.unknown, o.asked, o.working = b.orders[i].unknown, b.orders[i].asked, b.orders[i].working
		b.orders[i] = o
		b.hurry = b.hurry || o.Withdrawn
	}
	for _, site := range b.cfg.Others {
		if o.local() && o.covers(site) {
			b.cfg.Site.Forward(site, &o.Order)
		}
	}
}

func (b *Board) view(s *subscription) {
	if i := slices.IndexFunc(b.viewers, func(v *subscription) bool { return v.link == s.link }); i >= 0 {
		b.viewers[i] = s
	} else if len(b.viewers) < maxViewers {
		b.viewers = append(b.viewers, s)
	}
}

// ReceiveStatus records a member's reply to a poll, or its news that a job has ended.
func (b *Board) ReceiveStatus(from wire.Addr, node *wire.JobReport) {
	kept := *node
	kept.Outlines = nil
	b.statuses[from] = &kept
	delete(b.awaited, from)
	for _, outline := range node.Outlines {
		if _, asked := b.outlines[outline.ID]; asked {
			b.outlines[outline.ID] = outline
		}
	}
	for _, job := range node.Jobs {
		if i := b.find(job.ID); i >= 0 && job.Phase != wire.Working && b.orders[i].working[from] {
			delete(b.orders[i].working, from)
			// In a large site the next round may be 20 seconds away. A round that is under way will bring the news itself.
			b.hurry = b.hurry || len(b.orders[i].working) == 0 && b.awaited == nil
		}
	}
}

// Forget drops a dead member's status.
func (b *Board) Forget(addr wire.Addr) {
	delete(b.statuses, addr)
	delete(b.awaited, addr)
}

// Tick ends a round when all have answered or its time is up, and starts the next.
func (b *Board) Tick(now time.Time) {
	if now.Sub(b.reviewed) >= reviewPause && len(b.statuses) > 0 {
		b.reviewed = now
		maps.DeleteFunc(b.routes, func(_ uint64, s *subscription) bool { return now.Sub(s.renewed) > lapse })
		b.reviewHoldups(now)
	}
	due := now.Sub(b.began) >= period(len(b.statuses))
	if b.awaited != nil && (due || len(b.awaited) == 0) {
		b.awaited = nil
		b.publish(b.sortedMembers())
	}
	b.orders = slices.DeleteFunc(b.orders, func(o *order) bool { return now.Sub(o.renewed) > lapse })
	b.viewers = slices.DeleteFunc(b.viewers, func(v *subscription) bool { return now.Sub(v.renewed) > lapse })
	if len(b.orders)+len(b.viewers) > 0 && (b.hurry || due) && b.awaited == nil {
		b.began = now
		b.hurry = false
		b.poll(b.sortedMembers())
	}
}

func (b *Board) sortedMembers() []Recipient {
	return slices.SortedFunc(slices.Values(b.cfg.Site.Members()), func(a, b Recipient) int {
		return a.Addr.Compare(b.Addr)
	})
}

func (b *Board) poll(recipients []Recipient) {
	if slices.ContainsFunc(b.viewers, (*subscription).local) {
		for _, site := range b.cfg.Others {
			b.cfg.Site.Forward(site, &wire.Survey{})
		}
	}
	for _, o := range b.orders {
		o.asked, o.working = o.Sent, map[wire.Addr]bool{}
	}
	b.awaited = map[wire.Addr]bool{}
	asked := map[uint64]bool{}
	for _, m := range recipients {
		node := b.statuses[m.Addr]
		if m.Link == nil || node == nil {
			continue
		}
		poll := &wire.JobPoll{Survey: len(b.viewers) > 0, Outline: b.lacking(node, asked)}
		info := b.info(m.Addr)
		for _, o := range b.orders {
			if o.covers(b.cfg.Name) && o.Selects(info) {
				own := o.Order
				own.Hosts = nil // The list may be as long as the site, and the member has no use for it.
				poll.Orders = append(poll.Orders, own)
				o.working[m.Addr] = true
			}
		}
		if poll.Survey || len(poll.Orders) > 0 {
			b.awaited[m.Addr] = true
			m.Link.Send(poll)
		}
	}
	maps.DeleteFunc(b.outlines, func(id uint64, _ wire.Outline) bool { return !asked[id] })
}

// lacking returns the releases whose outlines a member should be asked for. Each missing outline is asked of the first
// member in the round that has the release.
func (b *Board) lacking(node *wire.JobReport, seen map[uint64]bool) (ids []uint64) {
	for _, job := range node.Releases {
		if !seen[job.ID] && b.outlines[job.ID].ID == 0 {
			b.outlines[job.ID] = wire.Outline{}
			ids = append(ids, job.ID)
		}
		seen[job.ID] = true
	}
	return ids
}

func (b *Board) publish(recipients []Recipient) {
	for _, o := range b.orders {
		if !o.Withdrawn {
			o.link.Send(b.jobStatus(o, recipients))
		}
	}
	if len(b.viewers) > 0 {
		summary := b.summary(recipients)
		for _, v := range b.viewers {
			v.link.Send(summary)
		}
	}
}

func (b *Board) jobStatus(o *order, recipients []Recipient) *wire.JobStatus {
	t := &wire.JobStatus{
		Order: o.ID, Site: b.cfg.Name, Others: b.cfg.Others, Unsure: Clip(b.cfg.Site.Unsure()), Asked: o.asked,
	}
	if !o.covers(b.cfg.Name) {
		return t
	}
	for _, m := range recipients {
		node, info := b.statuses[m.Addr], b.info(m.Addr)
		delete(o.unknown, m.Addr)
		switch {
		case m.Retired: // It has probably been switched off, and no order waits for it to count as dead.
		case node == nil && !info.Labelled:
			o.unknown[m.Addr] = true
		case !o.Selects(info):
		case node == nil:
			t.Machines = append(t.Machines, wire.Machine{Addr: m.Addr, Name: info.Name, Progress: wire.Progress{Phase: wire.Silent}})
		default:
			var job wire.Job
			if i := slices.IndexFunc(node.Jobs, func(j wire.Job) bool { return j.ID == o.ID }); i >= 0 {
				job = node.Jobs[i]
			}
			if m.Link == nil && job.Phase == wire.Done { // Its copy may be lost with it.
				job.Phase = wire.Silent
			}
			t.Machines = append(t.Machines, m.machine(info.Name, job))
		}
	}
	for _, addr := range slices.SortedFunc(maps.Keys(o.unknown), wire.Addr.Compare) {
		t.Machines = append(t.Machines, wire.Machine{Addr: addr, Progress: wire.Progress{Phase: wire.Unknown}})
	}
	return t
}

func (m Recipient) machine(name string, job wire.Job) wire.Machine {
	if m.Link == nil && job.Phase == wire.Working {
		job.Phase = wire.Silent
		job.Rate = 0
		job.Why = ""
	}
	return wire.Machine{Addr: m.Addr, Name: name, Progress: job.Progress}
}

// Clip shortens a text to what a message may hold, and makes it valid UTF-8.
func Clip(text string) string {
	const more = "…"
	text = strings.ToValidUTF8(text, "?")
	if len(text) > wire.MaxText {
		return strings.ToValidUTF8(text[:wire.MaxText-len(more)], "") + more
	}
	return text
}
