package node

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// keepsPause is the longest that the site goes on remembering a machine for files that it no longer keeps.
const keepsPause = 30 * time.Second

// keptDigest returns the value for [wire.Report.Keeps]. If the records cannot be read, it is like no other machine's.
func (n *Node) keptDigest() (digest uint64) {
	for item := range n.catalog.All() {
		if sum := item.Sum(); item.Added() {
			digest += binary.BigEndian.Uint64(sum[:])
		}
	}
	pins, pinErr := n.collector.Pins()
	published, err := n.names.Kept()
	if pinErr != nil || err != nil {
		return rand.Uint64()
	}
	for _, release := range slices.Concat(pins, published) {
		for key := range release.Paths {
			digest += uint64(wire.FingerprintOf(key))
		}
	}
	return digest
}

// noteKept tells the site at once that what the node keeps has changed. It is safe for concurrent use.
func (n *Node) noteKept() {
	select {
	case n.keptChanged <- struct{}{}:
	default:
	}
}

// tellKept tells the core what the node keeps, and returns that.
func (n *Node) tellKept() uint64 {
	digest := n.keptDigest()
	_ = n.loop.Call(func() { n.core.SetKeeps(digest) }) // A loop that has ended tells nobody.
	return digest
}

// watchKeeps keeps the core up to date until ctx ends.
func (n *Node) watchKeeps(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.keptChanged:
		case <-time.After(keepsPause):
		}
		if n.tellKept() != n.keptDigest() { // An addition came in between.
			n.tellKept()
		}
	}
}
