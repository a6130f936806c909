package safetensors

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"path"
	"slices"
	"strings"
)

// ErrShortIndex means that an index ends in the middle of its JSON.
var ErrShortIndex = errors.New("the file ends in the middle of its JSON")

// IsIndex reports whether a path is named as the index of a sharded checkpoint, such as model.safetensors.index.json,
// pytorch_model.bin.index.json or model.safetensors.index.fp16.json.
func IsIndex(file string) bool {
	return path.Ext(file) == ".json" && strings.Contains(path.Base(file), ".index.")
}

// Shards returns the files that an index names, sorted, and relative to the index's folder. A file of another format names none.
// The error is ErrShortIndex, or comes from the file.
func Shards(index io.Reader) ([]string, error) {
	text, err := io.ReadAll(io.LimitReader(index, maxHeader+1))
	if err != nil || len(text) > maxHeader {
		return nil, err
	}
	var content struct {
		WeightMap map[string]string `json:"weight_map"`
	}
	err = json.NewDecoder(bytes.NewReader(text)).Decode(&content)
	if errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) {
		return nil, ErrShortIndex
	} else if err != nil {
		return nil, nil //nolint:nilerr // The file is not an index.
	}
	return slices.Compact(slices.Sorted(maps.Values(content.WeightMap))), nil
}
