package pull

import (
	"cmp"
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

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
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
	Present  Method = "present" // the path had the right file already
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
	File *os.File
	Size int64
	storage.Version
	// Handoff, if set, is a hard link to the file that Place may use up. Place makes no other.
	Handoff string
	// Taken is set if the file's only link outside the store is an earlier delivery with the same rights.
	Taken bool
	// Linkable allows the delivery to be a hard link. Otherwise it gets an inode of its own.
	Linkable bool
	// Own is set if the user has asked for a file that they can write to.
	Own bool
	// Private closes the delivery to other users, whatever the umask.
	Private bool

	// Key, Root and ID name the content in its stamp.
	Key      source.Key
	Root, ID manifest.Hash
	// Distrust has a file that is already there held to the node's hashes, and not to those of its stamp.
	Distrust bool
	// Waiting, if set, is called while another pull is copying the same file to the same path.
	Waiting func()

	// change, if set, calls do, which gives the path another inode. Existing describes what the path has now, and isRight hashes that.
	change func(existing fs.FileInfo, isRight func() bool, do func() error) error
	// readers are the other users whom a new private inode must let in.
	readers []int
	// path is the file's in its release. OneOfMany is set if the pull has so many files that their claims would slow it.
	path      string
	oneOfMany bool
	// These are shared by all the files of a pull, and may be nil.
	folders *openFolders
	custody *custody
	hashers *storage.Readers
	// node, unless it is zero, is asked to check large files.
	node local.Client
}

// mayLink reports whether the delivery may have the file's own permissions. The node sets them, but whoever
// owns another link to the file may have changed them since.
func (s Source) mayLink(info fs.FileInfo) bool {
	allowed := fs.FileMode(0o444)
	if s.Private {
		allowed = 0o440 // the group's bit stands for an ACL
	}
	return s.Linkable && info.Mode()&^allowed == 0
}

// mayKeepLink reports whether a path that already is a hard link to the file may stay one: if the node has made that
// link for this user or would make it again, or if the node's own is the only other, and the user cannot write to it or
// would take it away from those whom its ACL names.
func (s Source) mayKeepLink(info fs.FileInfo) bool {
	stat := info.Sys().(*syscall.Stat_t)
	canWrite := os.Geteuid() == 0 || int(stat.Uid) == os.Geteuid()
	return s.mayLink(info) && (s.Handoff != "" || s.Taken || stat.Nlink == 2 && (!canWrite || s.Private && hasOtherReaders(info)))
}

// hasOtherReaders reports whether a private file is another user's, or has been opened to some.
func hasOtherReaders(info fs.FileInfo) bool { return !vfs.Ours(info) || info.Mode()&0o077 != 0 }

// check fails unless the file still fits its description. Its date counts only for a handoff, which is placed without a hash. Anything
// else is hashed, and the node may meanwhile date the file for another caller's link.
func (s Source) check() (fs.FileInfo, error) {
	info, err := s.File.Stat()
	if err == nil && (info.Size() != s.Size || s.Handoff != "" && !info.ModTime().Equal(s.Modified)) {
		err = ErrChanged
	}
	return info, err
}

// checkCopy fails unless a copy that has been synced has, on its disk, the content that was verified. No time of the source
// is evidence of that, since neither decay nor a write through a mapping need move one.
func (s Source) checkCopy(ctx context.Context, copied *os.File) error {
	if _, err := s.check(); err != nil {
		return err
	}
	vfs.Evict(copied) // The cache can hide decay.
	if right, err := s.matches(ctx, copied); !right {
		return cmp.Or(err, ErrChanged)
	}
	return nil
}

// Place makes the slash-separated relPath under dir a copy of src, by the
// cheapest method that works, creating directories and replacing any other file that is
// there. It never leaves dir, which is a clean and absolute path, and follows no symbolic link below it.
func Place(ctx context.Context, src Source, dir, relPath string) (Method, error) {
	if !fs.ValidPath(relPath) || relPath == "." {
		return "", errcode.New(errcode.Invalid, "%q is not a path inside the target folder", relPath)
	}
	var method Method
	if src.folders == nil {
		src.folders = newOpenFolders(making)
		defer src.folders.close()
	}
	err := src.folders.use(dir, path.Dir(relPath), func(folder parent) (err error) {
		method, err = folder.place(ctx, src, path.Base(relPath))
		return err
	})
	switch {
	case err == nil:
		return method, nil
	case errors.Is(err, ErrChanged), errors.Is(err, ctx.Err()):
		return "", err
	default:
		return "", vfs.Problem(fmt.Errorf("delivering %q to %s: %w", relPath, dir, err))
	}
}

func (f parent) place(ctx context.Context, src Source, name string) (Method, error) {
	info, err := src.check()
	if err != nil {
		return "", err
	}
	existing, err := f.find(name)
	if err != nil {
		return "", err
	}
	method := Present
	if existing != nil && existing.IsDir() {
		return "", errcode.New(errcode.Disk,
			"a folder is in the way; move it, use --prune if an earlier revision left it, or choose another target")
	}
	switch {
	case existing != nil && os.SameFile(existing, info) && src.mayKeepLink(info):
		_ = os.Remove(src.Handoff) // If the node removed it later, that would move the change time.
		err = f.keepLink(ctx, src, name)
	case existing != nil && !src.Own && isReadOnly(f.path) && f.holds(ctx, src, name):
		return Present, nil // Its owner and mode are not ours to change.
	case existing == nil && f.needsNoClaim(src, info):
		method, err = f.cloneOrCopy(ctx, src, name)
	default:
		method, err = f.put(ctx, src, name, info)
	}
	if err == nil {
		err = f.clearClaims(ctx, name)
	}
	if method == Copy || method == Reflink { // write has synced the folder.
		return method, err
	}
	return method, cmp.Or(err, f.file.Sync())
}

// isReadOnly reports whether this user may not write to a folder.
func isReadOnly(dir string) bool {
	err := unix.Access(dir, unix.W_OK)
	return errors.Is(err, unix.EROFS) || errors.Is(err, fs.ErrPermission)
}

// holds reports whether a name leads to src's content on the disk.
func (f parent) holds(ctx context.Context, src Source, name string) bool {
	file, info, err := f.openRegular(name)
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }()
	return info.Size() == src.Size && file.Sync() == nil && src.checkCopy(ctx, file) == nil
}

// keepLink checks and stamps a hard link to src that is there already. Its user may have written to it since the node's
// hash. The sync comes first, as in keep.
func (f parent) keepLink(ctx context.Context, src Source, name string) error {
	if err := src.File.Sync(); err != nil {
		return err
	}
	before, err := src.check()
	if err == nil {
		err = src.checkCopy(ctx, src.File)
	}
	if err == nil {
		f.stamp(src, name, before)
	}
	return err
}

// put gives src's content a name. A large file that is right but has blocks of its own is replaced if they can be
// shared, which gives their space back, unless other users would then lose it.
func (f parent) put(ctx context.Context, src Source, name string, info fs.FileInfo) (Method, error) {
	readers, err := f.otherReaders(ctx, src, name)
	if err != nil {
		return "", err
	}
	if (src.Size < minStamped || len(readers) > 0) && f.keep(ctx, src, name) {
		return Present, nil
	}
	src.readers = readers
	if f.needsNoClaim(src, info) {
		return f.cloneOrCopy(ctx, src, name)
	}
	err = f.write(ctx, src, name, func(draft *os.File) error {
		if vfs.Reflink(draft, src.File) != nil {
			return errNoReflink
		}
		return nil
	})
	if !errors.Is(err, errNoReflink) {
		return Reflink, err
	}
	var taken bool
	if src.mayLink(info) && len(readers) == 0 && f.mayTake(src, info) {
		if err := f.replace(ctx, src, name, func() error { taken = f.take(src, name); return nil }); err != nil {
			return "", err
		}
	}
	if !taken {
		return f.copyOnce(ctx, src, name)
	}
	if err = src.File.Sync(); err == nil { // for its link count and permissions
		f.stampNew(src, name, info)
	}
	return HardLink, err
}

// replace calls do, which gives a name to src's content. Every way to place a file ends here.
func (f parent) replace(ctx context.Context, src Source, name string, do func() error) error {
	if src.change == nil {
		return do()
	}
	existing, _ := f.root.Lstat(name)
	return src.change(existing, func() bool { return f.holds(ctx, src, name) }, do)
}

// needsNoClaim reports whether a file, which info describes, is copied here in less time than a claim would take.
func (f parent) needsNoClaim(src Source, info fs.FileInfo) bool {
	return src.Size < minStamped && !src.Linkable && (f.local && src.oneOfMany || device(f.info) == device(info))
}

// otherReaders returns the other users who would lose a private file if its name were given to a new inode: the owner of the one
// that is there, and those whom its ACL names. They count only if that has the right content, so that they have the bytes already.
// If it cannot be read, it may be their delivery or their bait, and that is an error.
func (f parent) otherReaders(ctx context.Context, src Source, name string) ([]int, error) {
	info, err := f.root.Lstat(name)
	if !src.Private || err != nil || !info.Mode().IsRegular() || info.Size() != src.Size || !hasOtherReaders(info) {
		return nil, nil
	}
	owner := int(info.Sys().(*syscall.Stat_t).Uid)
	file, info, err := f.openRegular(name)
	if errors.Is(err, fs.ErrPermission) {
		return nil, errcode.New(errcode.Disk, "another user has private weights there, and would lose them; choose a folder of "+
			"your own, or ask user %d to run `setfacl -m u:%d:r` on them", owner, os.Geteuid())
	} else if err != nil {
		return nil, ignoreAbsent(err)
	}
	defer func() { _ = file.Close() }()
	stored, err := src.File.Stat()
	if err != nil {
		return nil, err
	}
	readers := slices.DeleteFunc(append(vfs.NamedReaders(file, info), owner), func(uid int) bool {
		return uid == 0 || uid == os.Geteuid() || uid == int(stored.Sys().(*syscall.Stat_t).Uid) && info.Mode()&0o200 == 0
	})
	if len(readers) == 0 {
		return nil, nil
	}
	if right, err := src.isIn(ctx, file, info); !right {
		return nil, err
	}
	return readers, nil
}

var errNoReflink = errors.New("no reflink can be made")

func device(info fs.FileInfo) any { return info.Sys().(*syscall.Stat_t).Dev }

// copyOnce copies a file, unless it is there already or another pull copies it first.
func (f parent) copyOnce(ctx context.Context, src Source, name string) (Method, error) {
	for {
		before, _ := f.root.Lstat(name)
		if f.keep(ctx, src, name) {
			return Present, nil
		}
		var err error
		if src.readers, err = f.otherReaders(ctx, src, name); err != nil {
			return "", err
		}
		turn, err := f.claim(ctx, name, src.Waiting)
		if err != nil {
			return "", err
		}
		if turn == nil {
			continue
		}
		// Another pull may have finished between the look and the claim.
		if now, err := f.root.Lstat(name); err == nil && (before == nil || !sameVersion(now, before)) {
			turn.release()
			continue
		}
		err = f.copy(ctx, src, name)
		// A pull that took over while this one was paused has removed its draft.
		if lost := turn.release(); err == nil || !lost {
			return Copy, err
		}
	}
}

// keep reports whether a name leads to a durable copy of src that can stay.
func (f parent) keep(ctx context.Context, src Source, name string) bool {
	file, before, err := f.openRegular(name)
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }()
	settled := time.Since(before.ModTime()) >= clockTick
	// The sync comes first, because a page that is already dirty can be written through a mapping unseen.
	if before.Size() != src.Size || !f.mayKeepCopy(src, file, before) || file.Sync() != nil {
		return false
	}
	if !storage.EndAlike(ctx, file, src.File, src.Size) || src.checkCopy(ctx, file) != nil {
		return false
	}
	after, err := f.root.Lstat(name)
	if err != nil || !sameVersion(before, after) || !vfs.ChangeTime(before).Equal(vfs.ChangeTime(after)) {
		return false
	}
	if settled {
		f.stamp(src, name, after)
	}
	return true
}

// mayKeepCopy reports whether a file's owner and mode would do for a copy of src.
func (f parent) mayKeepCopy(src Source, open *os.File, info fs.FileInfo) bool {
	file := info.Sys().(*syscall.Stat_t)
	if file.Nlink != 1 || info.Mode()&^fs.ModePerm != 0 || src.Private && !vfs.OnlyNamedReaders(open, info) {
		return false
	}
	if int(file.Uid) == os.Geteuid() {
		return src.Linkable || info.Mode()&0o200 != 0
	}
	// Weights may be another user's where that user could replace ours anyway, as in a team's folder.
	var dir unix.Stat_t
	return src.Linkable && unix.Fstat(int(f.file.Fd()), &dir) == nil &&
		(dir.Uid == file.Uid || dir.Mode&0o022 != 0 && dir.Mode&unix.S_ISVTX == 0)
}

func (f parent) copy(ctx context.Context, src Source, name string) error {
	return f.write(ctx, src, name, func(draft *os.File) error { return src.copyTo(ctx, draft) })
}

func (f parent) cloneOrCopy(ctx context.Context, src Source, name string) (Method, error) {
	method := Reflink
	err := f.write(ctx, src, name, func(draft *os.File) error {
		if vfs.Reflink(draft, src.File) == nil {
			return nil
		}
		method = Copy
		return src.copyTo(ctx, draft)
	})
	return method, err
}

func (s Source) copyTo(ctx context.Context, draft *os.File) error {
	err := storage.Copy(ctx, draft, s.File, s.Size)
	if errors.Is(err, io.EOF) {
		return ErrChanged
	}
	return err
}

// write durably gives a name to a new inode, once fill has put src's content in it.
func (f parent) write(ctx context.Context, src Source, name string, fill func(draft *os.File) error) error {
	mode := ordinaryMode
	if src.Private {
		mode = privateMode
	}
	draft, draftName, err := f.draft(claimPrefix(name)+"-"+rand.Text(), mode)
	if err != nil {
		return err
	}
	defer f.discard(draft, draftName)
	_ = unix.Flock(int(draft.Fd()), unix.LOCK_EX|unix.LOCK_NB) // That tells it from litter; see litter.go.
	if err := fill(draft); err != nil {
		return err
	}
	if len(src.readers) > 0 {
		if err := vfs.SetReaders(draft, src.readers); err != nil {
			return fmt.Errorf("other users would lose the weights that are there; choose a folder of your own: %w", err)
		}
	}
	stampable := src.Size >= minStamped && backdate(draft) == nil
	if err := vfs.Sync(draft); err != nil {
		return err
	}
	if err := src.checkCopy(ctx, draft); err != nil {
		return err
	}
	written, err := draft.Stat()
	if err != nil {
		return err
	}
	if stampable {
		src.custody.take(src.path, draft)
	}
	err = f.replace(ctx, src, name, func() error {
		if draftName != "" {
			return f.root.Rename(draftName, name)
		}
		return f.link(draft, name)
	})
	if err == nil {
		err = vfs.Sync(draft, f.file) // The draft has a new link count.
	}
	if err == nil && stampable {
		f.stampNew(src, name, written)
	}
	return err
}

// backdate moves a file's modification time back, so that even a write that follows at once changes it.
func backdate(file *os.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	then := unix.NsecToTimeval(info.ModTime().Add(-clockTick).UnixNano())
	return unix.Futimes(int(file.Fd()), []unix.Timeval{then, then})
}

// draft creates a file that has no name, so that a kill leaves nothing behind.
// Where the filesystem cannot do that, the file gets the fallback name, which is returned.
func (f parent) draft(fallback string, mode fs.FileMode) (file *os.File, name string, err error) {
	if file, err = vfs.CreateUnnamed(f.file, mode); err == nil {
		return file, "", nil
	}
	file, err = f.root.OpenFile(fallback, os.O_RDWR|os.O_CREATE|os.O_EXCL, mode)
	return file, fallback, err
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

// mayTake reports whether the node has made a hard link for us that will do. It declines one that we could not read,
// or could never remove from a sticky folder such as /tmp.
func (f parent) mayTake(src Source, file fs.FileInfo) bool {
	link := src.Handoff
	linked, err := os.Lstat(link)
	if err != nil || !os.SameFile(linked, file) || unix.Access(link, unix.R_OK) != nil {
		return false
	}
	var dir unix.Stat_t
	if unix.Fstat(int(f.file.Fd()), &dir) != nil {
		return false
	}
	mayRemove := []uint32{0, dir.Uid, file.Sys().(*syscall.Stat_t).Uid}
	return dir.Mode&unix.S_ISVTX == 0 || slices.Contains(mayRemove, uint32(os.Geteuid()))
}

// take renames that link into place, and reports whether it did.
func (f parent) take(src Source, name string) bool {
	src.custody.take(src.path, src.File) // The node links no file that has a writer.
	return unix.Renameat(unix.AT_FDCWD, src.Handoff, int(f.file.Fd()), name) == nil
}

func tempName() string { return ".kettle-" + rand.Text() }
