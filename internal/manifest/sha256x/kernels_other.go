//go:build !amd64 || purego

package sha256x

func detect() kernels { return kernels{} }
