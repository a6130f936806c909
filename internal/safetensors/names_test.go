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
