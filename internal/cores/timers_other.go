//go:build !linux

package cores

func loosenTimers() {}
