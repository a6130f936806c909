package pull

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// This file puts sealed files at a user's path. It runs in the user's own
// process, so it can write only what the user could.
//
// A file appears whole or not at all, and is durable when Place returns.

// Method says how a file reached its path.
type Method string

// The methods, from best to worst.
const (
	Present  Method = "present" // the path already led to the stored inode
	Reflink  Method = "reflink"
	HardLink Method = "hard link"
	Copy     Method = "copy" // the only one that takes space
)

// The modes of a delivery's own inode, before the umask.
const (
	ordinaryMode fs.FileMode = 0o666
	privateMode  fs.FileMode = 0o600
)

// ErrChanged reports that the source is no longer what was sealed. Asking the
// node again repairs it.
var ErrChanged = errors.New("the stored file was changed from outside during its delivery; pull it again")

// Source is an open sealed file, and how the store's record describes it.
type Source struct {
	File     *os.File
	Size     int64
	Modified time.Time
	// Handoff, if set, is a hard link to the file that Place may use up. Place makes no other.
	Handoff string
	// Linkable allows the delivery to be a hard link. Otherwise it gets an inode of its own.
	Linkable bool
	// Private closes the delivery to other users, whatever the umask.
	Private bool
}

// mayLink reports whether the delivery may have the file's own permissions. The node sees to
// them, but one of an older version offers links with any.
func (s Source) mayLink(info fs.FileInfo) bool {
	allowed := fs.FileMode(0o444)
	if s.Private {
		allowed = 0o440 // the group's bit stands for an ACL
	}
	return s.Linkable && info.Mode()&^allowed == 0
}

// mayKeepLink reports whether a path that already is a hard link to the file may stay one: if the node
// would make that link again, or if the node's own is the only other.
func (s Source) mayKeepLink(info fs.FileInfo) bool {
	return s.mayLink(info) && (s.Handoff != "" || info.Sys().(*syscall.Stat_t).Nlink == 2)
}

// check fails unless the file still fits its description.
func (s Source) check() (fs.FileInfo, error) {
	info, err := s.File.Stat()
	if err == nil && (info.Size() != s.Size || !info.ModTime().Equal(s.Modified)) {
		err = ErrChanged
	}
	return info, err
}

// Place makes the slash-separated relPath under dir a copy of src, by the
// cheapest method that works, creating directories and replacing any file that is
// there. It never leaves dir, and follows no symbolic link below it.
func Place(ctx context.Context, src Source, dir, relPath string) (Method, error) {
	if !fs.ValidPath(relPath) || relPath == "." {
		return "", errcode.New(errcode.Invalid, "%q is not a path inside the target folder", relPath)
	}
	method, err := place(ctx, src, dir, relPath)
	switch {
	case err == nil:
		return method, nil
	case errors.Is(err, ErrChanged), errors.Is(err, ctx.Err()):
		return "", err
	default:
		return "", vfs.Problem(fmt.Errorf("delivering %q to %s: %w", relPath, dir, err))
	}
}

func place(ctx context.Context, src Source, dir, relPath string) (Method, error) {
	info, err := src.check()
	if err != nil {
		return "", err
	}
	parent, err := descend(dir, path.Dir(relPath))
	if err != nil {
		return "", err
	}
	defer parent.close()
	name := path.Base(relPath)
	existing, err := parent.find(name)
	if err != nil {
		return "", err
	}
	method := Present
	if existing != nil && existing.IsDir() {
		return "", errcode.New(errcode.Disk,
			"a folder is in the way; move it, use --prune if an earlier revision left it, or choose another target")
	}
	if existing == nil || !os.SameFile(existing, info) || !src.mayKeepLink(info) {
		if method, err = parent.put(ctx, src, name, info); err != nil {
			return "", err
		}
	}
	return method, parent.file.Sync()
}

// put gives src's content a name.
func (f parent) put(ctx context.Context, src Source, name string, info fs.FileInfo) (Method, error) {
	mode := ordinaryMode
	if src.Private {
		mode = privateMode
	}
	draft, draftName, err := f.draft(mode)
	if err != nil {
		return "", err
	}
	defer f.discard(draft, draftName)

	method := Reflink
	if vfs.Reflink(draft, src.File) != nil {
		if src.mayLink(info) && f.take(src.Handoff, info, name) {
			return HardLink, src.File.Sync() // for its link count and permissions
		}
		method = Copy
		if err := copyAll(ctx, draft, src.File, src.Size); err != nil {
			return "", err
		}
	}
	if err := draft.Sync(); err != nil {
		return "", err
	}
	if _, err := src.check(); err != nil {
		return "", err
	}
	if draftName != "" {
		return method, f.root.Rename(draftName, name)
	}
	if err := f.link(draft, name); err != nil {
		return "", err
	}
	return method, draft.Sync() // for its link count
}

// draft creates a file that has no name, so that a kill leaves nothing behind.
// Where the filesystem cannot do that, the file has the name returned.
func (f parent) draft(mode fs.FileMode) (file *os.File, name string, err error) {
	if file, err = vfs.CreateUnnamed(f.file, mode); err == nil {
		return file, "", nil
	}
	name = tempName()
	file, err = f.root.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL, mode)
	return file, name, err
}

func (f parent) discard(draft *os.File, name string) {
	_ = draft.Close() // synced already, if it is wanted
	if name != "" {
		_ = f.root.Remove(name)
	}
}

// link names an open file. Only a rename replaces atomically, so a name that is
// taken needs a temporary one for the moment between two system calls.
func (f parent) link(file *os.File, name string) error {
	if err := vfs.LinkOpen(file, f.file, name); !errors.Is(err, fs.ErrExist) {
		return err
	}
	temp := tempName()
	if err := vfs.LinkOpen(file, f.file, temp); err != nil {
		return err
	}
	defer func() { _ = f.root.Remove(temp) }()
	return f.root.Rename(temp, name)
}

// take moves a link that the file's owner made for us, and reports whether it did.
// It declines one that we could not read, or could never remove from a folder
// such as /tmp.
func (f parent) take(link string, file fs.FileInfo, name string) bool {
	linked, err := os.Lstat(link)
	if err != nil || !os.SameFile(linked, file) || unix.Access(link, unix.R_OK) != nil {
		return false
	}
	var dir unix.Stat_t
	if unix.Fstat(int(f.file.Fd()), &dir) != nil {
		return false
	}
	mayRemove := []uint32{0, dir.Uid, file.Sys().(*syscall.Stat_t).Uid}
	if dir.Mode&unix.S_ISVTX != 0 && !slices.Contains(mayRemove, uint32(os.Geteuid())) {
		return false
	}
	return unix.Renameat(unix.AT_FDCWD, link, int(f.file.Fd()), name) == nil
}

func tempName() string { return ".kettle-" + rand.Text() }

// copyAll reads by position, because other processes may share src's offset.
func copyAll(ctx context.Context, dst io.Writer, src io.ReaderAt, size int64) error {
	buffer := make([]byte, min(size, 1<<20))
	for offset := int64(0); offset < size; offset += int64(len(buffer)) {
		if err := ctx.Err(); err != nil {
			return err
		}
		chunk := buffer[:min(int64(len(buffer)), size-offset)]
		if _, err := src.ReadAt(chunk, offset); errors.Is(err, io.EOF) {
			return ErrChanged
		} else if err != nil {
			return err
		}
		if _, err := dst.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}
