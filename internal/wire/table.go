package wire

import "cmp"

// This file has the messages of ForTable links, by which a site keeps its table of names. See docs/reference/voters.md.

const (
	// MaxRecord bounds one record of the table, and the answer to a command.
	MaxRecord = 64 << 10
	// MaxTableCommand bounds a command.
	MaxTableCommand = 1 << 20
	// MaxVoters bounds a register.
	MaxVoters = 63
	// maxTableCount leaves room to count on.
	maxTableCount = 1 << 62
)

// Term is one leader's time in office.
type Term struct {
	Number uint64 `cbor:"1,keyasint,omitzero" json:"number"`
	// Draw is random, so that no two leaders have the same term.
	Draw uint64 `cbor:"2,keyasint,omitzero" json:"draw"`
}

// Compare orders terms, the earlier first.
func (t Term) Compare(other Term) int {
	return cmp.Or(cmp.Compare(t.Number, other.Number), cmp.Compare(t.Draw, other.Draw))
}

// Position orders the proposals of a site. It is zero on a machine that knows of no founding.
type Position struct {
	// Founding rises with each `kettle init` and `kettle recover`.
	Founding uint64 `cbor:"1,keyasint,omitzero" json:"founding"`
	Term     Term   `cbor:"2,keyasint,omitzero" json:"term"`
	Index    uint64 `cbor:"3,keyasint,omitzero" json:"index"`
	// Pending is set until the leader has confirmed the proposal.
	Pending bool `cbor:"4,keyasint,omitzero" json:"pending,omitzero"`
}

// After reports whether a position is later than another.
func (p Position) After(other Position) bool {
	order := cmp.Or(cmp.Compare(p.Founding, other.Founding), p.Term.Compare(other.Term), cmp.Compare(p.Index, other.Index))
	return order > 0 || order == 0 && other.Pending && !p.Pending
}

// Voter is a machine's place on a register.
type Voter struct {
	Machine MachineID `cbor:"1,keyasint" json:"machine"`
	Addr    Addr      `cbor:"2,keyasint" json:"addr"`
	Rack    string    `cbor:"3,keyasint,omitzero" json:"rack,omitzero"`
	Spot    bool      `cbor:"4,keyasint,omitzero" json:"spot,omitzero"`
}

// Register lists the voters of a site.
type Register struct {
	// ID is drawn for each new list.
	ID uint64 `cbor:"1,keyasint,omitzero" json:"id"`
	// Voters are left out of a message if the receiver has the list with that ID.
	Voters []Voter `cbor:"2,keyasint,omitempty" json:"voters,omitempty"`
}

// Proposal is one change of the table or of the register. A machine that has a proposal has every record that was confirmed before it.
type Proposal struct {
	Position Position `cbor:"1,keyasint" json:"position"`
	Register Register `cbor:"2,keyasint" json:"register"`
	// Former is the register that a pending proposal replaces, if any. Records are those that it adds to the table.
	Former  []Voter  `cbor:"3,keyasint,omitempty" json:"former,omitempty"`
	Records [][]byte `cbor:"4,keyasint,omitempty" json:"records,omitempty"`
	// Chain is a hash of the confirmed records, which tells a full disk whether it has missed any.
	Chain uint64 `cbor:"5,keyasint,omitzero" json:"chain"`
}

// Provenance says where a machine's data folder has come from.
type Provenance uint8

// The provenances of a folder.
const (
	// Original is that of a folder which is not known to be a copy.
	Original Provenance = iota
	// Copied is that of a copy that was made while the daemon was stopped, and Cloned that of any other.
	Copied
	Cloned
)

// Standing is what a machine says of itself.
type Standing struct {
	Self Voter `cbor:"1,keyasint"`
	// Run is drawn at each start of the daemon.
	Run     uint64 `cbor:"2,keyasint"`
	Drained bool   `cbor:"3,keyasint,omitzero"`
	// Failing is set if its disk cannot save, and Full if the disk has room only in the table's reserve.
	Failing bool `cbor:"4,keyasint,omitzero"`
	Full    bool `cbor:"5,keyasint,omitzero"`
	// Position and Register are those of its latest proposal. Accepted is set if that proposal is pending, and is on its disk.
	Position Position `cbor:"6,keyasint,omitzero"`
	Register uint64   `cbor:"7,keyasint,omitzero"`
	Accepted bool     `cbor:"8,keyasint,omitzero"`
	// Promised is the latest term that it knows of, and Round the latest round of that term. PromiseSaved is set if its disk has the term.
	Promised     Term   `cbor:"9,keyasint,omitzero"`
	Round        uint64 `cbor:"10,keyasint,omitzero"`
	PromiseSaved bool   `cbor:"11,keyasint,omitzero"`
	// CaughtUp is set once a leader has vouched for this run, and Enrolled once the disk has saved that for any run. A disk that is not
	// enrolled counts as empty.
	CaughtUp bool `cbor:"12,keyasint,omitzero"`
	Enrolled bool `cbor:"13,keyasint,omitzero"`
	// Inherited is set if an earlier release kept names or orders on its disk, until it knows of a founding.
	Inherited bool `cbor:"14,keyasint,omitzero"`
	// Provenance is Original once it is caught up.
	Provenance Provenance `cbor:"15,keyasint,omitzero"`
}

// TableCall asks a member to follow its coordinator.
type TableCall struct{}

// Cursor says how much of one machine's table another has been sent.
type Cursor struct {
	// Journal names a list of records that only grows, and Offset is a place in it.
	Journal uint64 `cbor:"1,keyasint,omitzero"`
	Offset  uint64 `cbor:"2,keyasint,omitzero"`
	// Version is set at the end of the list. It changes with anything that TableRows would say to every follower.
	Version uint64 `cbor:"3,keyasint,omitzero"`
}

// TableFollow asks for the next TableRows, which is sent as soon as there is news. It replaces the sender's last one.
type TableFollow struct {
	Serial   uint64   `cbor:"1,keyasint"`
	Standing Standing `cbor:"2,keyasint"`
	// Digest is that of the sender's table.
	Digest uint64 `cbor:"3,keyasint,omitzero"`
	Cursor Cursor `cbor:"4,keyasint,omitzero"`
	// Once asks for an answer at once, and replaces nothing.
	Once bool `cbor:"5,keyasint,omitzero"`
	// Awaited comes with Standing.Inherited. It has the machines on which the earlier release may have confirmed a change. One whose ID
	// is not known has only its address.
	Awaited []Voter `cbor:"6,keyasint,omitempty"`
	// Peak comes with Awaited. It is the most lasting machines that the old site had at once, 1 if Awaited is known to be complete, and
	// zero if the disk does not say.
	Peak int `cbor:"7,keyasint,omitzero"`
}

// Ballot is what a leader asks of a voter, or of a machine that it wants as one.
type Ballot struct {
	// Term is to be promised, and Round to be repeated in the machine's standing.
	Term  Term   `cbor:"1,keyasint"`
	Round uint64 `cbor:"2,keyasint"`
	// Vouched says that the machine's run is caught up once it has taken this message.
	Vouched bool `cbor:"3,keyasint,omitzero"`
}

// TableRows answers the TableFollow with the same Serial.
type TableRows struct {
	Serial  uint64   `cbor:"1,keyasint"`
	Records [][]byte `cbor:"2,keyasint,omitempty"`
	Cursor  Cursor   `cbor:"3,keyasint"`
	// Proposal and Ballot come only with Cursor.Version, when the receiver has the sender's whole table.
	Proposal *Proposal `cbor:"4,keyasint,omitempty"`
	Ballot   *Ballot   `cbor:"5,keyasint,omitempty"`
	// Leads is set if the sender can answer reads. Trouble tells the operator why it cannot do that, or cannot confirm a change.
	// It may list every voter of two registers.
	Leads   bool   `cbor:"6,keyasint,omitzero"`
	Trouble string `cbor:"7,keyasint,omitzero"`
	// Reseating is set while the register is changing, or may be about to.
	Reseating bool `cbor:"8,keyasint,omitzero"`
}

// TableRequest asks the leader to decide a command, or with none only to say how far the table has got. It is repeated until
// a TableAnswer comes.
type TableRequest struct {
	ID      uint64 `cbor:"1,keyasint"`
	Subject string `cbor:"2,keyasint,omitzero"`
	Command []byte `cbor:"3,keyasint,omitempty"`
	// GiveUp asks that the voters which do not answer leave the register now, if the rest have a quorum for that.
	GiveUp bool `cbor:"4,keyasint,omitzero"`
	// Founding is the time of a `kettle init`, or with Lost of a `kettle recover`, in milliseconds.
	Founding uint64 `cbor:"5,keyasint,omitzero"`
	// Lost has the addresses of disks that will never return. Port 0 stands for any.
	Lost []Addr `cbor:"6,keyasint,omitempty"`
}

// TableAnswer answers a TableRequest. It holds once the asker has reached Position.
type TableAnswer struct {
	ID       uint64   `cbor:"1,keyasint"`
	Position Position `cbor:"2,keyasint,omitzero"`
	// Answer is the verdict on a command, or the reason why a recovery is refused.
	Answer []byte `cbor:"3,keyasint,omitempty"`
}

func (TableFollow) limit() int  { return 1 << 20 }
func (TableRows) limit() int    { return 4 << 20 }
func (TableRequest) limit() int { return MaxTableCommand + SmallMessage }
func (TableAnswer) limit() int  { return MaxRecord + SmallMessage }

func unsetOrValid(a Addr) bool { return a == Addr{} || validAddr(a) }

func (v Voter) valid() bool { return validAddr(v.Addr) && short(v.Rack) }

func (p Position) valid() bool { return max(p.Founding, p.Term.Number, p.Index) < maxTableCount }

func validRecords(records [][]byte) bool {
	return all(records, func(record []byte) bool { return len(record) <= MaxRecord })
}

func (p *Proposal) valid() bool {
	return p.Position.valid() && validRecords(p.Records) &&
		upTo(MaxVoters, p.Register.Voters, Voter.valid) && upTo(MaxVoters, p.Former, Voter.valid)
}

func (f *TableFollow) valid() bool {
	s := f.Standing
	return s.Self.valid() && s.Position.valid() && s.Promised.Number < maxTableCount && all(f.Awaited, Voter.valid)
}

func (r *TableRows) valid() bool {
	return len(r.Trouble) <= maxString && validRecords(r.Records) &&
		(r.Proposal == nil || r.Proposal.valid()) && (r.Ballot == nil || r.Ballot.Term.Number < maxTableCount)
}

func (r *TableRequest) valid() bool {
	return short(r.Subject) && len(r.Command) <= MaxTableCommand && r.Founding < maxTableCount
}

func (a *TableAnswer) valid() bool { return len(a.Answer) <= MaxRecord }
