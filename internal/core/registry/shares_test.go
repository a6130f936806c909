package registry

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestEveryFileIsInOneShareAndNoShareIsLarge(t *testing.T) {
	for name, c := range map[string]struct {
		files, count int
		partOf       func(file int) int
		byParts      bool
	}{
		"a file for each rank":   {8, 8, func(file int) int { return file + 1 }, true},
		"two kinds of file":      {16, 8, func(file int) int { return file%8 + 1 }, true},
		"more ranks than shares": {4096, 4096, func(file int) int { return file + 1 }, true},
		"mixed paths":            {10_000, 8, func(file int) int { return file%8 + 1 }, false},
	} {
		files, parts := make([]source.Entry, c.files), make([]int, c.files)
		for i := range files {
			files[i], parts[i] = source.Entry{Path: fmt.Sprintf("%05d", i), Key: source.Key{Size: 1 << 30}}, c.partOf(i)
		}
		d, byParts := Divide(files, parts, c.count)
		var kept []source.Entry
		for _, share := range d.Shares() {
			own := d.FilesOf(share, files)
			if kept = append(kept, own...); len(own) > c.files/min(c.count, wire.MaxShares)+1 {
				t.Errorf("%s: share %d has %d files", name, share, len(own))
			}
		}
		if byParts != c.byParts || len(kept) != len(files) || slices.ContainsFunc(files, func(e source.Entry) bool { return !slices.Contains(kept, e) }) {
			t.Errorf("%s: %d of %d files are kept, and byParts is %v", name, len(kept), len(files), byParts)
		}
	}
}

func TestAShareLivesAsLongAsAPublishWithItsDivision(t *testing.T) {
	whole := wire.Binding{Name: "team/policy", Tag: "v1", ID: manifest.Hash{1}, Sequence: 1, Generation: 2, Nonce: 1}
	divided := whole
	divided.Nonce, divided.Division = 2, "1:1,3:2"
	var table Table
	table.Merge(whole)
	table.Merge(Shares(divided)[1]) // as a keeper's record has it
	shares := table.LiveShares(Key(whole))
	if len(shares) != 3 {
		t.Fatalf("the shares are %+v", shares)
	}
	for _, share := range shares[1:] {
		if got, _ := table.Get(CopyKey(share)); got != share {
			t.Errorf("the key of %+v gives %+v", share, got)
		}
	}
	table.Merge(Unpublished(divided))
	if got, found := table.Get(CopyKey(shares[1])); !found || got.Live() || !slices.Equal(table.LiveShares(Key(whole)), shares[:1]) {
		t.Errorf("the share is %+v, among %+v", got, table.LiveShares(Key(whole)))
	}
}

func TestEveryDivisionCanBeSentAndGivesTheSameSharesOfAListInAnyOrder(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		count := 2 + random.IntN(1<<random.IntN(9))
		files := make([]source.Entry, count*(1+random.IntN(120)))
		parts, byRank := make([]int, len(files)), random.IntN(2) == 0
		for i := range files {
			parts[i] = i%count + 1
			path := fmt.Sprint("layer", string("/.-"[random.IntN(3)]), i)
			if byRank {
				path = fmt.Sprint(parts[i], path)
			}
			files[i] = source.Entry{Path: path, Key: source.Key{Size: minDivided + random.Int64N(minDivided)}}
		}
		d, byParts := Divide(files, parts, count)
		if b := (wire.Binding{Name: "team/policy", Tag: "v1", ID: manifest.Hash{1}, Division: d}); !b.Valid() || !d.Covers(len(files)) {
			t.Fatalf("seed %d: peers would refuse the division %s", seed, d)
		}
		shareOf := map[string]int{}
		for _, share := range d.Shares() {
			for _, e := range d.FilesOf(share, files) {
				shareOf[e.Path] = share
			}
		}
		for i, e := range files {
			if byParts && shareOf[e.Path] != ShareOf(source.Part{Index: parts[i], Count: count}) || shareOf[e.Path] == 0 {
				t.Fatalf("seed %d: %s of part %d is in share %d", seed, e.Path, parts[i], shareOf[e.Path])
			}
		}
		random.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
		share := shareOf[files[0].Path]
		if slices.ContainsFunc(d.FilesOf(share, files), func(e source.Entry) bool { return shareOf[e.Path] != share }) {
			t.Fatalf("seed %d: share %d has other files in a shuffled list", seed, share)
		}
	}
}
