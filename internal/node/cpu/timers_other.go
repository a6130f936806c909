//go:build !linux

package cpu

func loosenTimers() {}
