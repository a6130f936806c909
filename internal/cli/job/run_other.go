//go:build !linux

package job

import "syscall"

// dieWithParent has no equivalent on this system.
func dieWithParent() *syscall.SysProcAttr { return nil }
