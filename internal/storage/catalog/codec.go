package catalog

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// format is the version of a record's encoding.
const format = 1

// errNewerFormat marks a sound record that a later version wrote.
var errNewerFormat = errors.New("the record has a newer format")

// encode returns the parts of a record's file: a line with the SHA-256 of the rest, then JSON. An addition's cannot be learnt again, so
// its file has all that twice.
func encode(r record) [][]byte {
	text, _ := json.Marshal(r) // check has ruled out every failure
	parts := [][]byte{fmt.Appendf(nil, "%x\n", sha256.Sum256(text)), text}
	if r.Added {
		return slices.Repeat(parts, 2)
	}
	return parts
}

// same reports whether two records would be encoded alike, without encoding what they say of each file.
func same(a, b record) bool {
	return slices.Equal(a.Listing.Files, b.Listing.Files) && maps.Equal(a.IDs, b.IDs) && slices.Equal(a.Awaited, b.Awaited) &&
		slices.EqualFunc(a.Selections, b.Selections, slices.Equal) && bytes.Equal(encodeRest(a), encodeRest(b))
}

// encodeRest encodes a record without what it says of each file.
func encodeRest(r record) []byte {
	r.Listing.Files, r.IDs, r.Selections, r.Awaited = nil, nil, nil, nil
	text, _ := json.Marshal(r) // check has ruled out every failure
	return text
}

// asDecoded returns what decoding a record's file would give, without encoding what it says of each file.
func asDecoded(r record) (out record) {
	_ = json.Unmarshal(encodeRest(r), &out) // It has just been encoded.
	out.Listing.Files, out.IDs, out.Selections, out.Awaited = slices.Clone(r.Listing.Files), r.IDs, r.Selections, r.Awaited
	return out
}

func decode(file []byte) (r record, err error) {
	for _, part := range [][]byte{file, file[:len(file)/2], file[len(file)/2:]} {
		if r, err = decodeOnce(part); !errors.Is(err, errChecksum) {
			break
		}
	}
	return r, err
}

var errChecksum = errors.New("the checksum is wrong")

func decodeOnce(file []byte) (record, error) {
	sum, text, _ := bytes.Cut(file, []byte("\n"))
	if string(sum) != manifest.Hash(sha256.Sum256(text)).String() {
		return record{}, errChecksum
	}
	var r record
	err := json.Unmarshal(text, &r)
	switch {
	case r.Format > format:
		return record{}, errNewerFormat
	case err != nil:
		return record{}, err
	}
	return r, r.check()
}

// check reports whether a record is one that Recall can safely hand out.
func (r record) check() error {
	l := r.Listing
	if err := source.CheckPaths(l.Files); err != nil {
		return err
	}
	for _, file := range l.Files {
		if !file.Key.Valid() {
			return fmt.Errorf("%q has no source key", file.Path)
		}
	}
	switch {
	case !slices.IsSortedFunc(l.Files, byPath):
		return errors.New("the files are out of order")
	case !l.Origin().HasPrefixes() && (l.Repo == "") != (l.Commit == ""):
		return errors.New("a repository and its commit go together")
	}
	_, err := l.Taken.MarshalJSON()
	return err
}
