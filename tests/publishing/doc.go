// Package publishing tests published names with real daemons: every way to pull one, and what becomes of it when
// machines are killed, wiped and cut off.
package publishing
