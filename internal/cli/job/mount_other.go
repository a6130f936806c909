//go:build !linux

package job

import "github.com/kettle-swarm/kettle/internal/errcode"

var errNoMounts = errcode.New(errcode.Invalid, "--mount works only on Linux")

// OwnMounts fails on this system.
func OwnMounts() error { return errNoMounts }

// Mount fails on this system.
func Mount(string) error { return errNoMounts }
