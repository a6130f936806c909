package core

import (
	"maps"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// lentSavePause is the least time between two saves of what was lent, and so what a kill can forget of it.
const lentSavePause = 250 * time.Millisecond

// lentRecord is the pieces of one file that this node has taken from the origin for other sites, or seen leased in the budget.
// It is saved, and a new coordinator is told of it, because they still count toward what the file has cost the site.
type lentRecord struct {
	pieces *bitset.BitSet
	last   time.Time
}

// Loan is a lentRecord as it is saved. Its time is the host's.
type Loan struct {
	wire.LentPieces
	Last time.Time
}

func (n *Node) restoreLent(loans []Loan) {
	for _, l := range loans[:min(len(loans), wire.MaxLent)] {
		if l.Key.Valid() {
			// A clock that has gone back must not keep it for longer.
			n.lentRecords[l.Key] = &lentRecord{l.Pieces.Unpack(l.Key.Layout().Pieces()), n.now.Add(min(0, l.Last.Sub(n.now)))}
		}
	}
}

func (n *Node) saveLent() {
	if !n.lentUnsaved || n.now.Sub(n.lentSaved) < lentSavePause {
		return
	}
	var loans []Loan
	for _, pieces := range n.listLent() {
		loans = append(loans, Loan{pieces, n.clock.host(n.lentRecords[pieces.Key].last)})
	}
	n.host.KeepLoans(loans)
	n.lentUnsaved, n.lentSaved = false, n.now
}

// noteLent remembers a piece that came from the origin for another site.
func (n *Node) noteLent(key source.Key, piece int) {
	r := n.lentRecords[key]
	if r == nil {
		n.forgetLent()
		if len(n.lentRecords) == wire.MaxLent {
			return
		}
		r = &lentRecord{pieces: bitset.New(uint(key.Layout().Pieces()))}
		n.lentRecords[key] = r
	}
	r.pieces.Set(uint(piece))
	r.last = n.now
	n.lentUnsaved = true
}

// keepLoans follows an update of the budget, so that a loan outlasts its fetcher's disk.
func (n *Node) keepLoans(loans []wire.LentPieces) {
	for _, l := range loans {
		for piece := range l.Pieces.Unpack(l.Key.Layout().Pieces()).EachSet() {
			n.noteLent(l.Key, int(piece))
		}
	}
}

func (n *Node) forgetLent() {
	maps.DeleteFunc(n.lentRecords, func(_ source.Key, r *lentRecord) bool { return n.now.Sub(r.last) > wire.LentLife })
}

// listLent returns the lent pieces for a session's first report.
func (n *Node) listLent() []wire.LentPieces {
	n.forgetLent()
	var list []wire.LentPieces
	for _, key := range slices.SortedFunc(maps.Keys(n.lentRecords), source.Key.Compare) {
		list = append(list, wire.LentPieces{Key: key, Pieces: wire.Pack(n.lentRecords[key].pieces)})
	}
	return list
}
