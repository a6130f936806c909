package pack

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
)

func entryOf(path string, size int64, version int) source.Entry {
	return source.Entry{Path: path, Key: source.Key{Kind: source.SHA256, Digest: sha256.Sum256(fmt.Append(nil, path, version)), Size: size}}
}

func listingOf(count int, size func() int64) (files []source.Entry) {
	for i := range count {
		files = append(files, entryOf(fmt.Sprintf("d%02d/%05d.bin", i/1000, i), size(), 0))
	}
	return files
}

// packsOf returns the packs of some files, having checked that each is in exactly one group.
func packsOf(t *testing.T, files []source.Entry) map[source.Key]Table {
	t.Helper()
	groups, rest := Divide(len(files), func(i int) (File, bool) { return File{files[i].Path, files[i].Key.Size}, Fits(files[i].Key) })
	if all := slices.Sorted(slices.Values(slices.Concat(append(groups, rest)...))); len(all) != len(files) || len(slices.Compact(all)) != len(files) {
		t.Fatalf("%d files have %d places", len(files), len(all))
	}
	packs, seen := map[source.Key]Table{}, Seen{}
	for _, group := range groups {
		var keys []source.Key
		for _, index := range group {
			keys = append(keys, files[index].Key)
		}
		table := seen.Table(keys)
		if key := table.Key(); key.Size > MaxSize || !key.Tiny() || !key.Valid() {
			t.Fatalf("a pack has the key %v", key)
		}
		packs[table.Key()] = table
	}
	return packs
}

func TestAFewChangesChangeAFewPacks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, size := range map[string]func() int64{
		"tiny": func() int64 { return 1 }, "equal": func() int64 { return 8 << 10 }, "largest": func() int64 { return MaxFileSize },
		"mixed": func() int64 { return random.Int64N(2*MaxFileSize) >> random.IntN(8) },
	} {
		files := listingOf(20_000, size)
		before := packsOf(t, files)
		files[3000] = entryOf(files[3000].Path, 77, 1)
		files = append(slices.Delete(files, 9000, 9003), entryOf("d15/15000.new", 5000, 0))
		random.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
		var changed int
		for key := range packsOf(t, files) {
			if before[key] == nil {
				changed++
			}
		}
		if changed < 2 || changed > 15 {
			t.Errorf("%s: three changes have changed %d of %d packs", name, changed, len(before))
		}
	}
}

func TestOnlyManySmallFilesArePackedAndEachOnce(t *testing.T) {
	files := listingOf(MinFiles, func() int64 { return 9000 })
	if packs := packsOf(t, files[1:]); len(packs) > 0 {
		t.Errorf("%d files are in packs", MinFiles-1)
	}
	files[MinFiles-1].Key = files[0].Key
	files = append(files, entryOf("empty", 0, 0), entryOf("large", MaxFileSize+1, 0), source.Entry{Path: "url", Key: source.Key{Kind: source.URL, Size: 5}})
	var packed int
	for _, table := range packsOf(t, files) {
		packed += len(table)
	}
	if packed != MinFiles-1 {
		t.Errorf("%d files are in packs, want %d", packed, MinFiles-1)
	}
}

func TestATableSurvivesAnyOneDamagedByte(t *testing.T) {
	table := Table(source.Keys(listingOf(3, func() int64 { return 10 })))
	whole := slices.Concat(table.Head(), make([]byte, table.Bytes()), table.Tail())
	for i := range whole {
		damaged := slices.Clone(whole)
		damaged[i] ^= 0x81
		if got, err := ReadTable(table.Key(), bytes.NewReader(damaged)); err != nil || !slices.Equal(got, table) {
			t.Fatalf("with byte %d damaged, the table is %v (%v)", i, got, err)
		}
	}
	whole[9], whole[len(whole)-9] = ^whole[9], ^whole[len(whole)-9]
	if _, err := ReadTable(table.Key(), bytes.NewReader(whole)); !errors.Is(err, ErrDamaged) {
		t.Errorf("two damaged tables give %v", err)
	}
}
