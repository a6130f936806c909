package xet

import (
	"bytes"
	"testing"

	"github.com/kettle-swarm/kettle/internal/codec/xorb"
)

func BenchmarkFindStarts(b *testing.B) {
	chunks := cut(xorb.Rust)
	file, terms := assemble(chunks, Chunks{0, len(chunks)})
	term := heldTerm{chunks: terms[0].Chunks, length: terms[0].Length}
	b.SetBytes(term.length)
	for b.Loop() {
		if term.findStarts(bytes.NewReader(file)) == nil {
			b.Fatal("the chunks were not found")
		}
	}
}
