package hfproxy

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/kettle-swarm/kettle/internal/storage"
)

// leaver is a client that takes so many bytes, and then fails.
type leaver struct {
	bytes.Buffer
	takes int
}

func (l *leaver) Write(p []byte) (int, error) {
	n, _ := l.Buffer.Write(p[:min(len(p), l.takes-l.Len())])
	if n < len(p) {
		return n, io.ErrShortWrite
	}
	return n, nil
}

func TestReadingAheadSendsOnlyRightBytesAndCountsThem(t *testing.T) {
	const size, start = 6 << 20, 7
	right := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(right)
	file, err := storage.Describe(t.Context(), bytes.NewReader(right), size)
	if err != nil {
		t.Fatal(err)
	}
	damaged := bytes.Clone(right)
	damaged[5<<20]++
	for name, c := range map[string]struct {
		data       []byte
		takes, end int
		err        error
	}{
		"a whole file":         {right, size, size, nil},
		"a damaged file":       {damaged, size, 5 << 20, storage.ErrChanged},
		"a client that leaves": {right, 100, start + 100, io.ErrShortWrite},
	} {
		client := &leaver{takes: c.takes}
		excerpt := storage.Excerpt{Data: bytes.NewReader(c.data), Layout: file.Layout(), Layer: file.Pieces}
		sent, err := copyAhead(client, start, size, excerpt.Copy)
		if !errors.Is(err, c.err) || sent != int64(client.Len()) || !bytes.Equal(client.Bytes(), right[start:c.end]) {
			t.Errorf("%s: it counts %d bytes of %d, and ends with %v", name, sent, client.Len(), err)
		}
	}
}
