package weights

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"testing"
)

var base = Checkpoint{Model: "test", Size: 8 << 20, Shards: 3}

// read parses a checkpoint's files as any reader of safetensors would, and returns each tensor's bytes.
func read(t *testing.T, c Checkpoint) map[string][]byte {
	t.Helper()
	tensors := map[string][]byte{}
	for _, shard := range c.Files() {
		file := shard.Bytes()
		start := 8 + int(binary.LittleEndian.Uint64(file))
		var header map[string]struct {
			Dtype   string
			Shape   [2]int
			Offsets [2]int `json:"data_offsets"`
		}
		if err := json.Unmarshal(file[8:start], &header); err != nil {
			t.Fatal(err)
		}
		delete(header, "__metadata__")
		covered := start
		for name, entry := range header {
			tensors[name] = file[start+entry.Offsets[0] : start+entry.Offsets[1]]
			covered += len(tensors[name])
			if entry.Dtype != "BF16" || len(tensors[name]) != 2*entry.Shape[0]*entry.Shape[1] {
				t.Errorf("%s is %+v", name, entry)
			}
		}
		if len(header) == 0 || start%8 != 0 || covered != len(file) {
			t.Errorf("%d tensors start at %d, and cover %d bytes of %d", len(header), start, covered, len(file))
		}
	}
	return tensors
}

func values(tensors map[string][]byte) (all []uint16) {
	for _, name := range slices.Sorted(maps.Keys(tensors)) {
		for word := range slices.Chunk(tensors[name], 2) {
			all = append(all, binary.LittleEndian.Uint16(word))
		}
	}
	return all
}

// entropy returns the bits that an ideal code needs for each symbol.
func entropy(counts map[int]int, total int) (bits float64) {
	for _, count := range counts {
		p := float64(count) / float64(total)
		bits -= p * math.Log2(p)
	}
	return bits
}

func TestWeightsCodeToTwoThirds(t *testing.T) {
	all := values(read(t, base))
	exponents := map[int]int{}
	for _, value := range all {
		exponents[int(value>>7&0xff)]++
	}
	if ratio := (8 + entropy(exponents, len(all))) / 16; ratio < 0.655 || ratio > 0.675 {
		t.Errorf("coding the exponents gives %.3f", ratio)
	}
	if size := float64(2 * len(all)); math.Abs(size/float64(base.Size)-1) > 0.03 {
		t.Errorf("the tensors take %.0f bytes", size)
	}
}

func TestEachChangeChangesItsShare(t *testing.T) {
	before := values(read(t, base))
	for change, want := range map[Change]float64{
		Step: 0.013, Run: 0.20, FineTune: 0.94, HeavyTraining: 0.98, Attention: 0.16, NewTokens: 0.0095,
	} {
		next := base
		next.History = []Training{{change, "a"}}
		changed := 0
		for i, value := range values(read(t, next)) {
			if value != before[i] {
				changed++
			}
		}
		if got := float64(changed) / float64(len(before)); math.Abs(got/want-1) > 0.15 {
			t.Errorf("%s changed %.4f of the weights, want about %v", change, got, want)
		}
	}
}

func TestOtherFilesHoldTheSameTensors(t *testing.T) {
	want := read(t, base)
	for shards := 1; shards <= MaxShards; shards++ {
		other := base
		other.Shards = shards
		other.Metadata = 37 * shards
		if !maps.EqualFunc(read(t, other), want, bytes.Equal) {
			t.Errorf("in %d shards the tensors differ", shards)
		}
	}
	unrelated := base
	unrelated.Model = "other"
	if bytes.Equal(read(t, unrelated)[embedding], want[embedding]) {
		t.Error("two models have the same weights")
	}
}
