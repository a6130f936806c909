package timeline

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/kettle-swarm/kettle/lab/process"
)

// Counters are a machine's totals since it started.
type Counters struct {
	// In and Out are the bytes on its link.
	In, Out int64
	// Busy, Disk and Idle divide the ticks of all its cores. Disk is the idle time in which a task waited for a disk.
	Busy, Disk, Idle int64
}

func readCounters(device string) (Counters, error) {
	ticks, ticksErr := process.MachineTicks()
	in, inErr := linkCounter(device, "rx_bytes")
	out, outErr := linkCounter(device, "tx_bytes")
	return Counters{In: in, Out: out, Busy: ticks.Busy, Disk: ticks.Disk, Idle: ticks.Idle}, errors.Join(ticksErr, inErr, outErr)
}

func linkCounter(device, name string) (int64, error) {
	text, err := os.ReadFile(filepath.Join("/sys/class/net", device, "statistics", name))
	if err != nil {
		return 0, fmt.Errorf("count the bytes of the interface %s: %w", device, err)
	}
	return strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
}
