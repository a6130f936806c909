package safetensors

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
)

func file(header string, dataLength int) []byte {
	p := binary.LittleEndian.AppendUint64(nil, uint64(len(header)))
	return append(append(p, header...), make([]byte, dataLength)...)
}

const twoTensors = `{"__metadata__":{"dtype":"x","data_offsets":"y"},` +
	`"b":{"dtype":"F32","shape":[2],"data_offsets":[4,12]},"none":{"dtype":"F32","shape":[0],"data_offsets":[4,4]},` +
	`"a":{"dtype":"BF16","shape":[2],"data_offsets":[0,4]}}  `

func TestTensorsComeInFileOrderWithFileOffsets(t *testing.T) {
	p := file(twoTensors, 12)
	data := int64(len(p) - 12)
	got, err := Tensors(bytes.NewReader(p), int64(len(p)))
	want := []Tensor{{"a", "BF16", data, data + 4, 0}, {"b", "F32", data + 4, data + 12, 0}}
	if err != nil || !slices.Equal(got, want) {
		t.Fatalf("got %v and %v, want %v", got, err, want)
	}
}

func TestASliceSaysHowMuchOfItsTensorIsBeforeIt(t *testing.T) {
	for sharding, want := range map[string]int64{
		`{"a": {"saved_offsets": [6, 0]}}`:                   6 * 8,
		`{"a": {"saved_offsets": [0, 4]}}`:                   0,
		`{"a": {"saved_offsets": []}}`:                       0,
		`{"a": {"saved_offsets": [-6, 0]}}`:                  0,
		`{"a": {"saved_offsets": [9223372036854775807, 0]}}`: 0,
		`{"b": {"saved_offsets": [6, 0]}}`:                   0,
		`not JSON`:                                           0,
	} {
		p := file(fmt.Sprintf(`{"a":{"dtype":"BF16","shape":[3,4],"data_offsets":[0,24]},"__metadata__":{"DCP_SHARDING_INFO":%q}}`, sharding), 24)
		if got, err := Tensors(bytes.NewReader(p), int64(len(p))); err != nil || got[0].Before != want {
			t.Errorf("%s: got %v and %v, want %d", sharding, got, err, want)
		}
	}
}

func TestOtherFilesAreRefused(t *testing.T) {
	for name, p := range map[string][]byte{
		"empty":              nil,
		"text":               []byte("a file of another format"),
		"header past end":    file(twoTensors, 0)[:20],
		"tensor past end":    file(twoTensors, 11),
		"broken JSON":        file(`{"a":`, 4),
		"negative offset":    file(`{"a":{"data_offsets":[-1,4]}}`, 4),
		"reversed offsets":   file(`{"a":{"data_offsets":[4,0]}}`, 4),
		"overlapping tensor": file(`{"a":{"data_offsets":[0,3]},"b":{"data_offsets":[2,4]}}`, 4),
	} {
		if _, err := Tensors(bytes.NewReader(p), int64(len(p))); !errors.Is(err, ErrFormat) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAHeaderThatCannotBeReadIsNotCalledAnotherFormat(t *testing.T) {
	p := file(twoTensors, 12)
	if _, err := Tensors(bytes.NewReader(p[:20]), int64(len(p))); !errors.Is(err, io.EOF) {
		t.Fatal(err)
	}
}

func FuzzTensors(f *testing.F) {
	f.Add(twoTensors, uint8(12))
	f.Fuzz(func(t *testing.T, header string, dataLength uint8) {
		p := file(header, int(dataLength))
		tensors, _ := Tensors(bytes.NewReader(p), int64(len(p)))
		end := int64(8 + len(header))
		for _, tensor := range tensors {
			if tensor.Start < end || tensor.End <= tensor.Start || tensor.End > int64(len(p)) {
				t.Fatalf("%+v is out of place", tensor)
			}
			end = tensor.End
		}
	})
}

func TestAHeaderOfEndlessEntriesIsRefused(t *testing.T) {
	p := file("{"+string(bytes.Repeat([]byte(`"":{},`), maxEntries))+`"":{}}`, 0)
	if _, err := Tensors(bytes.NewReader(p), int64(len(p))); !errors.Is(err, ErrFormat) {
		t.Error(err)
	}
}

func TestHeadersThatTheReferenceReaderTakesAreAccepted(t *testing.T) {
	padding := func(length int) string { return strings.Repeat(" ", length-len(twoTensors)) }
	for name, header := range map[string]string{
		"leading white space": " \n\t" + twoTensors,
		"the longest":         twoTensors + padding(maxHeader),
	} {
		p := file(header, 12)
		if got, err := Tensors(bytes.NewReader(p), int64(len(p))); err != nil || len(got) != 2 {
			t.Errorf("%s: %v, %v", name, got, err)
		}
	}
	for _, header := range []string{twoTensors + padding(maxHeader+1), " [1]", "  "} {
		p := file(header, 12)
		if _, err := Tensors(bytes.NewReader(p), int64(len(p))); !errors.Is(err, ErrFormat) || errors.As(err, new(ShortError)) {
			t.Errorf("%.20q: %v", header, err)
		}
	}
}

func TestAFileThatIsCutAnywhereAfterItsLengthIsCalledShort(t *testing.T) {
	whole := file(twoTensors, 12)
	for size := int64(prefixLength); size < int64(len(whole)); size++ {
		var short ShortError
		if _, err := Tensors(bytes.NewReader(whole[:size]), size); !errors.As(err, &short) || short.Needed <= size {
			t.Errorf("after %d bytes: %v", size, err)
		}
	}
}
