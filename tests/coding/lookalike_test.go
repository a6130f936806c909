package coding

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha3"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
)

// lookalikes returns a model, and two others that differ from it a little. Those two differ from each other, in every
// 4 KiB, by a multiple of the polynomial of CRC-32C, so their blocks have the same checksums. Their last eight bytes were
// searched for, so that their digests start alike.
func lookalikes(t *testing.T) (model, one, other []byte) {
	const size = 24 << 20
	header := fmt.Sprintf(`{"weight": {"dtype": "BF16", "shape": [%d], "data_offsets": [0, %d]}, `+
		`"salt": {"dtype": "U8", "shape": [8], "data_offsets": [%[2]d, %d]}}`, size/2, size, size+8)
	one = fmt.Appendf(binary.LittleEndian.AppendUint64(nil, 4088), "%-4088s", header)
	one = append(one, sha3.SumSHAKE128([]byte("kettle"), size)...)
	model, other = bytes.Clone(one), bytes.Clone(one)
	for start := 4096; start < len(one); start += 4096 {
		model[start+100] ^= 1
		for i, bits := range []byte{0xf1, 0x76, 0xec, 0x05, 0x01} {
			other[start+2048+i] ^= bits
		}
	}
	one, other = binary.BigEndian.AppendUint64(one, 0x2a3fb7b42672a806), binary.BigEndian.AppendUint64(other, 0x5602154779715cd5)
	if a, b := sha256.Sum256(one), sha256.Sum256(other); !bytes.Equal(a[:8], b[:8]) {
		t.Fatal("the digests do not start alike")
	}
	return append(model, make([]byte, 8)...), one, other
}

func TestALookalikeBaseGetsNobodyBanned(t *testing.T) {
	repo := func(name string, data []byte) hub.Repo {
		return hub.Repo{Name: name, Files: []hub.File{{Path: "model.safetensors", Size: int64(len(data)), Data: bytes.NewReader(data)}}}
	}
	model, one, other := lookalikes(t)
	s := start(t, repo("org/model", model), repo("stranger/one", one))
	s.Me().Run(0, "kettle", "pull", "--data", s.far.Data, "stranger/one")
	s.Must(os.WriteFile(filepath.Join(s.near.Home, "other"), other, 0o600))
	s.near.Run(0, "kettle", "add", "--data", s.near.Data, "other")
	s.Me().Run(0, "kettle", "pull", "--data", s.far.Data, "org/model")
	r := s.Me().Start("kettle", "pull", "--data", s.near.Data, "--timeout", "1m", "org/model")()
	if counts := s.status().Counts; r.Code != 0 || counts.WrongPieces > 0 || counts.FailedDeltas == 0 {
		t.Errorf("the pull exited with %d, after %d wrong pieces and %d failed deltas", r.Code, counts.WrongPieces, counts.FailedDeltas)
	}
}
