package node

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// keepsPause is the longest that the site goes without hearing of a change that nothing has noted.
const keepsPause = 30 * time.Second

// keptDigest returns the value for [wire.Report.Keeps]. If the records cannot be read, it is like no other machine's.
func (n *Node) keptDigest() (digest uint64) {
	pins, pinErr := n.collector.Pins()
	added, addErr := n.collector.Additions()
	published, err := n.names.Kept()
	if errors.Join(pinErr, addErr, err) != nil {
		return rand.Uint64()
	}
	// A copy for a publish that is under way would not outlast a restart.
	published = slices.DeleteFunc(published, func(r inventory.Release) bool { return !r.Promised })
	for _, release := range slices.Concat(pins, added, published) {
		title := fnv.New64a()
		_, _ = fmt.Fprintf(title, "%q %q", release.Name, release.Version)
		digest += title.Sum64()
		for key := range release.Paths {
			digest += uint64(wire.FingerprintOf(key))
		}
	}
	return digest
}

// noteKept has the site told at once that what the node keeps has changed. It is safe for concurrent use.
func (n *Node) noteKept() {
	select {
	case n.keptChanged <- struct{}{}:
	default:
	}
}

// watchKeeps tells the core what the node keeps, until ctx ends.
func (n *Node) watchKeeps(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.keptChanged:
		case <-time.After(keepsPause):
		}
		n.tellKept()
	}
}

// tellKept tells the core what the node keeps. It is safe for concurrent use, and the latest digest is told last.
func (n *Node) tellKept() {
	n.tellingKept.Lock()
	defer n.tellingKept.Unlock()
	digest, drained := n.keptDigest(), n.names.Drained()
	n.loop.Post(func() {
		n.core.SetKeeps(digest)
		n.core.SetDrained(drained)
	})
}

// KeptChanged implements names.Host.
func (n namesHost) KeptChanged() { n.noteKept() }
