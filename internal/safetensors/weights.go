package safetensors

import (
	"path"
	"regexp"
	"strings"
)

var (
	// weightsName has the extensions under which the usual libraries save tensors.
	weightsName = regexp.MustCompile(
		`\.(safetensors|gguf|ggml|bin|pt|pt2|pth|ckpt|distcp|h5|hdf5|keras|msgpack|npy|npz|onnx|onnx_data|onnx\.data|pb|pkl|nemo|tflite|pdparams|data-[0-9]+-of-[0-9]+)$`)
	// trainerState has the names under which trainers save other things in those formats.
	trainerState = regexp.MustCompile(`^(optimizer|scheduler|scaler|sampler|rng_state|random_states|training_args|tokenizer)`)
)

// leastNameless is the size from which a file without an extension is taken for weights, as in the saves of Orbax.
const leastNameless = 1 << 20

// IsWeights reports whether a file is named as one that has tensors, in any format.
func IsWeights(file string, size int64) bool {
	return weightsName.MatchString(strings.ToLower(file)) || path.Ext(file) == "" && size >= leastNameless
}

// IsModel reports whether a file has some of a model's own weights, and not only the state of its trainer.
func IsModel(file string, size int64) bool {
	return size > 0 && IsWeights(file, size) && !trainerState.MatchString(path.Base(file))
}
