package catalog

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// format is the version of a record's encoding.
const format = 1

// errNewerFormat marks a sound record that a later version wrote.
var errNewerFormat = errors.New("the record has a newer format")

// encode returns a record's file: a line with the SHA-256 of the rest, then JSON.
func encode(r record) []byte {
	text, _ := json.Marshal(r) // check has ruled out every failure
	return fmt.Appendf(nil, "%x\n%s", sha256.Sum256(text), text)
}

func decode(file []byte) (record, error) {
	sum, text, _ := bytes.Cut(file, []byte("\n"))
	if string(sum) != manifest.Hash(sha256.Sum256(text)).String() {
		return record{}, errors.New("the checksum is wrong")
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
	case l.Origin() != source.S3Origin && (l.Repo == "") != (l.Commit == ""):
		return errors.New("a repository and its commit go together")
	}
	_, err := l.Taken.MarshalJSON()
	return err
}
