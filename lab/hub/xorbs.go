package hub

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"runtime"
	"sync"

	"github.com/pierrec/lz4/v4"
	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/codec/xorb"
)

// The most that one xorb holds.
const (
	maxXorbBytes  = 64 << 20
	maxXorbChunks = 8192
)

// xetStore keeps files as an uploader leaves them in Xet: a chunk that any earlier file had is not stored again.
// Everything is in memory. Hashes are made up, since a download cannot check them.
type xetStore struct {
	mu     sync.RWMutex // guards the maps, whose values never change once it is released
	chunks map[[sha256.Size]byte]chunkPlace
	shared map[chunkPlace]bool // the chunks that several files have
	xorbs  map[string]*storedXorb
	files  map[string]*xetFile // by Xet hash
}

type storedXorb struct {
	hash string
	from *xetFile // whose upload made it
	data []byte
	// starts has the offset in data of each chunk, and then the length of data.
	starts []int64
}

type chunkPlace struct {
	xorb  *storedXorb
	index int
}

type xetFile struct {
	blob   *blob
	path   string // under which it was first uploaded
	chunks []fileChunk
}

type fileChunk struct {
	chunkPlace
	offset, length int64 // in the file
}

func newXetStore() *xetStore {
	return &xetStore{
		chunks: map[[sha256.Size]byte]chunkPlace{}, xorbs: map[string]*storedXorb{}, files: map[string]*xetFile{},
		shared: map[chunkPlace]bool{},
	}
}

// upload stores a file, unless it is there already.
func (s *xetStore) upload(b *blob, path string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.files[b.xetHash()] != nil {
		return
	}
	file := &xetFile{blob: b, path: path}
	s.files[b.xetHash()] = file
	var open *storedXorb
	var fresh [][]byte // the chunks of the open xorb
	var freshBytes int
	for offset := int64(0); offset < b.size; {
		chunk := make([]byte, min(xorb.MaxChunk, b.size-offset))
		b.fill(chunk, offset)
		chunk = chunk[:xorb.Rust.Cut(chunk)]
		sum := sha256.Sum256(chunk)
		if _, known := s.chunks[sum]; !known {
			if open == nil || len(fresh) == maxXorbChunks || freshBytes+len(chunk) > maxXorbBytes {
				open.pack(fresh)
				name := sha256.Sum256(fmt.Append(nil, b.sha256, offset))
				open = &storedXorb{hash: hex.EncodeToString(name[:]), from: file}
				s.xorbs[open.hash] = open
				fresh = nil
				freshBytes = 0
			}
			s.chunks[sum] = chunkPlace{open, len(fresh)}
			fresh = append(fresh, chunk)
			freshBytes += len(chunk)
		}
		if place := s.chunks[sum]; place.xorb.from != file {
			s.shared[place] = true
		}
		file.chunks = append(file.chunks, fileChunk{s.chunks[sum], offset, int64(len(chunk))})
		offset += int64(len(chunk))
	}
	open.pack(fresh)
}

// pack fills a xorb with chunks, if there are any.
func (x *storedXorb) pack(chunks [][]byte) {
	if len(chunks) == 0 {
		return
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range chunks {
		group.Go(func() error {
			chunks[i] = packChunk(chunks[i])
			return nil
		})
	}
	_ = group.Wait() // nothing in the group fails
	x.data = bytes.Join(chunks, nil)
	x.starts = []int64{0}
	for i, chunk := range chunks {
		x.starts = append(x.starts, x.starts[i]+int64(len(chunk)))
	}
}

// packChunk returns a chunk with its header, in the scheme that makes it shortest.
func packChunk(chunk []byte) []byte {
	grouped := make([]byte, 0, len(chunk))
	for group := range 4 {
		for i := group; i < len(chunk); i += 4 {
			grouped = append(grouped, chunk[i])
		}
	}
	forms := [...][]byte{xorb.Raw: chunk, xorb.LZ4: lz4Frame(chunk), xorb.GroupedLZ4: lz4Frame(grouped)}
	var best int
	for scheme, form := range forms {
		if len(form) < len(forms[best]) {
			best = scheme
		}
	}
	stored, length := len(forms[best]), len(chunk)
	return append([]byte{
		0, byte(stored), byte(stored >> 8), byte(stored >> 16),
		byte(best), byte(length), byte(length >> 8), byte(length >> 16),
	}, forms[best]...)
}

// lz4Frame compresses as the C library does. The Go library's default gains only half as much on weights.
func lz4Frame(data []byte) []byte {
	var frame bytes.Buffer
	w := lz4.NewWriter(&frame)
	errOptions := w.Apply(
		lz4.CompressionLevelOption(lz4.CCompatFast), lz4.BlockSizeOption(lz4.Block256Kb), lz4.ChecksumOption(false))
	_, errWrite := w.Write(data)
	if err := errors.Join(errOptions, errWrite, w.Close()); err != nil {
		panic(err) // the options are valid, and a buffer takes everything
	}
	return frame.Bytes()
}

func (s *xetStore) file(hash string) *xetFile {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.files[hash]
}

func (s *xetStore) xorb(hash string) *storedXorb {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.xorbs[hash]
}

// sharedBytes returns how much of a range of a file lies in chunks that another file has too.
func (s *xetStore) sharedBytes(file *xetFile, from, to int64) (bytes int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, c := range file.chunks {
		if overlap := min(c.offset+c.length, to) - max(c.offset, from); overlap > 0 && s.shared[c.chunkPlace] {
			bytes += overlap
		}
	}
	return bytes
}

// gain returns how many bytes decoding adds to the chunks that lie wholly within a range of the xorb.
func (x *storedXorb) gain(from, to int64) (bytes int64) {
	for i, start := range x.starts[:len(x.starts)-1] {
		if end := x.starts[i+1]; start >= from && end <= to {
			header, _ := xorb.ParseHeader([xorb.HeaderSize]byte(x.data[start:])) // packChunk wrote it
			bytes += int64(header.Length) - (end - start)
		}
	}
	return bytes
}
