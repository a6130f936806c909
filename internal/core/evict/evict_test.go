package evict_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/kettle-swarm/kettle/internal/core/evict"
	"github.com/kettle-swarm/kettle/internal/source"
)

func file(age int, size int64) evict.File {
	key := source.Key{Kind: source.SHA256, Digest: sha256.Sum256(fmt.Append(nil, age)), Size: size}
	return evict.File{Key: key, Used: time.Unix(1e6-int64(age), 0), Frees: size}
}

func TestChoose(t *testing.T) {
	newest, old, linked, last, kept, inUse := file(1, 10), file(2, 10), file(3, 10), file(4, 10), file(5, 10), file(6, 10)
	linked.Frees, last.LastCopy, kept.Kept, inUse.InUse = 0, true, true, true
	files := []evict.File{newest, old, linked, last, kept, inUse}
	for name, c := range map[string]struct {
		need  evict.Room
		want  []evict.File
		short bool
	}{
		"no need":                           {},
		"the quota counts a linked file":    {need: evict.Room{Quota: 11}, want: []evict.File{linked, old}},
		"the disk gains nothing by one":     {need: evict.Room{Disk: 11}, want: []evict.File{old, newest}},
		"a last copy goes last":             {need: evict.Room{Quota: 31}, want: []evict.File{linked, old, newest, last}},
		"kept and used files never go":      {need: evict.Room{Disk: 31}, want: []evict.File{old, newest, last}, short: true},
		"a linked file gives back an inode": {need: evict.Room{Inodes: 3}, want: []evict.File{linked, old}},
		"both shortages are met in one go":  {need: evict.Room{Quota: 1, Disk: 1}, want: []evict.File{linked, old}},
	} {
		if got, lacking := evict.Choose(files, c.need); !slices.Equal(got, c.want) || lacking.Any() != c.short {
			t.Errorf("%s: chose %v, lacking %v", name, got, lacking)
		}
	}
}

func TestChooseTakesNoMoreThanItMust(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var files []evict.File
		for age := range rapid.IntRange(0, 20).Draw(t, "files") {
			f := file(age, rapid.Int64Range(0, 9).Draw(t, "size"))
			f.Frees = rapid.Int64Range(0, f.Key.Size).Draw(t, "frees")
			f.Kept, f.InUse, f.LastCopy = rapid.Bool().Draw(t, "kept"), rapid.Bool().Draw(t, "in use"), rapid.Bool().Draw(t, "last")
			files = append(files, f)
		}
		need := evict.Room{Quota: rapid.Int64Range(-9, 20).Draw(t, "quota"), Disk: rapid.Int64Range(-9, 20).Draw(t, "disk")}
		need.Inodes = rapid.Int64Range(-9, 9).Draw(t, "inodes")
		chosen, lacking := evict.Choose(files, need)
		for _, f := range chosen {
			if f.Kept || f.InUse || !need.Any() {
				t.Fatalf("chose %+v while lacking %+v", f, need)
			}
			need = need.Minus(evict.Room{Quota: f.Key.Size, Disk: f.Frees, Inodes: 1 + min(f.Frees, 1)})
		}
		if need != lacking {
			t.Fatalf("lacking %+v, want %+v", lacking, need)
		}
		for _, f := range files {
			helps := (lacking.Quota > 0 && f.Key.Size > 0) || (lacking.Disk > 0 && f.Frees > 0) || lacking.Inodes > 0
			if helps && !f.Kept && !f.InUse && !slices.Contains(chosen, f) {
				t.Fatalf("left %+v while lacking %+v", f, lacking)
			}
		}
	})
}

func TestTwinsStayOrGoTogether(t *testing.T) {
	old, other, young := file(3, 10), file(2, 10), file(1, 10)
	old.ID[0], young.ID[0] = 1, 1
	keys := func(need int64) (keys []source.Key) {
		chosen, _ := evict.Choose([]evict.File{old, other, young}, evict.Room{Quota: need})
		for _, f := range chosen {
			keys = append(keys, f.Key)
		}
		return keys
	}
	if got := keys(10); !slices.Equal(got, []source.Key{other.Key}) {
		t.Errorf("chose %v, though twins are as young as the younger", got)
	}
	if got := keys(11); len(got) != 3 {
		t.Errorf("chose %v, though one twin alone makes no room", got)
	}
	young.Kept = true
	if got := keys(11); !slices.Equal(got, []source.Key{other.Key}) {
		t.Errorf("chose %v, though the twin of a pinned file makes no room", got)
	}
}
