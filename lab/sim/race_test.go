//go:build race

package sim_test

// scaled cuts a number of runs down: they share nothing, so the detector only slows them.
func scaled(runs int) int { return runs / 16 }
