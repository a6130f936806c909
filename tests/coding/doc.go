// Package coding sends made-up checkpoints between real daemons, coded and as deltas.
package coding
