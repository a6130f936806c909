package names

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestAReservationLastsWhileItIsRenewed(t *testing.T) {
	var rs reservations
	now, keys := time.Unix(0, 0), []source.Key{{Kind: source.SHA256, Size: 1}}
	expect := func(count int, when string) {
		t.Helper()
		others := rs.enter(now, wire.RoomQuery{Ticket: 2, Keys: keys})
		if len(others) != count || count > 0 && others[0] == keys[0] {
			t.Errorf("%s, the other reservations have %v", when, others)
		}
	}
	rs.enter(now, wire.RoomQuery{Ticket: 1, Keys: keys})
	for range 3 {
		now = now.Add(reservationLife)
		expect(1, "while it is renewed")
		rs.enter(now, wire.RoomQuery{Ticket: 1})
	}
	now = now.Add(reservationLife + 1)
	expect(0, "after its publisher has fallen silent")
	rs.enter(now, wire.RoomQuery{Ticket: 1, Keys: keys})
	rs.enter(now, wire.RoomQuery{Ticket: 1, Ended: true})
	rs.enter(now, wire.RoomQuery{Ticket: 1})
	expect(0, "after its end, and a late renewal")
}
