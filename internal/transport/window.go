package transport

import (
	"net"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// windowTime is how much data a link keeps in flight beyond its round trip.
	windowTime = 4 * time.Millisecond
	// minWindow holds one frame while the next is written.
	minWindow = 2 * wire.MinData
	// maxWindow is as large as the kernel lets a buffer grow by default.
	maxWindow = 4 << 20
	// minSegments keeps the peer from delaying its acknowledgements, where segments are huge.
	minSegments = 4
)

// window bounds the data that a link has in flight. TCP by itself fills whatever queue
// lies on its path, and then every request, announcement and heartbeat that shares the
// node's link waits behind seconds of pieces.
type window struct {
	// rate is what the window was last fitted to, if frame is set.
	rate    int64
	frame   int64
	limited bool
}

// fit sizes the window for a rate in bytes a second, and returns how long data frames should be.
func (w *window) fit(conn net.Conn, rate int64) (frameLength int64) {
	if w.frame > 0 && 2*max(rate, w.rate) <= 3*min(rate, w.rate) {
		return w.frame
	}
	roundTrip, segment := measurePath(conn)
	bytes := int64(min(float64(rate)*(windowTime+2*roundTrip).Seconds(), maxWindow))
	bytes = max(bytes, min(rate/16, 16<<10), minWindow, minSegments*segment)
	w.rate = rate
	w.frame = min(max(bytes/2, min(rate/16, 16<<10))/wire.MinData*wire.MinData, wire.MaxData)
	w.frame = max(w.frame, wire.MinData)
	w.limited = limitSendBuffer(conn, bytes)
	return w.frame
}

// awaitRoom returns once the window has room for a frame.
func (w *window) awaitRoom(conn net.Conn) {
	if w.limited {
		awaitWritable(conn)
	}
}
