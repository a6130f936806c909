package manifest

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"
)

// The fixed answers are in tests/conformance. These tests check properties.

// drawContent favours sizes within a byte of a block or piece boundary.
func drawContent(t *rapid.T) []byte {
	unit := rapid.SampledFrom([]int{1, 1000, BlockLength, MinPieceLength}).Draw(t, "unit")
	content := make([]byte, max(0, unit*rapid.IntRange(0, 9).Draw(t, "units")+rapid.IntRange(-1, 1).Draw(t, "extra")))
	rand.NewChaCha8([32]byte{rapid.Byte().Draw(t, "seed")}).Read(content)
	return content
}

// drawCuts splits data into writes of any size, including none.
func drawCuts(t *rapid.T, data []byte) (parts [][]byte) {
	for _, n := range rapid.SliceOf(rapid.IntRange(0, 2*MinPieceLength)).Draw(t, "writes") {
		n = min(n, len(data))
		parts, data = append(parts, data[:n]), data[n:]
	}
	return append(parts, data)
}

// naiveTree builds every level, padding included, as the specification words it.
func naiveTree(content []byte) [][]Hash {
	var level []Hash
	for block := range slices.Chunk(content, BlockLength) {
		level = append(level, sha256.Sum256(block))
	}
	for len(level)&(len(level)-1) != 0 {
		level = append(level, Hash{})
	}
	tree := [][]Hash{level}
	for len(level) > 1 {
		var above []Hash
		for pair := range slices.Chunk(level, 2) {
			above = append(above, sha256.Sum256(slices.Concat(pair[0][:], pair[1][:])))
		}
		tree, level = append(tree, above), above
	}
	return tree
}

func naivePieces(content []byte, layout Layout) []Hash {
	tree := naiveTree(content)
	return tree[min(layout.pieceLevel(), len(tree)-1)][:layout.Pieces()]
}

func hashContent(content []byte) File {
	h := NewHasher()
	h.Write(content)
	return h.File()
}

func same(t rapid.TB, got, want any) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("(-want +got):\n%s", cmp.Diff(want, got))
	}
}

func TestStreamMatchesTheNaiveTreeWhateverTheWriteSizes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		content, h := drawContent(t), NewHasher()
		for _, part := range drawCuts(t, content) {
			h.Write(part)
			h.File() // looking must not disturb
		}
		layout := LayoutOf(int64(len(content)))
		want := File{Size: layout.Size, SHA256: sha256.Sum256(content), Pieces: naivePieces(content, layout)}
		if tree := naiveTree(content); len(content) > 0 {
			want.Root = tree[len(tree)-1][0]
		}
		same(t, h.File(), want)
	})
}

func TestPiecesInAnyOrderMatchTheStream(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		content := drawContent(t)
		want := hashContent(content)
		layout := want.Layout()
		order := make([]int, layout.Pieces())
		for i := range order {
			order[i] = i
		}
		pieces := make([]Hash, layout.Pieces())
		h := NewPieceHasher(layout)
		for _, piece := range rapid.Permutation(order).Draw(t, "order") {
			if _, err := NewFile(layout.Size, want.SHA256, pieces); err == nil {
				t.Fatal("built a manifest while a piece was missing")
			}
			h.Reset()
			for _, part := range drawCuts(t, content[layout.Offset(piece):][:layout.Length(piece)]) {
				h.Write(part)
			}
			pieces[piece] = h.Sum()
		}
		got, err := NewFile(layout.Size, want.SHA256, pieces)
		same(t, err, nil)
		same(t, got, want)
	})
}

func TestCoarsenMatchesTheNaiveTree(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		content := drawContent(t)
		from := Layout{Size: int64(len(content)), PieceLength: BlockLength << rapid.IntRange(0, 4).Draw(t, "from")}
		to := Layout{Size: from.Size, PieceLength: from.PieceLength << rapid.IntRange(0, 6).Draw(t, "by")}
		same(t, Coarsen(from, naivePieces(content, from), to.PieceLength), naivePieces(content, to))
	})
}

func TestAPieceOfTheWrongLengthHasAnotherHash(t *testing.T) {
	layout, zeros := LayoutOf(4*MinPieceLength), make([]byte, 2*MinPieceLength)
	for _, n := range []int{0, MinPieceLength - BlockLength, MinPieceLength - 1, MinPieceLength + 1, len(zeros)} {
		if HashPiece(layout, zeros[:n]) == HashPiece(layout, zeros[:MinPieceLength]) {
			t.Errorf("%d bytes pass for a whole piece", n)
		}
	}
}

func TestInconsistentInputIsRefused(t *testing.T) {
	errorOf := func(_ any, err error) error { return err }
	for name, err := range map[string]error{
		"negative size":    errorOf(NewFile(-1, Hash{1}, nil)),
		"too large":        errorOf(NewFile(MaxSize+1, Hash{1}, nil)),
		"too many pieces":  errorOf(NewFile(1, Hash{1}, []Hash{{1}, {2}})),
		"false empty file": errorOf(NewFile(0, Hash{1}, nil)),
		"unsealed entry":   errorOf(ReleaseID([]ReleaseEntry{{Path: "a", Size: 1}})),
		"foreign root":     errorOf(NewRelease([]ReleaseFile{{ReleaseEntry{"a", 1, Hash{1}}, []Hash{{2}}}})),
	} {
		if err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

var pathGenerator = rapid.StringMatching(`[ab][-.ab ]?(/[ab][-.ab]?){0,2}`)

func TestPathRulesMatchTheirDefinitions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		paths := rapid.SliceOfN(pathGenerator, 1, 8).Draw(t, "paths")
		clash := false
		for i, a := range paths {
			for j, b := range paths {
				same(t, ComparePaths(a, b), slices.Compare(strings.Split(a, "/"), strings.Split(b, "/")))
				clash = clash || (i != j && strings.HasPrefix(a+"/", b+"/"))
			}
		}
		same(t, CheckPaths(paths) != nil, clash)
	})
}

// inventFile makes up hashes, so that a file of any size costs nothing.
func inventFile(size int64) File {
	pieces := make([]Hash, LayoutOf(size).Pieces())
	for i := range pieces {
		pieces[i] = sha256.Sum256(fmt.Append(nil, size, i))
	}
	f, err := NewFile(size, sha256.Sum256(nil), pieces)
	if err != nil {
		panic(err)
	}
	return f
}

func TestListingOrderChangesNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var files []ReleaseFile
		for _, path := range rapid.SliceOfNDistinct(pathGenerator, 1, 8, rapid.ID).Draw(t, "paths") {
			size := rapid.SampledFrom([]int64{0, 1, 1 << 20, 16 << 20, 16<<20 + 1, 5e9}).Draw(t, "size")
			files = append(files, inventFile(size).At(path+"/f"))
		}
		want, err := NewRelease(files)
		same(t, err, nil)

		shuffled := rapid.Permutation(files).Draw(t, "order")
		got, _ := NewRelease(shuffled)
		same(t, bytes.Equal(got.Encode(), want.Encode()), true)
		id, _ := ReleaseID(Release{Files: shuffled}.Entries())
		same(t, id, want.ID())

		decoded, _, err := Decode(got.Encode())
		same(t, err, nil)
		same(t, decoded, want)
	})
}
