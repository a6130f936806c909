package transport

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// gatherTime is about how long frames are kept back to make up a chunk. Another peer can only resume a piece from what its
// sink has, and a link that is slower than this costs little CPU anyway.
const gatherTime = 100 * time.Millisecond

// arrival is a piece on its way in. It gathers frames into whole chunks, which are the cheapest to hash and to store.
type arrival struct {
	id   uint32
	sink Sink
	// relayed is set if the sink passes the piece on as it arrives, and so is given every frame at once.
	relayed bool
	// offset and length are those of the next frame in the piece, and of the piece.
	offset, length, chunkLength int64

	// The first filled bytes of buffer have come since began. It ends where the chunk does.
	buffer chunk.Buffer
	filled int
	began  time.Time
}

func newArrival(piece *wire.Piece, sink Sink) *arrival {
	layout := piece.Key.Layout()
	return &arrival{
		id: piece.ID, sink: sink, relayed: piece.Relayed,
		offset: piece.Offset, length: piece.DataEnd(), chunkLength: layout.ChunkLength(),
	}
}

// chunkLeft returns how much of the chunk under way has yet to come.
func (a *arrival) chunkLeft() int {
	return int(min(a.length-a.offset, a.chunkLength-a.offset%a.chunkLength))
}

// expects reports whether a data frame of some length may come next. A nil arrival expects none.
func (a *arrival) expects(length int) bool {
	if a == nil || length <= 0 {
		return false
	}
	return length == a.chunkLeft() || (length < a.chunkLeft() && length%wire.MinData == 0)
}

// room returns where the data of an expected frame goes.
func (a *arrival) room(length int) []byte {
	if a.buffer.Bytes == nil {
		a.buffer, a.began = chunk.Get(a.chunkLeft()), time.Now()
	}
	return a.buffer.Bytes[a.filled:][:length]
}

// advance counts a frame that has been put in its room, and reports whether it was the piece's last.
func (a *arrival) advance(length int) bool {
	a.offset += int64(length)
	if a.filled += length; a.filled == len(a.buffer.Bytes) || a.relayed || time.Since(a.began) > gatherTime {
		a.flush()
	}
	return a.offset == a.length
}

// flush gives the sink what has been gathered.
func (a *arrival) flush() {
	if a.filled > 0 {
		a.sink.Write(a.buffer.Slice(0, a.filled))
	}
	a.buffer.Release()
	a.buffer, a.filled = chunk.Buffer{}, 0
}
