package wire

import (
	"cmp"
	"slices"
)

// This file has the messages of ForTable links, by which a site keeps its table of names.

const (
	// MaxRecord bounds one record of the table, and the answer to a command.
	MaxRecord = 64 << 10
	// MaxTableCommand bounds a command.
	MaxTableCommand = 1 << 20
	// maxTableVoters bounds a list of voters or candidates.
	maxTableVoters = 32
	// maxTableCount leaves room to count on.
	maxTableCount = 1 << 62
)

// Epoch names one Raft group. A site starts the next when most of the last one's daemons have ended.
type Epoch struct {
	Number uint64 `cbor:"1,keyasint,omitzero" json:"number"`
	// Founder is the run that started it, which is odd. It is one less in a site that has not been founded.
	Founder uint64 `cbor:"2,keyasint,omitzero" json:"founder"`
}

// Founded reports whether an epoch descends from `kettle init`, or from a release that needed none. Only then does it keep names.
func (e Epoch) Founded() bool { return e.Founder%2 == 1 }

// Compare orders epochs, the earlier first. Those that are founded are later than all others.
func (e Epoch) Compare(other Epoch) int {
	return cmp.Or(cmp.Compare(e.Founder%2, other.Founder%2), cmp.Compare(e.Number, other.Number), cmp.Compare(e.Founder, other.Founder))
}

// Incarnation is one run of a machine's daemon.
type Incarnation struct {
	Addr Addr `cbor:"1,keyasint" json:"addr"`
	// Run is drawn at each start, and is the daemon's ID in Raft.
	Run uint64 `cbor:"2,keyasint" json:"run"`
	// Disk is drawn when a machine starts without a saved table. It tells a wiped disk, and not an old or a copied one.
	Disk uint64 `cbor:"3,keyasint" json:"disk"`
}

// Provenance says where a data folder has come from, as far as its daemon can tell.
type Provenance uint8

// The provenances, from the most trusted to the least.
const (
	// Original is a folder that a daemon has used before, and Unmarked one that seems to be new.
	Original Provenance = iota
	Unmarked
	// Copied is a copy of a folder whose daemon had stopped. It may be a backup.
	Copied
	// Cloned is a copy of a folder that was in use, and may still be.
	Cloned
)

// Position is a committed entry of an epoch's log, and the voters as of that entry. It is zero before the first epoch.
type Position struct {
	Epoch  Epoch         `cbor:"1,keyasint,omitzero" json:"epoch"`
	Index  uint64        `cbor:"2,keyasint,omitzero" json:"index"`
	Term   uint64        `cbor:"3,keyasint,omitzero" json:"term"`
	Voters []Incarnation `cbor:"4,keyasint,omitempty" json:"voters,omitempty"`
	// Outgoing are the former voters during a change, when a majority of each list must agree.
	Outgoing []Incarnation `cbor:"5,keyasint,omitempty" json:"outgoing,omitempty"`
	// Content is the same for two positions only if the log has gained no record between them. It is zero if that is unknown.
	Content uint64 `cbor:"6,keyasint,omitzero" json:"content,omitzero"`
}

// After reports whether a position is later than another.
func (p Position) After(other Position) bool {
	return cmp.Or(p.Epoch.Compare(other.Epoch), cmp.Compare(p.Index, other.Index)) > 0
}

// Standing is what a machine says of itself.
type Standing struct {
	Self Incarnation `cbor:"1,keyasint"`
	// Was is the address under which its disk voted, if that was another.
	Was  Addr   `cbor:"2,keyasint,omitzero"`
	Rack string `cbor:"3,keyasint,omitzero"`
	Spot bool   `cbor:"4,keyasint,omitzero"`
	// Retiring is set if it is stopping or drained, and Failing if it cannot save. Either way it should not vote.
	Retiring bool `cbor:"5,keyasint,omitzero"`
	Failing  bool `cbor:"6,keyasint,omitzero"`
	// Position is the latest that it knows of. Withheld is set if its table lacks entries before that, since they are not
	// known to be durable. Saved is the last index of that epoch on its disk.
	Position Position `cbor:"7,keyasint,omitzero"`
	Withheld bool     `cbor:"8,keyasint,omitzero"`
	Saved    uint64   `cbor:"9,keyasint,omitzero"`
	// Promised is the epoch before which this run takes part in none. Floor is the highest number that its disk has promised.
	Promised Epoch  `cbor:"10,keyasint,omitzero"`
	Floor    uint64 `cbor:"11,keyasint,omitzero"`
	// Leader and Term are set by a voter that has a leader.
	Leader Addr   `cbor:"12,keyasint,omitzero"`
	Term   uint64 `cbor:"13,keyasint,omitzero"`
	// Provenance is that of its data folder, until it has caught up as a voter.
	Provenance Provenance `cbor:"14,keyasint,omitzero"`
	// Led is set if its daemon has known a leader since it started.
	Led bool `cbor:"15,keyasint,omitzero"`
	// Stayed is set if its disk has known a leader, and its machine has said no goodbye since.
	Stayed bool `cbor:"16,keyasint,omitzero"`
	// Inherited is set if its table is from a release that had no epochs, until it knows a founded one.
	Inherited bool `cbor:"17,keyasint,omitzero"`
	// Full is set if its disk has room only in the table's reserve.
	Full bool `cbor:"30,keyasint,omitzero"`
	// Restored is set while Position is still the one that it has found in a copied data folder.
	Restored bool `cbor:"31,keyasint,omitzero"`
}

// TablePing gives the sender's standing.
type TablePing struct {
	Standing Standing `cbor:"1,keyasint"`
	// Ask asks for one in return.
	Ask bool `cbor:"2,keyasint,omitzero"`
	// Unfollowed is set if the sender has no TableFollow of the receiver's.
	Unfollowed bool `cbor:"3,keyasint,omitzero"`
	// Promise is an epoch that the coordinator is about to start.
	Promise Epoch `cbor:"4,keyasint,omitzero"`
	// Nominates is set if Candidates are the coordinator's best members to be voters, even if there are none.
	Nominates  bool   `cbor:"5,keyasint,omitzero"`
	Candidates []Addr `cbor:"6,keyasint,omitempty"`
}

// TableRaft carries a message of etcd's Raft library, in that library's encoding.
type TableRaft struct {
	Epoch   Epoch  `cbor:"1,keyasint"`
	Message []byte `cbor:"2,keyasint"`
}

// Cursor says how much of one machine's table another has been sent.
type Cursor struct {
	// Journal names a list of records that only grows, and Offset is a place in it.
	Journal uint64 `cbor:"1,keyasint,omitzero"`
	Offset  uint64 `cbor:"2,keyasint,omitzero"`
	// Version is set at the end of the list. It changes with anything that TableRows would say.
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
}

// TableRows answers the TableFollow with the same Serial.
type TableRows struct {
	Serial  uint64   `cbor:"1,keyasint"`
	Records [][]byte `cbor:"2,keyasint,omitempty"`
	Cursor  Cursor   `cbor:"3,keyasint"`
	// Position is set with Cursor.Version, when the receiver has every record up to it.
	Position Position `cbor:"4,keyasint,omitzero"`
	Leader   Addr     `cbor:"5,keyasint,omitzero"`
	// Trouble tells the operator why there is no leader.
	Trouble string `cbor:"6,keyasint,omitzero"`
}

// TableRequest asks the leader to decide a command, or with none only to say how far the table has got. The coordinator
// passes it on. It is repeated until a TableAnswer comes.
type TableRequest struct {
	From    Incarnation `cbor:"1,keyasint"`
	ID      uint64      `cbor:"2,keyasint"`
	Subject string      `cbor:"3,keyasint,omitzero"`
	Command []byte      `cbor:"4,keyasint,omitempty"`
	// GiveUp is the operator's word that the machines which do not answer are lost.
	GiveUp bool `cbor:"5,keyasint,omitzero"`
	// Init is the operator's word that the site is new.
	Init bool `cbor:"6,keyasint,omitzero"`
	// Epoch is the asker's. The leader of an earlier one must not answer.
	Epoch Epoch `cbor:"7,keyasint,omitzero"`
}

// TableAnswer answers a TableRequest. It holds once the asker's table has reached the entry with Epoch and Index.
type TableAnswer struct {
	To     Incarnation `cbor:"1,keyasint"`
	ID     uint64      `cbor:"2,keyasint"`
	Epoch  Epoch       `cbor:"3,keyasint"`
	Index  uint64      `cbor:"4,keyasint"`
	Answer []byte      `cbor:"5,keyasint,omitempty"`
}

func (TablePing) limit() int    { return SmallMessage }
func (TableFollow) limit() int  { return SmallMessage }
func (TableRows) limit() int    { return 2 << 20 }
func (TableRequest) limit() int { return MaxTableCommand + SmallMessage }
func (TableAnswer) limit() int  { return MaxRecord + SmallMessage }

// The two highest IDs are reserved by the Raft library.
func (i Incarnation) valid() bool { return validAddr(i.Addr) && i.Run != 0 && i.Run < maxTableCount }

func validVoters(voters []Incarnation) bool {
	for i, v := range voters {
		if i >= maxTableVoters || !v.valid() || slices.ContainsFunc(voters[:i], func(o Incarnation) bool { return o.Run == v.Run }) {
			return false
		}
	}
	return true
}

// Valid reports whether a position is zero, or one from which a Raft group can start.
func (p Position) Valid() bool {
	if p.Epoch == (Epoch{}) {
		return p.Index == 0 && len(p.Voters)+len(p.Outgoing) == 0
	}
	return max(p.Epoch.Number, p.Index, p.Term) < maxTableCount && min(p.Epoch.Number, p.Index, p.Term) > 0 &&
		len(p.Voters) > 0 && validVoters(p.Voters) && validVoters(p.Outgoing)
}

func unsetOrValid(a Addr) bool { return a == Addr{} || validAddr(a) }

func (s Standing) valid() bool {
	return s.Self.valid() && short(s.Rack) && s.Position.Valid() && unsetOrValid(s.Leader) &&
		max(s.Floor, s.Promised.Number) < maxTableCount
}

func (p *TablePing) valid() bool {
	return p.Standing.valid() && p.Promise.Number < maxTableCount && upTo(maxTableVoters, p.Candidates, validAddr)
}

func (f *TableFollow) valid() bool { return f.Standing.valid() }

func (r *TableRows) valid() bool {
	return r.Position.Valid() && unsetOrValid(r.Leader) && short(r.Trouble) &&
		all(r.Records, func(record []byte) bool { return len(record) <= MaxRecord })
}

func (r *TableRequest) valid() bool {
	return r.From.valid() && short(r.Subject) && len(r.Command) <= MaxTableCommand
}

func (a *TableAnswer) valid() bool { return a.To.valid() && len(a.Answer) <= MaxRecord }
