package gc

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/kettle-swarm/kettle/internal/pack"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

// maxFolders is how many of one user's folders are remembered for one choice of files.
const maxFolders = 8

// deliveryNotes is a folder with one note for each user and choice of files. The notes only tell people whose links
// keep the space, and decide nothing. So they are not synced, and one that is damaged is dropped.
type deliveryNotes struct {
	mu  sync.Mutex
	dir string
}

// NoteDelivery records that a user is pulling files into a folder, in a way that may share the store's blocks.
func (g *Collector) NoteDelivery(uid int, folder string, files []source.Entry) {
	if len(files) >= pack.MinFiles { // The small ones will be copies.
		var large []source.Entry
		for _, e := range files {
			if !pack.Fits(e.Key) {
				large = append(large, e)
			}
		}
		files = large
	}
	notes := &g.deliveries
	notes.mu.Lock()
	defer notes.mu.Unlock()
	path := filepath.Join(notes.dir, fmt.Sprintf("%d-%.24s", uid, source.Listing{Files: files}.Sum()))
	folders := slices.DeleteFunc(readNote(path).Folders, func(other string) bool { return other == folder })
	folders = slices.Insert(folders, 0, folder)
	note := inventory.Delivery{UID: uid, Folders: folders[:min(len(folders), maxFolders)], Keys: source.Keys(files)}
	if text, err := json.Marshal(note); err == nil && os.MkdirAll(notes.dir, 0o700) == nil {
		_ = os.WriteFile(path, text, 0o600)
	}
}

// current returns the notes about files that still share their blocks or are in use, and deletes the others.
func (n *deliveryNotes) current(files []inventory.File) (deliveries []inventory.Delivery) {
	linked := map[source.Key]bool{}
	for _, f := range files {
		linked[f.Key] = f.InUse || inventory.SharesBlocks(f.File)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	entries, _ := os.ReadDir(n.dir)
	for _, e := range entries {
		path := filepath.Join(n.dir, e.Name())
		note := readNote(path)
		if slices.ContainsFunc(note.Keys, func(key source.Key) bool { return linked[key] }) {
			deliveries = append(deliveries, note)
		} else {
			_ = os.Remove(path)
		}
	}
	return deliveries
}

func readNote(path string) (note inventory.Delivery) {
	text, err := os.ReadFile(path)
	if err != nil || json.Unmarshal(text, &note) != nil {
		return inventory.Delivery{}
	}
	return note
}
