package coding

import (
	"io"
	"sort"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/codec"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Encoder codes pieces for one peer, on the terms of one [wire.Coding]. It serves one goroutine at a time.
type Encoder struct {
	library *Library
	terms   *wire.Coding
	// layouts are the tensors of the files that are being sent, in the order in which they lie.
	layouts map[source.Key][]tensor
	choices map[region]match
	// reread is when a header that has yet to arrive is next looked for.
	reread time.Time
}

// region is the part of a tensor for which one base is chosen.
type region struct {
	file  source.Key
	name  uint64
	index int64
}

// match is another version of a tensor. The zero value says that there is none.
type match struct {
	base *base
	// shift is added to an offset in the file that is being sent, to give the offset in the base. end is where the
	// match ends, as an offset in the file that is being sent.
	shift, end int64
}

var baseBuffers = sync.Pool{New: func() any { return new([codec.MaxLength]byte) }}

// NewEncoder returns an encoder for a peer's terms.
func (l *Library) NewEncoder(terms *wire.Coding) *Encoder {
	return &Encoder{library: l, terms: terms, layouts: map[source.Key][]tensor{}, choices: map[region]match{}}
}

// Append codes a chunk from some offset of a file, and appends the blocks to a frame. It appends nothing if it can
// see at once that the chunk will not shrink. The file need not be complete.
func (e *Encoder) Append(frame []byte, key source.Key, file io.ReaderAt, chunk []byte, offset int64) []byte {
	tensors := e.layout(key, file)
	if len(tensors) == 0 {
		if !codec.Compressible(chunk) {
			return frame
		}
		tensors = []tensor{{name: unnamed, end: key.Size}}
	}
	deadline := time.Now().Add(headerTime)
	for len(chunk) > 0 {
		// A block stays within one tensor, or within the gap before one.
		end := offset + int64(len(chunk))
		var m match
		switch i := sort.Search(len(tensors), func(i int) bool { return tensors[i].end > offset }); {
		case i == len(tensors):
		case tensors[i].start > offset:
			end = min(end, tensors[i].start)
		default:
			end = min(end, tensors[i].end)
			m = e.choose(key, tensors[i], chunk[:end-offset], offset, deadline)
		}
		if m.base != nil && m.end > offset {
			end = min(end, m.end)
			frame = m.appendDelta(frame, chunk[:end-offset], offset)
		} else {
			frame = codec.Append(frame, chunk[:end-offset])
		}
		chunk = chunk[end-offset:]
		offset = end
	}
	return frame
}

// layout returns a file's tensors, if they are known and could be of use.
func (e *Encoder) layout(key source.Key, file io.ReaderAt) []tensor {
	tensors, known := e.layouts[key]
	began := time.Now()
	if known || key.Size < minFileSize || began.Before(e.reread) {
		return tensors
	}
	tensors, err := e.library.headers.tensors(key, file)
	if err != nil { // The header has yet to arrive.
		e.reread = time.Now().Add(min(rereadPause*time.Since(began), time.Second))
		return nil
	}
	if len(e.layouts) == maxOpenFiles {
		clear(e.layouts)
	}
	e.layouts[key] = tensors
	return tensors
}

// choose returns the base for a block of a tensor.
func (e *Encoder) choose(key source.Key, t tensor, block []byte, offset int64, deadline time.Time) match {
	r := region{file: key, name: t.name, index: (offset - t.start) / regionLength}
	if m, chosen := e.choices[r]; chosen || len(block) < minProbeLength || key.Size < minFileSize {
		return m
	}
	candidates, complete := e.candidates(key, t, deadline)
	probe := block[:min(len(block), probeLength)]
	m := closest(candidates, probe, offset)
	if complete && len(probe) == probeLength {
		if len(e.choices) == maxChoices {
			clear(e.choices)
		}
		e.choices[r] = m
	}
	return m
}

// candidates returns the versions of a tensor that both ends store. Complete is false if the deadline passed
// before the header of every base was read.
func (e *Encoder) candidates(key source.Key, t tensor, deadline time.Time) (found []match, complete bool) {
	stored := e.library.bases().byID
	complete = true
	for _, id := range e.terms.Bases {
		b := stored[id]
		switch {
		case len(found) == maxCandidates:
			return found, complete
		case b == nil || b.key == key || (t.name == unnamed && b.key.Size != key.Size):
		case !e.library.usable(b, e.terms.Owner): // The peer may not know that the file is private.
		case t.name == unnamed:
			found = append(found, match{base: b, end: key.Size})
		case b.tensors.Load() == nil && time.Now().After(deadline):
			complete = false
		default:
			if version, ok := b.find(e.library.headers, t.name); ok {
				found = append(found, match{base: b, shift: version.start - t.start, end: t.start + version.end - version.start})
			}
		}
	}
	return found, complete
}

// closest returns the candidate that differs least from a probe at some offset, unless all are unrelated.
func closest(candidates []match, probe []byte, offset int64) match {
	var best match
	var least int
	theirs := make([]byte, len(probe))
	for _, m := range candidates {
		if offset+int64(len(probe)) > m.end {
			continue
		}
		if _, err := m.base.ReadAt(theirs, offset+m.shift); err != nil {
			continue
		}
		if distance, related := codec.Distance(probe, theirs); related && (best.base == nil || distance < least) {
			best = m
			least = distance
		}
	}
	return best
}

func (m match) appendDelta(frame, block []byte, offset int64) []byte {
	buffer := baseBuffers.Get().(*[codec.MaxLength]byte)
	defer baseBuffers.Put(buffer)
	theirs := buffer[:len(block)]
	if _, err := m.base.ReadAt(theirs, offset+m.shift); err != nil { // It has been evicted.
		return codec.Append(frame, block)
	}
	return codec.AppendDelta(frame, block, theirs, codec.Ref{File: idOf(m.base.key), Offset: offset + m.shift})
}
