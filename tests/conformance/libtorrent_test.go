package conformance

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"github.com/kettle-swarm/kettle/internal/manifest"
)

func findLibtorrent(t *testing.T) python {
	t.Helper()
	return findPython(t, "libtorrent", "python3-libtorrent")
}

// sameTorrent has both programs make a torrent of path, and compares every byte.
func sameTorrent(t *testing.T, lt python, path string, pieceLength int64, id manifest.Hash) {
	t.Helper()
	ours, theirs := filepath.Join(t.TempDir(), "ours"), filepath.Join(t.TempDir(), "theirs")
	equal(t, "libtorrent's infohash", lt.run(t, nil, "libtorrent_driver.py", "create", path, fmt.Sprint(pieceLength), theirs), id.String())
	equal(t, "Kettle's identifier", mustKettle(t, "torrent", path, "-o", ours), id.String())
	if got, want := readFile(t, ours), readFile(t, theirs); !bytes.Equal(got, want) {
		t.Errorf("Kettle wrote %.400q, libtorrent %.400q", got, want)
	}
}

func TestLibtorrentMakesTheSameTorrentOfAFile(t *testing.T) {
	t.Parallel()
	lt := findLibtorrent(t)
	for _, c := range loadVectors[fileCase](t, "files") {
		if c.Size == 0 {
			continue // libtorrent makes no torrent without data
		}
		t.Run(fmt.Sprint(c.Size), func(t *testing.T) {
			path := createPattern(t, filepath.Join(t.TempDir(), c.SHA256.String()), c.Size)
			sameTorrent(t, lt, path, manifest.LayoutOf(c.Size).PieceLength, c.ID)
		})
	}
}

func TestLibtorrentMakesTheSameTorrentOfARelease(t *testing.T) {
	t.Parallel()
	lt := findLibtorrent(t)
	for _, c := range loadVectors[releaseCase](t, "releases") {
		if c.Rejected || c.Name == "only empty files" {
			continue
		}
		t.Run(c.Name, func(t *testing.T) {
			folder := filepath.Join(t.TempDir(), "release")
			for _, f := range c.Files {
				createPattern(t, filepath.Join(folder, string(f.Path)), f.Size)
			}
			sameTorrent(t, lt, folder, manifest.MaxPieceLength, c.ID)
		})
	}
}

func TestLibtorrentDownloadsFromAWebseed(t *testing.T) {
	t.Parallel()
	lt := findLibtorrent(t)
	served := t.TempDir()
	server := httptest.NewServer(http.FileServer(http.Dir(served)))
	t.Cleanup(server.Close)

	blob := hashPattern(t, 1<<20+1).SHA256.String()
	for path, size := range map[string]int64{
		"blobs/" + blob: 1<<20 + 1, "odd.bin": 1<<20 + 1, "small.bin": 100, "whole.bin": 1 << 20, "lone/only.bin": 70_000,
		"base/release/a/b": 16<<20 + 1, "base/release/a-b": 0, "base/release/a.b": 1, "base/release/caf\u00e9 #1": 40_000,
	} {
		createPattern(t, filepath.Join(served, path), size)
	}
	for _, c := range []struct{ name, path, webseed, saved string }{
		{"file by its digest", "blobs/" + blob, "/blobs/", blob},
		{"file by its URL", "odd.bin", "/odd.bin", blob},
		{"file by a URL with a query", "odd.bin", "/odd.bin?download=true", blob},
		{"file of less than a piece", "small.bin", "/small.bin", hashPattern(t, 100).SHA256.String()},
		{"file of whole pieces", "whole.bin", "/whole.bin", hashPattern(t, 1<<20).SHA256.String()},
		{"release", "base/release", "/base/", "release"},
		{"release of one file", "lone", "/lone/", "."},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			torrent, folder := filepath.Join(t.TempDir(), "t.torrent"), t.TempDir()
			id := mustKettle(t, "torrent", filepath.Join(served, c.path), "-o", torrent, "--webseed", server.URL+c.webseed)
			equal(t, "infohash", lt.run(t, nil, "libtorrent_driver.py", "download", torrent, folder), id)
			equal(t, "identifier of the download", mustKettle(t, "hash", filepath.Join(folder, c.saved)), id)
		})
	}
}
