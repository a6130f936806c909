//go:build !linux

package api

import "net/netip"

// socketOwner always fails, so the users of this machine count as one caller.
func socketOwner(_, _ netip.AddrPort) (uid int, ok bool) { return 0, false }
