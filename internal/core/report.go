package core

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// pleadPause spaces a file's calls for peers.
const pleadPause = 450 * time.Millisecond

// reporter is the state of one session's reports.
type reporter struct {
	session wire.Link
	first   bool
	urgent  bool
	sent    time.Time // by the host's time, because the coordinator goes on counting while this node is paused
	term    uint64    // as last reported
	changed []*holding
	returns []wire.Return

	inventory inventory
}

// touch puts a holding in the next report, which goes at once if urgent is set.
func (m *Member) touch(h *holding, urgent bool) {
	r := &m.reporter
	r.urgent = r.urgent || urgent
	if !h.changed {
		h.changed, r.changed = true, append(r.changed, h)
	}
}

func (m *Member) report() {
	r, term := &m.reporter, m.election.Term()
	r.urgent = r.urgent || term != r.term // Leases may be waiting for a majority to know of it.
	now := m.clock.host(m.now)
	if r.session == nil || (!r.first && !r.urgent && now.Sub(r.sent) < m.election.Interval()-busyTick/2) {
		return
	}
	// A node that cannot hear its coordinator must not look well to it. One that
	// is merely slow has reports enough to answer.
	if m.election.Seeking() {
		return
	}
	report := &wire.Report{
		Returns: r.returns, Neighbours: m.swarm.Neighbours(), Banned: m.swarm.Banned(), Behind: m.swarm.Behind(),
		Rates: m.swarm.Rates(),
	}
	if term != r.term {
		report.Term = term
	}
	if r.first || (r.inventory.used && !m.election.CoordinatorIndexes()) {
		m.reportEverything()
	}
	if r.first {
		for _, l := range m.leases {
			report.Leases = append(report.Leases, l.Lease)
		}
		report.Lent = m.listLent()
	}
	report.Inventory = m.describeInventory()
	for _, h := range m.open {
		if lonely, starved := m.needs(h); lonely || starved {
			m.touch(h, false)
		}
	}
	for _, h := range r.changed {
		report.Holdings = append(report.Holdings, m.describe(h))
		h.listed = true
		if h.changed = false; h.state == wire.Gone && !h.open {
			delete(m.holdings, h.key)
			m.receipts.drop(h.key)
		}
	}
	r.session.Send(report)
	if r.first {
		r.session.Send(&wire.UsesHub{Address: m.cfg.Hub, Cache: m.cfg.HelperCache, Lends: !m.cfg.NoLending})
		for _, q := range m.questions {
			r.session.Send(&wire.Lookup{Question: q})
		}
	}
	if r.first && m.cfg.Clerk != nil { // The coordinator needs the labels even if this node falls silent.
		r.session.Send(m.cfg.Clerk.Card(&wire.JobPoll{}))
	}
	*r = reporter{session: r.session, sent: now, term: term, inventory: r.inventory}
}

// reportEverything puts every holding in the next report, except those that can be left to the inventory. It is called
// as a session starts, and again if the coordinator turns out to be of a release that ignores inventories.
func (m *Member) reportEverything() {
	r := &m.reporter
	r.changed = nil
	indexes := m.election.CoordinatorIndexes()
	r.inventory = inventory{used: indexes, due: indexes}
	for _, h := range m.holdings {
		h.changed = false
		h.listed = false
		h.waiting = ""
		h.pleaded = time.Time{}
		if indexes && m.onlyStored(h) {
			r.inventory.unlisted = append(r.inventory.unlisted, h)
		} else {
			m.touch(h, false)
		}
	}
	sortByKey(r.changed)
}

func (m *Member) needs(h *holding) (lonely, starved bool) {
	if m.now.Sub(h.pleaded) < pleadPause {
		return false, false
	}
	return m.swarm.Needs(h.key)
}

func (m *Member) describe(h *holding) wire.Holding {
	d := wire.Holding{Key: h.key, State: h.state, Want: h.want, Held: h.bits, Audited: h.audited, Spent: m.receipts.spent[h.key]}
	if held := m.swarm.Held(h.key); held != nil && h.state == wire.Partial {
		d.Held = wire.Pack(held)
	}
	d.Opening = h.storing || (h.want.Any() && m.swarm.Held(h.key) == nil)
	d.Helping = h.helping
	if h.key.Kind == source.URL {
		d.ID = h.id
	}
	if d.Lonely, d.Starved = m.needs(h); d.Lonely || d.Starved {
		h.pleaded = m.now
	}
	return d
}

// Ask puts a question to the site. Host.Answered follows, until an answer is final.
func (m *Member) Ask(q wire.Question) {
	if !slices.Contains(m.questions, q) {
		m.questions = append(m.questions, q)
		m.Send(&wire.Lookup{Question: q})
	}
}

// Withdraw takes a question back.
func (m *Member) Withdraw(q wire.Question) {
	if i := slices.Index(m.questions, q); i >= 0 {
		m.questions = slices.Delete(m.questions, i, i+1)
		m.Send(&wire.Withdraw{Question: q})
	}
}

// Send sends the coordinator a message, if there is one to send it to. A new
// coordinator asks again for whatever it needs.
//
// A lookup that failed because of this node's own settings is not passed on, since it is no answer for anyone else. The
// node takes its question back, and the coordinator turns to the next asker.
func (m *Member) Send(msg wire.Message) {
	if answer, ok := msg.(*wire.Answer); ok && answer.Problem != nil && answer.Problem.Local {
		m.Withdraw(answer.Question)
		m.host.Answered(answer)
		return
	}
	if r := &m.reporter; r.session != nil && !r.first {
		m.report() // An answer may name a file that this node has just stored.
		r.session.Send(msg)
	}
}

func (m *Member) answered(answer *wire.Answer) {
	i := slices.Index(m.questions, answer.Question)
	if i < 0 {
		return
	}
	if answer.Problem == nil || !answer.Problem.Passing() {
		m.questions = slices.Delete(m.questions, i, i+1)
	}
	m.host.Answered(answer)
}
