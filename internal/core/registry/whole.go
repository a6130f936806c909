package registry

import (
	"path"
	"slices"

	"github.com/kettle-swarm/kettle/internal/safetensors"
	"github.com/kettle-swarm/kettle/internal/source"
)

// holesPerRecord keeps a record well within its limit.
const holesPerRecord = 1024

func contentOf(key source.Key) uint64 { return hash("content", key.Size, key.Digest) }
func zerosOf(key source.Key) uint64   { return hash("zeros", key.Size, key.Digest) }

// HoleRecords returns the records that some weights had holes or no end on their publisher's disk, and that others had zeros which may
// have been holes. They need no agreement.
func HoleRecords(holes, zeros []source.Key) (records [][]byte) {
	var contents []uint64
	for _, key := range holes {
		contents = append(contents, contentOf(key))
	}
	for _, key := range zeros {
		contents = append(contents, zerosOf(key))
	}
	for some := range slices.Chunk(contents, holesPerRecord) {
		records = append(records, encode(record{Holes: some}))
	}
	return records
}

// Wholeness is what a step's list of files says about its save.
type Wholeness struct {
	// Weights is set if it has any of a model's weights.
	Weights bool
	// Unfilled counts the files of weights that had holes or no end, or are empty, and the distributed saves that lack their metadata.
	Unfilled int
	// Zeroed counts those with zeros that may have been holes. A model can rightly have them in every step, so they excuse no holes.
	Zeroed int
	// tensors is set if it has weights or a trainer's state. A name can mislead, so a step with neither does not retire such a one.
	tensors bool
	// models has the folders with weights, at any depth. Bare has those with a config.json and no weights.
	models map[string]bool
	bare   []string
}

// WholenessOf judges a step by its files.
func (t *Table) WholenessOf(files []source.Entry) Wholeness {
	w := Wholeness{models: map[string]bool{}}
	distributed, finished := map[string]bool{}, map[string]bool{}
	for _, e := range files {
		folder, isWeights, isEmpty := path.Dir(e.Path), safetensors.IsWeights(e.Path), e.Key.Size == 0
		w.tensors = w.tensors || isWeights && !isEmpty
		if isWeights && !w.models[folder] && safetensors.IsModel(e.Path, e.Key.Size) {
			for around := folder; !w.models[around]; around = path.Dir(around) {
				w.Weights, w.models[around] = true, true
			}
		}
		if len(t.holes) > 0 && t.holes[contentOf(e.Key)] {
			w.Unfilled++
		} else if len(t.holes) > 0 && t.holes[zerosOf(e.Key)] {
			w.Zeroed++
		}
		switch extension := path.Ext(e.Path); {
		case extension == ".distcp": // A rank that has nothing to save leaves an empty one.
			distributed[folder] = true
		case extension == ".metadata" && !isEmpty: // It is written last.
			finished[folder] = true
		case isWeights && isEmpty:
			w.Unfilled++
		case path.Base(e.Path) == "config.json":
			w.bare = append(w.bare, folder)
		}
	}
	for folder := range distributed {
		if !finished[folder] {
			w.Unfilled++
		}
	}
	w.bare = slices.DeleteFunc(w.bare, func(folder string) bool { return w.models[folder] })
	return w
}

// IsFull reports whether a step may retire any other.
func (w Wholeness) IsFull() bool { return w.Weights && w.Unfilled+w.Zeroed == 0 && len(w.bare) == 0 }

// Lacks reports whether a step is less whole than another, which it then must not retire.
func (w Wholeness) Lacks(other Wholeness) bool {
	return other.Weights && !w.Weights || other.tensors && !w.tensors || w.Unfilled > other.Unfilled ||
		w.Unfilled+w.Zeroed > other.Unfilled+other.Zeroed ||
		slices.ContainsFunc(w.bare, func(folder string) bool { return other.models[folder] })
}
