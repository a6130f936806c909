package vfs

import "os"

// RaiseFlag does nothing here.
func RaiseFlag(*os.File, int64) {}

// OthersFlag sees no flag here.
func OthersFlag(*os.File, int64) bool { return false }
