package core_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core"
	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// newHolder returns a member that stores some files, and may have only so many open.
func newHolder(files, maxOpen int) *pausable {
	p := &pausable{host: &strictHost{files: map[source.Key]*file{}}, now: time.Unix(1e9, 0)}
	site := membership.Config{Self: wiretest.Addr(0), Name: "a", DeadAfter: time.Minute, SplitWait: time.Minute}
	p.Node = core.New(p.now, core.Config{Site: site, Rand: rand.New(rand.NewPCG(1, 1)), MaxOpenFiles: maxOpen}, p.host)
	p.host.node = p.Node
	for n := range files {
		p.Stored(wiretest.Key(n, 1), wire.Sealed, manifest.Hash{1})
	}
	return p
}

func TestFewUnusedFilesStayOpen(t *testing.T) {
	p := newHolder(1000, 0)
	for n := range 1000 {
		p.EnsureOpen(wiretest.Key(n, 1))
	}
	p.run(time.Second)
	if open := len(p.host.files); open == 0 || open > 64 {
		t.Errorf("%d files are open", open)
	}
}

func TestPeersTakeTurnsAtTheOpenFiles(t *testing.T) {
	const files, maxOpen = 300, 100
	for name, c := range map[string]struct {
		finishes bool
		within   time.Duration
	}{"a peer that finishes each": {true, 2 * time.Second}, "a peer that has frozen": {false, 8 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			p, peer := newHolder(files, maxOpen), wiretest.NewLink(wiretest.Addr(1), "a", wire.ForPieces)
			for n := range files {
				p.Receive(peer, &wire.Bitfield{Key: wiretest.Key(n, 1), Wants: true, Ask: true})
			}
			offered := map[source.Key]bool{}
			for end := p.now.Add(c.within); p.now.Before(end); {
				p.run(time.Millisecond)
				if open := len(p.host.files); open > maxOpen {
					t.Fatalf("%d files are open", open)
				}
				for _, offer := range wiretest.Take[wire.Bitfield](peer) {
					offered[offer.Key] = true
					if c.finishes {
						p.Receive(peer, &wire.Bitfield{Key: offer.Key, Sealed: true})
					}
				}
			}
			if len(offered) != files {
				t.Errorf("%d of %d files were offered", len(offered), files)
			}
		})
	}
}
