package transport

import (
	"math"
	"net"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// Invariant: inside a site, a message waits behind about one frame of piece data, and the rest of that data stays in
// the link's queue, where it can be overtaken or cancelled. Only what is unsent is limited. How much is in flight is
// left to TCP, so no estimate of Kettle's can hold a connection back.

// firstFrame is the length of a connection's first data frame.
const firstFrame = 16 << 10

// framer fits a connection's data frames to its speed. It belongs to the goroutine that writes.
type framer struct {
	length int64
	// pace is how long the connection has lately taken to accept a byte, in seconds.
	pace float64
}

// FrameLength returns the best length for the frames of a connection that moves so many bytes a second. Short frames
// cost CPU, and long ones delay messages. The square root balances the two: 16 KiB at 256 KiB/s, and 256 KiB from 64
// MiB/s.
func FrameLength(rate float64) int64 {
	return int64(min(max(32*math.Sqrt(rate), wire.MinData), wire.MaxData))
}

// awaitRoom waits until a connection has little left unsent, and returns how long that took.
func (f *framer) awaitRoom(conn net.Conn) time.Duration {
	if f.length == 0 {
		f.resize(conn, firstFrame)
	}
	began := time.Now()
	awaitWritable(conn)
	return time.Since(began)
}

// wrote takes the time that a frame spent waiting for the connection, and halves or doubles the next if that is due.
func (f *framer) wrote(conn net.Conn, bytes int64, took time.Duration) {
	if f.length == 0 || bytes < f.length/2 { // The end of a small file says little.
		return
	}
	f.pace += (took.Seconds()/float64(bytes) - f.pace) / 4
	switch best := FrameLength(1 / f.pace); {
	case best >= 2*f.length:
		f.resize(conn, 2*f.length)
	case best <= f.length/2:
		f.resize(conn, f.length/2)
	}
}

func (f *framer) resize(conn net.Conn, length int64) {
	f.length = length
	if length == wire.MaxData { // So fast a connection would run dry while the next frame is read.
		length *= 2
	}
	limitUnsent(conn, length)
}
