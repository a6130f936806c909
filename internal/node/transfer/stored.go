package transfer

import (
	"context"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
)

// Loaded returns a file that is open in the store, or nil. The file may be closed at any time, unless the caller has a want for it.
func (t *Service) Loaded(key source.Key) *storage.File {
	if sl := t.files.loadedSlot(key); sl != nil {
		return sl.file
	}
	return nil
}

// IsOpen reports whether a file is open or being opened, in the store or in a helper's cache. It runs on the loop.
func (t *Service) IsOpen(key source.Key) bool { return t.files.slots[key] != nil }

// Pieces returns the hash of each piece of a granted file, and the source whose origin served that piece, or zero. A repair may
// have changed the hashes since the file was sealed, so they are checked against the sealed root.
func (t *Service) Pieces(r storage.Record) (layer []manifest.Hash, from []source.Owner, _ error) {
	sl := t.files.loadedSlot(r.Key)
	if sl == nil {
		return nil, nil, storage.ErrChanged
	}
	layer = sl.file.Layer()
	if layout := r.Key.Layout(); len(layer) != layout.Pieces() || manifest.Root(layout, layer) != r.Root {
		return nil, nil, storage.ErrChanged
	}
	return layer, sl.provenance.all(layer), nil
}

// Imported tells the core of files that the store has sealed by itself. It runs on the loop.
func (t *Service) Imported(records []storage.Record) { t.files.imported(records) }

// LinkToTwin stores a file under its key, if the store has the same content under another key. It waits for the loop.
func (t *Service) LinkToTwin(key source.Key) error {
	return t.files.use(t.loop.Context(), key, func(_ context.Context, file *storage.File) error { // Opening the key makes the link.
		if record, sealed := file.Record(); sealed {
			t.loop.Post(func() { t.files.imported([]storage.Record{record}) })
		}
		return nil
	})
}

// Doubt has a piece of an open file hashed again, before any later want for the file is granted.
func (t *Service) Doubt(key source.Key, piece int) {
	t.loop.Post(func() {
		if sl := t.files.slots[key]; sl != nil && sl.loaded {
			t.files.Recheck(key, piece)
		}
	})
}

// Troubled reports whether the disk has failed to open or read a stored file, which is being tried again.
func (t *Service) Troubled(key source.Key) bool { return t.files.troubles.has(key) }

// SetDiskPatience changes how long the site waits for this node's failing disk. It is for tests, and runs on the loop.
func (t *Service) SetDiskPatience(patience time.Duration) { t.files.recovery.patience = patience }
