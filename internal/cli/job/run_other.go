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

func processes() []int { return nil }

func newestProcess() int { return 0 }

func parentOf(int) (parent int, ok bool) { return 0, false }

func systemSignals() []os.Signal { return nil }
