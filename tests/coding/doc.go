// Package coding sends made-up checkpoints between two sites of real daemons, coded and as deltas.
package coding
