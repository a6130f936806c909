package codec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kettle-swarm/kettle/lab/weights"
)

// checkpoint returns the tensors of a made-up BF16 checkpoint, after some training.
func checkpoint(model string, changes ...weights.Change) []byte {
	c := weights.Checkpoint{Model: model, Size: 8 << 20, Shards: 1}
	for _, change := range changes {
		c.History = append(c.History, weights.Training{Change: change})
	}
	file := c.Files()[0].Bytes()
	return file[8+binary.LittleEndian.Uint64(file):]
}

func random(length int) []byte {
	p := make([]byte, length)
	rand.NewChaCha8([32]byte{}).Read(p)
	return p
}

// float32s returns normal weights after a step of training of some size.
func float32s(step float64) []byte {
	r := rand.New(rand.NewPCG(1, 2))
	var p []byte
	for range 1 << 18 {
		p = binary.LittleEndian.AppendUint32(p, math.Float32bits(float32(0.02*r.NormFloat64()+step*r.NormFloat64())))
	}
	return p
}

// int8s returns quantised weights after a step of training of some size.
func int8s(step float64) []byte {
	r := rand.New(rand.NewPCG(1, 2))
	p := make([]byte, 1<<20)
	for i := range p {
		p[i] = byte(int8(math.Round(20*r.NormFloat64() + step*r.NormFloat64())))
	}
	return p
}

const baseFile = 0x1234_5678_9abc_def0

func reading(base []byte) ReadBase {
	return func(p []byte, at Ref) bool {
		return at.File == baseFile && at.Offset <= int64(len(base)) && copy(p, base[at.Offset:]) == len(p)
	}
}

// encode codes the frame of src that starts at an offset, against base unless that is nil.
func encode(frame, src, base []byte, offset int, effort Effort) []byte {
	end := min(offset+MaxLength, len(src))
	if base == nil {
		return Append(frame, src[offset:end], effort)
	}
	return AppendDelta(frame, src[offset:end], base[offset:end], Ref{File: baseFile, Offset: int64(offset)}, effort)
}

func decode(dst, frame []byte, readBase ReadBase) error {
	_, err := Decode(dst, frame, readBase)
	return err
}

var efforts = []Effort{Quick, Thorough}

// roundTrip codes and decodes all of src, and returns how many bytes the frames took.
func roundTrip(t rapid.TB, src, base []byte, effort Effort) (coded int) {
	t.Helper()
	out := make([]byte, min(len(src), MaxLength))
	for offset := 0; offset < len(src); offset += MaxLength {
		frame := encode(nil, src, base, offset, effort)
		want := src[offset:min(offset+MaxLength, len(src))]
		if err := decode(out[:len(want)], frame, reading(base)); err != nil || !bytes.Equal(out[:len(want)], want) {
			t.Fatalf("the frame at %d did not decode to its bytes: %v", offset, err)
		}
		coded += len(frame)
	}
	return coded
}

type example struct {
	name      string
	src, base []byte
	// maxRatio is for thorough coding, and maxQuick for quick.
	maxRatio, maxQuick float64
}

func examples() []example {
	const raw = 1.0001
	base := checkpoint("a")
	return []example{
		{"BF16", base, nil, 0.675, raw},
		{"BF16 at an odd offset", base[1:], nil, 0.675, raw},
		{"float32", float32s(0), nil, 0.835, raw},
		{"float32 at an odd offset", float32s(0)[3:], nil, 0.835, raw},
		{"int8", int8s(0), nil, 0.81, raw},
		{"zeros", make([]byte, 1<<20), nil, 0.001, raw},
		{"random", random(1 << 20), nil, raw, raw},
		{"unchanged", base, base, 0.001, 0.001},
		{"unchanged random", random(1 << 20), random(1 << 20), 0.001, 0.001},
		{"step", checkpoint("a", weights.Step), base, 0.011, 0.023},
		{"step at an odd offset", checkpoint("a", weights.Step)[1:], base[1:], 0.011, 0.023},
		{"run", checkpoint("a", weights.Run), base, 0.09, 0.2},
		{"fine-tune", checkpoint("a", weights.FineTune), base, 0.42, 0.7},
		{"fine-tune at an odd offset", checkpoint("a", weights.FineTune)[1:], base[1:], 0.42, 0.7},
		{"heavy training", checkpoint("a", weights.HeavyTraining), base, 0.51, 0.8},
		{"attention only", checkpoint("a", weights.Attention), base, 0.13, 0.15},
		{"new tokens", checkpoint("a", weights.NewTokens), base, 0.01, 0.01},
		{"unrelated base", checkpoint("b"), base, 0.675, raw},
		{"float32 step", float32s(3e-7), float32s(0), 0.46, 0.6},
		{"int8 step", int8s(0.025), int8s(0), 0.023, 0.06},
		{"int8 run", int8s(0.17), int8s(0), 0.1, 0.25},
		{"int8 fine-tune", int8s(1), int8s(0), 0.45, 0.85},
	}
}

func TestEachKindOfContentShrinksAsExpected(t *testing.T) {
	for _, e := range examples() {
		ratio := float64(roundTrip(t, e.src, e.base, Thorough)) / float64(len(e.src))
		quick := float64(roundTrip(t, e.src, e.base, Quick)) / float64(len(e.src))
		t.Logf("%-28s %.4f %.4f", e.name, ratio, quick)
		if ratio > e.maxRatio || quick > e.maxQuick {
			t.Errorf("%s coded to %.4f of its size, and quickly to %.4f; want at most %.4f and %.4f", e.name, ratio, quick, e.maxRatio, e.maxQuick)
		}
	}
}

func TestAnySliceOfAnyContentSurvives(t *testing.T) {
	all := examples()
	rapid.Check(t, func(t *rapid.T) {
		e := all[rapid.IntRange(0, len(all)-1).Draw(t, "example")]
		from := rapid.IntRange(0, len(e.src)-MaxLength).Draw(t, "from")
		src := slices.Clone(e.src[from:][:rapid.IntRange(0, MaxLength).Draw(t, "length")])
		// A stretch of noise makes the sample a poor guide to the rest.
		noise := src[rapid.IntRange(0, len(src)).Draw(t, "noise from"):]
		copy(noise, random(rapid.IntRange(0, len(noise)).Draw(t, "noise length")))
		var base []byte
		if e.base != nil {
			base = e.base[from:][:len(src)]
		}
		if coded := roundTrip(t, src, base, rapid.SampledFrom(efforts).Draw(t, "effort")); coded > len(src)+4 {
			t.Fatalf("%d bytes grew to %d", len(src), coded)
		}
	})
}

func TestAWrongOrMissingBaseIsNoticed(t *testing.T) {
	out := make([]byte, MaxLength)
	base := checkpoint("a")
	rotten := slices.Clone(base)
	rotten[1000] ^= 1
	for change, effort := range map[weights.Change]Effort{weights.Step: Thorough, weights.Run: Quick, weights.FineTune: Thorough} {
		frame := encode(nil, checkpoint("a", change), base, 0, effort)
		for _, other := range [][]byte{rotten, base[:1000], nil} {
			err := decode(out, frame, reading(other))
			if wrong, ok := errors.AsType[*BaseError](err); !ok || wrong.File != baseFile {
				t.Errorf("%s against %d other bytes: %v", change, len(other), err)
			}
		}
	}
}

func TestAFrameThatIsCutShortOrTooLongIsMalformed(t *testing.T) {
	out := make([]byte, MaxLength)
	for _, e := range examples() {
		for _, effort := range efforts {
			frame := encode(nil, e.src, e.base, 0, effort)
			if err := decode(out, frame[:len(frame)-1], reading(e.base)); !errors.Is(err, ErrMalformed) {
				t.Errorf("%s, cut short: %v", e.name, err)
			}
			if err := decode(out[1:], frame, reading(e.base)); !errors.Is(err, ErrMalformed) {
				t.Errorf("%s, into too small a buffer: %v", e.name, err)
			}
			if err := decode(out, encode(nil, e.src[:1000], e.base, 0, effort), reading(e.base)); !errors.Is(err, ErrMalformed) {
				t.Errorf("%s, into too large a buffer: %v", e.name, err)
			}
		}
	}
}

func TestDistanceRanksBasesByHowLongAgoTheyBranchedOff(t *testing.T) {
	const probe = 16 << 10
	src := checkpoint("a")[:probe]
	last := -1.0
	for _, change := range []weights.Change{weights.Step, weights.Run, weights.FineTune, weights.HeavyTraining} {
		distance, related := Distance(src, checkpoint("a", change)[:probe])
		if distance <= last || !related {
			t.Errorf("%s: distance %g after %g, related: %v", change, distance, last, related)
		}
		last = distance
	}
	for name, base := range map[string][]byte{"another model": checkpoint("b"), "random bytes": random(probe)} {
		if _, related := Distance(src, base[:probe]); related {
			t.Errorf("%s counts as related", name)
		}
	}
}

func FuzzDecode(f *testing.F) {
	const length = 2 << 10
	for _, e := range examples() {
		for _, effort := range efforts {
			f.Add(encode(nil, e.src[:length], e.base, 0, effort))
		}
	}
	base, trained := checkpoint("a")[:length], checkpoint("a", weights.Run)[:length]
	f.Fuzz(func(t *testing.T, frame []byte) {
		const guard = 64
		buffer := make([]byte, length+guard)
		err := decode(buffer[:length], frame, reading(base))
		if !bytes.Equal(buffer[length:], make([]byte, guard)) {
			t.Fatal("the decoder wrote outside its buffer")
		}
		// Working memory is reused, and nothing of an earlier call may show in the result.
		Append(nil, base, Thorough)
		AppendDelta(nil, base, trained, Ref{}, Quick)
		again := bytes.Repeat([]byte{0xff}, length)
		if err == nil && (decode(again, frame, reading(base)) != nil || !bytes.Equal(again, buffer[:length])) {
			t.Fatal("the same frame decoded to other bytes")
		}
	})
}

func FuzzRoundTrip(f *testing.F) {
	for _, e := range examples() {
		f.Add(e.src[:1024], e.base[:min(len(e.base), 1024)])
	}
	f.Fuzz(func(t *testing.T, src, base []byte) {
		for _, effort := range efforts {
			roundTrip(t, src, nil, effort)
			roundTrip(t, src, append(slices.Clone(base), src[min(len(base), len(src)):]...), effort)
		}
	})
}

func BenchmarkCodec(b *testing.B) {
	for _, e := range examples() {
		for _, effort := range efforts {
			var frames [][]byte
			for offset := 0; offset < len(e.src); offset += MaxLength {
				frames = append(frames, encode(nil, e.src, e.base, offset, effort))
			}
			out := make([]byte, 2*MaxLength)
			b.Run(fmt.Sprintf("encode/%s/effort %d", e.name, effort), func(b *testing.B) {
				b.SetBytes(int64(len(e.src)))
				for b.Loop() {
					for i := range frames {
						encode(out[:0], e.src, e.base, i*MaxLength, effort)
					}
				}
			})
			b.Run(fmt.Sprintf("decode/%s/effort %d", e.name, effort), func(b *testing.B) {
				b.SetBytes(int64(len(e.src)))
				for b.Loop() {
					for i, frame := range frames {
						decode(out[:min(MaxLength, len(e.src)-i*MaxLength)], frame, reading(e.base))
					}
				}
			})
		}
	}
}

func BenchmarkRejectingRandomBytes(b *testing.B) {
	src := random(MaxLength)
	b.SetBytes(MaxLength)
	for b.Loop() {
		Compressible(src)
	}
}
