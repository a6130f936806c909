//go:build !linux

package job

import (
	"os"
	"syscall"
)

// On this system the guard knows only the command, and a job's other processes keep its holds only by inheriting the locks.

func dieWithParent() *syscall.SysProcAttr { return nil }

func adoptOrphans() {}

func ownProgram() (string, error) { return os.Executable() }

func children() []int { return nil }

func systemSignals() []os.Signal { return nil }
