package process

import (
	"fmt"
	"os"
)

// Ticks is a reading of the time that all the machine's cores have spent since it started.
// Disk is the idle time in which a task waited for a disk, and Idle is the rest.
type Ticks struct{ Busy, Disk, Idle int64 }

// MachineTicks takes a reading. Time that a hypervisor took away counts as busy.
func MachineTicks() (Ticks, error) {
	text, err := os.ReadFile("/proc/stat")
	if err != nil {
		return Ticks{}, err
	}
	var label string
	var user, nice, system, idle, iowait, irq, softirq, steal int64
	_, err = fmt.Sscan(string(text), &label, &user, &nice, &system, &idle, &iowait, &irq, &softirq, &steal)
	if err != nil {
		return Ticks{}, fmt.Errorf("read /proc/stat: %w", err)
	}
	return Ticks{Busy: user + nice + system + irq + softirq + steal, Disk: iowait, Idle: idle}, nil
}

// BusySince returns the share of the machine that was busy since an earlier reading.
func (t Ticks) BusySince(earlier Ticks) float64 {
	busy := t.Busy - earlier.Busy
	return float64(busy) / float64(max(1, busy+t.Disk+t.Idle-earlier.Disk-earlier.Idle))
}
