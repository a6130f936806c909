//go:build !(amd64 || arm64) || purego

package sha256x

// detect finds no kernels. The purego tag chooses this everywhere, for a build without Kettle's assembly, and gains no
// speed. It is off because hashing then takes 1.3 CPU seconds for each GiB in place of 0.3. Use it to rule the assembly out
// of a fault. See journal/hash-kernels.md.
func detect() kernels { return kernels{} }
