package weights

import (
	"encoding/binary"
	"fmt"
	"strings"
	"sync"
)

const (
	rowLength = 4096
	rowBytes  = 2 * rowLength
	layers    = 8
	embedding = "model.embed_tokens.weight"

	// MaxShards is the most files for which every one gets a tensor.
	MaxShards = 16
	// MinSize is the least size at which every matrix has a row.
	MinSize = 4 << 20
)

// A tensor is a matrix of rows of rowLength weights.
type tensor struct {
	name string
	rows int
}

func (t tensor) size() int { return t.rows * rowBytes }

// layerParts gives each matrix of a layer its share of the layer. As in a large Llama, attention is about a sixth.
var layerParts = []struct {
	name  string
	share float64
}{
	{"input_layernorm", 0},
	{"self_attn.q_proj", 0.07},
	{"self_attn.k_proj", 0.02},
	{"self_attn.v_proj", 0.02},
	{"self_attn.o_proj", 0.07},
	{"post_attention_layernorm", 0},
	{"mlp.gate_proj", 0.82 / 3},
	{"mlp.up_proj", 0.82 / 3},
	{"mlp.down_proj", 0.82 / 3},
}

// tensors lists the checkpoint's tensors in order.
func (c Checkpoint) tensors() []tensor {
	const vocabularyShare = 0.03 // of the embedding, and again of the output head
	rows := func(share float64) int { return max(1, int(share*float64(c.Size)/rowBytes+0.5)) }
	all := []tensor{{embedding, rows(vocabularyShare)}}
	for layer := range layers {
		for _, part := range layerParts {
			name := fmt.Sprintf("model.layers.%d.%s.weight", layer, part.name)
			all = append(all, tensor{name, rows(part.share * (1 - 2*vocabularyShare) / layers)})
		}
	}
	return append(all, tensor{"lm_head.weight", rows(vocabularyShare)})
}

// Shard is one file of a checkpoint.
type Shard struct {
	checkpoint Checkpoint
	tensors    []tensor
}

// Files divides the tensors, whole and in order, among files of about equal size.
func (c Checkpoint) Files() []Shard {
	tensors := c.tensors()
	total := 0
	for _, t := range tensors {
		total += t.size()
	}
	shards := make([]Shard, c.Shards)
	offset := 0
	for _, t := range tensors {
		shard := &shards[offset*c.Shards/total]
		shard.checkpoint = c
		shard.tensors = append(shard.tensors, t)
		offset += t.size()
	}
	return shards
}

// header returns the length and the JSON with which the file begins.
func (s Shard) header() []byte {
	text := fmt.Sprintf(`{"__metadata__":{"format":"pt","notes":%q}`, strings.Repeat("x", s.checkpoint.Metadata))
	offset := 0
	for _, t := range s.tensors {
		text += fmt.Sprintf(`,%q:{"dtype":"BF16","shape":[%d,%d],"data_offsets":[%d,%d]}`,
			t.name, t.rows, rowLength, offset, offset+t.size())
		offset += t.size()
	}
	text += "}"
	text += strings.Repeat(" ", -len(text)&7) // the tensors start at a multiple of 8
	return append(binary.LittleEndian.AppendUint64(nil, uint64(len(text))), text...)
}

// Size returns the length of the file, without generating it.
func (s Shard) Size() int64 {
	size := len(s.header())
	for _, t := range s.tensors {
		size += t.size()
	}
	return int64(size)
}

// Bytes generates the file.
func (s Shard) Bytes() []byte {
	file := make([]byte, s.Size())
	offset := copy(file, s.header())
	var group sync.WaitGroup
	for _, t := range s.tensors {
		out := file[offset : offset+t.size()]
		group.Go(func() { s.checkpoint.fill(out, t) })
		offset += t.size()
	}
	group.Wait()
	return file
}
