//go:build !amd64 || purego

package digest

func detect() kernels { return kernels{} }
