package pull

import (
	"cmp"
	"errors"
	"io"
	"os"
	"path"
	"strings"
)

// hubNotes is where the hub's client keeps what it knows about a folder. No identifier covers it, and unlike the rest of
// .cache, it does not stop that client from uploading the folder.
const hubNotes = ".cache/huggingface"

// dropHubNote removes what the hub's client has noted about a path. The client believes its note unless the file is newer,
// and a hard link is as old as the node's download.
func (f *folder) dropHubNote(rel string) error {
	if !f.hasHubNotes {
		return nil
	}
	dir, err := openExisting(f.path, path.Join(hubNotes, "download", path.Dir(rel)))
	if err != nil {
		return ignoreAbsent(err)
	}
	defer dir.close()
	if err := dir.root.Remove(path.Base(rel) + ".metadata"); err != nil {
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
