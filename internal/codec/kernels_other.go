//go:build !amd64 || purego

package codec

// detect finds no kernels. The purego tag chooses this everywhere, for a build without Kettle's assembly, and gains no
// speed. It is off because a quick delta then takes several times as long. Use it to rule the assembly out of a fault.
// See journal/deltas-at-memory-speed.md.
func detect() []kernels { return nil }
