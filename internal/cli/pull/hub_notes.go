package pull

import (
	"cmp"
	"errors"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/api/hfcache"
	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

// hubNotes is where the hub's client keeps what it knows about a folder. No identifier covers it, and unlike the rest of
// .cache, it does not stop that client from uploading the folder.
const hubNotes = ".cache/huggingface"

// noteKind is a folder in hubNotes that has a note for each file.
type noteKind struct {
	folder string
	line   int // of a note, which names the content
	// ofWeights is set if that name is always a SHA-256, which a listing gives only for large files. No others are linked.
	ofWeights bool
}

// hubNotesIn returns the kinds of notes that a folder has, and that its user's client could read.
func hubNotesIn(dir string) []noteKind {
	return slices.DeleteFunc([]noteKind{{"download", 1, false}, {"upload", 3, true}}, func(kind noteKind) bool {
		_, err := os.Lstat(filepath.Join(dir, hubNotes, kind.folder))
		return err != nil
	})
}

// dropHubNotes removes what the hub's client has noted about a path, if that is of other content. The client believes its
// notes unless the file is newer, and a hard link is as old as the node's download.
func (f *folder) dropHubNotes(e source.Entry) error {
	for _, kind := range f.noteKinds {
		if kind.ofWeights && !local.IsWeights(e) {
			continue
		}
		if err := f.dropHubNote(e, kind); err != nil && !isReadOnly(filepath.Join(f.path, path.Dir(e.Path))) {
			return errcode.New(errcode.Disk, "cannot remove the hub client's note on %q, which would mislead it: %w; remove %s, or choose another folder",
				e.Path, err, filepath.Join(f.path, hubNotes, kind.folder))
		}
	}
	return nil
}

func (f *folder) dropHubNote(e source.Entry, kind noteKind) error {
	dir, err := openExisting(f.path, path.Join(hubNotes, kind.folder, path.Dir(e.Path)))
	if err != nil {
		return ignoreAbsent(err)
	}
	defer dir.close()
	name := path.Base(e.Path) + ".metadata"
	if note, _, err := dir.openRegular(name); err == nil {
		text, _ := io.ReadAll(io.LimitReader(note, 1<<10))
		_ = note.Close()
		if lines := strings.Split(string(text), "\n"); kind.line < len(lines) && lines[kind.line] == hfcache.BlobName(e) {
			return nil
		}
	}
	if err := dir.root.Remove(name); err != nil {
		return ignoreAbsent(err)
	}
	return dir.file.Sync()
}

// recordFiles is the path of a folder that has a file in hubNotes for each record.
type recordFiles string

const recordFilePrefix = ".kettle-pull-"

func (r recordFiles) all() map[string][]byte {
	dir, err := openExisting(string(r), hubNotes)
	if err != nil {
		return nil
	}
	defer dir.close()
	found := map[string][]byte{}
	names, _ := dir.file.Readdirnames(-1)
	for _, fileName := range names {
		if name, ours := strings.CutPrefix(fileName, recordFilePrefix); ours {
			if file, _, err := dir.openRegular(fileName); err == nil {
				found[name], _ = io.ReadAll(io.LimitReader(file, maxRecord)) // A part does not decode.
				_ = file.Close()
			}
		}
	}
	return found
}

// get finds nothing, since no stamp or memo is kept here.
func (recordFiles) get(string) []byte { return nil }

func (r recordFiles) put(name string, packed []byte) error {
	dir, err := descend(string(r), hubNotes)
	if err != nil {
		return err
	}
	defer dir.close()
	temp := tempName()
	draft, err := dir.root.OpenFile(temp, os.O_WRONLY|os.O_CREATE|os.O_EXCL, ordinaryMode)
	if err != nil {
		return err
	}
	defer dir.discard(draft, temp)
	_, err = draft.Write(packed)
	if err = cmp.Or(err, draft.Sync()); err != nil {
		return err
	}
	return errors.Join(dir.root.Rename(temp, recordFilePrefix+name), dir.file.Sync())
}

func (r recordFiles) remove(name string) error {
	dir, err := openExisting(string(r), hubNotes)
	if err == nil {
		err = dir.root.Remove(recordFilePrefix + name)
		dir.close()
		removeEmptyFolders(string(r), hubNotes)
	}
	return ignoreAbsent(err)
}
