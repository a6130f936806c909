// Package kx has the switches of an experiment.
package kx

import (
	"os"
	"strconv"
)

// Int returns the number in a variable, or usual.
func Int(name string, usual int) int {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return n
	}
	return usual
}

// The switches.
var (
	Ahead    = Int("AHEAD", 0)
	Coll     = Int("COLL", 64)
	Rate     = Int("RATE", 700)
	Tri      = Int("TRI", 0)
	Wait     = Int("WAIT", 6)
	NoThrift = Int("NOTHRIFT", 0)
	NoMap    = Int("NOMAP", 0)
)
