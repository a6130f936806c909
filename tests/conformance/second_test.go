package conformance

import (
	"encoding/hex"
	"encoding/json"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/manifest/scan"
	"github.com/kettle-swarm/kettle/internal/source"
)

var seed = flag.Uint64("seed", rand.Uint64(), "the seed of the random inputs")

func newRand(t *testing.T) *rand.Rand {
	t.Helper()
	t.Logf("repeat with -seed=%d", *seed)
	return rand.New(rand.NewPCG(*seed, 0))
}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func TestSecondImplementationPassesTheVectors(t *testing.T) {
	t.Parallel()
	if failures := findPython(t, "hashlib", "python3").run(t, nil, "second_driver.py", "vectors", "vectors"); failures != "" {
		t.Error(failures)
	}
}

// agree puts the same inputs to both implementations. An empty answer is a rejection.
func agree(t *testing.T, question string, inputs []string, ours func(string) string) {
	t.Helper()
	encoded := make([]string, len(inputs))
	for i, input := range inputs {
		encoded[i] = hex.EncodeToString([]byte(input))
	}
	request, err := json.Marshal(encoded)
	must(t, err)
	var theirs []string
	must(t, json.Unmarshal([]byte(findPython(t, "hashlib", "python3").run(t, request, "second_driver.py", question)), &theirs))

	rejected := 0
	for i, input := range inputs {
		if got := ours(input); got != theirs[i] {
			t.Fatalf("%q: Kettle says %q, the second implementation %q", input, got, theirs[i])
		}
		if theirs[i] == "" {
			rejected++
		}
	}
	t.Logf("agreed on %d inputs, of which %d were rejected", len(inputs), rejected)
	if rejected == 0 || rejected == len(inputs) {
		t.Error("the inputs must include both valid and invalid ones")
	}
}

func TestSecondImplementationAgreesOnRandomTrees(t *testing.T) {
	t.Parallel()
	r := newRand(t)
	var paths []string
	for range 100 {
		folder := t.TempDir()
		growTree(t, r, folder, 3)
		paths = append(paths, folder, filepath.Join(folder, "a"))
	}
	agree(t, "paths", paths, func(path string) string {
		m, err := scan.Path(t.Context(), path, scan.Options{})
		if err != nil {
			return ""
		}
		return encodedHash(m).String()
	})
}

// growTree fills a folder with names that sort awkwardly, sizes around every
// boundary and, now and then, something that must be rejected.
func growTree(t *testing.T, r *rand.Rand, folder string, depth int) {
	t.Helper()
	for range 1 + r.IntN(5) {
		name := pick(r, "a", "a", "A", "a-b", "a.b", "a b", "a0", "\u00e9", "e\u0301", "\U0001f985", "\uff5e", ".git", ".cache", ".x")
		if r.IntN(50) == 0 {
			name = pick(r, "a\\b", "a\nb", "\x7f")
		}
		path := filepath.Join(folder, name)
		if _, err := os.Lstat(path); err == nil {
			continue
		}
		switch kind := r.IntN(100); {
		case kind < 1:
			must(t, syscall.Mkfifo(path, 0o644))
		case kind < 8:
			must(t, os.Symlink(pick(r, "a", "../a", "."), path))
		case kind < 35 && depth > 0:
			must(t, os.Mkdir(path, 0o755))
			growTree(t, r, path, depth-1)
		case kind == 99:
			createPattern(t, path, manifest.MaxPieceLength+r.Int64N(3)-1)
		default:
			unit := pick[int64](r, 1, 1, manifest.BlockLength, manifest.BlockLength, manifest.MinPieceLength)
			createPattern(t, path, max(0, unit*r.Int64N(6)+r.Int64N(3)-1))
		}
	}
}

// mutations returns random small edits of the originals.
func mutations(r *rand.Rand, originals []string, insertions ...string) []string {
	mutated := make([]string, 20_000)
	for i := range mutated {
		b := []byte(pick(r, originals...))
		for range 1 + r.IntN(3) {
			at := r.IntN(len(b) + 1)
			b = slices.Replace(b, at, min(at+r.IntN(2), len(b)), []byte(pick(r, insertions...))...)
		}
		mutated[i] = string(b)
	}
	return mutated
}

func TestSecondImplementationAgreesOnRandomURLs(t *testing.T) {
	t.Parallel()
	var urls []string
	for _, c := range loadVectors[urlCase](t, "urls") {
		urls = append(urls, string(c.URL))
	}
	inputs := mutations(newRand(t), urls,
		"", "/", ".", "/..", "%", "%2e", "%2F", "?", "#", ":", "@", "[", "]", "0", "80", "F", "_", "+", " ", "\xff", "\u0130")
	agree(t, "urls", inputs, func(url string) string {
		normal, _ := source.NormalizeURL(url)
		return normal
	})
}

func TestSecondImplementationAgreesOnDamagedManifests(t *testing.T) {
	t.Parallel()
	var manifests []string
	for _, c := range loadVectors[manifestCase](t, "manifests") {
		manifests = append(manifests, string(c.bytes(t)))
	}
	inputs := mutations(newRand(t), manifests, "", "0", "1", "9", "d", "e", "i", "l", ":", "/", ".", "\x00", "1:zde", "0:")
	agree(t, "manifests", inputs, func(data string) string {
		m, _, err := manifest.Decode([]byte(data))
		if err != nil {
			return ""
		}
		return m.ID().String()
	})
}
