package hold

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// overhead is the room that is made when a hold's folders, links or record do not fit on the disk.
const overhead = 1 << 20

// Terms say how long a caller wants a hold. They can make it last longer, and never shorter.
type Terms struct {
	For time.Duration `json:"for,omitempty"`
	// Job asks for a lock, which keeps the hold until the caller closes it or dies. See also [BeginJob].
	Job bool `json:"job,omitempty"`
	// Volume names a read-only mount of the folder. The hold lasts until [Set.EndVolume].
	Volume string `json:"volume,omitempty"`
	// Mounted is for a job that mounts the files read-only itself. The folder is then empty, and they are in [MountSource].
	Mounted bool `json:"mounted,omitempty"`
}

// ReadOnlyMount reports whether the files will be reached only through a read-only mount, which binds root too.
func (t Terms) ReadOnlyMount() bool { return t.Volume != "" || t.Mounted }

// MountSource returns where the files of a folder are, under [Terms.Mounted].
func MountSource(folder string) string { return filepath.Join(filepath.Dir(folder), ".files") }

// Draft is one caller's work on a hold. The files count as held from Begin to Close, whether or not it is kept.
type Draft struct {
	set       *Set
	hold      *hold
	filling   *filling
	terms     Terms
	recipient storage.Recipient
	// folder has the files, and shown is where the caller will see them.
	folder, shown string
	began         time.Time
	// dirs are the folder and all that are under it, and files are the rest of what it should have.
	dirs, files map[string]bool
	// closed is set if the folder is for its user alone: the release is private, or its publisher has closed one of the files to others.
	closed bool
	// empty are the files that Keep makes.
	empty []source.Entry
}

// Begin starts a user's hold of some files of a listing, or joins the same hold if it exists. The caller has checked
// that the user may have them, and must call Close.
func (s *Set) Begin(ctx context.Context, uid int, listing source.Listing, files []source.Entry, terms Terms) (*Draft, error) {
	if err := source.CheckPaths(files); err != nil {
		return nil, errcode.New(errcode.Invalid, "the listing is unsafe: %w", err)
	}
	releaseID, _ := listing.ReleaseID() // only a listing without a name needs one
	release := inventory.NewRelease(listing, nil, releaseID)
	release.Paths = map[source.Key]string{}
	repeats := map[string]source.Key{}
	for _, e := range files {
		if earlier, repeated := release.Paths[e.Key]; repeated {
			repeats[earlier] = e.Key
		}
		release.Paths[e.Key] = e.Path
	}
	volume := terms.Volume != ""
	sum := sha256.Sum256(fmt.Appendln(nil,
		uid, volume, release.Private, release.Name, release.Version, source.Listing{Files: files}.Sum()))
	id := hex.EncodeToString(sum[:12])
	if volume {
		id = volumePrefix + id
	} else if terms.Mounted {
		id = mountedPrefix + id
	}
	s.List() // A hold that has ended is not taken up again, with whatever its job has left in it.
	h, err := s.join(id, uid, release, repeats)
	if err != nil {
		return nil, err
	}
	// Any user of a container must be able to read a volume's files, so only the hold's subfolder keeps those private.
	mounted := terms.ReadOnlyMount()
	recipient := storage.Recipient{UID: uid, Private: release.Private && !mounted, Hold: true, ReadOnlyMount: mounted}
	d := &Draft{
		set: s, hold: h, filling: h.filling, terms: terms, recipient: recipient,
		shown: filepath.Join(h.dir, folderName(listing)), began: time.Now(),
		closed: release.Private || slices.ContainsFunc(files, func(e source.Entry) bool { return e.OwnerOnly }),
	}
	if d.folder = d.shown; terms.Mounted && !volume {
		d.folder = MountSource(d.shown)
	}
	if err := s.withRoom(ctx, d.makeSubfolder); err != nil {
		d.Close()
		return nil, err
	}
	d.dirs, d.files = map[string]bool{d.folder: true}, map[string]bool{}
	for _, e := range files {
		d.files[filepath.Join(d.folder, e.Path)] = true
		if e.Key.Size == 0 {
			d.empty = append(d.empty, e)
		}
		for dir := path.Dir(e.Path); dir != "."; dir = path.Dir(dir) {
			d.dirs[filepath.Join(d.folder, dir)] = true
		}
	}
	if err := d.checkNothingAdded(); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

// checkNothingAdded fails if root has put anything else in the folder, which a loader could take for part of the release.
// That may be a job's only output, so it is not deleted.
func (d *Draft) checkNothingAdded() error {
	return filepath.WalkDir(d.folder, func(path string, e fs.DirEntry, err error) error {
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return nil
		case err != nil:
			return vfs.Problem(err)
		case e.IsDir() && d.dirs[path], d.files[path] && (e.Type().IsRegular() || isWithdrawn(path)):
			return nil
		case e.IsDir() && e.Name() == "__pycache__": // Python makes that of the release's own code, for each job that imports it.
			return fs.SkipDir
		}
		return errcode.New(errcode.Disk, "somebody has put %q in the held folder, and it is no part of the release; "+
			"move it away as root, or wait until the hold has ended", path)
	})
}

// join counts one more draft of a hold, which it adds if need be. A record that could not be read must not be replaced.
func (s *Set) join(id string, uid int, release inventory.Release, repeats map[string]source.Key) (*hold, error) {
	s.changing.Lock()
	defer s.changing.Unlock()
	err := s.scan()
	h := s.holds[id]
	if h != nil && h.unread {
		err = s.load(h)
	}
	if err != nil {
		return nil, err
	}
	if h == nil {
		h = s.add(id, record{UID: uid, Release: release})
	} else if len(h.Release.Paths) == 0 { // Its record was lost.
		h.UID = uid
		h.Release = release
		s.count(release, 1)
	}
	if h.drafts++; h.drafts == 1 {
		h.Repeats = repeats
	}
	h.startFilling()
	return h, nil
}

// withRoom calls step, and again after making some room if the disk was full. The caller must not have s.changing.
func (s *Set) withRoom(ctx context.Context, step func() error) error {
	err := vfs.Problem(step())
	if errcode.Is(err, errcode.NoSpace) && s.makeRoom(ctx, overhead) == nil {
		err = vfs.Problem(step())
	}
	return err
}

// folderName is the repository's own, because programs name caches and served models after a model's folder.
func folderName(listing source.Listing) string {
	if name := path.Base(listing.Repo); name[0] != '.' {
		return name
	}
	return "files"
}

// recordFirst gives a new hold a record before it has any file. That one has no terms, so it ends the hold after a crash,
// and a folder without a record is known to have lost it.
func (d *Draft) recordFirst() error {
	d.set.changing.Lock()
	defer d.set.changing.Unlock()
	if !d.hold.isEmpty() {
		return nil
	}
	return d.hold.save(d.hold.record)
}

// makeSubfolder makes the hold's subfolder, and closes it to other users if need be.
func (d *Draft) makeSubfolder() error {
	if err := os.MkdirAll(d.hold.dir, 0o700); err != nil {
		return err
	}
	if err := d.recordFirst(); err != nil {
		return err
	}
	if d.shown != d.folder {
		if err := os.MkdirAll(d.shown, 0o555); err != nil {
			return err
		}
	}
	if err := os.Chmod(d.set.dir, 0o711); err != nil {
		return err
	}
	if !d.closed {
		return os.Chmod(d.hold.dir, 0o711)
	}
	if err := vfs.AdmitUser(d.hold.dir, d.hold.UID); err != nil {
		return errcode.New(errcode.Disk, "%w; use `kettle pull --to`, or give the daemon a filesystem with ACLs", err)
	}
	return nil
}

// Has reports whether the folder has a file already, right or not.
func (d *Draft) Has(e source.Entry) bool {
	_, err := os.Lstat(filepath.Join(d.folder, e.Path))
	return err == nil
}

// WillCopy is [storage.Store.WillCopy], for this hold.
func (d *Draft) WillCopy(key source.Key) bool { return d.set.store.WillCopy(key, d.recipient) }

// Layer returns the piece hashes under a root, of a file that is being put for a job. The job's endpoint needs them.
func (d *Draft) Layer(key source.Key, root manifest.Hash) []manifest.Hash {
	if !d.terms.Job {
		return nil
	}
	return d.set.store.Layer(key, root)
}

// Keep makes the hold durable on the draft's terms, once every file has been put. It returns the release's folder,
// relative to the data folder. For a job it also returns the lock, which the caller must close.
func (d *Draft) Keep(ctx context.Context) (folder string, lock *os.File, err error) {
	err = d.set.withRoom(ctx, func() (err error) {
		folder, lock, err = d.keep()
		return err
	})
	return folder, lock, err
}

func (d *Draft) keep() (folder string, lock *os.File, err error) {
	s := d.set
	if err := d.checkNothingAdded(); err != nil {
		return "", nil, err
	}
	if err := d.putEmptyFiles(); err != nil {
		return "", nil, err
	}
	for dir := range d.dirs {
		if info, statErr := os.Lstat(dir); statErr == nil && info.Mode().Perm()&0o555 != 0o555 { // An earlier hold could not be removed.
			err = errors.Join(err, d.edit(dir, func() error { return nil }))
		}
		err = errors.Join(err, vfs.OS{}.SyncDir(dir))
	}
	err = errors.Join(err, vfs.OS{}.SyncDir(s.dir), vfs.OS{}.SyncDir(filepath.Dir(s.dir)))
	if err != nil {
		return "", nil, vfs.Problem(err)
	}
	s.changing.Lock()
	defer s.changing.Unlock()
	r := d.hold.record
	r.term = r.atLeast(d.terms.For)
	if d.terms.Volume != "" && !slices.Contains(r.Volumes, d.terms.Volume) {
		r.Volumes = append(slices.Clone(r.Volumes), d.terms.Volume)
	}
	save := d.hold.save
	if d.terms.Job {
		if lock, err = d.hold.newLock(); err != nil {
			return "", nil, err
		}
		r.Jobs = append(slices.Clone(r.Jobs), filepath.Base(lock.Name()))
		if d.terms == (Terms{Job: true}) { // The lock file alone keeps the hold, also on a full disk.
			save = d.hold.amend
		}
	}
	err = save(r)
	if err == nil && d.terms.Volume != "" { // After a reboot, it may still hold an earlier commit.
		err = s.endVolume(d.terms.Volume, d.hold)
	}
	if err != nil {
		_ = lock.Close() // It may be nil.
		return "", nil, err
	}
	return filepath.Join(Folder, filepath.Base(d.hold.dir), filepath.Base(d.shown)), lock, nil
}

// Close ends the draft. A hold that nobody has kept ends with its last draft.
func (d *Draft) Close() {
	d.set.changing.Lock()
	defer d.set.changing.Unlock()
	d.hold.drafts--
	d.hold.endFilling()
}
