// Package coding applies the codecs to the pieces that a node sends and receives, and finds the bases for deltas.
//
// Nobody says which checkpoint follows which. The receiver of pieces lists the large files that it stores
// ([Library.Offer]). The sender looks among those that it stores too for files of the same size, or else for tensors
// of the same name and type. It compares a sample of each with what it has to send, and takes the closest ([Encoder]).
// Each delta names its base, and the receiver reads that from its own disk ([Library.Decode]). Both ends keep the
// delta for a while, to pass it on as it is ([Library.Keep]).
//
// No choice made here affects what is stored, since a piece is checked against its hash after decoding.
package coding

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jellydator/ttlcache/v3"

	"github.com/kettle-swarm/kettle/internal/codec"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Store is the part of a [storage.Store] in which bases are found.
type Store interface {
	Len() int
	SealedFiles(minSize int64) []storage.Record
	Peek(key source.Key, p []byte, offset int64) error
}

// Library is the stored files that can serve as bases. It is safe for concurrent use.
type Library struct {
	store   Store
	access  *access.Ledger
	headers *headers
	deltas  deltaCache
	// searches are those of the files that have been sent lately.
	searches *ttlcache.Cache[source.Key, *searches]

	mu      sync.Mutex // guards what follows, and is never held during I/O
	listed  time.Time
	current *baseSet
}

// baseSet is the bases at one moment. It is never changed.
type baseSet struct {
	recent []*base // the most recently used first
	byID   map[uint64]*base
}

// base is a sealed file.
type base struct {
	key   source.Key
	store Store
	// failed is when a delta last did not fit this file, or nil.
	failed atomic.Pointer[time.Time]
	// tensors is sorted by name, and nil until the file's header has been read.
	tensors atomic.Pointer[[]tensor]
}

// NewLibrary returns the library of a store.
func NewLibrary(store Store, ledger *access.Ledger) *Library {
	return &Library{
		store: store, access: ledger, headers: newHeaders(), current: &baseSet{},
		deltas:   deltaCache{capacity: int(min(maxKeptBytes, vfs.CacheRoom()/memoryShare))},
		searches: ttlcache.New(ttlcache.WithCapacity[source.Key, *searches](maxOpenFiles)),
	}
}

func (l *Library) searchesOf(key source.Key) *searches {
	item, _ := l.searches.GetOrSet(key, &searches{})
	return item.Value()
}

func idOf(key source.Key) uint64 { return binary.BigEndian.Uint64(key.Digest[:]) }

// ReadAt implements io.ReaderAt.
func (b *base) ReadAt(p []byte, offset int64) (int, error) {
	if err := b.store.Peek(b.key, p, offset); err != nil {
		return 0, err
	}
	return len(p), nil
}

// isSibling reports whether a base has the size of another version of a file. Training does not change the size of a
// shard, except for its header.
func (b *base) isSibling(key source.Key) bool {
	return b.key != key && max(b.key.Size-key.Size, key.Size-b.key.Size) <= headerGrowth
}

// bases returns the store's bases as of a moment ago.
func (l *Library) bases() *baseSet {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.listed) < min(time.Duration(l.store.Len())*relistPerFile, maxRelistPause) {
		return l.current
	}
	// A file that came from a URL has no digest, and the URL may have been a secret.
	records := slices.DeleteFunc(l.store.SealedFiles(minFileSize), func(r storage.Record) bool {
		return r.Key.Kind != source.SHA256
	})
	slices.SortFunc(records, func(a, b storage.Record) int { return cmp.Or(b.Used.Compare(a.Used), a.Key.Compare(b.Key)) })
	next := &baseSet{byID: map[uint64]*base{}}
	for _, r := range records[:min(len(records), wire.MaxBases)] {
		if next.byID[idOf(r.Key)] != nil {
			continue // Two digests can be made to start alike, and a name must mean one base.
		}
		b := l.current.byID[idOf(r.Key)]
		if b == nil || b.key != r.Key {
			b = &base{key: r.Key, store: l.store}
		}
		next.recent = append(next.recent, b)
		next.byID[idOf(r.Key)] = b
	}
	l.current = next
	l.listed = time.Now()
	return next
}

// usable reports whether a base may be used for a caller who has access to the given private repository. A zero owner
// stands for a caller without such access.
//
// The size of a delta, and so the time that it takes, tells how much two files have in common. Someone who could have
// files of their own making sent against a private base could test guesses at its content. So a private base serves
// only those who may read it. It is not enough that their repository is one of its owners, since anyone can make a
// private repository that lists any digest.
func (l *Library) usable(b *base, reader access.Owner) bool {
	if failed := b.failed.Load(); failed != nil && time.Since(*failed) < distrustTime {
		return false
	}
	return !l.access.PrivateElsewhere(b.key, reader)
}

// Offer lists the bases that may be used for callers who all have access to the given private repository. With a zero
// owner it lists only public files. It does no I/O.
func (l *Library) Offer(reader access.Owner) []uint64 {
	var ids []uint64
	for _, b := range l.bases().recent {
		if l.usable(b, reader) {
			ids = append(ids, idOf(b.key))
		}
	}
	return ids
}

// MayHaveBase reports whether a file is large enough to be sent as deltas.
func MayHaveBase(key source.Key) bool { return key.Size >= minFileSize }

// HasLikelyBase guesses from a file's size whether Offer lists an earlier version of it. It does no I/O.
func (l *Library) HasLikelyBase(key source.Key, reader access.Owner) bool {
	return MayHaveBase(key) && slices.ContainsFunc(l.bases().recent, func(b *base) bool { return b.isSibling(key) && l.usable(b, reader) })
}

// Decode fills chunk from the blocks of a coded frame, and says what they took. Its errors are those of [codec.Decode].
// A base that has been evicted, or differs from the sender's, is left out of the offers that follow.
func (l *Library) Decode(chunk, blocks []byte) (delta Delta, err error) {
	l.mu.Lock()
	offered := l.current.byID
	l.mu.Unlock()
	delta.Blocks = blocks
	delta.Effort, err = codec.Decode(chunk, blocks, func(p []byte, at codec.Ref) bool {
		if !slices.Contains(delta.Bases, at.File) {
			delta.Bases = append(delta.Bases, at.File)
		}
		b := offered[at.File]
		return b != nil && l.store.Peek(b.key, p, at.Offset) == nil
	})
	if wrong, ok := errors.AsType[*codec.BaseError](err); ok {
		l.Distrust(wrong.File)
	}
	return delta, err
}

// Distrust leaves some bases out of the offers that follow. A base's name and checksums are short enough to be forged,
// so it is the first suspect when a piece that was decoded with it turns out wrong.
func (l *Library) Distrust(bases ...uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, id := range bases {
		if b := l.current.byID[id]; b != nil {
			b.failed.Store(new(time.Now()))
		}
	}
}
