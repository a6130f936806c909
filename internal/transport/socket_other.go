//go:build !linux

package transport

import (
	"net"
	"syscall"
	"time"
)

func deferPortChoice(_, _ string, _ syscall.RawConn) error { return nil }

func limitUnsent(net.Conn) {}

func tolerateLoss(net.Conn) {}

// Congestion is unknown on this system.
func Congestion() string { return "" }

func measurePath(net.Conn) (roundTrip time.Duration, segment int64) { return 0, 0 }

func countDelivered(net.Conn) (sent, acknowledged int64) { return 0, 0 }

func limitSendBuffer(net.Conn, int64) bool { return false }

func awaitWritable(net.Conn) {}
