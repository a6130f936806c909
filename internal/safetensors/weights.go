package safetensors

import (
	"path"
	"regexp"
	"slices"
	"strings"
)

var (
	// weightsName has the extensions under which the usual libraries save tensors.
	weightsName = regexp.MustCompile(
		`\.(safetensors|gguf|ggml|bin|pt|pt2|pth|ckpt|distcp|h5|hdf5|keras|msgpack|npy|npz|onnx|onnx_data|onnx\.data|pb|pkl|nemo|tflite|pdparams|data-[0-9]+-of-[0-9]+)$`)
	// bareName has the names without an extension that mean weights. Orbax names its files by hashes, and Zarr by positions.
	bareName = regexp.MustCompile(`^(weights|model|params|checkpoint[-_][0-9]+|[0-9a-f]{32}|[0-9]+(\.[0-9]+)+)$`)
	// trainerState has the names under which trainers save other things in those formats.
	trainerState = regexp.MustCompile(`^(optimizer|scheduler|scaler|sampler|rng_state|random_states|training_args|tokenizer|custom_checkpoint|data\.pt$)`)
	// stateWord has the words that say so anywhere in the name of a file or a folder.
	stateWord = regexp.MustCompile(`(^|[-_.])(optim|optimizers?|lr_scheduler|dataloader|(opt|extra|dl|recipe|trainer|training)_states?)($|[-_.0-9])`)
)

// IsWeights reports whether a file is named as one that has tensors, in any format.
func IsWeights(file string) bool {
	name := strings.ToLower(path.Base(file))
	return weightsName.MatchString(name) || bareName.MatchString(name)
}

// IsModel reports whether a file has some of a model's own weights, and not only the state of its trainer.
func IsModel(file string, size int64) bool {
	if size == 0 || !IsWeights(file) || trainerState.MatchString(path.Base(file)) {
		return false
	}
	// The innermost name that says anything decides. One that says both, as Megatron's model_optim_rng.pt does, has both.
	for _, name := range slices.Backward(strings.Split(strings.ToLower(file), "/")) {
		if strings.Contains(name, "model") {
			return true
		} else if stateWord.MatchString(name) {
			return false
		}
	}
	return true
}
