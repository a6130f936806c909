package transfer

import (
	"sync"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// provenance says which source's origin has served each piece of an open file. It travels with the pieces. If the file turns
// out to be private elsewhere, a source then has to serve only the rest. It is safe for concurrent use.
type provenance struct {
	mu     sync.Mutex
	pieces map[int]servedPiece
}

// servedPiece says that a source has served bytes of some hash. That stays true whatever is stored in their place later.
type servedPiece struct {
	from source.Owner
	hash manifest.Hash
}

func (p *provenance) note(piece int, from source.Owner, hash manifest.Hash) {
	if from == (source.Owner{}) {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.pieces == nil {
		p.pieces = map[int]servedPiece{}
	}
	p.pieces[piece] = servedPiece{from, hash}
}

// of returns the source that has served a piece with some hash, or zero if none is known.
func (p *provenance) of(piece int, hash manifest.Hash) source.Owner {
	p.mu.Lock()
	defer p.mu.Unlock()
	if served := p.pieces[piece]; served.hash == hash {
		return served.from
	}
	return source.Owner{}
}

// all is of for each piece of a layer.
func (p *provenance) all(layer []manifest.Hash) []source.Owner {
	from := make([]source.Owner, len(layer))
	for piece, hash := range layer {
		from[piece] = p.of(piece, hash)
	}
	return from
}
