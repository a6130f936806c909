//go:build !linux

package transport

import (
	"net"
	"syscall"

	"github.com/kettle-swarm/kettle/internal/wire"
)

func prepareToDial(_, _ string, _ syscall.RawConn) error { return nil }

func prepareToListen(_, _ string, _ syscall.RawConn) error { return nil }

func limitUnsent(net.Conn, int64) {}

func tolerateLoss(net.Conn) {}

// Congestion is unknown on this system.
func Congestion() string { return "" }

func inspect(net.Conn) wire.Delivery { return wire.Delivery{} }

func awaitWritable(net.Conn) {}
