package swarm

import (
	"testing"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestAnExporterServesOtherFilesWhileOneIsBeingOpened(t *testing.T) {
	r := newRig(100, 100, 1)
	r.Rack, r.EnsureOpen = "own", r.Add
	opening := r.key
	opening.Digest[0]++
	r.Export(&wire.Export{Key: opening, Exporter: true})

	outsider := wiretest.NewLink(wiretest.Addr(1), "a", wire.ForPieces)
	r.Receive(outsider, &wire.Bitfield{Key: opening, Wants: true, Rack: r.rackID + 1})
	r.Receive(outsider, &wire.Bitfield{Key: r.key, Wants: true, Rack: r.rackID + 1})
	n := r.neighbourOn(outsider)
	n.queued = r.now
	if r.Flush(); !n.invited {
		t.Error("a neighbour in another rack was not invited")
	}
}
