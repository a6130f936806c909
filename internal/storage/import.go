package storage

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"

	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/core/evict"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// maxGitBlob is the largest import that also gets a GitBlob key. Hubs keep only
// small files in git itself.
const maxGitBlob = 64 << 20

// Import adds a local file to the store, as the one at an index of [Need.Imports]. It returns a sealed record for the
// file's SHA256 key, then for its GitBlob key if it is small, then for each extra key. They all share one inode, which is
// never the original's, and they stay until the reservation is released. Calls may overlap.
//
// A key that is open is completed and sealed through its File, so whoever has it open should look at Held and Err
// afterwards. It keeps its inode, which may therefore be [Store.Overwritable].
func (r *Reservation) Import(ctx context.Context, index int, src *os.File, extra ...source.Key) ([]Record, error) {
	return r.ImportShowing(ctx, index, src, nil, extra...)
}

// ImportShowing is Import, and gives each piece to a preview on the way. A preview serves one call.
func (r *Reservation) ImportShowing(ctx context.Context, index int, src *os.File, preview *Preview, extra ...source.Key) ([]Record, error) {
	s, in := r.store, r.imports[index]
	before, err := src.Stat()
	if err != nil {
		return nil, vfs.Problem(err)
	}
	if !before.Mode().IsRegular() || before.Size() > source.MaxSize {
		return nil, errcode.New(errcode.Invalid, "%s is not a regular file of at most 4 TiB", src.Name())
	}
	if before.Size() != in.Size {
		return nil, errUnsteady
	}
	if err := checkEnd(src, in.Size); err != nil {
		return nil, err
	}
	body := &spending{ReaderAt: src, from: r, left: in.cost()}
	defer func() { r.stored.Add(-body.read) }()
	temp, how, err := s.stage(ctx, src, in)
	defer func() { _ = s.unlink(temp) }()
	if err != nil {
		return nil, err
	}
	from := intake{path: temp, readBackLater: in.ReadBackLater, isTwin: how == asTwin, extra: extra, preview: preview}
	if how == byCopy {
		from.copyFrom = io.NewSectionReader(body, 0, in.Size)
	}
	from.accept = func(keys []source.Key) error {
		if after, err := src.Stat(); err != nil || after.Size() != in.Size || !after.ModTime().Equal(before.ModTime()) {
			return errUnsteady
		}
		r.claimImport(keys)
		return nil
	}
	records, err := s.ingest(ctx, from)
	if err == nil {
		r.Spend(body.left)
		r.stored.Add(in.Size)
	}
	return records, classify(err)
}

// Stored returns how many bytes of the imports have been stored, and how many they have.
func (r *Reservation) Stored() (done, all int64) {
	for _, in := range r.imports {
		all += in.Size
	}
	return min(r.stored.Load(), all), all
}

var errUnsteady = errcode.New(errcode.Changed, "the file changed while it was being added; add it again once nothing writes to it")

// staging is how a temporary name gets the bytes of a file that is being imported.
type staging int

const (
	byCopy staging = iota // which has yet to be made
	asClone
	asTwin
)

// stage finds the cheapest way that works to give a temporary name the bytes of src: as a reflink, as a link to a stored
// twin if no room was reserved for a copy, or by a copy.
func (s *Store) stage(ctx context.Context, src *os.File, in Import) (path string, _ staging, _ error) {
	path = s.tempPath()
	if in.Copy {
		return path, byCopy, nil
	}
	if s.fs.Clone(src, path) == nil {
		return path, asClone, nil
	}
	key, err := ContentKey(ctx, src, in.Size)
	if err != nil {
		return path, byCopy, err
	}
	if twin, _ := s.linkTwin(ctx, key.Digest, src, in.Size, func() bool { return true }); twin != "" {
		return twin, asTwin, nil
	}
	return path, byCopy, s.Spare(in.Size)
}

// spending is the source of a copy. It gives back a reservation's room on the disk as the copy takes that.
type spending struct {
	io.ReaderAt
	from *Reservation
	left evict.Room
	read int64
}

func (s *spending) ReadAt(p []byte, offset int64) (int, error) {
	n, err := s.ReaderAt.ReadAt(p, offset)
	spent := evict.Room{Disk: min(int64(n), s.left.Disk)}
	s.left = s.left.Minus(spent)
	s.from.Spend(spent)
	s.read += int64(n)
	s.from.stored.Add(int64(n))
	return n, err
}

// ContentKey returns the SHA256 key of the first bytes of a file.
func ContentKey(ctx context.Context, src io.ReaderAt, size int64) (source.Key, error) {
	key, err := KeyOf(ctx, source.SHA256, src, size)
	if errors.Is(err, io.EOF) {
		return source.Key{}, errUnsteady
	} else if err != nil {
		return source.Key{}, classify(err)
	}
	return key, nil
}

// IsIn reports whether a file starts with the content of a SHA256 key that is sealed. It uses the store's tags if there are any.
// Readers is as in [Excerpt].
func (s *Store) IsIn(ctx context.Context, key source.Key, file io.ReaderAt, readers *Readers) (bool, error) {
	if Small(key.Size) {
		found, err := KeyOf(ctx, key.Kind, file, key.Size)
		if errors.Is(err, io.EOF) {
			return false, nil
		}
		return err == nil && found == key, err
	}
	excerpt, err := s.Excerpt(key)
	if err != nil {
		return false, err
	}
	defer excerpt.Close()
	excerpt.Data, excerpt.Readers = file, readers
	if err = excerpt.Check(ctx); errors.Is(err, ErrChanged) {
		return false, nil
	}
	return err == nil, err
}

// checkEnd fails if a file goes on past its size. Some filesystems report too little, and a copy would be cut short.
func checkEnd(src io.ReaderAt, size int64) error {
	switch surplus, err := src.ReadAt(make([]byte, 1), size); {
	case surplus > 0:
		return errcode.New(errcode.Changed, "the file has more than the %d bytes that its size says; "+
			"wait until nothing writes to it, or copy it to an ordinary disk first", size)
	case !errors.Is(err, io.EOF):
		return vfs.Problem(err)
	}
	return nil
}

// ImportStream takes in a download of unknown size, and returns the sealed record
// of its SHA256 key. An error from r is returned as it is, and leaves nothing.
func (s *Store) ImportStream(ctx context.Context, r io.Reader) (Record, error) {
	temp := s.tempPath()
	defer func() { _ = s.unlink(temp) }()
	if err := s.spool(ctx, temp, r); err != nil {
		return Record{}, err
	}
	records, err := s.ingest(ctx, intake{path: temp, accept: func([]source.Key) error { return nil }})
	if err != nil {
		return Record{}, classify(err)
	}
	return records[0], nil
}

// spool copies r to a new file, and makes that read-only and durable.
func (s *Store) spool(ctx context.Context, path string, r io.Reader) error {
	data, err := s.create(path, 0, func(write spanFunc) error {
		buffer := chunk.Get(spanLength)
		defer buffer.Release()
		for size := int64(0); ctx.Err() == nil; {
			n, readErr := r.Read(buffer.Bytes)
			if err := write(buffer.Bytes[:n], size); err != nil || readErr == io.EOF { // only a bare EOF is a clean end
				return err
			} else if readErr != nil {
				return readErr
			}
			size += int64(n)
		}
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	return vfs.Problem(errors.Join(data.Sync(), data.Close()))
}

// create makes a read-only file with what fill writes to it, in order. It returns that open for reading, and not yet synced.
// Size is what it will have, or zero if that is not known.
func (s *Store) create(path string, size int64, fill func(write spanFunc) error) (data vfs.File, _ error) {
	dst, err := s.fs.Open(path, vfs.Update)
	if err != nil {
		return nil, vfs.Problem(err)
	}
	huge := s.hugePages(dst, size)
	if huge != nil {
		_ = dst.Truncate(size) // Otherwise it gets ordinary pages.
	}
	err = fill(func(span []byte, offset int64) error {
		huge.Prepare(offset)
		_, err := dst.WriteAt(span, offset)
		if (offset+int64(len(span)))/writebackBytes > offset/writebackBytes {
			dst.StartSync()
		}
		return vfs.Problem(err)
	})
	if huge.Close(); err != nil {
		_ = dst.Close()
		return nil, err
	}
	if err = dst.Freeze(); err == nil {
		data, err = s.fs.Open(path, vfs.Read) // The kernel could forget a failed write if nobody had the file open.
	}
	if err = errors.Join(err, dst.Close()); err != nil && data != nil {
		_ = data.Close()
	}
	return data, vfs.Problem(err)
}

// staged is complete, hashed data under a temporary name.
type staged struct {
	path   string
	data   vfs.File
	table  *table
	annex  annex
	header header
	// unsynced has the data, unless path is another inode with the same bytes, which is durable.
	unsynced []vfs.File
}

func (in staged) record(key source.Key) Record {
	record := in.header.record(key)
	record.Proven = true
	return record
}

// intake is some data on its way from a temporary name into the store.
type intake struct {
	path string
	// copyFrom, if set, is copied to path as it is hashed. The copy is then read again, unless readBackLater is set.
	copyFrom      *io.SectionReader
	readBackLater bool
	// isTwin is set if linkTwin has made the path. Otherwise the inode of a twin may take its place.
	isTwin bool
	// extra are keys that the data must match, beside those of its content.
	extra []source.Key
	// accept may refuse the data, once its keys are known.
	accept func([]source.Key) error
	// preview may be nil.
	preview *Preview
}

// take hashes the data, and returns it open for reading.
func (sv *surveyor) take(ctx context.Context, from intake) (data vfs.File, err error) {
	if from.copyFrom == nil {
		if data, err = sv.store.fs.Open(from.path, vfs.Read); err != nil {
			return nil, err
		}
		var info vfs.Info
		if info, err = data.Stat(); err == nil {
			err = sv.survey(ctx, data, info.Size, ignore)
		}
	} else {
		size := from.copyFrom.Size()
		data, err = sv.store.create(from.path, size, func(write spanFunc) error { return sv.survey(ctx, from.copyFrom, size, write) })
		if errors.Is(err, io.EOF) {
			return nil, errUnsteady
		} else if err != nil {
			return nil, err
		}
		if !from.readBackLater { // What was hashed is what was written, which need not be what the copy has now.
			err = Excerpt{Data: data, Layout: sv.table.layout, Layer: sv.table.layer(), annex: sv.annex}.Check(ctx)
		}
	}
	if err != nil {
		_ = data.Close() // It was only read.
		return nil, err
	}
	return data, nil
}

// ingest hashes some data, and seals it under all its keys.
func (s *Store) ingest(ctx context.Context, from intake) ([]Record, error) {
	sv := surveyor{store: s, preview: from.preview, dataPath: from.path}
	defer sv.close()
	data, err := sv.take(ctx, from)
	if err != nil {
		return nil, err
	}
	defer data.Close()
	info, err := data.Stat()
	if err != nil {
		return nil, err
	}
	t := sv.table
	if info.Size != t.layout.Size {
		return nil, ErrChanged
	}
	sum, _ := t.sum()
	keys, err := importKeys(ctx, data, source.Key{Kind: source.SHA256, Digest: sum, Size: info.Size}, sv.gitKey, from.extra)
	if err != nil {
		return nil, err
	}
	if err := from.accept(keys); err != nil {
		return nil, err
	}
	in := staged{from.path, data, t, sv.annex, header{sum, manifest.Root(t.layout, t.layer()), now(), markOf(info)}, nil}
	twin, mark := from.path, in.header.closed
	if !from.isTwin {
		twin, mark = s.linkTwin(ctx, sum, data, info.Size, func() bool { return s.exclusive(keys[0]) })
	}
	if twin != "" {
		defer func() { _ = s.unlink(twin) }()
		in.path, in.header.closed = twin, mark
	} else {
		in.unsynced = []vfs.File{data}
	}
	if err := s.announceImport(ctx, keys); err != nil {
		return nil, err
	}
	return s.installAll(ctx, keys, in)
}

// closedFirst orders the keys so that the open ones come last. When those are sealed, a twin then exists whose inode
// they can share.
func (s *Store) closedFirst(keys []source.Key) (ordered []source.Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range keys {
		if s.open[key] == nil {
			ordered = slices.Insert(ordered, 0, key)
		} else {
			ordered = append(ordered, key)
		}
	}
	return ordered
}

// importKeys returns every key for the data that own, its SHA256 key, names.
func importKeys(ctx context.Context, data io.ReaderAt, own, git source.Key, extra []source.Key) ([]source.Key, error) {
	keys := []source.Key{own}
	if git.Valid() {
		keys = append(keys, git)
	}
	for _, key := range extra {
		if slices.Contains(keys, key) {
			continue
		}
		if !key.Valid() || key.Size != own.Size || checkDigest(ctx, key, data, own.Digest) != nil {
			return nil, errcode.New(errcode.Corrupt, "the file is not the one that its origin has (%v); download it again", key)
		}
		keys = append(keys, key)
	}
	return keys, nil
}
