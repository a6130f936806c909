package xorb

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/pierrec/lz4/v4"
)

func frame(data []byte) []byte {
	var out bytes.Buffer
	w := lz4.NewWriter(&out)
	w.Write(data)
	w.Close()
	return out.Bytes()
}

func chunk(scheme Scheme, length int, stored []byte) []byte {
	n := len(stored)
	head := []byte{0, byte(n), byte(n >> 8), byte(n >> 16), byte(scheme), byte(length), byte(length >> 8), byte(length >> 16)}
	return append(head, stored...)
}

var chunks = map[string]struct {
	stored []byte
	want   string // empty if it must be refused
}{
	"raw":                {chunk(Raw, 3, []byte("abc")), "abc"},
	"LZ4":                {chunk(LZ4, 3, frame([]byte("abc"))), "abc"},
	"even groups":        {chunk(GroupedLZ4, 8, frame([]byte("aebfcgdh"))), "abcdefgh"},
	"uneven groups":      {chunk(GroupedLZ4, 6, frame([]byte("aebfcd"))), "abcdef"},
	"empty groups":       {chunk(GroupedLZ4, 1, frame([]byte("a"))), "a"},
	"raw, too short":     {stored: chunk(Raw, 4, []byte("abc"))},
	"frame too short":    {stored: chunk(LZ4, 4, frame([]byte("abc")))},
	"frame too long":     {stored: chunk(LZ4, 2, frame([]byte("abc")))},
	"a bomb":             {stored: chunk(LZ4, MaxChunk, frame(make([]byte, 16<<20)))},
	"a huge length":      {stored: chunk(LZ4, MaxChunk+1, frame(make([]byte, MaxChunk+1)))},
	"no length":          {stored: chunk(Raw, 0, nil)},
	"no frame":           {stored: chunk(LZ4, 3, []byte("abc"))},
	"an unknown scheme":  {stored: chunk(3, 3, frame([]byte("abc")))},
	"an unknown version": {stored: append([]byte{1}, chunk(Raw, 3, []byte("abc"))[1:]...)},
	"only a header":      {stored: chunk(Raw, 3, []byte("abc"))[:HeaderSize]},
}

func TestDecoder(t *testing.T) {
	var d Decoder // One serves all, so a failure must leave nothing behind.
	for name, c := range chunks {
		got, err := d.Next(bytes.NewReader(c.stored))
		if string(got) != c.want || (err == nil) != (c.want != "") || errors.Is(err, io.EOF) {
			t.Errorf("%s: got %.20q, %v", name, got, err)
		}
	}
}

func TestCutsAreWithinBounds(t *testing.T) {
	data := make([]byte, 16<<20)
	rand.NewChaCha8([32]byte{}).Read(data[1<<20:])
	for len(data) > MaxChunk {
		n := Rust.Cut(data)
		if n < MinChunk || n > MaxChunk || Rust.Cut(data[:n]) != n {
			t.Fatalf("a chunk of %d bytes", n)
		}
		data = data[n:]
	}
}

func FuzzDecoder(f *testing.F) {
	for _, c := range chunks {
		if len(c.stored) < 1<<10 {
			f.Add(c.stored)
		}
	}
	f.Add(chunk(GroupedLZ4, 900, frame(bytes.Repeat([]byte("abc"), 300))))
	var d Decoder
	f.Fuzz(func(t *testing.T, stored []byte) {
		r := bytes.NewReader(stored)
		got, err := d.Next(r)
		if err != nil {
			return
		}
		h, _ := ParseHeader([HeaderSize]byte(stored))
		if len(got) != h.Length || len(got) > MaxChunk || len(stored)-r.Len() != HeaderSize+h.Stored {
			t.Fatalf("%+v gave %d bytes for %d", h, len(got), len(stored)-r.Len())
		}
	})
}
