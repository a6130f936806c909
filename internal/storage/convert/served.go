package convert

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Served is the version that the endpoint of format 1 or 2 last sent by some name.
type Served struct {
	Key string    `json:"key"`
	At  time.Time `json:"any"`
}

// ServedFile has those versions by [ServedName]. That is a hash, from which today's names cannot be made.
func ServedFile(data string) record.File[map[string]Served] {
	return record.At[map[string]Served](vfs.OS{}, filepath.Join(data, "resumes.earlier"))
}

// ServedName returns what those formats called a download of a path by a branch.
func ServedName(target source.Target, path string) string {
	sum := sha256.Sum256([]byte(target.String() + " " + path))
	return hex.EncodeToString(sum[:16])
}

// convertServed writes the ServedFile.
func convertServed(f Folder) error {
	dir := filepath.Join(f.Data, "served")
	pages, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	latest, _ := ServedFile(f.Data).Load() // An earlier attempt may have removed some of the pages.
	if latest == nil {
		latest = map[string]Served{}
	}
	for _, page := range pages {
		var versions map[string]Served
		text, _ := os.ReadFile(filepath.Join(dir, page.Name())) // Some are folders.
		_ = json.Unmarshal(text, &versions)
		for key, version := range versions {
			if version.At.After(latest[page.Name()].At) {
				latest[page.Name()] = Served{key, version.At}
			}
		}
	}
	if len(latest) > 0 && ServedFile(f.Data).Save(latest) != nil { // On a full disk, the pages have to make room for it.
		if err := os.RemoveAll(dir); err != nil {
			return err
		}
		_ = ServedFile(f.Data).Save(latest) // It must not keep the node from starting.
	}
	return nil
}
