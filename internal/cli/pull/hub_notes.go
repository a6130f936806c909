package pull

import (
	"cmp"
	"errors"
	"io"
	"os"
	"path"
	"strings"

	"github.com/kettle-swarm/kettle/internal/api/hfcache"
	"github.com/kettle-swarm/kettle/internal/source"
)

// hubNotes is where the hub's client keeps what it knows about a folder. No identifier covers it, and unlike the rest of
// .cache, it does not stop that client from uploading the folder.
const hubNotes = ".cache/huggingface"

// dropHubNote removes what the hub's client has noted about a path, if that is of other content. The client believes its
// note unless the file is newer, and a hard link is as old as the node's download.
func (f *folder) dropHubNote(e source.Entry) error {
	if !f.hasHubNotes {
		return nil
	}
	dir, err := openExisting(f.path, path.Join(hubNotes, "download", path.Dir(e.Path)))
	if err != nil {
		return ignoreAbsent(err)
	}
	defer dir.close()
	name := path.Base(e.Path) + ".metadata"
	if note, _, err := dir.openRegular(name); err == nil {
		text, _ := io.ReadAll(io.LimitReader(note, 1<<10)) // Its lines are a commit, an ETag and a time.
		if _ = note.Close(); strings.Contains(string(text), "\n"+hfcache.BlobName(e)+"\n") {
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
