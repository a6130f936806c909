package names

import (
	"cmp"
	"errors"
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// Note is what a disk says besides its records.
type Note struct {
	// Site is the one to which the rest applies.
	Site string `json:"site"`
	// Owner is the address under which the disk votes, and Disk its number there.
	Owner wire.Addr `json:"owner"`
	Disk  uint64    `json:"disk"`
	// Floor is the highest number of an epoch that it has promised.
	Floor uint64 `json:"floor,omitzero"`
	// Position is the entry up to which it has every record.
	Position wire.Position `json:"position"`
	// Stayed and Inherited are as in [wire.Standing]. A conversion sets only the latter.
	Stayed    bool `json:"stayed,omitzero"`
	Inherited bool `json:"inherited,omitzero"`
}

// Stored is what a disk has. Its note is zero if it is empty or damaged.
type Stored struct {
	Records [][]byte
	Note    Note
	// Lines counts the records and all notes, the outdated ones included.
	Lines      int
	Provenance wire.Provenance
	// Unsynced, if set, is why all this may not outlast a power cut.
	Unsynced error
}

// Write adds records to a disk, and replaces its note. After a power cut the disk must not have the note without them.
type Write struct {
	Records [][]byte
	Note    Note
	// Least are those of Records on which the note rests. A full disk saves only these.
	Least [][]byte
	// All, unless it is nil, has every record that the disk needs. It may take the place of those that the disk has.
	All [][]byte
	// CaughtUp is set if the note has this run as a voter. A copy of a disk then counts as an original.
	CaughtUp bool
	// Settled is set if a copy of a running disk has a place of its own on the register. It then counts as a mere backup, and may move.
	Settled bool
}

// tableCopy is this machine's table. Invariant: it has every record of the log up to position.
type tableCopy struct {
	table    Table
	position wire.Position
	// journal lists records from which the table can be rebuilt. It only grows until it is compacted and gets a new ID.
	journal   [][]byte
	journalID uint64
	// marks has, for each digest that the table has had, the length of the journal then.
	marks    map[uint64]int
	register register

	stayed, inherited bool
	owner             wire.Addr
	disk, floor       uint64
	provenance        wire.Provenance
	unsaved           [][]byte
	// restored is as in [wire.Standing].
	restored bool
	// owed are those of unsaved that have come in entries of the log. leaptTo is the last position that was reached without those.
	owed    [][]byte
	leaptTo wire.Position
	// full is set from ErrFull until a write has succeeded.
	full bool
	// recordsSaved counts the records that have left unsaved.
	recordsSaved uint64
	writing      *Write // nil unless one is under way, since wroteAt
	wroteAt      ticks
	owedThen     int // how many of owed it has
	onDisk       Note
	// failure is that of the last write, at failedAt.
	failure  error
	failedAt ticks
	// lines is about how many the disk has, and compacted how many it had when it was last compacted.
	lines, compacted int
}

func (r *Replica) load(table Table, stored Stored) {
	old := stored.Note
	if old.Site != r.cfg.Site { // The machine has moved to another site, and brings only its records.
		stored.Note = Note{Inherited: old.Inherited && old.Site == ""}
	}
	r.tableCopy = tableCopy{
		table: table, position: stored.Note.Position, journalID: r.draw(), marks: map[uint64]int{},
		owner: cmp.Or(stored.Note.Owner, r.cfg.Self), disk: cmp.Or(stored.Note.Disk, r.draw()), floor: stored.Note.Floor,
		onDisk: stored.Note, lines: stored.Lines, provenance: stored.Provenance, stayed: stored.Note.Stayed, inherited: stored.Note.Inherited,
		register: newRegister(),
	}
	if stored.Provenance == wire.Unmarked && stored.Note.Disk != 0 { // The table has been copied by itself.
		r.provenance = wire.Cloned
	}
	r.restored = r.provenance >= wire.Copied
	for _, record := range stored.Records {
		r.enter(record)
	}
	for range table.Records() {
		r.compacted++
	}
	if stored.Unsynced != nil { // It is all written again.
		r.onDisk, r.unsaved, r.failure = Note{Floor: r.floor}, slices.Clone(r.journal), stored.Unsynced
		r.leaptTo = r.position
	}
	if old.Site != r.cfg.Site && r.cfg.Self.IsValid() {
		r.depart(old, stored.Records)
	}
}

// Learn merges records that need no agreement, such as those of other sites. They spread to the site even without a leader.
func (r *Replica) Learn(records ...[]byte) {
	for _, record := range records {
		if r.enter(record) {
			r.Use()
			r.unsaved = append(r.unsaved, record)
		}
	}
}

// enter merges a record without saving it.
func (r *Replica) enter(record []byte) (changed bool) {
	if len(record) > wire.MaxRecord || !r.table.Merge(record) {
		return false
	}
	r.register.merge(record, r.cfg.Site)
	r.journal = append(r.journal, record)
	r.marks[r.table.Digest()] = len(r.journal)
	return true
}

// Position returns the entry up to which the table has every record.
func (r *Replica) Position() wire.Position { return r.position }

// reach notes that the table has every record up to a position. A later epoch ends this machine's part in an earlier one.
func (r *Replica) reach(position wire.Position) {
	if !position.After(r.position) {
		return
	}
	if from := r.committed(); position.After(from) && !sameContent(from, position) {
		r.leaptTo = position
	}
	if position.Epoch != r.position.Epoch {
		r.leaveGroup()
	}
	r.position, r.restored = position, false
	if r.group != nil {
		r.release(position.Index)
	}
}

// forgetPosition leaves a restored disk with only its records, as if it had come from another site.
func (r *Replica) forgetPosition() {
	r.position, r.onDisk.Position = wire.Position{}, wire.Position{}
	if r.writing != nil {
		r.writing.Note.Position = wire.Position{}
	}
}

// committed returns the latest position that this machine knows of. Its disk is given every record up to that.
func (r *Replica) committed() wire.Position {
	if r.group != nil && r.group.applied.After(r.position) {
		return r.group.applied
	}
	return r.position
}

// note returns what the disk should say now.
func (r *Replica) note() Note {
	p := r.committed()
	wasOwn := func(v wire.Incarnation) bool { return placeOf(v) == place{r.owner, r.disk} }
	if !slices.ContainsFunc(p.Voters, wasOwn) && !slices.ContainsFunc(p.Outgoing, wasOwn) || listed(p, r.self.Run) && len(p.Outgoing) == 0 {
		r.owner = r.cfg.Self
	}
	r.stayed = !r.retiring && (r.stayed || r.told.leader.IsValid())
	r.inherited = r.inherited && !p.Epoch.Founded()
	return Note{Site: r.cfg.Site, Owner: r.owner, Disk: r.disk, Floor: r.floor, Position: p, Stayed: r.stayed, Inherited: r.inherited}
}

// failing reports whether the last write has failed, or this one seems to hang. A disk that has been slow from the start is waited for.
func (r *Replica) failing() bool {
	return r.failure != nil || r.knewLeader && r.writing != nil && r.now-r.wroteAt > hungTime
}

// save starts a write if the disk is behind.
func (r *Replica) save() {
	note := r.note()
	due := len(r.unsaved) > 0
	if r.full {
		due = r.now-r.failedAt >= retryTime // There may be room again.
	}
	settled := r.provenance == wire.Cloned && r.owner == r.cfg.Self && r.register.has(r.self) && r.knewLeader
	behind := due || settled || note.Floor > r.onDisk.Floor || note.Position.After(r.onDisk.Position) || note.Stayed != r.onDisk.Stayed
	if r.writing != nil || !behind || r.failure != nil && r.now-r.failedAt < retryTime {
		return
	}
	// A clone stays one until it has its own place on the register, or it would take its original's.
	caughtUp := listed(note.Position, r.self.Run) && (r.provenance != wire.Cloned || r.register.has(r.self))
	r.writing = &Write{Records: slices.Clip(r.unsaved), Note: note, CaughtUp: caughtUp, Settled: settled}
	if r.writing.Least = r.writing.Records; r.mayDefer() {
		r.writing.Least = slices.Clip(r.owed)
	}
	r.wroteAt, r.owedThen = r.now, len(r.owed)
	compacting := r.lines > 2*r.compacted+spareLines
	if compacting {
		r.compact()
	}
	if compacting || r.failure != nil { // The file may be gone.
		r.writing.All = r.allRecords()
	}
	r.host.Save(*r.writing)
}

// compact drops the records that later ones have outdated from the journal.
func (r *Replica) compact() {
	r.journal, r.journalID = slices.Collect(r.table.Records()), r.draw()
	r.marks = map[uint64]int{r.table.Digest(): len(r.journal)}
	r.lines, r.compacted = len(r.journal), len(r.journal)
}

func (r *Replica) allRecords() [][]byte {
	all := append([][]byte{}, r.journal...)
	if r.group != nil {
		for _, entry := range r.group.withheld {
			all = append(all, entry.records...)
		}
	}
	return all
}

// Saved takes the end of a write. One that has failed is tried again.
func (r *Replica) Saved(err error) {
	written := r.writing
	r.writing, r.failure, r.failedAt = nil, err, r.now
	if full := errors.Is(err, ErrFull); full || err == nil {
		r.onDisk, r.owed, r.failure, r.full = written.Note, r.owed[r.owedThen:], nil, full
		if written.Settled {
			r.provenance = wire.Copied
		}
	}
	if written.SavedWhole(err) {
		r.unsaved = r.unsaved[len(written.Records):]
		r.recordsSaved += uint64(len(written.Records))
		r.lines += len(written.Records) + 1
		if written.CaughtUp {
			r.provenance = wire.Original
		}
	}
	if leader := r.leader(); leader.IsValid() {
		r.ping(leader, wire.TablePing{})
	}
}

// Saving returns how many records this run has saved, how many it has been given to save, and the last write's failure.
func (r *Replica) Saving() (saved, given uint64, _ error) {
	failure := r.failure
	if r.full {
		failure = cmp.Or(failure, ErrFull)
	}
	return r.recordsSaved, r.recordsSaved + uint64(len(r.unsaved)), failure
}
