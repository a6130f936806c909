//go:build !amd64 || purego

package sha256x

// detect finds no kernels. The purego tag chooses this on amd64 too, for a build without Kettle's assembly, and gains no
// speed. It is off because hashing then takes 1.51 CPU seconds for each GiB in place of 1.11. Use it to rule the assembly out
// of a fault. See journal/hash-kernels.md.
func detect() kernels { return kernels{} }
