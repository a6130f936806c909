package record

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// ErrShrunk reports that a log no longer has the lines that were read from it or saved in it. Only [Log.Replace] mends that.
var ErrShrunk = errors.New("the file has been removed or cut short")

const (
	spareSuffix = ".spare"
	oldSuffix   = ".old"
)

// Reserve is the room that a log keeps for the time when its disk is full. The zero value keeps none.
type Reserve struct {
	// Tail is how many zeros follow the last line, for [Log.Append]. See [Log.MakeRoom].
	Tail int64
	// Spare keeps a second file of twice the log's size, for [Log.Replace].
	Spare bool
}

// Log is a file of lines, in a folder that exists. Damage costs only the lines that it hits, and the owner decides what a
// damaged line means. A power cut during Append may damage or lose the new lines, and no others. The owner must not let
// calls overlap.
type Log struct {
	fs      vfs.FS
	path    string
	reserve Reserve
	// end is where the next line goes. Only zeros, or the remains of a failed Append, come after it.
	end int64
	// linked is set while the file's name is known to be durable.
	linked bool
}

// NewLog returns the log at a path, and does no I/O. Read or Replace must come before Append.
func NewLog(fsys vfs.FS, path string, reserve Reserve) *Log {
	return &Log{fs: fsys, path: path, reserve: reserve}
}

// Read returns the lines, damaged ones included, and changes nothing on the disk. A log that does not exist has no lines.
// An error says nothing about the log, so the owner must not take it for empty.
func (l *Log) Read() (lines []Entry, _ error) {
	text, err := vfs.ReadFile(l.fs, l.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, vfs.Problem(err)
	}
	text = bytes.TrimRight(text, "\x00")
	for line := range bytes.Lines(text) {
		if !bytes.Equal(line, newline) {
			lines = append(lines, ParseEntry(line))
		}
	}
	l.end = int64(len(text))
	return lines, nil
}

// Sync makes durable the lines that Read has returned. A process that was killed may have left them unsynced.
func (l *Log) Sync() error {
	file, err := l.fs.Open(l.path, vfs.Read)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return vfs.Problem(err)
	}
	defer file.Close()
	return vfs.Problem(cmp.Or(file.Sync(), l.link()))
}

// MakeRoom renews the tail, if less than half of it would be left after some bytes are appended. It reports whether the disk
// was too full for that. The owner should then append only what it must.
func (l *Log) MakeRoom(bytes int) (full bool, _ error) {
	err := l.update(func(file vfs.File, size int64) error {
		if end := l.end + int64(bytes); size < end+l.reserve.Tail/2 {
			_, err := file.WriteAt(make([]byte, end+l.reserve.Tail-size), size) // A full disk gives what it can.
			full = isFull(err)
		}
		return nil
	})
	return full, err
}

// Append durably adds some lines, and creates the log if need be. After an error, any of the lines may be read back, and the next
// call must begin with the same ones.
func (l *Log) Append(lines []byte) error {
	text := append([]byte("\n"), lines...) // That ends a line which a power cut has torn.
	err := l.update(func(file vfs.File, _ int64) error {
		if _, err := file.WriteAt(text, l.end); err != nil {
			return err
		}
		return cmp.Or(file.Sync(), l.link())
	})
	if err == nil {
		l.end += int64(len(text))
	}
	return err
}

// update calls change with the open file and its size, unless the file has shrunk.
func (l *Log) update(change func(file vfs.File, size int64) error) (err error) {
	defer func() { l.linked, err = l.linked && err == nil, vfs.Problem(err) }() // The file may have been made anew.
	file, err := l.fs.Open(l.path, vfs.Update)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	} else if info.Size < l.end {
		return &fs.PathError{Op: "append", Path: l.path, Err: ErrShrunk}
	}
	return change(file, info.Size)
}

// Replace durably makes some lines the whole log. A power cut leaves the old lines or the new ones. It fails unless there is
// room for a whole tail too. If only the last sync fails, replaced is set beside the error, and the log goes on from the new lines.
func (l *Log) Replace(lines []byte) (replaced bool, _ error) {
	tail := make([]byte, l.reserve.Tail)
	err := replace(l.fs, l.path, lines, tail)
	switch {
	case l.reserve.Spare && err == nil:
		l.setAside(2 * int64(len(lines)))
	case l.reserve.Spare && isFull(err) && l.replaceBySpare(lines, tail) == nil:
	case err != nil:
		return false, vfs.Problem(err)
	}
	l.end, l.linked = int64(len(lines)), false
	return true, vfs.Problem(l.link())
}

// setAside gives the spare its room. If it cannot, the next Replace tries again.
func (l *Log) setAside(size int64) {
	if spare, err := l.fs.Open(l.path+spareSuffix, vfs.Update); err == nil {
		_, _ = spare.Allocate(size), spare.Close()
	}
}

// replaceBySpare writes into the room that was set aside. The old file becomes the next spare, since a full disk may not give
// its room out again.
func (l *Log) replaceBySpare(parts ...[]byte) error {
	spare, old := l.path+spareSuffix, l.path+oldSuffix
	file, err := l.fs.Open(spare, vfs.Update)
	if err != nil {
		return err
	}
	if err := fill(file, parts); err != nil {
		return err
	}
	_ = l.fs.Remove(old)
	_ = l.fs.Link(l.path, old) // Without it, only the next Replace on this full disk fails.
	if err := l.fs.Rename(spare, l.path); err != nil {
		return err
	}
	if l.fs.SyncDir(filepath.Dir(l.path)) == nil { // A power cut could otherwise leave the old file as both the log and its spare.
		_ = l.fs.Rename(old, spare)
	}
	return nil
}

// Spoil durably damages the last line, which takes no room. An owner that cannot save a change can thus show that the log is out of date.
func (l *Log) Spoil() error {
	lines, err := l.Read()
	if err != nil || len(lines) == 0 || !lines[len(lines)-1].Intact {
		return err
	}
	return l.update(func(file vfs.File, _ int64) error {
		l.end--
		return cmp.Or(file.Truncate(l.end), file.Sync())
	})
}

func (l *Log) link() error {
	if l.linked {
		return nil
	}
	err := l.fs.SyncDir(filepath.Dir(l.path))
	l.linked = err == nil
	return err
}

func isFull(err error) bool { return errcode.Is(vfs.Problem(err), errcode.NoSpace) }
