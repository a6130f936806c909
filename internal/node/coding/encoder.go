package coding

import (
	"io"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/codec"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Frame names the bytes that one frame stands for.
type Frame struct {
	Key source.Key
	// Claim is the hash of their piece, which a repair can change.
	Claim  manifest.Hash
	Offset int64 // in the file
	Length int
}

// Encoder codes pieces for one peer, on the terms of one [wire.Coding]. It serves one goroutine at a time.
type Encoder struct {
	library *Library
	terms   *wire.Coding
	remote  bool
	// common are the bases in stored that the peer has too, in the peer's order.
	common []*base
	stored *baseSet
	files  map[source.Key]*outgoing
	// reread is when a header that has yet to arrive is next looked for.
	reread time.Time
}

// outgoing is what one link knows of a file that it sends.
type outgoing struct {
	key source.Key
	// byPlace finds bases that have the same layout as the file, and byName those that have its tensors anywhere.
	byPlace, byName trail
	// tensors are in the order in which they lie. They are set once hasLayout is.
	tensors   []tensor
	hasLayout bool
}

var baseBuffers = sync.Pool{New: func() any { return new([codec.MaxLength]byte) }}

// NewEncoder returns an encoder for a peer's terms. Only a remote peer gets frames in which nothing has a base. Inside
// a site, every machine would spend a core on them for each 500 MB/s, to save a third.
func (l *Library) NewEncoder(terms *wire.Coding, remote bool) *Encoder {
	return &Encoder{library: l, terms: terms, remote: remote, files: map[source.Key]*outgoing{}}
}

// Recall appends a delta that this node has already made or received, if it has one that suits the peer.
func (e *Encoder) Recall(blocks []byte, frame Frame, effort codec.Effort) []byte {
	f := e.files[frame.Key]
	if f == nil {
		return blocks
	}
	delta, found := e.library.deltas.get(frame)
	// A delta that was made for a machine with only an old base must not go to one that has a closer one.
	isWorse := func(id uint64) bool {
		isIt := func(b *base) bool { return idOf(b.key) == id && e.mayUse(b) }
		return !slices.ContainsFunc(f.byPlace.chosen, isIt) && !slices.ContainsFunc(f.byName.chosen, isIt)
	}
	if !found || delta.Effort < effort || slices.ContainsFunc(delta.Bases, isWorse) {
		return blocks
	}
	return append(blocks, delta.Blocks...)
}

// Append codes a frame's bytes, and appends the blocks. It appends nothing if it can see that they will not shrink.
// The file need not be complete.
func (e *Encoder) Append(blocks []byte, frame Frame, file io.ReaderAt, chunk []byte, effort codec.Effort) []byte {
	start := len(blocks)
	var bases []uint64
	done := 0 // The blocks stand for so much of the chunk.
	e.eachMatch(frame, file, chunk, func(m match, theirs []byte) {
		from := int(m.start - frame.Offset)
		at := codec.Ref{File: idOf(m.base.key), Offset: m.start + m.shift}
		blocks = codec.AppendDelta(codec.Append(blocks, chunk[done:from], effort), chunk[from:][:len(theirs)], theirs, at, effort)
		if done = from + len(theirs); !slices.Contains(bases, at.File) {
			bases = append(bases, at.File)
		}
	})
	if done == 0 && (!e.remote || effort == codec.Quick || !codec.Compressible(chunk)) {
		return blocks
	}
	blocks = codec.Append(blocks, chunk[done:], effort)
	if delta := (Delta{Blocks: blocks[start:], Bases: bases, Effort: effort}); delta.WorthKeeping(frame.Length) {
		e.library.Keep(frame, delta.Clone())
	}
	return blocks
}

// eachMatch calls use, in order, for each part of a chunk that has a base, with the base's bytes.
func (e *Encoder) eachMatch(frame Frame, file io.ReaderAt, chunk []byte, use func(m match, theirs []byte)) {
	if !MayHaveBase(frame.Key) || len(e.commonBases()) == 0 {
		return
	}
	buffer := baseBuffers.Get().(*[codec.MaxLength]byte)
	defer baseBuffers.Put(buffer)
	f, end := e.outgoing(frame.Key), frame.Offset+int64(len(chunk))
	q := query{encoder: e, chunk: chunk, offset: frame.Offset, buffer: buffer[:], deadline: time.Now().Add(searchTime)}
	f.byPlace.count(len(chunk))
	f.byName.count(len(chunk))

	// Training changes neither the order nor the sizes of the tensors. So most steps need no header, in any format.
	if m, theirs := f.byPlace.find(q, func(b *base) (match, bool) { return f.samePlace(b, frame.Offset, end) }); m.base != nil {
		use(m, theirs)
		return
	}
	tensors := e.layout(f, file)
	for next := frame.Offset; ; {
		tensors = tensors[sort.Search(len(tensors), func(i int) bool { return tensors[i].end > next }):]
		if len(tensors) == 0 || max(next, tensors[0].start) >= end {
			return
		}
		m, theirs := f.byName.find(q, func(b *base) (match, bool) {
			if b.key == f.key || !b.readHeader(e.library.headers, q.deadline) {
				return match{}, false
			}
			return b.sameTensors(tensors, max(next, tensors[0].start), end)
		})
		if next = tensors[0].end; m.base != nil {
			use(m, theirs)
			next = m.end
		}
	}
}

// samePlace matches a range of the file with a base of about its size. Only the header at the start may have grown or shrunk.
func (f *outgoing) samePlace(b *base, start, end int64) (match, bool) {
	shift := b.key.Size - f.key.Size
	return match{base: b, start: start, end: end, shift: shift}, b.isSibling(f.key) && start+shift >= 0
}

// mayUse does not take the peer's word, since the peer may not know that a file is private.
func (e *Encoder) mayUse(b *base) bool { return e.library.usable(b, e.terms.Owner) }

func (e *Encoder) commonBases() []*base {
	if stored := e.library.bases(); stored != e.stored {
		e.stored, e.common = stored, e.common[:0]
		for _, id := range e.terms.Bases {
			if b := stored.byID[id]; b != nil {
				e.common = append(e.common, b)
			}
		}
	}
	return e.common
}

func (e *Encoder) outgoing(key source.Key) *outgoing {
	f := e.files[key]
	if f == nil {
		if len(e.files) == maxOpenFiles {
			clear(e.files)
		}
		shared := e.library.searchesOf(key)
		f = &outgoing{key: key, byPlace: trail{search: &shared.byPlace}, byName: trail{search: &shared.byName}}
		e.files[key] = f
	}
	return f
}

// layout returns a file's tensors, if they are known.
func (e *Encoder) layout(f *outgoing, file io.ReaderAt) []tensor {
	began := time.Now()
	if f.hasLayout || began.Before(e.reread) {
		return f.tensors
	}
	tensors, err := e.library.headers.tensors(f.key, file)
	if err != nil { // The header has yet to arrive.
		e.reread = time.Now().Add(min(rereadPause*time.Since(began), time.Second))
		return nil
	}
	f.tensors, f.hasLayout = tensors, true
	return tensors
}
