package storage

import (
	"crypto/sha256"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/manifest/sha256x"
)

// unknown is the zero state, which stands for a state that is not known. SHA-256 does not reach it in practice.
var unknown sha256x.State

// proof is what this process learnt by hashing a piece.
type proof struct {
	Claim
	// end is the state that the piece's bytes lead to from Start, or unknown.
	// For the last piece it is the finished digest.
	end sha256x.State
}

// table is the state of a file's pieces and of its whole-file hash. It does no
// I/O.
//
// The hash is a chain with one link, from Start to end, for each piece. The
// frontier walks it from SHA-256's initial state, and crosses a link only if the
// link starts at the very state that the frontier has reached. So state is the
// true state after the pieces before frontier, whoever supplied the Starts.
type table struct {
	layout   manifest.Layout
	held     *bitset.BitSet
	bytes    int64   // the length of the held pieces
	proofs   []proof // zero unless held
	frontier int     // every piece before it is held, with its true link
	state    sha256x.State
}

func newTable(layout manifest.Layout) *table {
	t := &table{
		layout: layout,
		held:   bitset.New(uint(layout.Pieces())),
		proofs: make([]proof, layout.Pieces()),
		state:  sha256x.Initial(),
	}
	if layout.Size == 0 {
		t.state = sha256.Sum256(nil)
	}
	return t
}

// sealedTable returns the table that a sealed file's ledger describes, without
// hashing the data, or nil if the ledger disagrees with itself.
func sealedTable(layout manifest.Layout, h header, claims []Claim) *table {
	t := newTable(layout)
	for piece, claim := range claims {
		end := sha256x.State(h.sum)
		if piece+1 < len(claims) {
			end = claims[piece+1].Start
		}
		t.set(piece, proof{claim, end})
	}
	if _, done := t.sum(); !done || manifest.Root(layout, t.layer()) != h.root {
		return nil
	}
	return t
}

func (t *table) clone() *table {
	c := *t
	c.held, c.proofs = t.held.Clone(), slices.Clone(t.proofs)
	return &c
}

func (t *table) has(piece int) bool {
	return piece >= 0 && piece < len(t.proofs) && t.held.Test(uint(piece))
}

func (t *table) complete() bool { return t.bytes == t.layout.Size }

// sum returns the file's SHA-256 once the frontier has crossed every link.
func (t *table) sum() (manifest.Hash, bool) {
	return manifest.Hash(t.state), t.frontier == len(t.proofs)
}

// set holds a piece, or gives a held piece at the frontier its true link.
func (t *table) set(piece int, p proof) {
	if !t.has(piece) {
		t.held.Set(uint(piece))
		t.bytes += t.layout.Length(piece)
	}
	t.proofs[piece] = p
	for t.has(t.frontier) && t.proofs[t.frontier].Start == t.state {
		t.state = t.proofs[t.frontier].end
		t.frontier++
	}
}

// drop forgets a held piece, and takes the frontier back to it.
func (t *table) drop(piece int) {
	if piece < t.frontier {
		t.frontier, t.state = piece, t.proofs[piece].Start
	}
	t.held.Clear(uint(piece))
	t.bytes -= t.layout.Length(piece)
	t.proofs[piece] = proof{}
}

// start returns the best guess at the state before a piece: the truth, else the
// hint, else where the piece before it led.
func (t *table) start(piece int, hint sha256x.State) sha256x.State {
	switch {
	case piece == t.frontier:
		return t.state
	case hint != unknown:
		return hint
	default:
		return t.proofs[piece-1].end // piece 0 is held or at the frontier
	}
}

func (t *table) claims() []Claim {
	claims := make([]Claim, len(t.proofs))
	for piece, p := range t.proofs {
		claims[piece] = p.Claim
	}
	return claims
}

func (t *table) layer() []manifest.Hash {
	layer := make([]manifest.Hash, len(t.proofs))
	for piece, p := range t.proofs {
		layer[piece] = p.Hash
	}
	return layer
}
