package safetensors

import (
	"slices"
	"strings"
	"testing"
)

func TestOnlyTheSeriesOfAPretrainedModelNeedsAnIndex(t *testing.T) {
	two := func(stem, extension string) string {
		return " " + stem + "-00001-of-00002." + extension + " " + stem + "-00002-of-00002." + extension
	}
	model := two("model", "safetensors")
	for files, want := range map[string]string{
		"config.json" + model:                                             "model.safetensors.index.json",
		"config.json" + two("model.fp16", "safetensors"):                  "model.safetensors.index.fp16.json",
		"u/config.json" + two("u/diffusion_pytorch_model", "safetensors"): "u/diffusion_pytorch_model.safetensors.index.json",

		"config.json model.safetensors.index.json" + model:      "",
		"config.json model.safetensors" + model:                 "",
		"u/config.json" + model:                                 "",
		"config.json model-00001-of-00001.safetensors":          "",
		"config.json model-00001-of-00002.safetensors":          "",
		"config.json" + two("model", "gguf"):                    "",
		"config.json" + two("consolidated", "safetensors"):      "",
		"config.json" + two("shard-00001-model", "safetensors"): "",
		"config.json model-rank-0-part-0.safetensors":           "",
	} {
		if got := strings.Join(MissingIndexes(slices.Sorted(strings.FieldsSeq(files))), " "); got != want {
			t.Errorf("%s lacks %q, want %q", files, got, want)
		}
	}
}

func TestTheRanksOfADistributedSaveMakeOneSeries(t *testing.T) {
	for saved, want := range map[string]string{
		"1:1 1:2 2:3":     "",
		"1:1 2:1 4:2 4:3": "",
		"1:1 1:2 2:2":     "1:3 2:3",
		"2:3":             "2:1 2:2",
	} {
		paths := func(ranksAndNumbers string) (paths []string) {
			for word := range strings.FieldsSeq(ranksAndNumbers) {
				paths = append(paths, "sharded/shard-0000"+word[:1]+"-model-0000"+word[2:]+"-of-00003.safetensors")
			}
			return paths
		}
		if got := slices.Collect(ImpliedShards(paths(saved))); !slices.Equal(got, paths(want)) {
			t.Errorf("%s lacks %q, want %s", saved, got, want)
		}
	}
}
