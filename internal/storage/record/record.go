// Package record keeps the small files that the daemon saves. Each line of each file is a CRC-32, a space and a text.
//
// A [File] has one record: a value, written as one line of JSON. It is replaced whole, so a power cut leaves the old value or
// the new one. A type may gain fields: unknown ones are ignored, and missing ones are zero. JSON cannot carry a string that
// is not UTF-8, so use []byte for those.
//
// A [Log] has many lines. It is for facts that come one at a time, or that should outlast damage to their neighbours.
package record

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// ErrDamaged reports a record that was read to its end, and does not match its checksum.
var ErrDamaged = errors.New("the record is damaged")

const (
	draftSuffix = ".new"
	copySuffix  = ".copy"
)

// File is the place of a record, in a folder that exists. Its owner must not let calls overlap.
type File[T any] struct {
	fs    vfs.FS
	paths []string // The first that is intact is believed.
}

// At returns the record at a path.
func At[T any](fsys vfs.FS, path string) File[T] { return File[T]{fsys, []string{path}} }

// Twice is [At] for a value that cannot be learnt again. It is also kept in a second file, and [File.Load] mends either
// from the other.
func Twice[T any](fsys vfs.FS, path string) File[T] {
	return File[T]{fsys, []string{path, path + copySuffix}}
}

// Second returns the place of the second copy alone, of a record that is kept [Twice].
func (f File[T]) Second() File[T] { return File[T]{f.fs, f.paths[1:]} }

// Load returns the saved value. Its error matches [fs.ErrNotExist] if there is none, and [ErrDamaged] if it is lost. Any
// other error says nothing about the record, so the caller must not replace it, and should try again.
func (f File[T]) Load() (value T, _ error) {
	var unreadable, damaged, absent error
	for _, path := range f.paths {
		line, err := vfs.ReadFile(f.fs, path)
		parsed := ParseEntry(line)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			absent = cmp.Or(absent, err)
		case err != nil:
			unreadable = err
		case !parsed.Intact:
			damaged = cmp.Or(damaged, error(&fs.PathError{Op: "read", Path: path, Err: ErrDamaged}))
		default:
			if err := json.Unmarshal(parsed.Text, &value); err != nil {
				return *new(T), &fs.PathError{Op: "decode", Path: path, Err: err}
			}
			f.mend(path, line)
			return value, nil
		}
	}
	return value, cmp.Or(unreadable, damaged, absent)
}

// mend finishes a Save that was interrupted, so that a value which was loaded once is loaded again after a power cut.
// It is silent, because a disk that takes no writes must still give its records.
func (f File[T]) mend(believed string, line []byte) {
	for _, path := range f.paths {
		if path == believed {
			continue
		}
		if other, err := vfs.ReadFile(f.fs, path); err != nil || !bytes.Equal(other, line) {
			_ = replace(f.fs, path, line)
		}
	}
	_ = f.fs.SyncDir(filepath.Dir(believed))
}

// Save makes a value durable. After an error, Load gives the old value or the new one.
func (f File[T]) Save(value T) error {
	var saveErr error
	// The encoder lends its own buffer, where Marshal would copy it. A release's record can have tens of megabytes.
	err := json.NewEncoder(writerFunc(func(text []byte) {
		for i := 0; i < len(f.paths) && saveErr == nil; i++ {
			saveErr = replace(f.fs, f.paths[i], checksum(bytes.TrimSuffix(text, newline)), text)
		}
	})).Encode(value)
	if err != nil {
		return fmt.Errorf("cannot encode %s: %w", f.paths[0], err)
	} else if saveErr != nil {
		return vfs.Problem(saveErr)
	}
	return vfs.Problem(f.fs.SyncDir(filepath.Dir(f.paths[0])))
}

type writerFunc func([]byte)

func (w writerFunc) Write(p []byte) (int, error) {
	w(p)
	return len(p), nil
}

// Remove durably deletes the record, if there is one. It needs no free space.
func (f File[T]) Remove() error {
	for _, path := range f.paths {
		_ = f.fs.Remove(path + draftSuffix)
		if err := f.fs.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return vfs.Problem(err)
		}
	}
	return vfs.Problem(f.fs.SyncDir(filepath.Dir(f.paths[0])))
}

// replace syncs some parts under another name before they take the place of path, so path is never seen half written.
func replace(fsys vfs.FS, path string, parts ...[]byte) error {
	draft := path + draftSuffix
	file, err := fsys.Open(draft, vfs.Update)
	if err != nil {
		return err
	}
	if err = fill(file, parts); err == nil {
		err = fsys.Rename(draft, path)
	}
	if err != nil {
		_ = fsys.Remove(draft)
	}
	return err
}

// fill makes some parts the content of a file, and then syncs and closes the file.
func fill(file vfs.File, parts [][]byte) (err error) {
	var length int64
	for _, part := range parts {
		if err == nil && len(part) > 0 {
			_, err = file.WriteAt(part, length)
		}
		length += int64(len(part))
	}
	if err == nil {
		err = file.Truncate(length) // The file may have been longer.
	}
	return cmp.Or(err, file.Sync(), file.Close())
}
