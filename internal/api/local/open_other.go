//go:build !linux

package local

// pathOnly is the flag that opens a file without the right to read it. Only
// Linux has one.
const pathOnly = 0
