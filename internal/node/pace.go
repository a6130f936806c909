package node

import (
	"context"
	"io"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// drawsPerSecond is how often a node that reads outside any lease tells the coordinator.
const drawsPerSecond = 4

// originPace applies --origin-rate to the reads that no lease has paid for, which are audits and comparisons.
type originPace struct {
	node *Node
	// turn is taken by one reader at a time, and guards owed.
	turn chan struct{}
	owed int64
}

func newOriginPace(n *Node) *originPace {
	return &originPace{node: n, turn: make(chan struct{}, 1)}
}

// await counts bytes that have come from the origin. It returns when the site's rate allows for more, or ctx ends. If
// the coordinator does not answer, only this node's reads count.
func (p *originPace) await(ctx context.Context, bytes int) {
	rate := p.node.reloaded.Load().OriginRate
	if rate <= 0 {
		return
	}
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return
	}
	if p.owed += int64(bytes); p.owed < rate/drawsPerSecond {
		return
	}
	draw, began := &wire.Draw{Bytes: p.owed}, time.Now()
	p.owed = 0
	alone := time.Duration(float64(draw.Bytes) / float64(rate) * float64(time.Second))
	asking, cancel := context.WithTimeout(ctx, alone)
	defer cancel()
	reply, _ := call.Coordinator(asking, p.node.calls, draw)
	_ = loop.Sleep(ctx, max(alone, reply.Wait)-time.Since(began))
}

// paced is a body whose reads are followed by a wait for the bytes that they brought.
type paced struct {
	body  io.Reader
	await func(bytes int)
}

func (p paced) Read(b []byte) (int, error) {
	n, err := p.body.Read(b)
	p.await(n)
	return n, err
}

// paceDownload holds a body to --download-rate.
func (n *Node) paceDownload(ctx context.Context, body io.Reader) io.Reader {
	return paced{body, func(bytes int) { n.transport.AwaitDownload(ctx, bytes) }}
}

// paceOrigin holds a body to --origin-rate too.
func (n *Node) paceOrigin(ctx context.Context, body io.Reader) io.Reader {
	return paced{n.paceDownload(ctx, body), func(bytes int) { n.originPace.await(ctx, bytes) }}
}
