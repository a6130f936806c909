package storage

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"strings"
	"syscall"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// packFS shows each placed row under the name that its file would have as sealed data of its own. So the rest of the store opens,
// serves, checks, repairs and removes it as any other. A row is never written to, and no call here drops one: a row whose name is
// taken away is only displaced. It is safe for concurrent use.
type packFS struct {
	vfs.FS
	packRows
	content string
	// loosened is called for a key that has lost its place but may stay in the store, as in a repair.
	loosened func(source.Key)
}

func newPackFS(fsys vfs.FS) *packFS {
	return &packFS{FS: fsys, packRows: packRows{
		packs: map[source.Key]*storedPack{}, first: map[source.Key]*slot{}, unread: map[source.Key]string{},
	}}
}

// find is place for a name.
func (p *packFS) find(name string) (source.Key, *slot) {
	stem, sealed := strings.CutSuffix(name, sealedSuffix)
	stem, stored := strings.CutPrefix(stem, p.content)
	if !sealed || !stored || p.bytes.Load() == 0 {
		return source.Key{}, nil
	}
	key, _ := source.ParseKey(strings.TrimPrefix(stem, "/")) // The zero key has no place.
	return key, p.place(key)
}

// loosen takes away a name's place, and reports whether it had one.
func (p *packFS) loosen(name string) bool {
	key, at := p.find(name)
	if at != nil {
		p.move(key, nil)
		p.loosened(key)
	}
	return at != nil
}

// follow calls do with a key's place and the path of that pack, or with a row that it has had. It does so again if the file has moved meanwhile.
func (p *packFS) follow(at *slot, do func(_ *slot, path string) error) (err error) {
	for tried := ""; ; {
		if now := p.place(at.key()); now != nil {
			at = now
		}
		path := p.pathOf(at.pack)
		if path == tried {
			return err
		} else if tried, err = path, do(at, path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
}

// Open implements vfs.FS.
func (p *packFS) Open(name string, access vfs.Access) (vfs.File, error) {
	_, at := p.find(name)
	if at == nil {
		return p.FS.Open(name, access)
	}
	file := packedFile{p, at}
	if _, err := file.Stat(); err != nil {
		return nil, err
	}
	return file, nil
}

// Stat implements vfs.FS.
func (p *packFS) Stat(name string) (vfs.Info, error) {
	if _, at := p.find(name); at != nil {
		return packedFile{p, at}.Stat()
	}
	return p.FS.Stat(name)
}

// describe returns the Info of a slot, given its pack's. The inode's number is made up, and stays if the file moves to another pack.
func (p *packFS) describe(at *slot, whole vfs.Info) vfs.Info {
	p.mu.RLock()
	defer p.mu.RUnlock()
	key, links := at.listed(), 1
	if git := at.pack.gitSlots; git != nil && git[at.row].use == placed && at.pack.slots[at.row].use == placed {
		links = 2
	}
	size := min(key.Size, max(whole.Size-int64(at.offset), 0))
	return vfs.Info{
		Device: whole.Device, Inode: 1<<63 | binary.BigEndian.Uint64(key.Digest[8:]) ^ binary.BigEndian.Uint64(key.Digest[24:]), Size: size,
		Allocated: size, Links: links, ReadOnly: true, Modified: whole.Modified, Touched: whole.Modified,
	}
}

// Link implements vfs.FS. A packed file gets a copy, if it reads right.
func (p *packFS) Link(from, to string) error {
	var err error
	if key, at := p.find(from); at != nil {
		err = p.copyOut(key, from, to)
	} else {
		err = p.FS.Link(from, to)
	}
	if err == nil {
		p.loosen(to)
	}
	return err
}

// Rename implements vfs.FS. A packed file can only become the spare, which its row is once it is displaced.
func (p *packFS) Rename(from, to string) error {
	if _, at := p.find(from); at != nil && !strings.HasSuffix(to, spareSuffix) {
		return &fs.PathError{Op: "rename", Path: from, Err: syscall.EXDEV}
	} else if p.loosen(from) {
		return nil
	}
	err := p.FS.Rename(from, to)
	if err == nil {
		p.loosen(to)
	}
	return err
}

// Remove implements vfs.FS.
func (p *packFS) Remove(name string) error {
	if p.loosen(name) {
		return nil
	}
	return p.FS.Remove(name)
}

// copyOut durably gives a free name a checked copy of a packed file. A crash leaves the whole copy or nothing.
func (p *packFS) copyOut(key source.Key, from, to string) error {
	content, err := vfs.ReadFile(p, from)
	if err != nil {
		return err
	} else if int64(len(content)) != key.Size || !IsContent(context.Background(), key, content) {
		return ErrChanged
	}
	return p.writeWhole(to, content)
}

// writeWhole gives a free name to a new read-only file, once that is durable and has been read back.
func (p *packFS) writeWhole(path string, content []byte) error {
	temp := path + tempSuffix
	defer func() { _ = p.FS.Remove(temp) }()
	file, err := p.FS.Open(temp, vfs.Update)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(content, 0); err == nil {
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

// packedFile is an open file that is a row of a pack. It holds no descriptor, which would keep the blocks of a pack that has been
// replaced. Every write fails.
type packedFile struct {
	fs *packFS
	at *slot
}

// with calls do with the file's row, and its pack open.
func (f packedFile) with(do func(*slot, vfs.File) error) error {
	return f.fs.follow(f.at, func(at *slot, path string) error {
		whole, err := f.fs.FS.Open(path, vfs.Read)
		if err != nil {
			return err
		}
		defer whole.Close()
		return do(at, whole)
	})
}

func (f packedFile) ReadAt(p []byte, offset int64) (n int, _ error) {
	err := f.with(func(at *slot, whole vfs.File) (err error) {
		n, err = io.NewSectionReader(whole, int64(at.offset), at.listed().Size).ReadAt(p, offset)
		return err
	})
	return n, err
}

func (f packedFile) Stat() (info vfs.Info, _ error) {
	err := f.fs.follow(f.at, func(at *slot, path string) error {
		whole, err := f.fs.FS.Stat(path)
		info = f.fs.describe(at, whole)
		return err
	})
	return info, err
}

func (f packedFile) Evict() {
	_ = f.with(func(_ *slot, whole vfs.File) error { whole.Evict(); return nil }) // The next read gets that error too.
}

// EvictRange evicts the whole pack, since the kernel drops only whole folios.
func (f packedFile) EvictRange(_, _ int64) { f.Evict() }

func (packedFile) WriteAt([]byte, int64) (int, error) { return 0, syscall.EBADF }
func (packedFile) Truncate(int64) error               { return syscall.EBADF }
func (packedFile) Allocate(int64) error               { return syscall.EBADF }
func (packedFile) Unfreeze() error                    { return syscall.EBADF }

func (packedFile) Sync() error     { return nil } // A pack is durable before its files have their places.
func (packedFile) StartSync()      {}
func (packedFile) Freeze() error   { return nil }
func (packedFile) Settle() bool    { return false }
func (packedFile) HasWriter() bool { return false }
func (packedFile) Holed() bool     { return false }
func (packedFile) Close() error    { return nil }

func (packedFile) Direct() (vfs.ReadWriterAt, bool) { return nil, false }
