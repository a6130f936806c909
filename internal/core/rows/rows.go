// Package rows arranges the machines that stream one release, so that they feed each other and each sends about one copy.
//
// The coordinator seats them in rows of up to [Width], and each row is in one rack. Every piece has one relay in each row, and the
// relays take turns. The relay gets the piece from its relay in the parent row, or in the first row from a holder, and the rest of the row
// get it from the relay. So the holders send one copy in all, and a piece enters a rack once.
//
// The pieces of a machine's own column are its stripe. The machine keeps its stripe after its readers have passed, for those who start later.
//
// Nothing here is needed for a right answer: a reader checks every piece, and asks a holder for what no relay gives it.
package rows

import (
	"encoding/binary"
	"slices"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Width is how many machines a row has at most. Each keeps so small a part of the release.
const Width = wire.CrowdWidth

// Turn returns a piece's place in the rotation of relays. Files begin at different places, so that short ones are spread too.
func Turn(key source.Key, piece int) int { return int(binary.BigEndian.Uint16(key.Digest[:])) + piece }

// Relay returns the machine of a row that relays the pieces of a turn, or the zero address if the row is empty. The row has an address
// for each column, which is zero for a free seat. The turns of free seats go round the others.
func Relay(row []wire.Addr, turn int) wire.Addr {
	if len(row) != Width {
		return wire.Addr{}
	}
	column := turn % Width
	if row[column].IsValid() {
		return row[column]
	}
	var buffer [Width]wire.Addr
	present, freeBefore := buffer[:0], 0
	for i, addr := range row {
		if addr.IsValid() {
			present = append(present, addr)
		} else if i < column {
			freeBefore++
		}
	}
	if len(present) == 0 {
		return wire.Addr{}
	}
	return present[(turn/Width*(Width-len(present))+freeBefore)%len(present)]
}

// Route returns the relays that a machine asks for the pieces of a turn, one after the other, before it asks a holder. Shunned machines
// count as absent. Each row has a second relay, or one refusal would send the whole row to the holders.
//
// Two machines must never wait for each other, although they may see different rows. So a machine that fetches for a peer asks in its
// own row only the machine whose stripe has the piece. That machine always goes to the parent row.
func Route(seat wire.Seat, self wire.Addr, turn int, forPeers bool, shunned func(wire.Addr) bool) (route []wire.Addr) {
	for _, mate := range relays(seat.Row, turn, shunned) {
		if mate == self || forPeers && mate != seat.Row[turn%Width] {
			break
		}
		route = append(route, mate)
	}
	return append(route, relays(seat.Parent, turn, shunned)...)
}

// relays returns the first and the second relay of a row, as far as it has any.
func relays(row []wire.Addr, turn int, shunned func(wire.Addr) bool) (chosen []wire.Addr) {
	var left [Width]wire.Addr
	for i, addr := range row {
		if addr.IsValid() && !shunned(addr) {
			left[i] = addr
		}
	}
	for range 2 {
		if relay := Relay(left[:], turn); relay.IsValid() {
			chosen, left[slices.Index(left[:], relay)] = append(chosen, relay), wire.Addr{}
		}
	}
	return chosen
}
