package machines_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/machines"
	"github.com/kettle-swarm/kettle/internal/wire"
)

var now = time.Unix(1e9, 0)

func addr(i int) wire.Addr {
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte{0: 0xfd, 13: byte(i >> 16), 14: byte(i >> 8), 15: byte(i)}), 7400)
}

func machine(id, at int, keeps uint64) wire.MachineRecord {
	return wire.MachineRecord{ID: wire.MachineID(id), Addr: addr(at), Keeps: keeps}
}

func depart(d *machines.Directory, at int) (listed bool) {
	m, _ := d.At(addr(at))
	return d.Depart(now, m, m.Keeps != 0)
}

func TestWhoIsStillMissedAfterAnArrival(t *testing.T) {
	moved, wiped := machines.Origin{MovedFrom: addr(1), NewHere: true}, machines.Origin{NewHere: true}
	for name, c := range map[string]struct {
		oldID   int
		arrives wire.MachineRecord
		from    machines.Origin
		missed  bool
	}{
		"it returns":                          {1, machine(1, 1, 7), machines.Origin{}, false},
		"it returns without its roster":       {1, machine(1, 1, 7), wiped, false},
		"it moves":                            {1, machine(1, 2, 7), moved, false},
		"an old backup of it starts":          {1, machine(1, 2, 6), moved, true},
		"another machine was at its address":  {1, machine(2, 2, 7), moved, true},
		"a clone of its image starts":         {1, machine(1, 2, 7), machines.Origin{MovedFrom: addr(9), NewHere: true}, true},
		"a clone takes its address":           {1, machine(1, 1, 0), machines.Origin{MovedFrom: addr(9), NewHere: true}, true},
		"another machine takes its address":   {1, machine(2, 1, 0), machines.Origin{}, true},
		"with no known ID, it returns":        {0, machine(1, 1, 7), machines.Origin{}, false},
		"with no known ID, it moves":          {0, machine(1, 2, 7), moved, false},
		"with no known ID, it is wiped there": {0, machine(1, 1, 0), wiped, true},
	} {
		for _, early := range []bool{false, true} { // It may still be in the roster.
			var d machines.Directory
			d.Update(machine(c.oldID, 1, 7))
			if !early {
				depart(&d, 1)
			}
			d.Arrive(c.arrives, c.from)
			if early && c.arrives.Addr != addr(1) {
				depart(&d, 1)
			}
			if d.AnyLeft() != c.missed {
				t.Errorf("when %s (early: %t), those that have left are %+v", name, early, d.Left())
			}
		}
	}
}

func TestSpotMachinesLeaveRoomForThoseThatAreMissed(t *testing.T) {
	var d machines.Directory
	for i := range 2 * machines.MaxTransient {
		d.Update(wire.MachineRecord{ID: 1, Addr: addr(1 + i), Spot: true})
		if !depart(&d, 1+i) {
			t.Fatal("a spot machine with no files has overflowed the directory")
		}
	}
	d.Update(machine(2, 0, 7))
	if listed, left := depart(&d, 0), d.Left(); !listed || !left[0].Sole || len(left) != machines.MaxTransient+1 {
		t.Errorf("%d machines are listed, and the first is %+v", len(left), left[0])
	}
}

func TestACopyFollowsAnyChanges(t *testing.T) {
	const seed = 1
	random := rand.New(rand.NewPCG(seed, 0))
	var d, copied machines.Directory
	var cursor machines.Cursor
	for step := range 100_000 {
		m := machine(random.IntN(4), random.IntN(8), random.Uint64N(3))
		switch _, listed := d.At(m.Addr); random.IntN(20) {
		case 0:
			d.GiveUp()
		case 1, 2, 3, 4, 5, 6:
			if listed {
				depart(&d, int(m.Addr.Addr().As16()[15]))
			}
		default:
			d.Arrive(m, machines.Origin{MovedFrom: addr(random.IntN(8)), NewHere: random.IntN(2) == 0})
		}
		if behind := step/10_000%2 == 1; behind || random.IntN(5) > 0 {
			continue
		}
		copied.Apply(d.Changes(&cursor))
		if fresh := machines.New(d.Records()); copied.Digest() != d.Digest() || fresh.Digest() != d.Digest() || !slices.Equal(copied.Left(), d.Left()) {
			t.Fatalf("seed %d, step %d: the copy has %+v, and the original %+v", seed, step, copied.Records(), d.Records())
		}
	}
}

func TestOnlyDescriptionsCanWait(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*machines.Directory)
		waits  bool
	}{
		"a newcomer":  {func(d *machines.Directory) { d.Update(machine(2, 2, 0)) }, true},
		"an addition": {func(d *machines.Directory) { d.Update(machine(1, 1, 7)) }, false},
		"a drain":     {func(d *machines.Directory) { d.Update(wire.MachineRecord{ID: 1, Addr: addr(1), Drained: true}) }, false},
		"a departure": {func(d *machines.Directory) { depart(d, 1) }, false},
	} {
		d := machines.New([]wire.MachineRecord{machine(1, 1, 0)})
		cursor := d.CursorOf(d.Digest())
		if c.change(&d); d.CanWait(cursor) != c.waits {
			t.Errorf("that %s can wait is %t", name, !c.waits)
		}
	}
}

func largeSite(size int, labels wire.Labels) (d machines.Directory) {
	for i := range size {
		m := machine(1<<62+i, i, 1<<63+uint64(i))
		m.Description, m.Rack = wire.Description{Name: fmt.Sprint("gpu-", i), Build: "0.4.0", Labels: labels.Pack()}, fmt.Sprint("rack-", i/40)
		d.Arrive(m, machines.Origin{})
	}
	return d
}

func TestAChangeInALargeSiteSendsOneRecord(t *testing.T) {
	d := largeSite(10_000, wire.Labels{"gpu=h100"})
	cursor := d.CursorOf(d.Digest())
	for i := range 5000 {
		depart(&d, i)
		if changes := d.Changes(&cursor); changes.Reset || len(changes.Records)+len(changes.Removed) != 1 {
			t.Fatalf("departure %d sends %d records", i, len(changes.Records))
		}
		m, _ := d.At(addr(9999))
		if d.Update(m); d.Changes(&cursor) != nil {
			t.Fatal("a report with no news sends something")
		}
	}
}

func TestTheLargestDirectoryFitsInAHeartbeat(t *testing.T) {
	label := strings.Repeat("k", 63) + "=" + strings.Repeat("v", 63)
	d := largeSite(2*machines.MaxMissed+machines.MaxTransient, slices.Repeat(wire.Labels{label}, wire.MaxLabels))
	for i := range machines.MaxMissed {
		depart(&d, i)
	}
	var buffer bytes.Buffer
	if err := wire.Encode(&buffer, &wire.Heartbeat{Interval: time.Second, Directory: d.Changes(new(machines.Cursor))}); err != nil {
		t.Fatal(err)
	}
	frame, length, err := wire.ParseHeader(buffer.Bytes())
	if err == nil {
		_, err = wire.Decode(frame, buffer.Bytes()[buffer.Len()-length:])
	}
	if err != nil {
		t.Error(err)
	}
}

// A member leaves and comes back, and a steward is told of each.
func BenchmarkADepartureAndAReturn(b *testing.B) {
	for _, size := range []int{100, 10_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			d := largeSite(size, wire.Labels{"gpu=h100", "pool=training"})
			m, _ := d.At(addr(0))
			for i := range size / 5 {
				depart(&d, 1+i)
			}
			cursor := d.CursorOf(d.Digest())
			for b.Loop() {
				d.Depart(now, m, true)
				d.Changes(&cursor)
				d.Arrive(m, machines.Origin{})
				d.Changes(&cursor)
			}
		})
	}
}

func TestOnlyAnotherMachinesFolderSupplantsALastingMachine(t *testing.T) {
	from := func(at int) machines.Origin { return machines.Origin{MovedFrom: addr(at), NewHere: true} }
	for name, c := range map[string]struct {
		then func(*machines.Directory)
		want []wire.MachineID
	}{
		"it stays off":          {func(*machines.Directory) {}, []wire.MachineID{1}},
		"it starts elsewhere":   {func(d *machines.Directory) { d.Arrive(machine(1, 3, 0), from(1)) }, nil},
		"the two swap":          {func(d *machines.Directory) { d.Arrive(machine(1, 2, 0), from(1)) }, nil},
		"it takes it back":      {func(d *machines.Directory) { d.Arrive(machine(1, 1, 0), machines.Origin{}) }, []wire.MachineID{2}},
		"the mover is wiped":    {func(d *machines.Directory) { d.Arrive(machine(3, 1, 0), machines.Origin{NewHere: true}) }, []wire.MachineID{1}},
		"the operator gives up": {(*machines.Directory).GiveUp, nil},
		"both go back": {func(d *machines.Directory) {
			d.Arrive(machine(2, 2, 0), from(1))
			d.Arrive(machine(1, 1, 0), machines.Origin{})
		}, nil},
	} {
		for _, early := range []bool{false, true} { // It may still be in the roster.
			d := machines.New([]wire.MachineRecord{machine(1, 1, 0), machine(2, 2, 0)})
			if !early {
				depart(&d, 1)
			}
			d.Arrive(machine(2, 1, 0), from(2))
			c.then(&d)
			var supplanted []wire.MachineID
			for _, m := range d.Left() {
				if m.Supplanted {
					supplanted = append(supplanted, m.ID)
				}
			}
			if !slices.Equal(supplanted, c.want) {
				t.Errorf("when a machine has lost its address and %s (early: %t), those that have left are %+v", name, early, d.Left())
			}
		}
	}
}
