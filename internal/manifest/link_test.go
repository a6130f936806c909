package manifest

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/manifest/sha256x"
)

// FuzzHintsNeverChangeAResult hashes the last piece of a file in writes of some size, with its true midstates cut short
// and overwritten.
func FuzzHintsNeverChangeAResult(f *testing.F) {
	backdrop := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(backdrop)
	for scale := range uint8(4) {
		for _, write := range []uint32{61, 4 << 10, 24 << 10, 256 << 10, 1<<20 + 1, 2 << 20} {
			f.Add(scale, uint32(0), write, uint16(0), uint16(0), []byte{})
			f.Add(scale, uint32(70001), write, uint16(0), uint16(0), []byte{})
		}
		for _, at := range []uint16{0, 200, 479, 511, 512, 1000} {
			f.Add(scale, uint32(0), uint32(1<<20), uint16(0), at, []byte("lie"))
			f.Add(scale, uint32(0), uint32(1<<20), at, uint16(0), []byte{})
		}
		f.Add(scale, uint32(0), uint32(1<<20), uint16(0), uint16(0), make([]byte, 1024))
	}
	f.Fuzz(func(t *testing.T, scale uint8, short, write uint32, cut, at uint16, lie []byte) {
		length := MinPieceLength << (scale % 4)
		file := backdrop[:2*length-int(short)%length]
		layout, piece := Layout{Size: int64(len(file)), PieceLength: int64(length)}, file[length:]
		start := sha256x.Advance(sha256x.Initial(), file[:length])
		var want []byte
		for state, rest := start, piece; len(rest) >= layout.stride(); rest = rest[layout.stride():] {
			state = sha256x.Advance(state, rest[:layout.stride()])
			want = append(want, state[:]...)
		}
		hints := slices.Clone(want[:max(len(want)-int(cut), 0)])
		copy(hints[min(int(at), len(hints)):], lie)

		hasher, linker := NewLinkedHasher(layout, start, hints), NewLinker(layout, start)
		for part := range slices.Chunk(piece, max(int(write), 1)) {
			_, _ = hasher.Write(part)
			_, _ = linker.Write(part)
		}
		if hasher.Sum() != HashPiece(layout, piece) {
			t.Error("wrong piece hash")
		}
		for _, l := range []*Linker{&hasher.Linker, linker} {
			if l.End(1) != sha256.Sum256(file) {
				t.Error("wrong digest")
			}
			if !bytes.Equal(l.Midstates(), want) || len(want) > layout.MidstatesLength() {
				t.Error("wrong midstates")
			}
		}
	})
}

func TestAnUnknownStartGivesOnlyThePieceHash(t *testing.T) {
	piece, layout := make([]byte, MinPieceLength), LayoutOf(2*MinPieceLength)
	h := NewLinkedHasher(layout, sha256x.State{}, make([]byte, layout.MidstatesLength()))
	_, _ = h.Write(piece)
	if h.Sum() != HashPiece(layout, piece) || h.End(1) != (sha256x.State{}) || h.Midstates() != nil {
		t.Errorf("got hash %v, link %x and %d bytes of midstates", h.Sum(), h.End(1), len(h.Midstates()))
	}
}
