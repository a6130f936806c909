package conformance

import (
	"encoding/hex"
	"fmt"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

type fileCase struct {
	Size    int64
	Root    string
	SHA256  manifest.Hash
	ID      manifest.Hash
	Encoded manifest.Hash `json:"manifest_sha256"`
}

type releaseCase struct {
	Name     string
	Rejected bool
	ID       manifest.Hash
	Encoded  manifest.Hash `json:"manifest_sha256"`
	Files    []struct {
		Path latin1
		Size int64
	}
}

type manifestCase struct {
	Name, Hex string
	Rejected  bool
	ID        manifest.Hash
}

func (c manifestCase) bytes(t *testing.T) []byte {
	t.Helper()
	data, err := hex.DecodeString(c.Hex)
	must(t, err)
	return data
}

type urlCase struct {
	URL      latin1
	Normal   string
	Rejected bool
}

// accepted checks that err agrees with a vector, and reports whether there is
// an answer to compare.
func accepted(t *testing.T, input any, rejected bool, err error) bool {
	t.Helper()
	if rejected != (err != nil) {
		t.Errorf("%q: got error %v, but the vector says rejected=%v", input, err, rejected)
	}
	return err == nil && !rejected
}

func hashPattern(t *testing.T, size int64) manifest.File {
	t.Helper()
	h := manifest.NewHasher()
	writePattern(t, h, size)
	return h.File()
}

func TestLayoutVectors(t *testing.T) {
	for _, c := range loadVectors[struct {
		Size        int64
		PieceLength int64 `json:"piece_length"`
		Pieces      int
	}](t, "layouts") {
		equal(t, fmt.Sprint("piece length of ", c.Size), manifest.LayoutOf(c.Size).PieceLength, c.PieceLength)
		equal(t, fmt.Sprint("pieces of ", c.Size), manifest.LayoutOf(c.Size).Pieces(), c.Pieces)
	}
}

func TestFileVectors(t *testing.T) {
	t.Parallel()
	for _, c := range loadVectors[fileCase](t, "files") {
		t.Run(fmt.Sprint(c.Size), func(t *testing.T) {
			f := hashPattern(t, c.Size)
			equal(t, "SHA-256", f.SHA256, c.SHA256)
			equal(t, "identifier", f.ID(), c.ID)
			equal(t, "hash of the manifest", encodedHash(f), c.Encoded)
			if c.Size > 0 {
				equal(t, "root", f.Root.String(), c.Root)
			}
		})
	}
}

func TestReleaseVectors(t *testing.T) {
	t.Parallel()
	for _, c := range loadVectors[releaseCase](t, "releases") {
		var files []manifest.ReleaseFile
		var entries []manifest.ReleaseEntry
		for _, f := range c.Files {
			file := hashPattern(t, f.Size).At(string(f.Path))
			files, entries = append(files, file), append(entries, file.ReleaseEntry)
		}
		if id, err := manifest.ReleaseID(entries); accepted(t, c.Name, c.Rejected, err) {
			equal(t, c.Name, id, c.ID)
		}
		if r, err := manifest.NewRelease(files); accepted(t, c.Name, c.Rejected, err) {
			equal(t, c.Name, r.ID(), c.ID)
			equal(t, c.Name, encodedHash(r), c.Encoded)
			_, _, err := manifest.Decode(r.Encode())
			must(t, err)
		}
	}
}

func TestManifestVectors(t *testing.T) {
	for _, c := range loadVectors[manifestCase](t, "manifests") {
		if m, _, err := manifest.Decode(c.bytes(t)); accepted(t, c.Name, c.Rejected, err) {
			equal(t, c.Name, m.ID(), c.ID)
		}
	}
}

func TestKeyVectors(t *testing.T) {
	for _, c := range loadVectors[struct {
		Key      string
		Rejected bool
	}](t, "keys") {
		if key, err := source.ParseKey(c.Key); accepted(t, c.Key, c.Rejected, err) {
			equal(t, "text", key.String(), c.Key)
		}
	}
}

func TestURLKeyVectors(t *testing.T) {
	for _, c := range loadVectors[struct {
		URL, ETag latin1
		Size      int64
		Key       source.Key
		Rejected  bool
	}](t, "url-keys") {
		if key, err := source.URLKey(string(c.URL), string(c.ETag), c.Size); accepted(t, c.ETag, c.Rejected, err) {
			equal(t, string(c.ETag), key, c.Key)
		}
	}
}

func TestURLVectors(t *testing.T) {
	for _, c := range loadVectors[urlCase](t, "urls") {
		if normal, err := source.NormalizeURL(string(c.URL)); accepted(t, c.URL, c.Rejected, err) {
			equal(t, string(c.URL), normal, c.Normal)
		}
	}
}

func TestExamplesInTheSpecification(t *testing.T) {
	spec := string(readFile(t, "../../docs/reference/manifest.md"))
	key, err := source.URLKey("https://example.com/m.bin", `"v1"`, 5)
	must(t, err)
	release, err := manifest.NewRelease([]manifest.ReleaseFile{
		hashPattern(t, 16777217).At("a/b"), hashPattern(t, 0).At("a-b"), hashPattern(t, 1).At("a.b"),
	})
	must(t, err)
	large := hashPattern(t, 1048577)
	for _, answer := range []fmt.Stringer{
		hashPattern(t, 0).ID(), hashPattern(t, 16385).ID(), large.ID(), release.ID(), key,
		encodedHash(large), sha256Of(large.Encode("https://example.com/blobs/")),
	} {
		if !strings.Contains(spec, "`"+answer.String()+"`") {
			t.Errorf("the specification does not give %s", answer)
		}
	}
}
