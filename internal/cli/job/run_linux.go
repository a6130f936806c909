package job

import "syscall"

// dieWithParent keeps a command from running on after its holds have ended.
func dieWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
