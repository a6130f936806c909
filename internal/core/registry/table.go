// Package registry is the table of published names, as a state machine that a site's voters keep (change.go). It
// decides what a name means (tags.go, aliases.go), whether a tag may be bound (binding.go), which machines keep a release (placement.go),
// and which versions a standing order asks for (orders.go).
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

// Table is a set of publishes. Nothing is ever taken out of it, and the counters of a publish only rise. So tables that
// have merged the same publishes are equal, whatever the order, and an old table cannot undo anything.
//
// The publishes of one tag and content make one binding, which is live while any of them is.
//
// The zero value is empty and ready to use.
type Table struct {
	buckets [wire.NameBuckets]bucket
	// These index the keys. Names and namespaces are in lower case.
	byName     map[string][]uint64
	bySum      map[manifest.Hash][]uint64
	namespaces map[string]bool
	// divisions has those of all publishes, by the keys of their shares without shareBits.
	divisions map[uint64]division
	// lapses has the attempts that have lapsed, and homes those of each key.
	lapses             map[PublishID][]uint64
	homes              map[uint64][]Home
	retired, withdrawn map[PublishID]bool
	// freed has the abandoned publishes that these voters will never confirm. It means nothing for a confirmed publish.
	freed map[PublishID]bool
	// aliases has the moves of each, by name and then by alias.
	aliases map[string]map[string]moves
	// unheard has the authors of the absences that stand, by site and then by key. Heard has those that have been lifted.
	unheard map[string]map[uint64][]string
	heard   map[Absence]bool
	// holes has the contents that were published from files with holes.
	holes map[uint64]bool

	// registers has the text of each register, by key. The maps after it have their values.
	registers map[uint64]register
	orders    map[uint64]Order
	heads     map[uint64]map[uint64]Head // by the order's key, and then their own
}

type bucket struct {
	publishes map[uint64][]wire.Binding // by key
	texts     map[uint64][]byte         // all other records, by their hashes
	digest    uint64                    // the exclusive or of the hashes of both
}

// Merge takes in a publish. It returns the result, and whether that was news.
func (t *Table) Merge(b wire.Binding) (merged wire.Binding, changed bool) {
	key := Key(b)
	if len(t.publishes(key)) == 0 {
		t.index(key, b)
	}
	if b.Share = 0; b.Division != "" {
		put(&t.divisions, divisionKey(b), division{key, b.Division})
	}
	in := &t.buckets[key%wire.NameBuckets]
	var old wire.Binding
	if i := t.findPublish(key, b.Nonce); i >= 0 {
		old = in.publishes[key][i]
		b = join(b, old)
		in.digest ^= hashPublish(key, old)
		in.publishes[key][i] = b
	} else {
		in.publishes[key] = append(in.publishes[key], b)
	}
	in.digest ^= hashPublish(key, b)
	return b, b != old
}

// join merges two records of one publish.
func join(b, other wire.Binding) wire.Binding {
	b.Name = min(b.Name, other.Name) // They differ at most in case.
	b.Generation, b.File = max(b.Generation, other.Generation), max(b.File, other.File)
	b.Division = max(b.Division, other.Division) // They do not differ, since a command plans it with the nonce.
	return firstBound(b, other)
}

// firstBound returns a publish with the order that its binding was first given. A site that was cut off may bind the same
// content again, and that must not make it the latest.
func firstBound(b, other wire.Binding) wire.Binding {
	if cmp.Or(cmp.Compare(count(other.Tentative), count(b.Tentative)), cmp.Compare(other.Sequence, b.Sequence),
		cmp.Compare(b.Place, other.Place)) < 0 {
		b.Tentative, b.Sequence, b.Place = other.Tentative, other.Sequence, other.Place
	}
	return b
}

func hashPublish(key uint64, b wire.Binding) uint64 {
	return hash(key, b.Name, b.Sequence, b.Generation, b.Nonce, b.Tentative, b.Place)
}

func (t *Table) publishes(key uint64) []wire.Binding {
	return t.buckets[key%wire.NameBuckets].publishes[key]
}

// findPublish returns an index into publishes, or -1.
func (t *Table) findPublish(key uint64, nonce uint32) int {
	return slices.IndexFunc(t.publishes(key), func(b wire.Binding) bool { return b.Nonce == nonce })
}

func (t *Table) index(key uint64, b wire.Binding) {
	if t.byName == nil {
		t.byName = map[string][]uint64{}
		t.bySum = map[manifest.Hash][]uint64{}
		t.namespaces = map[string]bool{}
		for i := range t.buckets {
			t.buckets[i].publishes = map[uint64][]wire.Binding{}
		}
	}
	name := strings.ToLower(b.Name)
	t.byName[name] = append(t.byName[name], key)
	t.bySum[b.Sum] = append(t.bySum[b.Sum], key)
	t.namespaces[source.Namespace(b.Name)] = true
}

// Get returns the binding or the share with a [CopyKey].
func (t *Table) Get(key uint64) (wire.Binding, bool) {
	publishes := t.publishes(key)
	if len(publishes) == 0 {
		return t.share(key)
	}
	return standIn(publishes, publishes), true
}

// standIn returns the newest of some publishes that is live, or else the newest, in the place that all of their binding's give it.
func standIn(some, publishes []wire.Binding) wire.Binding {
	b := slices.MaxFunc(some, func(a, b wire.Binding) int {
		return cmp.Or(cmp.Compare(count(a.Live()), count(b.Live())), cmp.Compare(a.Generation, b.Generation),
			cmp.Compare(a.Nonce, b.Nonce))
	})
	for _, other := range publishes {
		b = firstBound(b, other)
	}
	return b
}

// All yields every binding with its key, in no order.
func (t *Table) All() iter.Seq2[uint64, wire.Binding] {
	return func(yield func(uint64, wire.Binding) bool) {
		for i := range t.buckets {
			for key := range t.buckets[i].publishes {
				if b, _ := t.Get(key); !yield(key, b) {
					return
				}
			}
		}
	}
}

// Empty reports whether nothing was ever published.
func (t *Table) Empty() bool { return len(t.byName) == 0 }

// Namespaces yields those in which anything was ever published.
func (t *Table) Namespaces() iter.Seq[string] { return maps.Keys(t.namespaces) }

// Entered returns the bindings of a name, the latest first.
func (t *Table) Entered(name string) []wire.Binding { return t.sorted(t.byName[strings.ToLower(name)]) }

// Named is Entered without the tentative bindings.
func (t *Table) Named(name string) []wire.Binding {
	return slices.DeleteFunc(t.Entered(name), func(b wire.Binding) bool { return b.Tentative })
}

// Listing returns the bindings whose files have a sum, the latest first.
func (t *Table) Listing(sum manifest.Hash) []wire.Binding { return t.sorted(t.bySum[sum]) }

// sorted breaks ties in the same way on every node. They arise when both sides of a split publish.
func (t *Table) sorted(keys []uint64) []wire.Binding {
	bindings := make([]wire.Binding, len(keys))
	for i, key := range keys {
		bindings[i], _ = t.Get(key)
	}
	slices.SortFunc(bindings, func(a, b wire.Binding) int {
		return cmp.Or(StepOf(b).Compare(StepOf(a)), bytes.Compare(b.Sum[:], a.Sum[:]))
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
