package gc

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// pin is a pinned release, with the listings by which it is pulled. The catalog may lose its own.
type pin struct {
	inventory.Release
	Listings []catalog.Copy `json:"listings,omitempty"`
}

var errPinsDamaged = errcode.New(errcode.Disk, "the record of pins is damaged, so nothing is removed; "+
	"pin again what was pinned, and then run `kettle unpin %s`", lostPins)

// pinFile is the record of the pins. They cannot be learnt again, so they are on the disk twice, and nothing is removed
// while neither copy can be read. Once they have been read, memory has the truth, and mend restores the disk from it.
// It is safe for concurrent use.
type pinFile struct {
	paths   [2]string // The first is believed if both are intact.
	catalog *catalog.Catalog

	disk    sync.Mutex // is held while the files are read or written
	known   atomic.Pointer[pinSet]
	trouble atomic.Pointer[errcode.Error] // of the last read or mend
}

// pinSet is the pins at one moment, and their record. It never changes.
type pinSet struct {
	pins []pin
	text []byte
	keys map[source.Key]bool
}

func newPinSet(pins []pin) *pinSet {
	return &pinSet{pins, vfs.EncodeLine(pins), inventory.Keys(releasesIn(pins))}
}

func newPinFile(data string, listings *catalog.Catalog) *pinFile {
	path := filepath.Join(data, "pins")
	p := &pinFile{paths: [2]string{path, path + ".copy"}, catalog: listings}
	_, _ = p.read() // The catalog needs the listings from the start. A failure is kept, and the next read tries again.
	return p
}

// read returns the pins, which the caller must not change.
func (p *pinFile) read() ([]pin, error) {
	if set := p.known.Load(); set != nil {
		return set.pins, nil
	}
	p.disk.Lock()
	defer p.disk.Unlock()
	set, err := p.load()
	if p.trouble.Store(errcode.From(err)); set == nil {
		return nil, err
	}
	p.adopt(set)
	return set.pins, nil
}

// load returns the first intact copy, or nil if nothing was ever pinned. A copy that cannot be read is not known to be
// damaged.
func (p *pinFile) load() (*pinSet, error) {
	var unreadable, damaged error
	for _, path := range p.paths {
		text, err := os.ReadFile(path)
		if pins, intact := decodePins(text); err == nil && intact {
			return newPinSet(pins), nil
		}
		if err == nil {
			damaged = errPinsDamaged
		} else if !errors.Is(err, fs.ErrNotExist) {
			unreadable = errcode.New(errcode.Disk, "nothing is removed while the record of pins cannot be read: %v", err)
		}
	}
	return nil, cmp.Or(unreadable, damaged)
}

// decodePins also reads the records of builds that wrote no checksum.
func decodePins(text []byte) (pins []pin, intact bool) {
	if bytes.HasPrefix(text, []byte("[")) || bytes.HasPrefix(text, []byte("null")) {
		err := json.Unmarshal(text, &pins)
		return pins, err == nil
	}
	line, _, _ := bytes.Cut(text, []byte("\n")) // A crash in overwrite may leave more.
	return vfs.DecodeLine[[]pin](line)
}

func (p *pinFile) adopt(set *pinSet) {
	var listings []catalog.Copy
	for _, pin := range set.pins {
		listings = append(listings, pin.Listings...)
	}
	p.catalog.Keep(listings)
	p.known.Store(set)
}

// write replaces the pins. If it fails, the old ones stay in force.
func (p *pinFile) write(pins []pin) error {
	p.disk.Lock()
	defer p.disk.Unlock()
	set := newPinSet(pins)
	err := p.store(set.text)
	if old := p.known.Load(); errcode.Is(err, errcode.NoSpace) && (old == nil || len(set.text) < len(old.text)) {
		// Unpinning is how room is made, so one copy will do until there is some.
		if now, _ := p.load(); now != nil && bytes.Equal(now.text, set.text) {
			err = nil
		}
	}
	if err != nil {
		return fmt.Errorf("cannot save the pins: %w", err)
	}
	p.adopt(set)
	p.trouble.Store(nil)
	return nil
}

// mend writes again each copy that is missing, damaged or out of date.
func (p *pinFile) mend() {
	p.disk.Lock()
	defer p.disk.Unlock()
	set := p.known.Load()
	if set == nil {
		return
	}
	var trouble *errcode.Error
	for _, path := range p.paths {
		if text, err := os.ReadFile(path); err == nil && bytes.Equal(text, set.text) {
			continue
		}
		if err := storeCopy(path, set.text); err != nil {
			trouble = errcode.New(errcode.Disk, "one of the two records of pins cannot be written: %v", err)
		}
	}
	p.trouble.Store(trouble)
}

func (p *pinFile) store(text []byte) error {
	return cmp.Or(storeCopy(p.paths[0], text), storeCopy(p.paths[1], text))
}

// storeCopy durably replaces one copy. On a full disk it reuses the blocks of the old text, and the other copy is what
// makes that safe from a power cut.
func storeCopy(path string, text []byte) error {
	draft := path + ".new"
	err := vfs.Replace(path, draft, text)
	if err == nil {
		return vfs.Problem(vfs.OS{}.SyncDir(filepath.Dir(path)))
	}
	_ = os.Remove(draft)
	if old, statErr := os.Stat(path); statErr == nil && old.Size() >= int64(len(text)) && errcode.Is(vfs.Problem(err), errcode.NoSpace) {
		err = overwrite(path, text)
	}
	return vfs.Problem(err)
}

func overwrite(path string, text []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	if _, err = f.Write(text); err == nil {
		err = f.Truncate(int64(len(text)))
	}
	return errors.Join(err, f.Sync(), f.Close())
}
