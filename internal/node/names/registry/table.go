// Package registry makes the decisions about published names: what a name means, whether a tag may be bound, and which
// machines should keep a release.
//
// The package does no I/O and reads no clock.
package registry

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Key names a binding: its name, its tag and its content. Two bindings of one tag have different keys.
func Key(b wire.Binding) uint64 { return hash(strings.ToLower(b.Name), b.Tag, b.ID, b.Sum) }

func hash(parts ...any) uint64 {
	sum := sha256.Sum256(fmt.Appendln(nil, parts...))
	return binary.BigEndian.Uint64(sum[:])
}

// Table is a set of bindings. Nothing is ever taken out of it, and the counters of a binding only rise. So tables that
// have merged the same bindings are equal, whatever the order, and an old table cannot undo anything.
//
// The zero value is empty and ready to use.
type Table struct {
	buckets [wire.NameBuckets]bucket
	// These index the keys. Names and namespaces are in lower case.
	byName     map[string][]uint64
	bySum      map[manifest.Hash][]uint64
	namespaces map[string]bool
}

type bucket struct {
	bindings map[uint64]wire.Binding
	digest   uint64 // the exclusive or of its bindings' hashes
}

// Merge takes in a binding. It returns the result, and whether that was news.
func (t *Table) Merge(b wire.Binding) (merged wire.Binding, changed bool) {
	key := Key(b)
	in := &t.buckets[key%wire.NameBuckets]
	old, known := in.bindings[key]
	if known {
		b.Name = min(b.Name, old.Name) // They differ at most in case.
		b.Sequence = max(b.Sequence, old.Sequence)
		b.Generation = max(b.Generation, old.Generation)
		in.digest ^= hash(key, old.Name, old.Sequence, old.Generation)
	} else {
		t.index(key, b)
	}
	in.bindings[key] = b
	in.digest ^= hash(key, b.Name, b.Sequence, b.Generation)
	return b, b != old
}

func (t *Table) index(key uint64, b wire.Binding) {
	if t.byName == nil {
		t.byName = map[string][]uint64{}
		t.bySum = map[manifest.Hash][]uint64{}
		t.namespaces = map[string]bool{}
		for i := range t.buckets {
			t.buckets[i].bindings = map[uint64]wire.Binding{}
		}
	}
	name := strings.ToLower(b.Name)
	t.byName[name] = append(t.byName[name], key)
	t.bySum[b.Sum] = append(t.bySum[b.Sum], key)
	t.namespaces[source.Namespace(b.Name)] = true
}

// Get returns the binding with a key.
func (t *Table) Get(key uint64) (wire.Binding, bool) {
	b, ok := t.buckets[key%wire.NameBuckets].bindings[key]
	return b, ok
}

// All yields every binding with its key, in no order.
func (t *Table) All() iter.Seq2[uint64, wire.Binding] {
	return func(yield func(uint64, wire.Binding) bool) {
		for i := range t.buckets {
			for key, b := range t.buckets[i].bindings {
				if !yield(key, b) {
					return
				}
			}
		}
	}
}

// Empty reports whether nothing was ever published.
func (t *Table) Empty() bool { return len(t.byName) == 0 }

// Uses reports whether anything was ever published in a namespace.
func (t *Table) Uses(namespace string) bool { return t.namespaces[namespace] }

// Named returns the bindings of a name, the latest first.
func (t *Table) Named(name string) []wire.Binding { return t.sorted(t.byName[strings.ToLower(name)]) }

// Listing returns the bindings whose files have a sum, the latest first.
func (t *Table) Listing(sum manifest.Hash) []wire.Binding { return t.sorted(t.bySum[sum]) }

// sorted breaks ties in the same way on every node. They arise when both sides of a split publish.
func (t *Table) sorted(keys []uint64) []wire.Binding {
	bindings := make([]wire.Binding, len(keys))
	for i, key := range keys {
		bindings[i], _ = t.Get(key)
	}
	slices.SortFunc(bindings, func(a, b wire.Binding) int {
		// The longer tag comes first, so that step-1000 is later than step-900.
		return cmp.Or(cmp.Compare(b.Sequence, a.Sequence), cmp.Compare(len(b.Tag), len(a.Tag)),
			strings.Compare(b.Tag, a.Tag), bytes.Compare(b.Sum[:], a.Sum[:]))
	})
	return bindings
}

// Digest is the same for equal tables.
func (t *Table) Digest() (digest uint64) {
	for i := range t.buckets {
		digest ^= t.buckets[i].digest
	}
	return digest
}

// Buckets returns the digest of each part of the table.
func (t *Table) Buckets() []uint64 {
	digests := make([]uint64, len(t.buckets))
	for i := range t.buckets {
		digests[i] = t.buckets[i].digest
	}
	return digests
}

// Differing returns the bindings in the parts that differ from those of another table, given its Buckets. It stops
// after the part with which it reaches limit.
func (t *Table) Differing(theirs []uint64, limit int) (bindings []wire.Binding) {
	for i, digest := range theirs {
		if digest != t.buckets[i].digest && len(bindings) < limit {
			bindings = slices.AppendSeq(bindings, maps.Values(t.buckets[i].bindings))
		}
	}
	return bindings
}
