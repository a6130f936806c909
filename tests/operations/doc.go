// Package operations tests, with real processes, what an operator does to a
// running site: limits, eviction, restarts, upgrades and key rotation.
package operations
