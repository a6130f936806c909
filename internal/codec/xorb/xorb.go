// Package xorb reads the form in which a hub's Xet service stores files. A file is cut into chunks at places that its
// content decides, and a xorb is a sequence of such chunks, each with a header and each compressed by itself.
//
// Nothing here trusts its input: no header or chunk can make the decoder give more than [MaxChunk] bytes.
package xorb

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/pierrec/lz4/v4"
)

const (
	// HeaderSize is the length of a chunk's header.
	HeaderSize = 8
	// MaxChunk is the greatest length of a decoded chunk.
	MaxChunk = 128 << 10
	// MaxStored is the greatest length of a stored one. LZ4 can make its input a little longer.
	MaxStored = MaxChunk + MaxChunk/64
)

// Scheme says how a chunk is compressed.
type Scheme byte

// The schemes.
const (
	Raw Scheme = iota
	// LZ4 is an LZ4 frame.
	LZ4
	// GroupedLZ4 deals the bytes in turn into four groups, joins the groups, and makes an LZ4 frame of that.
	// The exponents of floating-point numbers then lie next to each other.
	GroupedLZ4
)

// frameMagic begins an LZ4 frame. The library also reads an older format, which Xet does not use.
const frameMagic = "\x04\x22\x4d\x18"

// Header describes the chunk that follows it.
type Header struct {
	Scheme Scheme
	// Stored is the chunk's length in the xorb, and Length its length once decoded.
	Stored, Length int
}

// ParseHeader reads a header, and checks that its lengths are within bounds.
func ParseHeader(b [HeaderSize]byte) (Header, error) {
	uint24 := func(b []byte) int { return int(b[0]) | int(b[1])<<8 | int(b[2])<<16 }
	h := Header{Scheme: Scheme(b[4]), Stored: uint24(b[1:]), Length: uint24(b[5:])}
	switch {
	case b[0] != 0:
		return Header{}, fmt.Errorf("a chunk of the unknown version %d", b[0])
	case h.Scheme > GroupedLZ4:
		return Header{}, fmt.Errorf("a chunk with the unknown compression %d", h.Scheme)
	case h.Length == 0 || h.Length > MaxChunk || h.Stored > MaxStored || (h.Scheme == Raw && h.Stored != h.Length):
		return Header{}, fmt.Errorf("a chunk of %d bytes that claims to hold %d", h.Stored, h.Length)
	}
	return h, nil
}

// Decoder decodes one chunk after another, in memory of a fixed size. The zero value is ready for use.
type Decoder struct {
	frames *lz4.Reader
	stored [MaxStored]byte
	// inflated has room for one byte too many, which shows a frame that is too long.
	inflated  [MaxChunk + 1]byte
	ungrouped [MaxChunk]byte
}

// Next reads exactly one chunk from r. The result is valid until the next call. The error is io.EOF if r ends where a
// chunk would begin.
func (d *Decoder) Next(r io.Reader) ([]byte, error) {
	var head [HeaderSize]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return nil, err
	}
	h, err := ParseHeader(head)
	if err != nil {
		return nil, err
	}
	stored := d.stored[:h.Stored]
	if _, err := io.ReadFull(r, stored); errors.Is(err, io.EOF) {
		return nil, io.ErrUnexpectedEOF
	} else if err != nil {
		return nil, err
	}
	if h.Scheme == Raw {
		return stored, nil
	}
	chunk, err := d.inflate(stored, h.Length)
	if err != nil || h.Scheme == LZ4 {
		return chunk, err
	}
	ungroup(d.ungrouped[:h.Length], chunk)
	return d.ungrouped[:h.Length], nil
}

var errFrame = errors.New("a chunk that is not an LZ4 frame of the stated length")

// inflate decodes an LZ4 frame that must hold exactly length bytes.
func (d *Decoder) inflate(frame []byte, length int) ([]byte, error) {
	if !bytes.HasPrefix(frame, []byte(frameMagic)) {
		return nil, errFrame
	}
	if d.frames == nil {
		d.frames = lz4.NewReader(nil)
	}
	d.frames.Reset(bytes.NewReader(frame))
	var filled int
	for filled <= length {
		n, err := d.frames.Read(d.inflated[filled : length+1])
		filled += n
		if errors.Is(err, io.EOF) && filled == length {
			return d.inflated[:length], nil
		}
		if err != nil {
			break
		}
	}
	return nil, errFrame
}

// ungroup undoes the grouping of GroupedLZ4. If the length is no multiple of four, the early groups are longer.
func ungroup(dst, grouped []byte) {
	for group := range 4 {
		size := (len(dst) + 3 - group) / 4
		for i, b := range grouped[:size] {
			dst[4*i+group] = b
		}
		grouped = grouped[size:]
	}
}
