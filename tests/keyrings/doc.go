// Package keyrings finds out whether a test can use the kernel's keyrings. It shares no code with Kettle, since a bug there would
// skip the tests that should show it.
package keyrings
