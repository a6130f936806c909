// Package tablelog saves a machine's copy of its site's table of names, in the file names/table of a data folder.
//
// The file is a log with a checksum on each line. A line is a record of the table, or a note that says how far the records
// before it go. A note counts them, and is believed only if all are intact. So a torn write or a damaged line makes an old
// disk, which the site can outlast, and never a disk that claims what it lacks.
//
// Zeros follow the last line, so that a full disk can still take an unpublish.
package tablelog

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"io"
	"io/fs"
	"math"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/kettle-swarm/kettle/internal/core/names"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// reserve is the room that is kept after the last line, while the disk has any. It holds about a hundred changes.
const reserve = 128 << 10

var errShrunk = errors.New("the saved table of names has been removed or cut short")

// Log is the file. Its owner must not let calls overlap.
type Log struct {
	fs   vfs.FS
	path string
	// end is where the next line goes, and records counts the intact ones before that.
	end     int64
	records int
	// linked is set once the file's name is known to be durable.
	linked bool
	// note is that of the last write, if that succeeded.
	note *names.Note
}

type line struct {
	Record []byte `json:"record,omitempty"`
	// Note lacks the voters of its register if the note before it has the same. Earlier formats had a note under another key.
	Note *names.Note `json:"state,omitempty"`
	// After is the number of records before a note.
	After int `json:"after,omitzero"`
}

// Open reads the log of a data folder. It is made by the first write.
func Open(fsys vfs.FS, data string) (*Log, names.Stored, error) {
	l := &Log{fs: fsys, path: filepath.Join(data, "names", "table")}
	var stored names.Stored
	text, err := l.read(&stored)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, stored, vfs.Problem(err)
	}
	text = bytes.TrimRight(text, "\x00")
	registers := map[uint64][]wire.Voter{}
	for text := range bytes.Lines(text) {
		switch parsed, intact := record.ParseLine[line](text); {
		case !intact:
			continue
		case parsed.Record != nil:
			stored.Records = append(stored.Records, parsed.Record)
		case parsed.Note != nil && fillIn(&parsed.Note.Latest.Register, registers) && parsed.After == len(stored.Records):
			stored.Note = *parsed.Note
		}
		stored.Lines++
	}
	l.end, l.records = int64(len(text)), len(stored.Records)
	return l, stored, nil
}

// fillIn gives a register its voters from those that have been read, or adds it to them. It reports false if they are lost.
func fillIn(register *wire.Register, read map[uint64][]wire.Voter) bool {
	if register.Voters == nil {
		register.Voters = read[register.ID]
	}
	read[register.ID] = register.Voters
	return register.ID == 0 || register.Voters != nil
}

func (l *Log) read(stored *names.Stored) ([]byte, error) {
	file, err := l.fs.Open(l.path, vfs.Read)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// A daemon that was killed may have left a write unsynced. A disk that takes no writes must still give its records.
	stored.Unsynced = vfs.Problem(cmp.Or(file.Sync(), l.link()))
	return io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
}

// Save makes a write durable. After an error, the next write must begin with the same records. See also [names.ErrFull].
func (l *Log) Save(w names.Write) error {
	if !l.linked {
		if err := l.fs.Mkdir(filepath.Dir(l.path), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return vfs.Problem(err)
		}
	}
	// Compacting needs room for a second file. Without that, the log grows into its reserve.
	if w.All != nil && l.replace(w.All, w.Note) == nil {
		return vfs.Problem(l.link())
	}
	full, err := l.append(l.path, w)
	if err != nil {
		l.linked, l.note = false, nil
		return vfs.Problem(err)
	}
	if err := l.link(); err != nil || !full {
		return vfs.Problem(err)
	}
	return names.ErrFull
}

// RoomFor returns enough bytes for a write, and for renewing the reserve after it.
func RoomFor(w names.Write) int64 {
	const perLine = 64
	room := 2 * reserve
	for _, r := range slices.Concat(w.Records, w.Note.Latest.Records) {
		room += base64.StdEncoding.EncodedLen(len(r)) + perLine
	}
	return int64(room)
}

func (l *Log) link() error {
	if l.linked {
		return nil
	}
	dir := filepath.Dir(l.path)
	err := cmp.Or(l.fs.SyncDir(dir), l.fs.SyncDir(filepath.Dir(dir)))
	l.linked = err == nil
	return err
}

func (l *Log) replace(records [][]byte, note names.Note) error {
	draft := l.path + ".new"
	if err := l.fs.Remove(draft); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	next := Log{fs: l.fs, path: l.path}
	full, err := next.append(draft, names.Write{Records: records, Least: records, Note: note})
	if full { // The old file has a reserve, and this one has none.
		err = names.ErrFull
	}
	if err == nil {
		err = l.fs.Rename(draft, l.path)
	}
	if err != nil {
		_ = l.fs.Remove(draft)
		return err
	}
	*l = next
	return nil
}

// lines returns the text of some records and their note.
func (l *Log) lines(records [][]byte, note names.Note) []byte {
	text := []byte("\n") // It ends a line that a power cut has torn.
	for _, r := range records {
		text = append(text, record.Line(line{Record: r})...)
	}
	if l.note != nil && l.note.Latest.Register.ID == note.Latest.Register.ID {
		note.Latest.Register.Voters = nil
	}
	return append(text, record.Line(line{Note: &note, After: l.records + len(records)})...)
}

// append writes all records if half of the reserve is left after them. Otherwise the disk is full, and it writes the least.
func (l *Log) append(path string, w names.Write) (full bool, _ error) {
	file, err := l.fs.Open(path, vfs.Update)
	if err != nil {
		return false, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size < l.end {
		return false, cmp.Or(err, errShrunk)
	}
	records, text := w.Records, l.lines(w.Records, w.Note)
	if end := l.end + int64(len(text)); info.Size < end+reserve/2 {
		_, err := file.WriteAt(make([]byte, end+reserve-info.Size), info.Size) // A full disk gives what it can.
		if full = errcode.Is(vfs.Problem(err), errcode.NoSpace); full {
			records, text = w.Least, l.lines(w.Least, w.Note)
		}
	}
	if len(records) == 0 && reflect.DeepEqual(l.note, &w.Note) {
		return full, nil
	}
	if _, err := file.WriteAt(text, l.end); err != nil {
		return full, err
	}
	if err := file.Sync(); err != nil {
		return full, err
	}
	l.end, l.records, l.note = l.end+int64(len(text)), l.records+len(records), &w.Note
	return full, nil
}
