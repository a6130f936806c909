package clients

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/codec/xorb"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/lab/weights"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

// mixed returns a file with chunks for every scheme: weights, then text, then noise.
func mixed(history ...weights.Training) []byte {
	file := weights.Checkpoint{Model: "a", Size: 8 << 20, Shards: 1, History: history}.Files()[0].Bytes()
	random := rand.NewChaCha8([32]byte{})
	words := strings.Fields("every machine that wants a checkpoint gets a verified copy of it, and soon")
	for range 100_000 {
		file = fmt.Append(file, words[random.Uint64()%uint64(len(words))], " ")
	}
	noise := make([]byte, 512<<10)
	random.Read(noise)
	return append(file, noise...)
}

// The lab's hub is all that Kettle's Xet client has met, so the official client must read it too.
func TestJavaScriptReadsTheLabsXet(t *testing.T) {
	// The second file is made of the first one's chunks and its own, in turn.
	files := map[string][]byte{"first": mixed(), "second": mixed(weights.Training{Change: weights.Attention})}
	repo := hub.Repo{Name: "org/model", Xet: true, Access: hub.Private, Tokens: []string{"hf_good"}}
	for path, data := range files {
		repo.Files = append(repo.Files, hub.File{Path: path, Size: int64(len(data)), Data: bytes.NewReader(data)})
	}
	c := cluster.New(t, 0, repo)
	for path, data := range files {
		want := fmt.Sprintf("%x %x", sha256.Sum256(data), sha256.Sum256(data[1000001:3000000]))
		if r := javascript(c, c.Hub.URL(cluster.Site), "hf_good", "xet", repo.Name, path)(); r.Stdout != want {
			t.Errorf("%s: got %q, want %q\n%s", path, r.Stdout, want, r.Stderr)
		}
	}
}

func TestKettleReadsTheXorbsOfJavaScript(t *testing.T) {
	c := cluster.New(t, 0)
	file, path := mixed(), filepath.Join(t.TempDir(), "file")
	c.Must(os.WriteFile(path, file, 0o644))
	r := javascript(c, "", "", "xorbs", path)()
	stored, err := base64.StdEncoding.DecodeString(r.Stdout)
	if err != nil || r.Code != 0 {
		t.Fatal(err, r.Stderr)
	}
	var decoder xorb.Decoder
	var schemes []xorb.Scheme
	for rest := bytes.NewBuffer(stored); rest.Len() > 0; {
		header, err := xorb.ParseHeader([xorb.HeaderSize]byte(rest.Bytes()))
		c.Must(err)
		schemes = append(schemes, header.Scheme)
		chunk, err := decoder.Next(rest)
		c.Must(err)
		// Kettle must also cut where the client did, to find chunks in the files that it holds.
		if want := file[:xorb.JavaScript.Cut(file)]; !bytes.Equal(chunk, want) {
			t.Fatalf("chunk %d, of %d bytes, is not the file's next %d", len(schemes), len(chunk), len(want))
		}
		file = file[len(chunk):]
	}
	slices.Sort(schemes)
	if schemes = slices.Compact(schemes); len(file) > 0 || len(schemes) != 3 {
		t.Errorf("%d bytes are missing, and the schemes were %v", len(file), schemes)
	}
}
