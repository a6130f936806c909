package manifest

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
)

// Manifest is a File or a Release.
type Manifest interface {
	// ID returns the identifier, which is the BitTorrent v2 infohash.
	ID() Hash
	// Encode returns a .torrent file. Without webseeds, which must not be empty
	// strings, that is the canonical manifest.
	Encode(webseeds ...string) []byte
}

const releaseName = "release"

// layer is one file's piece hashes, under the root that they lead to.
type layer struct {
	root   Hash
	pieces []Hash
}

// encode writes a whole manifest. Every dictionary has a fixed shape, so keys
// are written directly, in the sorted order that bencoding demands.
func encode(info []byte, layers []layer, webseeds []string) []byte {
	layers = slices.DeleteFunc(layers, func(l layer) bool { return len(l.pieces) <= 1 })
	slices.SortFunc(layers, func(a, b layer) int { return bytes.Compare(a.root[:], b.root[:]) })
	layers = slices.CompactFunc(layers, func(a, b layer) bool { return a.root == b.root })

	b := slices.Concat([]byte("d4:info"), info, []byte("12:piece layersd"))
	for _, l := range layers {
		b = appendHashes(appendHashes(b, l.root), l.pieces...)
	}
	b = append(b, 'e')
	if len(webseeds) > 0 {
		b = append(b, "8:url-listl"...)
		for _, url := range webseeds {
			b = appendString(b, url)
		}
		b = append(b, 'e')
	}
	return append(b, 'e')
}

func appendFileInfo(b []byte, size int64, digest, root Hash) []byte {
	name := digest.String()
	return appendInfo(b, name, LayoutOf(size).PieceLength, []ReleaseEntry{{Path: name, Size: size, Root: root}})
}

func appendReleaseInfo(b []byte, sorted []ReleaseEntry) []byte {
	return appendInfo(b, releaseName, MaxPieceLength, sorted)
}

func appendInfo(b []byte, name string, pieceLength int64, sorted []ReleaseEntry) []byte {
	const perInfo, perFile = 160, 80 // bytes at most, as a rule, beside the paths
	length := perInfo
	for _, e := range sorted {
		length += perFile + len(e.Path)
	}
	b = appendTree(append(slices.Grow(b, length), "d9:file tree"...), sorted, 0)
	b = append(b, "12:meta versioni2e"...)
	b = appendString(append(b, "4:name"...), name)
	b = appendInt(append(b, "12:piece length"...), pieceLength)
	return append(b, 'e')
}

// appendTree writes the folder that holds the entries, whose paths all begin
// with that folder's own path of prefix bytes.
func appendTree(b []byte, sorted []ReleaseEntry, prefix int) []byte {
	b = append(b, 'd')
	for len(sorted) > 0 {
		name, _, isFolder := strings.Cut(sorted[0].Path[prefix:], "/")
		b = appendString(b, name)
		n := 1
		if isFolder {
			folder := sorted[0].Path[:prefix+len(name)+1]
			for n < len(sorted) && strings.HasPrefix(sorted[n].Path, folder) {
				n++
			}
			b = appendTree(b, sorted[:n], len(folder))
		} else {
			b = appendFileNode(b, sorted[0])
		}
		sorted = sorted[n:]
	}
	return append(b, 'e')
}

func appendFileNode(b []byte, e ReleaseEntry) []byte {
	b = appendInt(append(b, "d0:d6:length"...), e.Size)
	if e.Size > 0 {
		b = appendHashes(append(b, "11:pieces root"...), e.Root)
	}
	return append(b, "ee"...)
}

func appendInt(b []byte, n int64) []byte {
	return append(strconv.AppendInt(append(b, 'i'), n, 10), 'e')
}

func appendString(b []byte, s string) []byte {
	return append(appendLength(b, len(s)), s...)
}

// appendHashes writes the hashes as one string.
func appendHashes(b []byte, hashes ...Hash) []byte {
	b = appendLength(b, len(hashes)*len(Hash{}))
	for _, h := range hashes {
		b = append(b, h[:]...)
	}
	return b
}

func appendLength(b []byte, n int) []byte {
	return append(strconv.AppendInt(b, int64(n), 10), ':')
}
