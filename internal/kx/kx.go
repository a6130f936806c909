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
	Map     = Int("MAP", 0)
	Ahead   = Int("AHEAD", 0)
	InPlace = Int("INPLACE", 0)
	MapSend = Int("MAPSEND", 0)
	Links   = Int("LINKS", 40)
	Rcvbuf  = Int("RCVBUF", 0)
	Late    = Int("LATEUNMAP", 0)
	NT      = Int("NT", 0)
)
