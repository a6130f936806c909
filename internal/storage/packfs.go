package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"strings"
	"sync"

	"github.com/kettle-swarm/kettle/internal/pack"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// packFS shows each packed file under the name that it would have as a sealed file of its own. So the rest of the store opens,
// serves, checks, repairs and removes it as any other. A packed file is never written to: whatever would link or move it gets a copy.
// It is safe for concurrent use.
//
// Invariant: a key has a place only while no real file has its sealed name.
type packFS struct {
	vfs.FS
	content string
	// loosened is called for a key that has lost its place but may stay in the store, as in a repair.
	loosened func(source.Key)

	mu     sync.RWMutex // guards the rest, and the counts of the packs and slots; never held during I/O
	packs  map[source.Key]*storedPack
	places map[source.Key]*slot
	// untidy is set if a file may have been removed from some pack.
	untidy bool
}

// storedPack is a pack whose files are in the store.
type storedPack struct {
	key   source.Key
	path  string
	table pack.Table
	slots []slot // one for each row of the table
}

// slot is the bytes of one file in a pack.
type slot struct {
	pack   *storedPack
	row    int32
	offset int32
	// names counts the keys that have it as their place: none if the file is gone or is stored elsewhere, and two for twins.
	names int32
}

func newStoredPack(key source.Key, path string, table pack.Table) *storedPack {
	p := &storedPack{key: key, path: path, table: table, slots: make([]slot, len(table))}
	offset := table.Start()
	for row, file := range table {
		p.slots[row] = slot{pack: p, row: int32(row), offset: int32(offset)}
		offset += file.Size
	}
	return p
}

func (s *slot) key() source.Key { return s.pack.table[s.row] }

func newPackFS(fsys vfs.FS) *packFS {
	return &packFS{FS: fsys, untidy: true, packs: map[source.Key]*storedPack{}, places: map[source.Key]*slot{}}
}

// place returns where a key's bytes are, or nil if it is not packed.
func (p *packFS) place(key source.Key) *slot {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.places[key]
}

// move gives a key another place, or none, and reports whether it had one.
func (p *packFS) move(key source.Key, to *slot) (had bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	from := p.places[key]
	if from != nil {
		from.names--
		delete(p.places, key)
	}
	if to != nil {
		to.names++
		p.places[key] = to
	}
	return from != nil
}

// find is place for a name.
func (p *packFS) find(name string) (source.Key, *slot) {
	stem, sealed := strings.CutSuffix(name, sealedSuffix)
	stem, stored := strings.CutPrefix(stem, p.content)
	p.mu.RLock()
	defer p.mu.RUnlock()
	if !sealed || !stored || len(p.places) == 0 {
		return source.Key{}, nil
	}
	key, _ := source.ParseKey(strings.TrimPrefix(stem, "/")) // The zero key has no place.
	return key, p.places[key]
}

// loosen takes away a name's place, and reports whether it had one.
func (p *packFS) loosen(name string) bool {
	key, at := p.find(name)
	if at != nil && p.move(key, nil) {
		p.loosened(key)
	}
	return at != nil
}

// follow calls do with a name's place, and again if the file has moved to another pack meanwhile. It reports whether there was one.
func (p *packFS) follow(name string, do func(*slot) error) (packed bool, err error) {
	for _, at := p.find(name); at != nil; {
		tried := at
		if err = do(at); !errors.Is(err, fs.ErrNotExist) {
			return true, err
		} else if _, at = p.find(name); at == tried {
			return true, err
		}
	}
	return false, nil
}

// Open implements vfs.FS.
func (p *packFS) Open(name string, access vfs.Access) (file vfs.File, _ error) {
	packed, err := p.follow(name, func(at *slot) error {
		whole, err := p.FS.Open(at.pack.path, vfs.Read)
		if err == nil {
			file = packedFile{whole, p, at}
		}
		return err
	})
	if packed {
		return file, err
	}
	return p.FS.Open(name, access)
}

// Stat implements vfs.FS.
func (p *packFS) Stat(name string) (info vfs.Info, _ error) {
	packed, err := p.follow(name, func(at *slot) error {
		whole, err := p.FS.Stat(at.pack.path)
		info = p.describe(at, whole)
		return err
	})
	if packed {
		return info, err
	}
	return p.FS.Stat(name)
}

// describe returns the Info of a slot, given its pack's. The inode's number is made up, and stays if the file moves to another pack.
func (p *packFS) describe(at *slot, whole vfs.Info) vfs.Info {
	p.mu.RLock()
	defer p.mu.RUnlock()
	key := at.key()
	size := min(key.Size, max(whole.Size-int64(at.offset), 0))
	return vfs.Info{
		Device: whole.Device, Inode: 1<<63 | binary.BigEndian.Uint64(key.Digest[8:]) ^ binary.BigEndian.Uint64(key.Digest[24:]), Size: size,
		Allocated: size, Links: max(int(at.names), 1), ReadOnly: true, Modified: whole.Modified, Touched: whole.Modified,
	}
}

// Link implements vfs.FS.
func (p *packFS) Link(from, to string) error {
	var err error
	if _, at := p.find(from); at != nil {
		err = p.copyOut(from, to, true)
	} else {
		err = p.FS.Link(from, to)
	}
	if err == nil {
		p.loosen(to)
	}
	return err
}

// Rename implements vfs.FS.
func (p *packFS) Rename(from, to string) error {
	if _, at := p.find(from); at != nil {
		err := errors.Join(ignoreMissing(p.FS.Remove(to)), p.copyOut(from, to, false))
		if err == nil {
			p.loosen(from)
		}
		return err
	}
	err := p.FS.Rename(from, to)
	if err == nil {
		p.loosen(to)
	}
	return err
}

// Remove implements vfs.FS. The bytes stay in their pack until [Store.Repack], so a crash before that brings the file back.
func (p *packFS) Remove(name string) error {
	if p.loosen(name) {
		return nil
	}
	return p.FS.Remove(name)
}

// copyOut durably gives a free name a copy of a packed file. A crash leaves the whole copy or nothing.
func (p *packFS) copyOut(from, to string, frozen bool) error {
	content, err := vfs.ReadFile(p, from)
	if err != nil {
		return err
	}
	return p.writeWhole(to, content, frozen)
}

// writeWhole gives a free name to a new file, once that is durable and has been read back.
func (p *packFS) writeWhole(path string, content []byte, frozen bool) error {
	temp := path + tempSuffix
	defer func() { _ = p.FS.Remove(temp) }()
	file, err := p.FS.Open(temp, vfs.Update)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(content, 0); err == nil && frozen {
		err = file.Freeze()
	}
	if err == nil {
		err = syncFile(file)
	}
	file.Evict()
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if written, err := vfs.ReadFile(p.FS, temp); err != nil {
		return err
	} else if !bytes.Equal(written, content) {
		return ErrChanged
	}
	return p.FS.Link(temp, path)
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// packedFile is an open file that is part of a pack. The pack is open only for reading, so every write fails.
type packedFile struct {
	vfs.File
	fs *packFS
	at *slot
}

func (f packedFile) ReadAt(p []byte, offset int64) (int, error) {
	return io.NewSectionReader(f.File, int64(f.at.offset), f.at.key().Size).ReadAt(p, offset)
}

func (f packedFile) Stat() (vfs.Info, error) {
	whole, err := f.File.Stat()
	return f.fs.describe(f.at, whole), err
}

// EvictRange evicts the whole pack, since the kernel drops only whole folios.
func (f packedFile) EvictRange(_, _ int64) { f.Evict() }

func (packedFile) Sync() error     { return nil } // A pack is durable before its files have their places.
func (packedFile) Freeze() error   { return nil }
func (packedFile) Unfreeze() error { return nil }
func (packedFile) Holed() bool     { return false }

func (packedFile) Direct() (vfs.ReadWriterAt, bool) { return nil, false }
