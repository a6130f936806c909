package local

import "golang.org/x/sys/unix"

// pathOnly is the flag that opens a file without the right to read it.
const pathOnly = unix.O_PATH
