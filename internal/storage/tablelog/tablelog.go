// Package tablelog saves a machine's copy of its site's table of names, in the file names/table of a data folder.
//
// The file is a log with a checksum on each line. A line is a record of the table, or a note that says how far the records
// before it go. A note counts them, and is believed only if all are intact. So a torn write or a damaged line makes an old
// disk, which the site can outlast, and never a disk that claims what it lacks.
//
// Zeros follow the last line, so that a full disk can still take an unpublish.
package tablelog

import (
	"cmp"
	"encoding/base64"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/kettle-swarm/kettle/internal/core/names"
	"github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// reserve is the room that is kept after the last line, while the disk has any. It holds about a hundred changes.
const reserve = 128 << 10

// Log is the file. Its owner must not let calls overlap.
type Log struct {
	fs   vfs.FS
	dir  string
	file *record.Log
	// hasDir is set while the file's folder is known to be durable.
	hasDir bool
	// records counts the intact records in the file.
	records int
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
	dir := filepath.Join(data, "names")
	l := &Log{fs: fsys, dir: dir, file: record.NewLog(fsys, filepath.Join(dir, "table"), record.Reserve{Tail: reserve})}
	var stored names.Stored
	lines, err := l.file.Read()
	if err != nil {
		return nil, stored, err
	}
	if len(lines) > 0 { // A daemon that was killed may have left a write unsynced. A disk that takes no writes must still give its records.
		stored.Unsynced = cmp.Or(l.file.Sync(), vfs.Problem(fsys.SyncDir(data)))
	}
	registers := map[uint64][]wire.Voter{}
	for _, entry := range lines {
		switch parsed, intact := record.Decode[line](entry); {
		case !intact:
			continue
		case parsed.Record != nil:
			stored.Records = append(stored.Records, parsed.Record)
		case parsed.Note != nil && fillIn(&parsed.Note.Latest.Register, registers) && parsed.After == len(stored.Records):
			stored.Note = *parsed.Note
		}
		stored.Lines++
	}
	l.records = len(stored.Records)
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

// Save makes a write durable. After an error, the next write must begin with the same records. See also [names.ErrFull].
func (l *Log) Save(w names.Write) error {
	full, err := l.save(w)
	if l.hasDir = err == nil; err != nil {
		l.note = nil
		return err
	} else if full {
		return names.ErrFull
	}
	return nil
}

// save writes all records if half of the reserve is left after them. Otherwise the disk is full, and it writes the least.
func (l *Log) save(w names.Write) (full bool, err error) {
	if !l.hasDir {
		if err := record.MakeFolder(l.fs, l.dir); err != nil {
			return false, err
		}
	}
	if w.All != nil { // Compacting needs room for a second file. Without that, the log grows into its reserve.
		if replaced, err := l.file.Replace(new(Log).lines(w.All, w.Note)); replaced {
			l.records, l.note = len(w.All), &w.Note
			return false, err
		}
	}
	records, text := w.Records, l.lines(w.Records, w.Note)
	if full, err = l.file.MakeRoom(len(text)); err != nil {
		return false, err
	} else if full {
		records, text = w.Least, l.lines(w.Least, w.Note)
	}
	if len(records) == 0 && reflect.DeepEqual(l.note, &w.Note) {
		return full, nil
	}
	if err := l.file.Append(text); err != nil {
		return full, err
	}
	l.records, l.note = l.records+len(records), &w.Note
	return full, nil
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

// lines returns the text that adds some records and their note to the log.
func (l *Log) lines(records [][]byte, note names.Note) (text []byte) {
	for _, r := range records {
		text = append(text, record.Line(line{Record: r})...)
	}
	if l.note != nil && l.note.Latest.Register.ID == note.Latest.Register.ID {
		note.Latest.Register.Voters = nil
	}
	return append(text, record.Line(line{Note: &note, After: l.records + len(records)})...)
}
