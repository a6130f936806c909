package coding_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/kettle-swarm/kettle/internal/codec"
	"github.com/kettle-swarm/kettle/internal/node/coding"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/wire"
)

type tensor struct {
	name, dtype string
	values      []byte
}

var widths = map[string]int{"F8_E4M3": 1, "BF16": 2, "F32": 4}

// newTensors returns tensors whose top bytes are as uneven as exponents are. Their types take turns.
func newTensors(seed byte, count, length int, dtypes ...string) (tensors []tensor) {
	random := rand.NewChaCha8([32]byte{seed})
	for i := range count {
		t := tensor{fmt.Sprintf("layers.%d.weight", i), dtypes[i%len(dtypes)], make([]byte, length)}
		_, _ = random.Read(t.values)
		for at := widths[t.dtype] - 1; at < length; at += widths[t.dtype] {
			t.values[at] = t.values[at]&0x87 | 0x38
		}
		tensors = append(tensors, t)
	}
	return tensors
}

// trained returns the tensors with one value in a hundred changed by the least amount.
func trained(tensors []tensor, seed uint64) []tensor {
	r := rand.New(rand.NewPCG(seed, 0))
	tensors = slices.Clone(tensors)
	for i, t := range tensors {
		values, width := bytes.Clone(t.values), widths[t.dtype]
		for at := r.IntN(100) * width; at < len(values); at += (1 + r.IntN(199)) * width {
			values[at] += byte(2*r.IntN(2) - 1)
		}
		tensors[i].values = values
	}
	return tensors
}

func fileOf(tensors []tensor, padding int) []byte {
	var entries []string
	var data []byte
	for _, t := range tensors {
		entries = append(entries, fmt.Sprintf(`%q:{"dtype":%q,"data_offsets":[%d,%d]}`, t.name, t.dtype, len(data), len(data)+len(t.values)))
		data = append(data, t.values...)
	}
	header := "{" + strings.Join(entries, ",") + "}" + strings.Repeat(" ", padding)
	return slices.Concat(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), []byte(header), data)
}

// moved is enough padding that a file no longer has about the size of its base, and must be matched by its tensors' names.
const moved = 100_000

func TestEachOfManyRanksFindsItsOwnLastStep(t *testing.T) {
	const ranks, tensorLength = 70, 256 << 10
	replicated := newTensors(255, 1, tensorLength, "BF16")
	var stored [][]byte
	var next [][]tensor
	for rank := range ranks {
		older := slices.Concat(replicated, newTensors(byte(rank), 5, tensorLength, "BF16")[1:])
		last := slices.Concat(replicated, trained(trained(older[1:], 1), 2))
		stored = append(stored, fileOf(last, 0), fileOf(older, 0)) // The older step has been used more recently.
		next = append(next, slices.Concat(replicated, trained(last[1:], 3)))
	}
	synctest.Test(t, func(t *testing.T) {
		from, to := newMachine(t, stored...), newMachine(t, stored...)
		for _, padding := range []int{0, moved} {
			for rank := 0; rank < ranks; rank += 23 {
				file := fileOf(next[rank], padding)
				// The older step would give 0.013. The padding takes a bit for each byte.
				if ratio := (transfer{from: from, to: to}).ratio(t, [][]byte{file}); ratio > 0.008+float64(padding/8)/float64(len(file)) {
					t.Errorf("rank %d, moved by %d, crossed at %.4f", rank, padding, ratio)
				}
			}
		}
	})
}

func TestAnyNumberAndMixOfTensorsGetsDeltas(t *testing.T) {
	for name, c := range map[string]struct {
		tensors []tensor
		// maxRecut allows for the header, which has no base once the shards are cut differently.
		maxRatio, maxRecut float64
	}{
		"15,000 tensors": {newTensors(1, 15_000, 1<<10, "BF16"), 0.008, 0.05},
		"FP8":            {newTensors(1, 6, 1<<20, "F8_E4M3"), 0.015, 0.016},
		"FP32":           {newTensors(1, 6, 1<<20, "F32"), 0.005, 0.005},
		"mixed":          {newTensors(1, 300, 20_004, "F8_E4M3", "F32", "BF16"), 0.01, 0.012},
	} {
		synctest.Test(t, func(t *testing.T) {
			half, third, next := len(c.tensors)/2, len(c.tensors)/3, trained(c.tensors, 1)
			stored := [][]byte{fileOf(c.tensors[:half], 0), fileOf(c.tensors[half:], 0)}
			x := transfer{from: newMachine(t, stored...), to: newMachine(t, stored...)}
			same := x.ratio(t, [][]byte{fileOf(next[:half], 0), fileOf(next[half:], 0)})
			recut := x.ratio(t, [][]byte{fileOf(next[:third], 0), fileOf(next[third:], 0)})
			t.Logf("%s: %.4f, and recut %.4f", name, same, recut)
			if same > c.maxRatio || recut > c.maxRecut {
				t.Errorf("%s crossed at %.4f, and recut at %.4f", name, same, recut)
			}
		})
	}
}

func TestTensorsThatAreDealtOutAnewFindTheirBases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tensors := newTensors(1, 240, 32<<10, "BF16")
		deal := func(tensors []tensor, shards int) (files [][]byte) {
			hands := make([][]tensor, shards)
			for i, t := range tensors {
				hands[i%shards] = append(hands[i%shards], t)
			}
			for _, hand := range hands {
				files = append(files, fileOf(hand, 0))
			}
			return files
		}
		x := transfer{from: newMachine(t, deal(tensors, 5)...), to: newMachine(t, deal(tensors, 5)...)}
		if ratio := x.ratio(t, deal(trained(tensors, 1), 3)); ratio > step {
			t.Errorf("crossed at %.4f", ratio)
		}
	})
}

// ranksOf saves tensors as so many ranks of a trainer do, each with its rows of every tensor.
func ranksOf(tensors []tensor, ranks int) (files [][]byte) {
	const rowLength = 2 << 10
	for rank := range ranks {
		var entries, places []string
		var data []byte
		for _, t := range tensors {
			rows := len(t.values) / rowLength
			from, to := rows*rank/ranks, rows*(rank+1)/ranks
			places = append(places, fmt.Sprintf(`%q: {"saved_offsets": [%d, 0]}`, t.name, from))
			entries = append(entries, fmt.Sprintf(`%q:{"dtype":"BF16","shape":[%d,%d],"data_offsets":[%d,%d]}`,
				t.name, to-from, rowLength/2, len(data), len(data)+(to-from)*rowLength))
			data = append(data, t.values[from*rowLength:to*rowLength]...)
		}
		header := fmt.Sprintf(`{"__metadata__":{"DCP_SHARDING_INFO":%q},%s}`, "{"+strings.Join(places, ",")+"}", strings.Join(entries, ","))
		files = append(files, slices.Concat(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), []byte(header), data))
	}
	return files
}

func TestATrainerMayChangeItsNumberOfRanks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tensors := newTensors(1, 5, 3<<20, "BF16")
		stored := ranksOf(tensors, 12)
		for _, ranks := range []int{1, 6, 7, 14} {
			x := transfer{from: newMachine(t, stored...), to: newMachine(t, stored...)}
			if ratio := x.ratio(t, ranksOf(trained(tensors, 1), ranks)); ratio > 0.008 {
				t.Errorf("from 12 ranks to %d, a step crossed at %.4f", ranks, ratio)
			}
		}
	})
}

func TestOnlyAnotherSiteGetsFramesThatHaveNoBase(t *testing.T) {
	file := filesOf(first)[0]
	chunk := file[:wire.MaxData]
	for _, remote := range []bool{false, true} {
		for _, effort := range []codec.Effort{codec.Quick, codec.Thorough} {
			blocks := newMachine(t).NewEncoder(&wire.Coding{}, remote).Append(nil, frameOf(keyOf(file), 0, chunk), bytes.NewReader(file), chunk, effort)
			if (len(blocks) > 0) != (remote && effort == codec.Thorough) {
				t.Errorf("remote: %v, effort %d: %d bytes", remote, effort, len(blocks))
			}
		}
	}
}

func TestADeltaIsSentAgainOnlyWhereItIsAsGoodAsANewOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tensors := newTensors(1, 4, 1<<20, "BF16")
		older, last, next := fileOf(tensors, 0), fileOf(trained(tensors, 1), 0), fileOf(trained(trained(tensors, 1), 2), 0)
		holder, key := newMachine(t, older, last), keyOf(next)
		code := func(e *coding.Encoder, offset int, effort codec.Effort) []byte {
			chunk := next[offset:][:wire.MaxData]
			return e.Append(nil, frameOf(key, offset, chunk), bytes.NewReader(next), chunk, effort)
		}
		// linkTo has sent a machine the first frame.
		linkTo := func(stored ...[]byte) *coding.Encoder {
			e := holder.NewEncoder(&wire.Coding{Bases: newMachine(t, stored...).Offer(access.Owner{})}, false)
			code(e, 0, codec.Quick)
			return e
		}
		const offset = 2 * wire.MaxData
		frame := frameOf(key, offset, make([]byte, wire.MaxData))
		repaired := frame
		repaired.Claim[0]++
		current, behind, bare := linkTo(older, last), linkTo(older), linkTo()
		check := func(what string, got, want []byte) {
			if !bytes.Equal(got, want) {
				t.Errorf("%s: recalled %d bytes, want %d", what, len(got), len(want))
			}
		}

		code(behind, offset, codec.Quick)
		check("from an older base", current.Recall(nil, frame, codec.Quick), nil)
		quick := code(linkTo(last), offset, codec.Quick)
		check("from the same base", current.Recall(nil, frame, codec.Quick), quick)
		check("for a slower link", current.Recall(nil, frame, codec.Thorough), nil)
		thorough := code(linkTo(last), offset, codec.Thorough)
		check("for a faster link", current.Recall(nil, frame, codec.Quick), thorough)
		check("for a peer without its base", behind.Recall(nil, frame, codec.Quick), nil)
		check("for a peer with no base", bare.Recall(nil, frame, codec.Quick), nil)
		check("after a repair", current.Recall(nil, repaired, codec.Quick), nil)
		if err := holder.ledger.MarkPrivate([]source.Key{keyOf(last)}, source.OwnerOf("org/private")); err != nil {
			t.Fatal(err)
		}
		check("from a base that has turned private", current.Recall(nil, frame, codec.Quick), nil)
	})
}
