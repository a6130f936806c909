package coordinator

import (
	"maps"
	"reflect"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A paused member cannot tell a new coordinator what it holds. So the stewards are sent a record of that, keep it on
// disk, and hand it to each coordinator that they join. Whichever of them make up the next majority, one of them has it.
//
// A record is believed only from a node with the latest edition of the roster, and each change to it makes a new edition. A node
// that has missed the end of a pause would otherwise make pulls wait for a member that may since have evicted the file.

const (
	// pauseRecordEvery is the least time between two versions of the record, since each is a write on every machine.
	pauseRecordEvery = 500 * time.Millisecond
	// pauseRecordRate is how many bytes a second the record may take of the coordinator's uplink, beyond the head of the line.
	pauseRecordRate = 1 << 20
)

// pauseRecord is the record, and who has it.
type pauseRecord struct {
	latest *wire.ReplicateBudget // or nil
	made   time.Time
	// due is when the rate allows the next member to be sent it.
	due time.Time
	// kept has the record that each session's member keeps, if it keeps any.
	kept map[wire.Link]*wire.ReplicateBudget
}

// creditSaved takes the record that a member has kept on disk.
func (c *Coordinator) creditSaved(link wire.Link, saved *wire.ReplicateBudget, edition uint64) {
	c.paused.kept[link] = &wire.ReplicateBudget{} // It is to be replaced.
	if c.tracker.DropSavedBefore(c.roster.ForeignEdition()); edition >= c.roster.ForeignEdition() {
		c.tracker.CreditSaved(saved, edition, c.members())
		c.paused.made = time.Time{}
	}
}

// reviewPaused finds the members that are paused, and brings the others' records up to date. A coordinator without a majority
// may not have been handed the latest, and leaves them as they are.
func (c *Coordinator) reviewPaused(now time.Time) {
	c.tracker.DropSavedBefore(c.roster.ForeignEdition())
	for m := range c.roster.All() {
		if m.Paused() {
			c.tracker.SetPaused(c.tracker.Member(m.Addr))
		}
	}
	p := &c.paused
	maps.DeleteFunc(p.kept, func(link wire.Link, _ *wire.ReplicateBudget) bool { return c.roster.Sender(link) == nil })
	if !c.roster.Majority() || now.Sub(p.made) < pauseRecordEvery {
		return
	}
	if record, changed := c.tracker.OfPaused(); changed && !reflect.DeepEqual(record, p.latest) {
		if p.latest != nil {
			c.roster.NewEdition()
		}
		p.latest, p.made = record, now
	}
	if p.latest == nil && len(p.kept) == 0 {
		return
	}
	if earliest := now.Add(-pauseRecordEvery); p.due.Before(earliest) {
		p.due = earliest
	}
	for i, m := range c.roster.Stewards() {
		switch {
		case p.kept[m.Link] == p.latest:
		case p.latest != nil && (i <= replicaCount || m.Addr == c.cfg.Self || !now.Before(p.due)):
			p.kept[m.Link] = p.latest
			p.due = p.due.Add(time.Duration(recordBytes(p.latest)) * time.Second / pauseRecordRate)
			m.Link.Send(p.latest)
		case p.kept[m.Link] != nil: // It must not keep an old one while it waits for its turn.
			delete(p.kept, m.Link)
			m.Link.Send(&wire.ReplicateBudget{Saved: true})
		}
	}
}

func recordBytes(record *wire.ReplicateBudget) (n int) {
	const keyBytes, wordBytes = 50, 8
	for _, a := range record.Accounts {
		n += keyBytes + wordBytes*len(a.Held)
	}
	return n + len(record.Stored.Added) + len(record.Stored.Holders)
}
