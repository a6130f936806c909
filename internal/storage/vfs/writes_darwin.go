package vfs

import "os"

// WriteWatch proves nothing on this system.
type WriteWatch struct{}

// Add does nothing.
func (*WriteWatch) Add(int, *os.File) {}

// Untouched reports false.
func (*WriteWatch) Untouched(int, *os.File) bool { return false }

// Close does nothing.
func (*WriteWatch) Close() {}
