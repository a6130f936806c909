// Package source names content before its manifest exists: what a user asks
// for, what the origin lists, and the key under which a swarm meets.
package source

import (
	"bytes"
	"cmp"

	"github.com/kettle-swarm/kettle/internal/manifest"
)

// Kind says what a key's digest is a digest of.
type Kind uint8

// The kinds of source key.
const (
	// SHA256 keys hold the SHA-256 of the content.
	SHA256 Kind = 1 + iota
	// GitBlob keys hold the git object name of the content, then 12 zero bytes.
	GitBlob
	// URL keys hold a hash of the normalised URL and its strong ETag. They say
	// nothing about the content.
	URL
)

// MaxSize bounds the files that a key can name, and with it every per-piece
// table that a key received from a peer can make a node allocate.
const MaxSize = 4 << 40

// Key is the name under which a file's swarm meets.
type Key struct {
	Kind   Kind
	Digest manifest.Hash
	Size   int64
}

// Layout returns how the file divides into pieces.
func (k Key) Layout() manifest.Layout { return manifest.LayoutOf(k.Size) }

// Valid reports whether the key could name a file.
func (k Key) Valid() bool {
	return k.Kind >= SHA256 && k.Kind <= URL && k.Size >= 0 && k.Size <= MaxSize
}

// Compare orders keys, so that walks over them are repeatable.
func (k Key) Compare(other Key) int {
	return cmp.Or(
		bytes.Compare(k.Digest[:], other.Digest[:]),
		cmp.Compare(k.Kind, other.Kind),
		cmp.Compare(k.Size, other.Size),
	)
}
