package membership

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/machines"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Record is what a node keeps of its site across a restart.
type Record struct {
	// Members are the voters, and Voteless the other members.
	Members, Voteless []wire.Addr
	// Abridged is set if those are only the head of the line, and the node itself.
	Abridged bool
	Edition  wire.Edition
	// Unconfirmed is as in wire.Heartbeat.
	Unconfirmed []wire.Addr
	// Machines is the directory. It is empty if the roster is abridged.
	Machines []wire.MachineRecord
	// Seed and Largest are as in wire.Tenure.
	Seed    bool
	Largest wire.SiteSize
	// Self is the address that the node had, or the one before while that has yet to be replaced; see move.go.
	Self wire.Addr
	// Guess is set while the node is alone at a first boot. Such a record is not to be saved, or the node would wait
	// after a restart for seeds that may never have run.
	Guess bool
	// Dead are the members that died most recently. They may be back, in a site of their own.
	Dead []wire.Addr
	// Serial is for [Election.Saved], and is not itself saved.
	Serial uint64
}

// wasMember reports whether an agreed roster lists a node that now has some address.
func (r Record) wasMember(self wire.Addr) bool {
	isSelf := func(addr wire.Addr) bool { return addr == self || addr == r.Self }
	confirmed := slices.ContainsFunc(r.Members, isSelf) && !slices.ContainsFunc(r.Unconfirmed, isSelf)
	return r.Edition.Number != 0 && (confirmed || slices.ContainsFunc(r.Voteless, isSelf))
}

// Listed returns every member, with or without a vote, in order of succession.
func (r Record) Listed() []wire.Addr {
	var all line
	all.addAll(r.Members, r.Voteless)
	return all.addrs()
}

// Left returns the machines that have left the site.
func (r Record) Left() (left []wire.MachineRecord) {
	for _, m := range r.Machines {
		if m.HasLeft() {
			left = append(left, m)
		}
	}
	return left
}

// MovedTo returns the record for a node that now has some address. A site's only voter takes its vote along, or it would
// wait for itself. In a larger site, only a majority may replace a voter.
func (r Record) MovedTo(addr wire.Addr) Record {
	if r.Self != addr && !r.Abridged && slices.Equal(r.Members, []wire.Addr{r.Self}) {
		r.Members, r.Unconfirmed = []wire.Addr{addr}, renameAll(r.Unconfirmed, r.Self, addr)
		r.Voteless = without(slices.Clone(r.Voteless), addr)
		r.Machines = slices.DeleteFunc(slices.Clone(r.Machines), func(m wire.MachineRecord) bool { return m.Addr == r.Self && !m.HasLeft() })
		r.Edition.Number += editionsPerCoordinator
	}
	return r
}

// trust is how far a node's memory of its site can be relied on. It only rises while the process runs.
type trust uint8

const (
	// guessed is an empty roster, or one that a coordinator has made from the seeds at a first boot.
	guessed trust = iota
	// remembered is the roster of a real site: it came from the disk, in a Remind, or together with a term.
	remembered
	// caughtUp means that the node has also heard the latest term, from a coordinator that cannot have missed one.
	// Only then does it count as a witness. This is never saved, so that an old disk cannot pass for a recent one.
	caughtUp
)

// memory is what a node knows of its site, from one coordinator to the next. Only the line, the directory, their edition and the
// tombstones outlast a restart.
type memory struct {
	line       line               // the roster, as last heard
	machines   machines.Directory // likewise
	abridged   bool               // as in Record
	presumed   []wire.Addr        // as in wire.Heartbeat
	stewards   []wire.Addr        // likewise
	informant  wire.Addr          // the coordinator from which it was heard, if any
	unsaved    int                // as in that one's last wire.Heartbeat
	tombstones tombstones
	self       wire.Addr // as last saved
	movedFrom  wire.Addr // as in wire.Join
	blank      bool      // likewise
	term       uint64    // the latest that it has heard of
	edition    wire.Edition
	tenure     wire.Tenure
	agreedAt   time.Time // when it last heard a coordinator with a majority, or else started
	sizes      sizeWindow
	saved      summary // of the record on disk, or on its way there
	writes     writes
	trust      trust
}

// summary tells one record from another.
type summary struct {
	digest    uint64
	directory uint64
	edition   wire.Edition
	seed      bool
	largest   wire.SiteSize
	guess     bool
	abridged  bool
	moving    bool // The record has the node under its old address.
}

func (m *memory) load(now time.Time, record Record) {
	m.line.addAll(record.Members, record.Voteless)
	m.line.setUnconfirmed(record.Unconfirmed)
	m.machines = machines.New(record.Machines)
	m.edition, m.self, m.abridged = record.Edition, record.Self, record.Abridged
	m.tenure, m.agreedAt = wire.Tenure{Seed: record.Seed, Secession: record.Edition.Secession.ID}, now
	m.sizes.note(now, record.Largest)                                                     // No clock says how long the node was down, so the hour starts again.
	if n := m.line.size(); m.edition.Number != 0 && record.Largest == (wire.SiteSize{}) { // It does not say, so all may be lasting.
		m.sizes.note(now, wire.SiteSize{Voters: n, Machines: n})
	}
	m.noteSize(now)
	for _, addr := range record.Dead {
		m.tombstones.add(addr)
	}
	m.saved = summary{
		digest: m.digest(), directory: m.machines.Digest().Whole, edition: m.edition,
		seed: record.Seed, largest: m.tenure.Largest, abridged: m.abridged,
	}
	if m.line.size() > 0 {
		m.trust = remembered
	}
}

func (m *memory) hear(now time.Time, self wire.Addr, heartbeat *wire.Heartbeat) {
	if heartbeat.Reset {
		m.line, m.abridged = line{}, heartbeat.Abridged
	}
	if heartbeat.Abridged {
		m.machines = machines.Directory{}
	}
	room := max(0, maxMembers-m.line.size())
	m.line.addAll(heartbeat.Joined[:min(len(heartbeat.Joined), room)], heartbeat.Voteless[:min(len(heartbeat.Voteless), room)])
	m.line.setVoteless(false, heartbeat.Joined...)
	m.line.setVoteless(true, heartbeat.Voteless...)
	m.machines.Apply(heartbeat.Directory)
	// The stewards' edition runs ahead of the abridged one, and this node may have confirmed changes with it.
	if theirs := heartbeat.Edition; theirs != nil && (!heartbeat.Abridged || theirs.Number >= m.edition.Number) {
		m.edition = *theirs
	}
	m.noteSize(now)
	if !heartbeat.Doubtful {
		m.agreedAt = now
	}
	m.line.remove(heartbeat.Gone...)
	if len(heartbeat.Unconfirmed) > 0 || heartbeat.Confirmed {
		m.line.setUnconfirmed(heartbeat.Unconfirmed)
	}
	if _, listed := m.line.place(self); listed && !heartbeat.Doubtful && m.edition.Number != 0 {
		m.tenure.Member, m.tenure.Seed = m.tenure.Member || !m.line.awaitsConfirmation(self), heartbeat.Seed
	}
	if !heartbeat.Doubtful { // Otherwise the secession has yet to count this node's return.
		m.tenure.Secession = m.edition.Secession.ID
	}
	m.informant, m.unsaved = heartbeat.From, heartbeat.Unsaved
	m.presumed = heartbeat.Presumed
	if len(heartbeat.Stewards) > 0 {
		m.stewards = heartbeat.Stewards
	}
	for _, addr := range heartbeat.Gone {
		m.tombstones.add(addr)
	}
	m.term = max(m.term, heartbeat.Term)
	switch {
	case heartbeat.Term == 0:
	case heartbeat.Behind:
		m.trust = max(m.trust, remembered)
	default:
		m.trust = caughtUp
	}
}

// digest covers the line and the vital records of the directory.
func (m *memory) digest() uint64 { return m.line.digest ^ m.machines.Digest().Vital }

func (r *Roster) digest() uint64 { return r.line.digest ^ r.registrar.Digest().Vital }

// Term returns the latest term that this node has heard of.
func (e *Election) Term() uint64 { return e.memory.term }

// Stamp returns the value for wire.Report's Roster.
func (e *Election) Stamp() uint64 {
	if e.memory.abridged {
		return stamp(0, e.memory.edition, e.memory.term)
	}
	return stamp(e.memory.digest(), e.memory.edition, e.memory.term)
}

// Stamp returns what a member reports once it has the roster as it is now.
func (r *Roster) Stamp() uint64 { return stamp(r.digest(), r.edition.Edition, r.coverage.latest) }

func stamp(digest uint64, edition wire.Edition, term uint64) uint64 {
	return digest ^ edition.Number ^ bits.RotateLeft64(term, 32)
}

// Unsaved returns the record if the roster has changed since the last call. Save it at once, call Saved, and pass it to
// NewElection after a restart: a node does not wait for a member that its disk does not list.
func (e *Election) Unsaved() (record Record, changed bool) {
	if r := e.roster; r != nil && r.large() { // A record takes a pass over the roster, too.
		if r.memos.recorded {
			return Record{}, false
		}
		r.memos.recorded = true
	}
	current, dead := e.summary(), e.memory.tombstones
	if changed = current != e.memory.saved; changed {
		e.memory.writes.begun++
	}
	if e.roster != nil {
		dead = e.roster.prober.dead
		e.roster.noteWrite()
	}
	if !changed {
		return Record{}, false
	}
	latest := e.knownLine()
	e.memory.saved, e.memory.self = current, cmp.Or(e.formerly(), e.cfg.Self)
	record = Record{Self: e.memory.self, Edition: current.edition, Guess: current.guess, Abridged: current.abridged, Dead: slices.Clone(dead)}
	record.Members, record.Voteless = latest.byVote()
	record.Machines, record.Seed, record.Largest = e.knownMachines().Records(), current.seed, current.largest
	record.Unconfirmed, record.Serial = latest.unconfirmed(), e.memory.writes.begun
	return record, true
}

// summary stands for the record that the node would save now.
func (e *Election) summary() summary {
	digest, size := e.knownDigest()
	return summary{
		digest: digest, directory: e.knownMachines().Digest().Whole, edition: e.knownEdition(), abridged: e.Abridged(),
		seed: e.memory.tenure.Seed, largest: e.memory.tenure.Largest,
		moving: e.memory.self != e.cfg.Self && e.formerly().IsValid(),
		guess:  e.roster != nil && size > 1 && e.roster.aloneAtFirstBoot(),
	}
}

// knownEdition returns the edition of knownLine.
func (e *Election) knownEdition() wire.Edition {
	if e.roster != nil {
		return e.roster.edition.Edition
	}
	return e.memory.edition
}

// knownLine returns the nodes that are known to be members. A coordinator does not wait for its own heartbeat to tell it.
//
// Only these are saved or passed on. A presumed seed would come back from a disk or in a Remind as a member that may
// hold anything, and a seed that has been off for a year would hold the site up for Config.DeadAfter.
func (e *Election) knownLine() *line {
	if e.roster != nil {
		return e.roster.line.except(e.roster.presumed())
	}
	return e.memory.line.except(e.memory.presumed)
}

// knownMachines returns the directory that goes with knownLine.
func (e *Election) knownMachines() *machines.Directory {
	if e.roster != nil {
		return &e.roster.registrar.Directory
	}
	return &e.memory.machines
}

// knownDigest returns the digest of knownLine and knownMachines, and the size of knownLine, without making a copy.
func (e *Election) knownDigest() (digest uint64, size int) {
	if e.roster != nil {
		digest, size = e.roster.line.digestExcept(e.roster.presumed())
	} else {
		digest, size = e.memory.line.digestExcept(e.memory.presumed)
	}
	return digest ^ e.knownMachines().Digest().Vital, size
}

// eligible reports whether this node may become the coordinator. A node that no roster has ever listed may do so only
// if it is one of its own seeds, or has neither seeds nor contacts. Otherwise a node that cannot reach its site would start another. A node
// that is leaving may not.
func (e *Election) eligible() bool {
	_, listed := e.memory.line.place(e.cfg.Self)
	return e.leaving == staying && (listed || len(e.cfg.Seeds)+len(e.cfg.Contacts) == 0 || e.cfg.isSeed(e.cfg.Self))
}
