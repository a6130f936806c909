package membership

import (
	"cmp"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// The disks of a site that restarts hold rosters of many ages: a machine that was stopped early still lists all those
// that were retired after it. If their votes were added up, a site that has shrunk could never start again. So rosters
// are numbered, and the later one says who votes; see Roster.reconcile.

// editionsPerCoordinator is how far a coordinator's first edition jumps, so that it is later than any that its
// predecessor made before it noticed that it was cut off.
const editionsPerCoordinator = 1 << 24

// edition is the coordinator's end of the numbering.
type edition struct {
	wire.Edition
	// own is set if the number is this coordinator's, and digest and unnamed are then those of the roster which it stands for.
	own     bool
	digest  uint64
	unnamed bool
	// heard is the highest number that a member has joined with.
	heard uint64
	// foreign is the highest number that another coordinator is known to have made, and firstOwn the first of this one's.
	foreign, firstOwn uint64
}

// reviewEdition gives the roster a new number if it has changed, and a majority stands behind it.
func (r *Roster) reviewEdition() {
	e := &r.edition
	if !r.agreed() {
		e.own = false // Another coordinator may make editions meanwhile.
		return
	}
	r.countReunions()
	if !r.phase.firstBoot() {
		switch {
		case !e.own || e.heard > e.Number:
			e.Number = max(e.Number, e.heard) | (editionsPerCoordinator - 1) + 1
		case e.digest != r.digest() || e.unnamed != e.Unnamed:
			e.Number++
		}
		e.own, e.digest, e.unnamed = true, r.digest(), e.Unnamed
		e.firstOwn = cmp.Or(e.firstOwn, e.Number)
	}
	e.Peak, e.Size = max(e.Peak, r.present), r.agreedSize()
}

// NewEdition gives the roster a new number although it is the same, to outdate what nodes have saved along with it.
func (r *Roster) NewEdition() {
	if r.edition.own {
		r.edition.Number++
	}
}

// hear takes the number of another node's roster.
func (e *edition) hear(number uint64) {
	if e.firstOwn == 0 || number < e.firstOwn || number > e.Number {
		e.foreign = max(e.foreign, number)
	}
}

// ForeignEdition returns the number of the latest roster that another coordinator is known to have made.
func (r *Roster) ForeignEdition() uint64 { return r.edition.foreign }

// addEdition puts the edition in a heartbeat, unless the member has it.
func (r *Roster) addEdition(heartbeat *wire.Heartbeat, m *Entry) {
	first := m.nextHeartbeat.IsZero() || m.cursor == noCursor && r.cfg.Self.IsValid()
	if first || m.edition != r.edition.Edition {
		m.edition = r.edition.Edition
		heartbeat.Edition = new(m.edition)
	}
}
