package names

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/fnv"
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// Note is what a disk says besides its records.
type Note struct {
	// Site and Machine say whose note it is. A conversion leaves out what it does not know.
	Site    string         `json:"site"`
	Machine wire.MachineID `json:"machine"`
	// Promised, Enrolled and Inherited are as in [wire.Standing], and Awaited and Peak as in [wire.TableFollow].
	Promised  wire.Term    `json:"promised,omitzero"`
	Enrolled  bool         `json:"enrolled,omitzero"`
	Inherited bool         `json:"inherited,omitzero"`
	Awaited   []wire.Voter `json:"awaited,omitempty"`
	Peak      int          `json:"peak,omitzero"`
	// Latest is the latest proposal. The disk has every record that was confirmed before it.
	Latest wire.Proposal `json:"latest,omitzero"`
}

// Stored is what a disk has. Its note is zero if it is empty or damaged.
type Stored struct {
	Records [][]byte
	Note    Note
	// Lines counts the records and all notes, the outdated ones included.
	Lines int
	// Unsynced, if set, is why all this may not outlast a power cut.
	Unsynced error
	// Provenance says whether the data folder is a copy.
	Provenance wire.Provenance
}

// Write adds records to a disk, and replaces its note. After a power cut the disk must not have the note without them.
type Write struct {
	Records [][]byte
	Note    Note
	// Least are the records on which the note rests. A full disk has a little room in reserve, so that its site can still unpublish, and
	// spends that only on these. Other records, such as those of other sites, wait in memory, since their sources have them too.
	Least [][]byte
	// All, unless it is nil, has every record that the disk needs. It may take the place of those that the disk has.
	All [][]byte
	// Adopts is set if the folder is a copy, and is as good as an original once this write has saved its note.
	Adopts bool
}

// ErrFull ends a write that has saved its note and its Least records, and perhaps no others.
var ErrFull = errors.New("the disk is full, and takes only the voters' own changes")

// savedWhole reports whether a write that ended with err has saved all its records.
func (w Write) savedWhole(err error) bool {
	return err == nil || errors.Is(err, ErrFull) && slices.EqualFunc(w.Least, w.Records, bytes.Equal)
}

// tableCopy is this machine's table, and what the machine has told leaders.
type tableCopy struct {
	// table has every record that was confirmed before latest, and none that is only pending.
	table  Table
	latest wire.Proposal
	// journal lists records from which the table can be rebuilt. It only grows until it is compacted and gets a new ID.
	journal   [][]byte
	journalID uint64
	// marks has, for each digest that the table has had, the length of the journal then.
	marks map[uint64]int

	// These are as in [wire.Standing]. The term of latest is never after promised.
	promised                      wire.Term
	round                         uint64
	caughtUp, enrolled, inherited bool
	awaited                       []wire.Voter
	peak                          int
	// provenance is Original once this run is caught up. Unadopted is set until the disk of a copy says so too.
	provenance wire.Provenance
	unadopted  bool

	onDisk  Note
	unsaved [][]byte
	// owed are the confirmed records that the disk lacks. They are known only while no proposal was skipped since the last whole write.
	owed              [][]byte
	skips, skipsSaved int
	// full is set from ErrFull until a write has succeeded.
	full bool
	// recordsSaved counts the records that have left unsaved.
	recordsSaved uint64
	writing      *writing // nil unless a write is under way
	// failure is that of the last write, which ended at endedAt.
	failure error
	endedAt ticks
	// lines is about how many the disk has, and compacted how many it had when it was last compacted.
	lines, compacted int
}

// writing is a write, with the length of owed and the value of skips when it began.
type writing struct {
	Write
	began       ticks
	owed, skips int
}

func (r *Replica) load(table Table, stored Stored) {
	note := stored.Note
	if cmp.Or(note.Site, r.cfg.Site) != r.cfg.Site || cmp.Or(note.Machine, r.cfg.Self.Machine) != r.cfg.Self.Machine {
		note = Note{} // The table is from another site or machine, and brings only its records.
	}
	r.tableCopy = tableCopy{
		table: table, latest: note.Latest, journalID: r.draw(), marks: map[uint64]int{},
		promised: note.Promised, enrolled: note.Enrolled, inherited: note.Inherited, awaited: note.Awaited, peak: note.Peak,
		provenance: stored.Provenance, unadopted: stored.Provenance != wire.Original, onDisk: note, lines: stored.Lines,
	}
	for _, record := range stored.Records {
		r.enter(record)
	}
	for range table.Records() {
		r.compacted++
	}
	if stored.Unsynced != nil { // It is all written again.
		r.onDisk, r.unsaved, r.failure = Note{Enrolled: note.Enrolled}, slices.Clone(r.journal), stored.Unsynced
		r.skips++
	}
}

func (r *Replica) founded() bool { return r.latest.Position.Founding > 0 || r.inherited }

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
	r.journal = append(r.journal, record)
	r.marks[r.table.Digest()] = len(r.journal)
	return true
}

// take makes a proposal the latest, unless this machine has a later one. The table must have all that the sender's had.
func (r *Replica) take(p wire.Proposal) (taken bool) {
	if p.Register.ID == r.latest.Register.ID {
		p.Register = r.latest.Register
	}
	if !p.Position.After(r.latest.Position) || len(p.Register.Voters) == 0 {
		return false
	}
	switch p.Chain {
	case r.latest.Chain:
	case chainAfter(r.latest):
		r.owed = append(r.owed, r.latest.Records...)
	default:
		r.skips++
	}
	r.latest, r.inherited, r.awaited, r.peak = p, false, nil, 0
	r.promise(p.Position.Term)
	return true
}

// chainAfter returns the [wire.Proposal.Chain] that a proposal has once it is confirmed.
func chainAfter(p wire.Proposal) uint64 {
	if len(p.Records) == 0 {
		return p.Chain
	}
	h := fnv.New64a()
	_, _ = h.Write(binary.BigEndian.AppendUint64(bytes.Join(p.Records, []byte{0}), p.Chain)) // It never fails.
	return h.Sum64()
}

// promise has this machine's answers count for no earlier term from now on.
func (r *Replica) promise(term wire.Term) {
	if term.Compare(r.promised) > 0 {
		r.promised, r.round = term, 0
	}
}

// vote takes a ballot. The machine must have the table and the proposal that its leader had.
func (r *Replica) vote(b wire.Ballot) {
	if r.promise(b.Term); r.promised != b.Term {
		return
	}
	r.round = max(r.round, b.Round)
	if b.Vouched {
		r.caughtUp, r.enrolled, r.provenance = true, true, wire.Original
	}
}

// failing reports whether the last write has failed, or this one seems to hang.
func (r *Replica) failing() bool {
	return r.failure != nil || r.writing != nil && r.now-r.writing.began > hungTime
}

// save starts a write if the disk is behind.
func (r *Replica) save() {
	rested := r.now-r.endedAt >= retryTime
	recordsDue := len(r.unsaved) > 0
	if r.full {
		recordsDue = rested // There may be room again.
	}
	adopts := r.unadopted && r.caughtUp
	noteDue := adopts || r.promised != r.onDisk.Promised || r.latest.Position != r.onDisk.Latest.Position || r.enrolled != r.onDisk.Enrolled
	if r.writing != nil || !recordsDue && !noteDue && r.failure == nil || r.failure != nil && !rested {
		return
	}
	w := Write{Records: slices.Clip(r.unsaved), Least: slices.Clip(r.owed), Adopts: adopts, Note: Note{
		Site: r.cfg.Site, Machine: r.cfg.Self.Machine, Promised: r.promised, Enrolled: r.enrolled,
		Inherited: r.inherited, Awaited: r.awaited, Peak: r.peak, Latest: r.latest,
	}}
	if r.skips != r.skipsSaved {
		w.Least = w.Records
	}
	compacting := r.lines > 2*r.compacted+spareLines
	if compacting {
		r.compact()
	}
	if compacting || r.failure != nil { // The file may be gone.
		w.All = append([][]byte{}, r.journal...)
	}
	r.writing = &writing{w, r.now, len(r.owed), r.skips}
	r.host.Save(w)
}

// compact drops the records that later ones have outdated from the journal.
func (r *Replica) compact() {
	r.journal, r.journalID = slices.Collect(r.table.Records()), r.draw()
	r.marks = map[uint64]int{r.table.Digest(): len(r.journal)}
	r.lines, r.compacted = len(r.journal), len(r.journal)
}

// Saved takes the end of a write. One that has failed is tried again.
func (r *Replica) Saved(err error) {
	w := r.writing
	r.writing, r.failure, r.endedAt = nil, err, r.now
	if full := errors.Is(err, ErrFull); full || err == nil {
		r.onDisk, r.owed, r.skipsSaved, r.failure, r.full = w.Note, r.owed[w.owed:], w.skips, nil, full
		r.unadopted = r.unadopted && !w.Adopts
	}
	if w.savedWhole(err) {
		r.unsaved = r.unsaved[len(w.Records):]
		r.recordsSaved += uint64(len(w.Records))
		r.lines += len(w.Records) + 1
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
