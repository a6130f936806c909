package registry

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/safetensors"
	"github.com/kettle-swarm/kettle/internal/source"
)

// holesPerRecord keeps a record well within its limit.
const holesPerRecord = 1024

func contentOf(key source.Key) uint64 { return hash("content", key.Size, key.Digest) }

// HoleRecords returns the records that some weights had holes on the disk from which they were published. They need no agreement.
func HoleRecords(files []source.Key) (records [][]byte) {
	for some := range slices.Chunk(files, holesPerRecord) {
		var contents []uint64
		for _, key := range some {
			contents = append(contents, contentOf(key))
		}
		records = append(records, encode(record{Holes: contents}))
	}
	return records
}

// Wholeness is what a step's list of files says about its save.
type Wholeness struct {
	// Weights is set if it has any of a model's weights. Unfilled counts the files of weights that had holes.
	Weights  bool
	Unfilled int
}

// WholenessOf judges a step by its files.
func (t *Table) WholenessOf(files []source.Entry) (w Wholeness) {
	for _, e := range files {
		w.Weights = w.Weights || safetensors.IsModel(e.Path, e.Key.Size)
		if len(t.holes) > 0 && t.holes[contentOf(e.Key)] {
			w.Unfilled++
		}
	}
	return w
}

// Full is the wholeness of a step that may retire any other.
var Full = Wholeness{Weights: true}

// Lacks reports whether a step is less whole than another, which it then must not retire.
func (w Wholeness) Lacks(other Wholeness) bool {
	return other.Weights && !w.Weights || w.Unfilled > other.Unfilled
}
