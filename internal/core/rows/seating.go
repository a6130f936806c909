package rows

import (
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// SeatLife is how long a seat stays taken after its machine last asked for it.
	SeatLife = 30 * time.Second
	// children is how many rows one row usually feeds. Each adds a Width-th of a copy to what its machines send.
	children = 2
	// maxSeats bounds the seats of all crowds together. Further machines read from the holders.
	maxSeats = 1 << 16
)

// Seating is the coordinator's record of the site's crowds. The zero value is ready to use. A new coordinator starts with none, and
// the machines keep their columns as they ask again.
type Seating struct {
	crowds map[uint64]*crowd
	seats  int
	swept  time.Time
}

// crowd is the machines that stream one release.
type crowd struct {
	// rows only grows, and a row's parent comes before it. So no request for a piece goes round in a circle.
	rows  []*row
	seats map[wire.Addr]*seat
}

type row struct {
	rack     string
	machines [Width]wire.Addr
	taken    int
	parent   *row // nil for a row that reads from the holders
	children int
}

type seat struct {
	row    *row
	column int
	asked  time.Time
}

// Seat gives a machine a seat, or renews the one that it has. Usable reports whether a member is worth asking for a piece now.
func (s *Seating) Seat(now time.Time, machine wire.Addr, rack string, m *wire.TakeSeat, usable func(wire.Addr) bool) *wire.Seat {
	if now.Sub(s.swept) > SeatLife/8 {
		s.sweep(now)
	}
	c := s.crowds[m.Crowd]
	if c == nil || c.seats[machine] == nil {
		if s.seats == maxSeats {
			return &wire.Seat{}
		}
		if s.crowds == nil {
			s.crowds = map[uint64]*crowd{}
		}
		if c == nil {
			c = &crowd{seats: map[wire.Addr]*seat{}}
			s.crowds[m.Crowd] = c
		}
		c.add(machine, rack, m.Column-1)
		s.seats++
	}
	own := c.seats[machine]
	own.asked = now
	answer := &wire.Seat{Row: own.row.usable(func(a wire.Addr) bool { return a == machine || usable(a) })}
	for above := own.row.parent; above != nil && answer.Parent == nil; above = above.parent {
		answer.Parent = above.usable(usable)
	}
	return answer
}

// usable returns the row's machines by column, or nil if none is usable.
func (r *row) usable(usable func(wire.Addr) bool) []wire.Addr {
	machines := r.machines
	for i, addr := range machines {
		if addr.IsValid() && !usable(addr) {
			machines[i] = wire.Addr{}
		}
	}
	if !slices.ContainsFunc(machines[:], wire.Addr.IsValid) {
		return nil
	}
	return machines[:]
}

// add seats a machine in the first row of its rack that has room. A machine that has had a column, and so has that stripe, keeps it.
func (c *crowd) add(machine wire.Addr, rack string, column int) {
	i := slices.IndexFunc(c.rows, func(r *row) bool {
		return r.rack == rack && r.taken < Width && (column < 0 || !r.machines[column].IsValid())
	})
	if i < 0 {
		i = len(c.rows)
		c.rows = append(c.rows, &row{rack: rack, parent: c.adopter(rack)})
	}
	r := c.rows[i]
	if column < 0 {
		column = slices.Index(r.machines[:], wire.Addr{})
	}
	r.machines[column] = machine
	r.taken++
	c.seats[machine] = &seat{row: r, column: column}
}

// adopter returns the parent of a new row. That is the first row of its rack that can feed another, or else the rack's last row, since
// uplinks are scarcer than ports. The first row of a rack gets the first row anywhere that can feed another.
func (c *crowd) adopter(rack string) (parent *row) {
	hasRoom := func(r *row) bool { return r.children < children }
	own := slices.DeleteFunc(slices.Clone(c.rows), func(r *row) bool { return r.rack != rack })
	if i := slices.IndexFunc(own, hasRoom); i >= 0 {
		parent = own[i]
	} else if len(own) > 0 {
		parent = own[len(own)-1]
	} else if i := slices.IndexFunc(c.rows, hasRoom); i >= 0 {
		parent = c.rows[i]
	}
	if parent != nil {
		parent.children++
	}
	return parent
}

// sweep frees the seats that have not been renewed.
func (s *Seating) sweep(now time.Time) {
	s.swept = now
	maps.DeleteFunc(s.crowds, func(_ uint64, c *crowd) bool {
		for machine, seat := range c.seats {
			if now.Sub(seat.asked) > SeatLife {
				seat.row.machines[seat.column] = wire.Addr{}
				seat.row.taken--
				s.seats--
				delete(c.seats, machine)
			}
		}
		return len(c.seats) == 0
	})
}
