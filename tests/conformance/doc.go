// Package conformance checks Kettle against docs/reference/manifest.md from outside: with
// fixed vectors, with a second implementation written from that document alone,
// and with libtorrent.
package conformance
