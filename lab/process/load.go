package process

import (
	"fmt"
	"os"
)

// Ticks is a reading of the time that all the machine's cores have spent since it started.
type Ticks struct{ busy, idle int64 }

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
	return Ticks{busy: user + nice + system + irq + softirq + steal, idle: idle + iowait}, nil
}

// BusySince returns the share of the machine that was busy since an earlier reading.
func (t Ticks) BusySince(earlier Ticks) float64 {
	busy := t.busy - earlier.busy
	return float64(busy) / float64(max(1, busy+t.idle-earlier.idle))
}
