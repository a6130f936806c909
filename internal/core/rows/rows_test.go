package rows

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func all(wire.Addr) bool  { return true }
func none(wire.Addr) bool { return false }

func TestRelaysTakeEqualTurnsInARowOfAnySize(t *testing.T) {
	for size := 1; size <= Width; size++ {
		row, turns := make([]wire.Addr, Width), map[wire.Addr]int{}
		for i, column := range rand.New(rand.NewPCG(uint64(size), 0)).Perm(Width)[:size] {
			row[column] = wiretest.Addr(i)
		}
		for turn := range 3 * Width {
			turns[Relay(row, turn)]++
		}
		for addr, count := range turns {
			if !slices.Contains(row, addr) || !addr.IsValid() || count < 3*Width/size || count > 3*Width/size+1 {
				t.Errorf("in a row of %d, %v relays %d of %d pieces", size, addr, count, 3*Width)
			}
		}
	}
}

func TestMachinesThatSeeDifferentRowsNeverWaitForEachOther(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	view := func(self int) wire.Seat {
		row := make([]wire.Addr, Width)
		for column := range row {
			if column == self || random.IntN(3) == 0 {
				row[column] = wiretest.Addr(column)
			}
		}
		return wire.Seat{Row: row}
	}
	for turn := range 1000 {
		for self := range Width {
			for _, relay := range Route(view(self), wiretest.Addr(self), turn, true, none) {
				if owner := turn % Width; relay != wiretest.Addr(owner) || self == owner {
					t.Fatalf("for a peer, column %d asks %v for a piece of column %d", self, relay, owner)
				}
			}
		}
	}
}

func TestRowsFormATreeThatEntersEachRackOnce(t *testing.T) {
	const machines, racks = 500, 5
	var s Seating
	rackOf := map[wire.Addr]int{}
	seat := func(i int) *wire.Seat {
		rackOf[wiretest.Addr(i)] = i % racks
		return s.Seat(time.Time{}, wiretest.Addr(i), string(rune('a'+i%racks)), &wire.TakeSeat{Crowd: 1}, all)
	}
	for i := range machines {
		seat(i)
	}
	fed, entries, roots := map[wire.Addr]int{}, map[int]int{}, 0
	for i := range machines {
		switch got := seat(i); {
		case got.Row[0] != wiretest.Addr(i):
		case got.Parent == nil:
			roots++
		default:
			if fed[got.Parent[0]]++; fed[got.Parent[0]] > children+1 {
				t.Errorf("the row of %v feeds too many", got.Parent[0])
			}
			if rackOf[got.Parent[0]] != i%racks {
				entries[i%racks]++
			}
		}
	}
	for rack, count := range entries {
		if count != 1 || roots != 1 {
			t.Errorf("%d rows of rack %d are fed from outside, and %d rows by the holders", count, rack, roots)
		}
	}
}

func TestASeatIsFreedAndAColumnOutlastsItsCoordinator(t *testing.T) {
	var s Seating
	now, a, b := time.Unix(1, 0), wiretest.Addr(1), wiretest.Addr(2)
	if got := s.Seat(now, a, "", &wire.TakeSeat{Crowd: 1, Column: 7}, all); got.Row[6] != a {
		t.Errorf("a machine that had column 7 got %v", got.Row)
	}
	if got := s.Seat(now, b, "", &wire.TakeSeat{Crowd: 1}, none); got.Row[0] != b || slices.Contains(got.Row, a) {
		t.Errorf("beside a silent machine, another got %v", got.Row)
	}
	if got := s.Seat(now.Add(2*SeatLife), b, "", &wire.TakeSeat{Crowd: 2}, all); got.Row[0] != b || len(s.crowds) != 1 || s.seats != 1 {
		t.Errorf("%d crowds and %d seats are left", len(s.crowds), s.seats)
	}
}
