package codec

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/klauspost/compress/huff0"
)

// A stream is a sequence of bytes whose length the decoder already knows. It is cut into runs, and each run
// starts with a byte that says how it is stored.
const (
	runLength = 128 << 10

	runRaw      = 0
	runRepeated = 1 // one byte follows
	runHuffman  = 2 // a length follows, and then a table and four bit streams as in Zstandard
)

// minHuffman is the shortest run for which a Huffman table can pay.
const minHuffman = 64

func (s *scratch) appendStream(frame, stream []byte) []byte {
	for run := range slices.Chunk(stream, runLength) {
		frame = s.appendRun(frame, run)
	}
	return frame
}

func (s *scratch) appendRun(frame, run []byte) []byte {
	if len(run) >= minHuffman && !looksRandom(run) {
		s.huffman.Reuse = huff0.ReusePolicyNone
		coded, _, err := huff0.Compress4X(run, &s.huffman)
		if err == nil {
			frame = binary.AppendUvarint(append(frame, runHuffman), uint64(len(coded)))
			return append(frame, coded...)
		}
		if errors.Is(err, huff0.ErrUseRLE) {
			return append(frame, runRepeated, run[0])
		}
	}
	return append(append(frame, runRaw), run...)
}

// readStream fills out.
func (s *scratch) readStream(out []byte, in *input) {
	for run := range slices.Chunk(out, runLength) {
		switch in.byte() {
		case runRaw:
			copy(run, in.bytes(len(run)))
		case runRepeated:
			run[0] = in.byte()
			for done := 1; done < len(run); done *= 2 {
				copy(run[done:], run[:done])
			}
		case runHuffman:
			if len(run) < minHuffman || !s.readHuffman(run, in.bytes(in.number(len(run)))) {
				in.fail()
			}
		default:
			in.fail()
		}
	}
}

func (s *scratch) readHuffman(run, coded []byte) bool {
	table, bits, err := huff0.ReadTable(coded, &s.huffman)
	if err != nil {
		return false
	}
	// The capacity tells the decoder how many bytes to make.
	out, err := table.Decoder().Decompress4X(run[:0:len(run)], bits)
	return err == nil && len(out) == len(run)
}
