package node

import (
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/transport"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// maxQueued is how many events the links together may have queued for the loop.
const maxQueued = 256

// inbox implements transport.Handler. Its methods run on the links' goroutines.
type inbox struct {
	*Node
	queue *loop.Bounded
}

func (in *inbox) Received(link wire.Link, m wire.Message) {
	if link.Purpose() == wire.ForParcels && in.courier.Received(link, m) {
		return
	}
	if link.Purpose() == wire.ForCalls {
		in.calls.Received(link, m)
		return
	}
	if link.Purpose() == wire.ForTable {
		in.table.Received(link, m)
		return
	}
	if link.Purpose() == wire.ForRanges {
		in.ranges.Received(link, m)
		return
	}
	switch m := m.(type) {
	case *wire.Coding:
		in.queue.Post(func() { in.transfer.HearCoding(link, m) })
	case *wire.Request:
		in.queue.Post(func() {
			in.transfer.HearRequest(link, m)
			in.core.Receive(link, m)
		})
	case *wire.Reception:
		in.queue.Post(func() { in.transfer.HearReception(link, *m) })
	default:
		in.queue.Post(func() { in.core.Receive(link, m) })
	}
}

func (in *inbox) Drain() { _ = in.loop.Call(func() {}) }

func (in *inbox) Closed(link wire.Link, cause wire.Cause) {
	in.courier.Closed(link)
	if link.Purpose() == wire.ForCalls {
		in.calls.Closed(link)
		return
	}
	if link.Purpose() == wire.ForTable {
		in.table.Closed(link)
		return
	}
	if link.Purpose() == wire.ForRanges {
		in.ranges.Closed(link)
		return
	}
	in.queue.Post(func() {
		in.transfer.ForgetLink(link)
		in.core.Closed(link, cause)
	})
}

func (in *inbox) Sink(link wire.Link, piece *wire.Piece) transport.Sink {
	if link.Purpose() == wire.ForRanges {
		return in.ranges.Sink(link, piece)
	}
	return in.transfer.Sink(link, piece)
}
