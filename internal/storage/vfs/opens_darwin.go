package vfs

import "os"

// OpenWatch watches nothing on this system.
type OpenWatch struct{}

// Add does nothing.
func (*OpenWatch) Add(string, *os.File) {}

// End returns nothing.
func (*OpenWatch) End() (opened map[string]bool) { return nil }
