// Package weights makes up checkpoints of BF16 weights in the safetensors format, and successors of them.
//
// Random bytes neither compress nor resemble each other, so they say nothing about coding or deltas. These weights are
// normally distributed, with a scale that varies by tensor and by row, and training adds small normal steps to them.
// They code to about two thirds of their size, as published figures for language models do. They are still synthetic.
package weights

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
)

// A Change is what makes a checkpoint differ from the one before.
type Change string

// The changes.
const (
	Step          Change = "step"           // one step of reinforcement learning, which changes about 1% of the weights
	Run           Change = "run"            // a whole run of it, which changes about 20%
	FineTune      Change = "fine-tune"      // nearly every weight changes a little
	HeavyTraining Change = "heavy-training" // nearly every weight changes more
	Attention     Change = "attention"      // a fine-tune of the attention matrices alone, as by a merged adapter
	NewTokens     Change = "new-tokens"     // ten rows of the embedding are trained
)

// An update adds normal noise of some deviation to the rows that it touches.
type update struct {
	deviation float32
	touches   func(t tensor, row int) bool
}

func everyRow(tensor, int) bool { return true }

// The deviations are those at which deltas have the sizes that have been published for such training.
var updates = map[Change]update{
	Step:          {3e-7, everyRow},
	Run:           {1e-5, everyRow},
	FineTune:      {7e-4, everyRow},
	HeavyTraining: {2e-3, everyRow},
	Attention:     {7e-4, func(t tensor, _ int) bool { return strings.Contains(t.name, "self_attn") }},
	NewTokens:     {2e-3, func(t tensor, row int) bool { return t.name == embedding && row >= t.rows-10 }},
}

// Changes lists every change.
func Changes() []Change { return slices.Sorted(maps.Keys(updates)) }

// Checkpoint describes a checkpoint. Equal descriptions give equal bytes.
type Checkpoint struct {
	// Model decides the first weights. Checkpoints of different models are unrelated.
	Model string
	// Size is about how many bytes the tensors take. It decides their shapes.
	Size int64
	// History is the training that followed, oldest first.
	History []Training
	// Shards is the number of files, at most [MaxShards].
	Shards int
	// Metadata is the length of a text in each file's header. It moves every tensor.
	Metadata int
}

// Training is one change. Two of one kind differ if their labels do.
type Training struct {
	Change Change
	Label  string
}

// normals holds the values of a standard normal variable at 65,536 evenly spaced quantiles.
var normals = sync.OnceValue(func() *[1 << 16]float32 {
	var table [1 << 16]float32
	for i := range table {
		table[i] = float32(math.Sqrt2 * math.Erfinv((float64(i)+0.5)/(1<<15)-1))
	}
	return &table
})

// noise is an endless sequence of standard normal values.
type noise struct {
	stream cipher.Stream
	words  []byte
}

func newNoise(names ...string) *noise {
	key := sha256.Sum256(fmt.Appendf(nil, "%q", names))
	block, err := aes.NewCipher(key[:16])
	if err != nil {
		panic(err) // the key's length is right
	}
	return &noise{stream: cipher.NewCTR(block, make([]byte, aes.BlockSize)), words: make([]byte, rowBytes)}
}

// add adds the next values, times a deviation, to at most a row of weights.
func (n *noise) add(weights []float32, deviation float32) {
	table := normals()
	words := n.words[:2*len(weights)]
	clear(words)
	n.stream.XORKeyStream(words, words)
	for i := range weights {
		// The conversion keeps a compiler from fusing the product with the sum, which would round differently.
		weights[i] += float32(deviation * table[binary.LittleEndian.Uint16(words[2*i:])])
	}
}

func (n *noise) next() float64 {
	var value [1]float32
	n.add(value[:], 1)
	return float64(value[0])
}

// fill writes a tensor's weights. Training accumulates in float32, as it does in life, and only the result is rounded.
func (c Checkpoint) fill(out []byte, t tensor) {
	const typical, tensorSpread, rowSpread = 0.02, 0.3, 0.25
	first := newNoise(c.Model, t.name)
	var steps []*noise
	for _, training := range c.History {
		steps = append(steps, newNoise(c.Model, t.name, training.Label))
	}
	scale := typical * math.Exp(tensorSpread*first.next())
	weights := make([]float32, rowLength)
	for row := range t.rows {
		clear(weights)
		first.add(weights, float32(scale*math.Exp(rowSpread*first.next())))
		for i, training := range c.History {
			if u := updates[training.Change]; u.touches(t, row) {
				steps[i].add(weights, u.deviation)
			}
		}
		for i, weight := range weights {
			binary.LittleEndian.PutUint16(out[row*rowBytes+2*i:], toBF16(weight))
		}
	}
}

// toBF16 rounds to the nearest value, and to an even one on a tie.
func toBF16(value float32) uint16 {
	bits := math.Float32bits(value)
	return uint16((bits + 0x7fff + bits>>16&1) >> 16)
}
