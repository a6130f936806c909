package coding

import (
	"io"
	"sync"

	"golang.org/x/sync/singleflight"

	"github.com/kettle-swarm/kettle/internal/source"
)

// headers reads the headers of files for all of a node's links. Anyone can upload a file whose header is costly to
// read, so each is read once, and only a few at a time. It is safe for concurrent use.
type headers struct {
	reading singleflight.Group
	slots   chan struct{}

	mu   sync.Mutex // guards read
	read map[source.Key][]tensor
}

func newHeaders() *headers {
	return &headers{slots: make(chan struct{}, maxHeaderReads), read: map[source.Key][]tensor{}}
}

// tensors is readTensors. The caller must not change the result.
func (h *headers) tensors(key source.Key, file io.ReaderAt) ([]tensor, error) {
	result, err, _ := h.reading.Do(key.String(), func() (any, error) {
		h.mu.Lock()
		tensors, known := h.read[key]
		h.mu.Unlock()
		if known {
			return tensors, nil
		}
		h.slots <- struct{}{}
		tensors, err := readTensors(file, key.Size)
		<-h.slots
		if err == nil {
			h.keep(key, tensors)
		}
		return tensors, err
	})
	tensors, _ := result.([]tensor)
	return tensors, err
}

func (h *headers) keep(key source.Key, tensors []tensor) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.read) == maxHeaders {
		clear(h.read)
	}
	h.read[key] = tensors
}
