//go:build !linux

package transport

import (
	"net"
	"syscall"
)

func deferPortChoice(_, _ string, _ syscall.RawConn) error { return nil }

func limitUnsent(net.Conn) {}
