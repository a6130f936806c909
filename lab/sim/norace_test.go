//go:build !race

package sim_test

func scaled(runs int) int { return runs }
