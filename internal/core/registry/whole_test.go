package registry

import (
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
)

func TestOnlyAnUnfinishedSaveIsLessWholeThanTheLast(t *testing.T) {
	judge := func(paths string) Wholeness { // An empty file ends in "=0".
		var files []source.Entry
		for word := range strings.FieldsSeq(paths) {
			path, isEmpty := strings.CutSuffix(word, "=0")
			if files = append(files, source.Entry{Path: path}); !isEmpty {
				files[len(files)-1].Key.Size = 1
			}
		}
		return new(Table).WholenessOf(files)
	}
	for _, c := range []struct {
		last, next string
		lacks      bool
	}{
		{"a.bin b.bin", "a.bin b.bin=0", true},
		{"a.bin train.log", "a.bin train.log=0", false},
		{"__0_0.distcp __1_0.distcp .metadata", "__0_0.distcp __1_0.distcp", true},
		{"__0_0.distcp __1_0.distcp .metadata", "__0_0.distcp __1_0.distcp=0 .metadata", false},
		{"model.pt optim_rank_0.pt", "optim_rank_0.pt", true},
		{"model.pt optim_rank_0.pt", "model.pt", false},
		{"data.pt", "config.json", true},
		{"vae/a.bin unet/config.json unet/a.bin", "vae/a.bin unet/config.json", true},
		{"config.json a.bin", "config.json weights/a.bin", false},
		{"a.bin", "a.bin pooling/config.json", false},
	} {
		last, next := judge(c.last), judge(c.next)
		if next.Lacks(last) != c.lacks || c.lacks && next.IsFull() || next.Lacks(next) || c.lacks && last.Lacks(next) {
			t.Errorf("%s is %+v, after %s, which is %+v", c.next, next, c.last, last)
		}
	}
}

func TestZerosInEveryStepExcuseNoHoles(t *testing.T) {
	plain, zeroed, hollow := Wholeness{Weights: true}, Wholeness{Weights: true, Zeroed: 1}, Wholeness{Weights: true, Unfilled: 1}
	ranked := []Wholeness{hollow, zeroed, plain}
	for i, next := range ranked {
		for j, last := range ranked {
			if next.Lacks(last) != (i < j) || next.IsFull() != (i == 2) {
				t.Errorf("%+v is misjudged after %+v", next, last)
			}
		}
	}
}
