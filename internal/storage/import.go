package storage

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"slices"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// maxGitBlob is the largest import that also gets a GitBlob key. Hubs keep only
// small files in git itself.
const maxGitBlob = 64 << 20

// ImportFile adds a local file to the store, and never changes the original. It returns a sealed record for the file's
// SHA256 key, then for its GitBlob key if it is small, then for each extra key. They all share one inode.
//
// A key that is open is completed and sealed through its File, so whoever has it
// open should look at Held and Err afterwards.
func (s *Store) ImportFile(ctx context.Context, src *os.File, extra ...source.Key) ([]Record, error) {
	records, err := s.importFile(ctx, src, true, extra)
	if errors.Is(err, errMustCopy) {
		return s.importFile(ctx, src, false, extra)
	}
	return records, err
}

// errMustCopy reports that an original's own inode was about to become that of a kept or pinned file.
var errMustCopy = errcode.New(errcode.Disk, "the file needs an inode of its own")

// CopyFile is like ImportFile, but never takes the original's own inode.
func (s *Store) CopyFile(ctx context.Context, src *os.File) ([]Record, error) {
	return s.importFile(ctx, src, false, nil)
}

func (s *Store) importFile(ctx context.Context, src *os.File, mayLink bool, extra []source.Key) ([]Record, error) {
	before, err := src.Stat()
	if err != nil {
		return nil, vfs.Problem(err)
	}
	if !before.Mode().IsRegular() || before.Size() > source.MaxSize {
		return nil, errcode.New(errcode.Invalid, "%s is not a regular file of at most 4 TiB", src.Name())
	}
	if err := checkEnd(src, before.Size()); err != nil {
		return nil, err
	}
	temp := s.tempPath()
	defer func() { _ = s.unlink(temp) }()
	err = s.duplicate(ctx, temp, src, before.Size(), mayLink)
	var stored string
	if errcode.Is(err, errcode.NoSpace) {
		if stored = s.linkStored(ctx, src, before.Size()); stored != "" {
			_ = s.unlink(temp)
			temp, err = stored, nil
		}
	}
	if err != nil {
		return nil, err
	}
	records, err := s.ingest(ctx, temp, stored != "", extra, func() bool {
		after, err := src.Stat()
		return err == nil && after.Size() == before.Size() && after.ModTime().Equal(before.ModTime())
	})
	if err == nil {
		err = s.protectOriginal(records[0].Key, src)
	}
	return records, classify(err)
}

// linkStored returns a temporary link to a stored file with the bytes of src, which then need no room, or "" if there is none.
func (s *Store) linkStored(ctx context.Context, src io.ReaderAt, size int64) string {
	sum := sha256.New()
	if stream(ctx, sum, src, 0, size) != nil {
		return ""
	}
	key := contentKey(manifest.Hash(sum.Sum(nil)), size)
	twin, _ := s.linkTwin(ctx, key.Digest, src, size, slices.ContainsFunc(append(s.twins(key.Digest, size), key), s.Pinned))
	return twin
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

// duplicate gives a new path the bytes of src in the cheapest way that works.
func (s *Store) duplicate(ctx context.Context, path string, src io.ReaderAt, size int64, mayLink bool) error {
	if s.fs.Share(src, path, mayLink) == nil {
		return nil
	}
	return s.copyBytes(ctx, path, src, size)
}

func (s *Store) copyBytes(ctx context.Context, path string, src io.ReaderAt, size int64) error {
	_ = s.unlink(path)
	if err := s.Spare(size); err != nil {
		return err
	}
	return s.spool(ctx, path, io.NewSectionReader(src, 0, size))
}

// ImportStream takes in a download of unknown size, and returns the sealed record
// of its SHA256 key. An error from r is returned as it is, and leaves nothing.
func (s *Store) ImportStream(ctx context.Context, r io.Reader) (Record, error) {
	temp := s.tempPath()
	defer func() { _ = s.unlink(temp) }()
	if err := s.spool(ctx, temp, r); err != nil {
		return Record{}, err
	}
	records, err := s.ingest(ctx, temp, false, nil, func() bool { return true })
	if err != nil {
		return Record{}, classify(err)
	}
	return records[0], nil
}

// spool copies r to a new file, and makes that read-only and durable.
func (s *Store) spool(ctx context.Context, path string, r io.Reader) error {
	dst, err := s.fs.Open(path, vfs.Update)
	if err != nil {
		return vfs.Problem(err)
	}
	defer dst.Close()
	buffer := chunks.Get().(*[chunkSize]byte)
	defer chunks.Put(buffer)
	for size := int64(0); ctx.Err() == nil; {
		n, readErr := r.Read(buffer[:])
		if _, err := dst.WriteAt(buffer[:n], size); err != nil {
			return vfs.Problem(err)
		}
		if (size+int64(n))/writebackBytes > size/writebackBytes {
			dst.StartSync()
		}
		size += int64(n)
		if readErr == io.EOF { // only a bare EOF is a clean end
			return vfs.Problem(errors.Join(dst.Freeze(), dst.Sync()))
		} else if readErr != nil {
			return readErr
		}
	}
	return ctx.Err()
}

// staged is complete, hashed, durable data under a temporary name.
type staged struct {
	path   string
	data   vfs.File
	table  *table
	header header
}

func (in staged) record(key source.Key) Record {
	record := in.header.record(key)
	record.Proven = true
	return record
}

// ingest hashes the data at path and seals it under all its keys, provided that
// steady reports that its source has not changed meanwhile. IsTwin says that linkTwin has made the path.
func (s *Store) ingest(ctx context.Context, path string, isTwin bool, extra []source.Key, steady func() bool) ([]Record, error) {
	data, err := s.fs.Open(path, vfs.Read)
	if err != nil {
		return nil, err
	}
	defer data.Close()
	info, err := data.Stat()
	if err != nil {
		return nil, err
	}
	t, err := survey(ctx, data, manifest.LayoutOf(info.Size))
	if err != nil {
		return nil, err
	}
	sum, _ := t.sum()
	keys, err := importKeys(ctx, data, source.Key{Kind: source.SHA256, Digest: sum, Size: info.Size}, extra)
	if err != nil {
		return nil, err
	}
	if !steady() {
		return nil, errcode.New(errcode.Changed, "the file changed while it was being added; add it again once nothing writes to it")
	}
	in := staged{path, data, t, header{sum, manifest.Root(t.layout, t.layer()), now(), markOf(info)}}
	twin, mark := path, in.header.closed
	if !isTwin {
		twin, mark = s.linkTwin(ctx, sum, data, info.Size, slices.ContainsFunc(keys, s.Pinned))
	}
	if twin != "" {
		defer func() { _ = s.unlink(twin) }()
		in.path, in.header.closed = twin, mark
	} else if info.Links > 1 && slices.ContainsFunc(keys, s.irreplaceable) {
		return nil, errMustCopy
	} else if err := data.Sync(); err != nil {
		return nil, err
	}
	if err := s.announceImport(ctx, keys); err != nil {
		return nil, err
	}
	twins := s.twins(sum, info.Size)
	for _, key := range s.closedFirst(keys) {
		if err := s.announceTwins(key, twins); err != nil {
			return nil, err
		}
		if err := s.install(ctx, key, in); err != nil {
			return nil, err
		}
	}
	records := make([]Record, len(keys))
	for i, key := range keys {
		records[i] = in.record(key)
	}
	return records, nil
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

// CheckKeys fails as ImportFile would, if a file does not match its extra keys.
func CheckKeys(ctx context.Context, data *os.File, extra []source.Key) error {
	info, err := data.Stat()
	if err != nil || len(extra) == 0 {
		return vfs.Problem(err)
	}
	sum, size := sha256.New(), info.Size()
	if err := stream(ctx, sum, data, 0, size); err != nil {
		return classify(err)
	}
	_, err = importKeys(ctx, data, source.Key{Kind: source.SHA256, Digest: manifest.Hash(sum.Sum(nil)), Size: size}, extra)
	return classify(err)
}

// importKeys returns every key for the data that own, its SHA256 key, names.
func importKeys(ctx context.Context, data io.ReaderAt, own source.Key, extra []source.Key) ([]source.Key, error) {
	keys := []source.Key{own}
	if own.Size <= maxGitBlob {
		key, err := gitKey(ctx, source.GitBlob, data, own.Size)
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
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
