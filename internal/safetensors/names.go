package safetensors

import (
	"fmt"
	"iter"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// This file reads what the names in a checkpoint's folder say about its save.

var (
	temporaryName = regexp.MustCompile(`^\.tmp[0-9A-Za-z]{6}$`)
	// shardPath has the stem, the shard's number, the number of shards and the extension.
	shardPath = regexp.MustCompile(`^(.*)-([0-9]{5})-of-([0-9]{5})(\.safetensors|\.gguf)$`)
	// rankPrefix begins the name of each shard that one rank of torch's HuggingFaceStorageWriter saves.
	rankPrefix = regexp.MustCompile(`^shard-[0-9]{5}-`)
	// pretrainedStem is the stem that transformers and diffusers give their shards. It has the model's name, and any variant such as .fp16.
	pretrainedStem = regexp.MustCompile(`^(model|diffusion_pytorch_model)(\.[^.]+)?$`)
	// indexName has the model's name without that of its framework, and the extension of the shards.
	indexName = regexp.MustCompile(`^(?:pytorch_|tf_|flax_)?(.+)(\.[^.]+)\.index\.`)
)

// IsTemporary reports whether a path is named as the file that the reference writer preallocates, fills and then renames.
func IsTemporary(file string) bool { return temporaryName.MatchString(path.Base(file)) }

// HasOtherForm reports whether the model of an index is among some sorted paths in a form that needs no such index: as one safetensors
// file, as a variant such as fp16, or as safetensors shards where the index is for another format.
func HasOtherForm(index string, paths []string) bool {
	name := indexName.FindStringSubmatch(path.Base(index))
	if name == nil {
		return false
	}
	stem, isOtherFormat := path.Join(path.Dir(index), name[1]), name[2] != ".safetensors"
	first, _ := slices.BinarySearch(paths, stem)
	for _, file := range paths[first:] {
		rest, related := strings.CutPrefix(file, stem)
		if !related {
			break
		}
		isWeights := path.Ext(rest) == ".safetensors" && !strings.Contains(rest, "/")
		if isWeights && (rest[0] == '.' || rest[0] == '-' && isOtherFormat) {
			return true
		}
	}
	return false
}

// series is the shards whose paths differ only in their own number.
type series struct {
	stem, extension string
	length          int
}

// unindexedSeries returns the numbered series among some paths, and the numbers that each has. It leaves out the folders that have
// an index of safetensors shards, since there the index decides.
func unindexedSeries(paths []string) (all []series, numbers map[series][]int) {
	numbers, indexed := map[series][]int{}, map[string]bool{}
	for _, file := range paths {
		if IsIndex(file) && strings.Contains(path.Base(file), ".safetensors.") {
			indexed[path.Dir(file)] = true
		} else if match := shardPath.FindStringSubmatch(file); match != nil {
			number, _ := strconv.Atoi(match[2])
			length, _ := strconv.Atoi(match[3])
			s := series{match[1], match[4], length}
			if numbers[s] == nil {
				all = append(all, s)
			}
			numbers[s] = append(numbers[s], number)
		}
	}
	return slices.DeleteFunc(all, func(s series) bool { return indexed[path.Dir(s.stem)] }), numbers
}

// MissingIndexes returns the path of each index that transformers or diffusers would have written last, and that some sorted paths lack.
// Other writers number their shards and need no index. So only a whole series counts that has those libraries' name, lies beside
// a config.json, and has no single file of the same model beside it.
func MissingIndexes(paths []string) (indexes []string) {
	has := func(file string) bool {
		_, found := slices.BinarySearch(paths, file)
		return found
	}
	all, numbers := unindexedSeries(paths)
	for _, s := range all {
		folder, name := path.Dir(s.stem), pretrainedStem.FindStringSubmatch(path.Base(s.stem))
		isWhole := s.length > 1 && len(numbers[s]) == s.length && slices.Min(numbers[s]) == 1
		if name == nil || s.extension != ".safetensors" || !isWhole || !has(path.Join(folder, "config.json")) {
			continue
		}
		model, variant := path.Join(folder, name[1]), name[2]
		if !has(model+".safetensors") && !has(s.stem+".safetensors") {
			indexes = append(indexes, model+".safetensors.index"+variant+".json")
		}
	}
	return indexes
}

// acrossRanks returns the series that some ranks' series make together. A rank saves only the numbers for which it has tensors.
func (s series) acrossRanks() series {
	folder, name := path.Split(s.stem)
	s.stem = folder + rankPrefix.ReplaceAllLiteralString(name, "shard-*-")
	return s
}

// ImpliedShards yields the paths that would fill the gaps of each numbered series that has no index, and fewer shards than its names say.
// Writers save the index last, so only the numbers show such a save to be unfinished.
func ImpliedShards(paths []string) iter.Seq[string] {
	all, numbers := unindexedSeries(paths)
	saved := map[series]map[int]bool{}
	for _, s := range all {
		whole := s.acrossRanks()
		if saved[whole] == nil {
			saved[whole] = map[int]bool{}
		}
		for _, number := range numbers[s] {
			saved[whole][number] = true
		}
	}
	return func(yield func(string) bool) {
		for _, s := range all {
			has, first := saved[s.acrossRanks()], 1
			if has[0] { // Some writers count from 0.
				first = 0
			}
			for number := first; len(has) < s.length && number < first+s.length; number++ {
				if !has[number] && !yield(fmt.Sprintf("%s-%05d-of-%05d%s", s.stem, number, s.length, s.extension)) {
					return
				}
			}
		}
	}
}
