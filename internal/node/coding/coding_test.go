package coding_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/codec"
	"github.com/kettle-swarm/kettle/internal/node/coding"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/lab/weights"
)

// machine is a store in memory, and its library.
type machine struct {
	*coding.Library
	ledger  *access.Ledger
	records []storage.Record
	data    map[source.Key][]byte
	peeked  int
}

// newMachine stores files, the most recently used last.
func newMachine(t testing.TB, files ...[]byte) *machine {
	ledger, err := access.Open(access.Config{
		Data: t.TempDir(), Stored: func(source.Key) bool { return true }, Remembers: func() bool { return false },
	})
	if err != nil {
		t.Fatal(err)
	}
	m := &machine{ledger: ledger, data: map[source.Key][]byte{}}
	m.Library = coding.NewLibrary(m, ledger)
	for i, file := range files {
		m.records = append(m.records, storage.Record{Key: keyOf(file), Sealed: true, Used: time.Unix(int64(i), 0)})
		m.data[keyOf(file)] = file
	}
	return m
}

func (m *machine) Len() int { return len(m.records) }

func (m *machine) SealedFiles(int64) []storage.Record { return slices.Clone(m.records) }

func (m *machine) Peek(key source.Key, p []byte, offset int64) error {
	if m.data[key] == nil {
		return fs.ErrNotExist
	}
	m.peeked += len(p)
	_, err := bytes.NewReader(m.data[key]).ReadAt(p, offset)
	return err
}

func keyOf(file []byte) source.Key {
	return source.Key{Kind: source.SHA256, Digest: sha256.Sum256(file), Size: int64(len(file))}
}

func frameOf(key source.Key, offset int, chunk []byte) coding.Frame {
	return coding.Frame{Key: key, Offset: int64(offset), Length: len(chunk)}
}

var first = weights.Checkpoint{Model: "a", Size: 8 << 20, Shards: 2}

func after(c weights.Checkpoint, changes ...weights.Change) weights.Checkpoint {
	for _, change := range changes {
		c.History = append(slices.Clone(c.History), weights.Training{Change: change, Label: fmt.Sprint(len(c.History))})
	}
	return c
}

func filesOf(checkpoints ...weights.Checkpoint) (files [][]byte) {
	for _, c := range checkpoints {
		for _, shard := range c.Files() {
			files = append(files, shard.Bytes())
		}
	}
	return files
}

// transfer is files on their way between two machines.
type transfer struct {
	from, to *machine
	reader   access.Owner
	// headless hides the start of each file from the sender, as if that piece had yet to arrive.
	headless bool
}

// ratio sends files, checks what arrives, and returns the share of their bytes that crossed.
func (x transfer) ratio(t testing.TB, files [][]byte) float64 {
	t.Helper()
	encoder := x.from.NewEncoder(&wire.Coding{Owner: x.reader, Bases: x.to.Offer(x.reader)}, true)
	var raw, coded int
	for _, file := range files {
		var readable io.ReaderAt = bytes.NewReader(file)
		if x.headless {
			readable = bytes.NewReader(nil)
		}
		key := keyOf(file)
		for offset := 0; offset < len(file); offset += wire.MaxData {
			chunk := file[offset:min(offset+wire.MaxData, len(file))]
			frame := encoder.Append(nil, frameOf(key, offset, chunk), readable, chunk, codec.Thorough)
			raw += len(chunk)
			if len(frame) == 0 {
				coded += len(chunk)
				continue
			}
			coded += len(frame)
			got := make([]byte, len(chunk))
			if _, err := x.to.Decode(got, frame); err != nil || !bytes.Equal(got, chunk) {
				t.Fatalf("the chunk at %d did not arrive as it was sent: %v", offset, err)
			}
		}
	}
	return float64(coded) / float64(raw)
}

const (
	// plain is a little under what BF16 codes to without a base, and step a little over what one step of training does.
	plain = 0.65
	step  = 0.015
)

// An encoder passes over the bases whose headers it cannot read in time. So the tests that need it to find a base run
// under synctest, whose clock stands still while they compute.
func TestTheBaseIsFoundForEachKindOfSuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		longerHeader := after(first, weights.Step)
		longerHeader.Metadata = 3000
		recut := after(first, weights.Step)
		recut.Shards = 3
		other := first
		other.Model = "b"
		stored := filesOf(first)
		for name, c := range map[string]struct {
			successor weights.Checkpoint
			maxRatio  float64
		}{
			"step":           {after(first, weights.Step), step},
			"run":            {after(first, weights.Run), 0.09},
			"fine-tune":      {after(first, weights.FineTune), 0.42},
			"heavy training": {after(first, weights.HeavyTraining), 0.51},
			"attention":      {after(first, weights.Attention), 0.08},
			"new tokens":     {after(first, weights.NewTokens), 0.015},
			"longer header":  {longerHeader, step},
			"recut":          {recut, step},
			"another model":  {other, 0.675},
		} {
			lacking := slices.DeleteFunc(filesOf(c.successor), func(f []byte) bool { return bytes.Equal(f, stored[1]) })
			ratio := transfer{from: newMachine(t, stored...), to: newMachine(t, stored...)}.ratio(t, lacking)
			t.Logf("%-16s %.4f", name, ratio)
			if ratio > c.maxRatio {
				t.Errorf("%s crossed at %.4f of its size, want at most %.4f", name, ratio, c.maxRatio)
			}
		}
	})
}

func TestTheClosestBaseThatBothEndsStoreWins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		parent := after(first, weights.Run)
		sibling := after(first, weights.FineTune)
		successor := filesOf(after(parent, weights.Step))
		from := newMachine(t, filesOf(first, parent, sibling)...)
		to := newMachine(t, filesOf(parent, first, sibling)...)
		if ratio := (transfer{from: from, to: to}).ratio(t, successor); ratio > step {
			t.Errorf("with the parent at both ends: %.4f", ratio)
		}
		ratio := transfer{from: from, to: newMachine(t, filesOf(first, sibling)...)}.ratio(t, successor)
		if ratio < step || ratio > 0.09 {
			t.Errorf("with the grandparent at both ends: %.4f", ratio)
		}
		if ratio := (transfer{from: newMachine(t), to: from}).ratio(t, successor); ratio < plain {
			t.Errorf("with no base at the sender: %.4f", ratio)
		}
	})
}

func TestAFileOfUnknownLayoutMatchesOneOfItsSize(t *testing.T) {
	stored := filesOf(first)
	x := transfer{from: newMachine(t, stored...), to: newMachine(t, stored...), headless: true}
	if ratio := x.ratio(t, filesOf(after(first, weights.Step))); ratio > step {
		t.Errorf("crossed at %.4f", ratio)
	}
}

func TestATensorThatHasGrownUsesAsMuchOfItsBaseAsThereIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		values := filesOf(first)[0][1<<20:]
		file := func(length int) []byte {
			header := fmt.Sprintf(`{"embedding":{"dtype":"BF16","data_offsets":[0,%d]}}`, length)
			prefix := binary.LittleEndian.AppendUint64(nil, uint64(len(header)))
			return slices.Concat(prefix, []byte(header), values[:length])
		}
		old := file(1_500_000)
		ratio := transfer{from: newMachine(t, old), to: newMachine(t, old)}.ratio(t, [][]byte{file(2_000_000)})
		if ratio > 0.25*0.7 {
			t.Errorf("a quarter was new, and it crossed at %.4f", ratio)
		}
	})
}

func TestAPrivateBaseServesOnlyThoseWhoMayReadIt(t *testing.T) {
	owner, snoop := source.OwnerOf("org/private"), source.OwnerOf("snoop/guesses")
	stored := filesOf(first)
	successor := filesOf(after(first, weights.Step))
	keys := []source.Key{keyOf(stored[0]), keyOf(stored[1])}
	for name, c := range map[string]struct {
		atSender, atReceiver []access.Owner
		reader               access.Owner
		used                 bool
	}{
		"its own repository":        {[]access.Owner{owner}, []access.Owner{owner}, owner, true},
		"a public base":             {nil, nil, owner, true},
		"a public repository":       {[]access.Owner{owner}, []access.Owner{owner}, access.Owner{}, false},
		"another repository":        {[]access.Owner{owner}, []access.Owner{owner}, snoop, false},
		"only the sender knows":     {[]access.Owner{owner}, nil, access.Owner{}, false},
		"only the receiver knows":   {nil, []access.Owner{owner}, access.Owner{}, false},
		"one that lists its digest": {[]access.Owner{owner, snoop}, []access.Owner{owner, snoop}, snoop, false},
	} {
		x := transfer{from: newMachine(t, stored...), to: newMachine(t, stored...), reader: c.reader}
		x.from.ledger.MarkPrivate(keys, c.atSender...)
		x.to.ledger.MarkPrivate(keys, c.atReceiver...)
		if ratio := x.ratio(t, successor); (ratio < plain) != c.used {
			t.Errorf("%s: crossed at %.4f", name, ratio)
		}
		if !c.used && x.from.peeked+x.to.peeked > 0 {
			t.Errorf("%s: the base was read", name)
		}
		if c.atReceiver != nil && x.to.HasLikelyBase(keyOf(successor[0]), c.reader) != c.used {
			t.Errorf("%s: the guess that there is a base is wrong", name)
		}
	}
}

func TestABaseThatFailsIsNotOfferedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stored := filesOf(first)[0]
		successor := filesOf(after(first, weights.Step))[0]
		chunk, rotten := successor[:wire.MaxData], slices.Clone(stored)
		rotten[100_000] ^= 1
		for name, data := range map[string][]byte{"rotten": rotten, "evicted": nil} {
			x := transfer{from: newMachine(t, stored), to: newMachine(t, stored)}
			encoder := x.from.NewEncoder(&wire.Coding{Bases: x.to.Offer(access.Owner{})}, true)
			frame := encoder.Append(nil, frameOf(keyOf(successor), 0, chunk), bytes.NewReader(successor), chunk, codec.Thorough)
			x.to.data[keyOf(stored)] = data
			_, err := x.to.Decode(make([]byte, wire.MaxData), frame)
			if _, ok := errors.AsType[*codec.BaseError](err); !ok {
				t.Errorf("%s: %v", name, err)
			}
			if ratio := x.ratio(t, [][]byte{successor}); ratio < plain {
				t.Errorf("%s: sent again at %.4f", name, ratio)
			}
		}
	})
}

func TestASenderThatHasEvictedTheBaseCodesWithoutIt(t *testing.T) {
	stored := filesOf(first)[0]
	successor := filesOf(after(first, weights.Step))[0]
	from := newMachine(t, stored)
	encoder := from.NewEncoder(&wire.Coding{Bases: from.Offer(access.Owner{})}, true)
	chunk := successor[:wire.MaxData]
	encoder.Append(nil, frameOf(keyOf(successor), 0, chunk), bytes.NewReader(successor), chunk, codec.Thorough)
	clear(from.data)
	frame := encoder.Append(nil, frameOf(keyOf(successor), 0, chunk), bytes.NewReader(successor), chunk, codec.Thorough)
	got := make([]byte, len(chunk))
	if delta, err := newMachine(t).Decode(got, frame); err != nil || len(delta.Bases) > 0 || !bytes.Equal(got, chunk) {
		t.Fatalf("delta: %v, error: %v", delta.Bases, err)
	}
}

func TestUnrelatedBytesCostLittleSearchForABase(t *testing.T) {
	files := [][]byte{make([]byte, 4<<20), make([]byte, 4<<20)}
	for i, file := range files {
		rand.NewChaCha8([32]byte{byte(i)}).Read(file)
	}
	x := transfer{from: newMachine(t, files[0]), to: newMachine(t, files[0])}
	if ratio := x.ratio(t, files[1:]); ratio != 1 || x.from.peeked > len(files[1])/50 {
		t.Errorf("crossed at %.4f, after %d bytes of bases were read", ratio, x.from.peeked)
	}
}

// FuzzHeaders gives the file and its base any two headers. Whatever they say, the file must arrive.
func FuzzHeaders(f *testing.F) {
	values := filesOf(first)[0][1<<20:][:1<<20]
	f.Add(`{"a":{"dtype":"BF16","data_offsets":[0,5000]},"b":{"dtype":"BF16","data_offsets":[5001,900000]}}`,
		`{"b":{"dtype":"BF16","data_offsets":[5001,262144]},"a":{"dtype":"BF16","data_offsets":[0,4999]}}`)
	f.Add(`{"__metadata__":{"DCP_SHARDING_INFO":"{\"a\":{\"saved_offsets\":[3]}}"},"a":{"shape":[9],"data_offsets":[0,900000]}}`,
		`{"a":{"shape":[7],"data_offsets":[0,700000]}}`)
	f.Fuzz(func(t *testing.T, header, baseHeader string) {
		file := func(header string) []byte {
			return slices.Concat(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), []byte(header), values)
		}
		m := newMachine(t, file(baseHeader))
		transfer{from: m, to: m}.ratio(t, [][]byte{file(header)})
	})
}
