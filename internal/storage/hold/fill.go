package hold

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// This file fills a hold's folder. Many files are put at once, by one caller or by several.

const (
	// nextPrefix starts the name under which a file is made, before it is renamed into the release's folder.
	nextPrefix = ".next-"
	// A node makes maxCopying copies at once, which is enough to keep a disk busy. One of at most smallCopy bytes does not queue.
	smallCopy  = 1 << 20
	maxCopying = 16
)

// filling is what the drafts of a hold share, for as long as it has any.
type filling struct {
	places sync.Map // path to *place
	// editors counts those who are writing to each of the read-only folders. Editing guards that, and the folders' modes.
	editors map[string]int
	editing sync.Mutex
	// allocating is held while a copy makes room, and takes it.
	allocating sync.Mutex
}

// place is one path of the folder.
type place struct {
	// turn lets one draft at a time work on it, and guards the rest. It is a channel so that a caller can give up.
	turn chan struct{}
	// checked is the copy that checker found right, by a read from the disk that began at checkedAt.
	checked   vfs.Info
	checker   *Draft
	checkedAt time.Time
}

// startFilling and endFilling follow a change in the number of a hold's drafts or menders. The caller holds Set.changing.
func (h *hold) startFilling() {
	if h.filling == nil {
		h.filling = &filling{editors: map[string]int{}}
	}
}

func (h *hold) endFilling() {
	if h.drafts+h.menders == 0 {
		h.filling = nil
	}
}

// takeTurn waits until no other draft is working on a path. The caller must call endTurn.
func (d *Draft) takeTurn(ctx context.Context, path string) (*place, error) {
	found, _ := d.filling.places.LoadOrStore(path, &place{turn: make(chan struct{}, 1)})
	select {
	case found.(*place).turn <- struct{}{}:
		return found.(*place), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (p *place) endTurn() { <-p.turn }

// placing is one call of Put, while it has its place's turn.
type placing struct {
	*Draft
	*place
	entry    source.Entry
	id       manifest.Hash
	data     *os.File
	verified storage.Version
}

// Put gives the folder a file that has just been verified at a path in the store, as the given version of id. A copy is
// checked much faster if the entry has its root. Put makes a hard link if link is set and the store allows it. If the store
// does not, and there are no reflinks either, it returns why the file was copied. Calls may overlap.
func (d *Draft) Put(ctx context.Context, e source.Entry, stored string, verified storage.Version, id manifest.Hash,
	link bool,
) (whyCopied string, err error) {
	if e.Key.Size == 0 { // Keep makes it.
		return "", nil
	}
	at, err := d.takeTurn(ctx, e.Path)
	if err != nil {
		return "", err
	}
	defer at.endTurn()
	p := placing{Draft: d, place: at, entry: e, id: id, verified: verified}
	if p.data, err = d.set.store.OpenData(stored); err != nil {
		return "", vfs.Problem(err)
	}
	defer func() { _ = p.data.Close() }()
	err = d.set.withRoom(ctx, func() (err error) {
		whyCopied, err = p.put(ctx, link)
		return err
	})
	return whyCopied, err
}

func (p placing) put(ctx context.Context, link bool) (_ string, err error) {
	final := filepath.Join(p.folder, p.entry.Path)
	if p.mayKeep(ctx, final) && p.check(ctx, final) == nil {
		return "", nil
	}
	if _, err := p.describeStored(); err != nil {
		return "", err
	}
	if !link && storage.Small(p.entry.Key.Size) {
		if err := p.putNew(ctx, final); !errors.Is(err, errors.ErrUnsupported) && !errors.Is(err, fs.ErrExist) {
			return "", vfs.Problem(err)
		}
	}
	next := filepath.Join(p.hold.dir, fmt.Sprintf("%s%.12x", nextPrefix, sha256.Sum256([]byte(p.entry.Path))))
	removeIfAny(next) // a crash may have left one
	var refusal error
	if link {
		refusal = p.set.store.Share(p.entry.Key, p.data, p.verified, p.recipient, func() error { return vfs.LinkOpen(p.data, nil, next) })
	}
	var copied bool
	if link && refusal == nil {
		err = p.data.Sync() // for its link count and permissions
	} else {
		copied, err = p.copy(ctx, next)
	}
	defer removeIfAny(next)
	if err != nil && refusal != nil {
		return "", fmt.Errorf("%s needs a second copy, because %s: %w", p.entry.Path, refusal.Error(), vfs.Problem(err))
	}
	if err == nil {
		err = p.check(ctx, next)
	}
	if err == nil {
		err = p.name(final, func() error { return os.Rename(next, final) })
	}
	if err == nil {
		removeIfAny(p.hold.asidePath(p.entry.Path))
	}
	if copied && refusal != nil {
		return refusal.Error(), vfs.Problem(err)
	}
	return "", vfs.Problem(err)
}

// putNew makes a copy without a name, checks it, and gives it a name that is free. That needs no rename between folders, of
// which a filesystem makes only one at a time.
func (p placing) putNew(ctx context.Context, final string) error {
	dir, err := vfs.OpenFile(p.hold.dir, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	file, err := vfs.CreateUnnamed(dir, 0o600)
	if _ = dir.Close(); err != nil {
		return errors.ErrUnsupported
	}
	defer func() { _ = file.Close() }()
	if _, err := p.fill(ctx, file); err != nil {
		return err
	}
	if err := p.checkOpen(ctx, file); err != nil {
		return err
	}
	if err := p.name(final, func() error { return vfs.LinkOpen(file, nil, final) }); err != nil {
		return err
	}
	return vfs.Sync(file) // for its link count
}

// removeIfAny looks first, since even a removal that finds nothing waits for the folder's lock.
func removeIfAny(path string) {
	if _, err := os.Lstat(path); err == nil {
		_ = os.Remove(path)
	}
}

// mayKeep reports whether the file at a path is the store's own and may stay so, or else is worth a check.
func (p placing) mayKeep(ctx context.Context, path string) bool {
	file, err := vfs.OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }()
	have, errHave := file.Stat()
	want, errWant := p.data.Stat()
	if errHave != nil || errWant != nil || have.Size() != want.Size() {
		return false
	}
	if os.SameFile(have, want) { // Older builds let holds and deliveries share one inode.
		err := p.set.store.Share(p.entry.Key, p.data, p.verified, p.recipient, func() error { return nil })
		return err == nil || errors.Is(err, storage.ErrTaken)
	}
	return storage.EndAlike(ctx, file, p.data, want.Size())
}

// check fails unless the file at a path has the content that was verified. Root may have written to a copy.
func (p placing) check(ctx context.Context, path string) error {
	file, err := vfs.OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		return vfs.Problem(err)
	}
	defer func() { _ = file.Close() }()
	return p.checkOpen(ctx, file)
}

func (p placing) checkOpen(ctx context.Context, file *os.File) error {
	stored, err := p.describeStored()
	if err != nil {
		return err
	}
	placed, err := vfs.Describe(file)
	switch {
	case err != nil:
		return vfs.Problem(err)
	case placed.Inode == stored.Inode && placed.Device == stored.Device: // The store has just checked its own inode, and answers for a link to it.
		if !stored.Modified.Equal(p.verified.Modified) {
			return p.errChanged()
		}
		return nil
	case placed == p.checked && p.checker != p.Draft && p.checkedAt.After(p.began): // Callers who come together share a check.
		return nil
	}
	p.checked, p.checker, p.checkedAt = vfs.Info{}, p.Draft, time.Now()
	vfs.Evict(file) // The cache can hide decay.
	content := storage.Content{Size: p.entry.Key.Size, Root: p.entry.Root, ID: p.id}
	if right, err := content.IsIn(ctx, file, p.set.readers); !right {
		return cmp.Or(ctx.Err(), vfs.Problem(err), p.errChanged())
	}
	p.checked = placed
	return nil
}

// describeStored fails if the store's file no longer has its size. Its date may move for a delivery, and a copy is hashed anyway.
func (p placing) describeStored() (vfs.Info, error) {
	info, err := vfs.Describe(p.data)
	if err == nil && info.Size != p.entry.Key.Size {
		return info, p.errChanged()
	}
	return info, vfs.Problem(err)
}

func (p placing) errChanged() error {
	return errcode.New(errcode.Changed, "the node's copy of %s was changed from outside", p.entry.Path)
}

// copy makes a read-only reflink if it can, and otherwise reports that it had to copy the bytes.
func (p placing) copy(ctx context.Context, to string) (copied bool, err error) {
	file, err := vfs.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return false, err
	}
	defer func() { _ = file.Close() }()
	return p.fill(ctx, file)
}

// fill is copy, for a new file that is open.
func (p placing) fill(ctx context.Context, file *os.File) (copied bool, err error) {
	if copied = vfs.Reflink(file, p.data) != nil; copied {
		err = p.copyBytes(ctx, file)
	}
	if errors.Is(err, io.EOF) {
		err = p.errChanged()
	}
	return copied, cmp.Or(err, file.Chmod(0o444), vfs.Sync(file))
}

func (p placing) copyBytes(ctx context.Context, file *os.File) error {
	size := p.entry.Key.Size
	if size > smallCopy {
		if err := p.set.copying.Acquire(ctx, 1); err != nil {
			return err
		}
		defer p.set.copying.Release(1)
	}
	if err := p.takeRoom(ctx, file, size); err != nil {
		return err
	}
	return storage.Copy(ctx, file, p.data, size)
}

// takeRoom allocates a copy's blocks at once, or the copies beside it would count on the same room.
func (p placing) takeRoom(ctx context.Context, file *os.File, size int64) error {
	if storage.Small(size) { // It is written in a moment.
		return p.set.makeRoom(ctx, size)
	}
	p.filling.allocating.Lock()
	defer p.filling.allocating.Unlock()
	err := p.set.makeRoom(ctx, size)
	if err == nil {
		vfs.ReserveIn(file, size)
	}
	return err
}

// name calls give, which puts a file that has just been checked at a path in the release's folder.
func (p placing) name(to string, give func() error) error {
	err := p.edit(filepath.Dir(to), give)
	if moved, statErr := (vfs.OS{}).Stat(to); statErr == nil {
		p.checked.Touched = moved.Touched
	}
	return err
}

// edit makes one of the read-only folders if need be, and lets change write to it.
func (d *Draft) edit(dir string, change func() error) error {
	if _, err := os.Lstat(dir); errors.Is(err, fs.ErrNotExist) {
		create := func() error { return os.Mkdir(dir, 0o755) }
		if dir == d.folder {
			err = create()
		} else {
			err = d.edit(filepath.Dir(dir), create)
		}
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	err := d.filling.countEditor(dir, 1)
	if err == nil {
		err = change()
	}
	return errors.Join(err, d.filling.countEditor(dir, -1))
}

// countEditor adds or removes one of a folder's editors. The folder can be written to for as long as it has any.
func (f *filling) countEditor(dir string, change int) error {
	f.editing.Lock()
	defer f.editing.Unlock()
	switch tally(f.editors, dir, change); f.editors[dir] {
	case 0:
		return os.Chmod(dir, 0o555)
	case change:
		return os.Chmod(dir, 0o755)
	}
	return nil
}
