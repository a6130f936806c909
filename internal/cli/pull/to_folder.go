package pull

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// folder is a destination that has the files directly under it. Earlier pulls may have left others there.
type folder struct {
	path     string
	prune    bool
	observer Observer
	found    *openFolders

	// listed returns every file of the revision, and chosen those of the pull, by path. A new folder needs neither.
	listed func() map[string]source.Entry
	chosen func() map[string]bool
	own    record
	// packed is the encoding of own from when it had packedFiles.
	packed      []byte
	packedFiles []recordedFile
	encoding    sync.WaitGroup // may be setting those two
	// inherited is set if the folder had one of the chosen paths before this pull, but no record.
	inherited bool
	// noteKinds are those that the hub's client has left in the folder.
	noteKinds []noteKind
	// prepare makes the folder and records the pull in it, once.
	prepare func() error
	unsaved sync.Once // for the note that it could not be recorded
	// single is set for a pull of one file by URL or identifier. That is no revision of anything.
	single bool
	// recorded is false if the pull needs no record: it is of a single file that no release has delivered. One that
	// comes later finds the file there, and so leaves it.
	recorded bool
	// written has the paths that the pull has created, also before it started over. Those need no --prune to be removed.
	written *sync.Map
	// doubtful is set if the target may mean a later revision by now, which may be the one that the folder has.
	doubtful bool
	// before has the names of the folder's records from before the lookup.
	before []string
	// markers is nil until the folder is opened, and for a single file.
	markers *markers
}

func newFolder(dir string, r Request, listing source.Listing, files []source.Entry, o Observer) *folder {
	f := &folder{path: dir, prune: r.Prune, observer: o, written: new(sync.Map)}
	f.prepare, f.found = sync.OnceValue(f.saveRecord), newOpenFolders(finding)
	f.single = r.namesFile() ||
		r.Target.Origin() == source.NoOrigin && len(listing.Files) == 1 && !isRelease(listing, r.Target.ID)
	if f.single {
		f.own = newRecord(singles, files)
		f.recorded = len(recordedKeys{}.of(filepath.Join(f.resolved(), files[0].Path), "")) > 0
	} else {
		f.own, f.recorded = newRecord(sourceName(r.Target), files), true
	}
	if !f.single && r.Target.Origin().HasPrefixes() {
		f.own.Store = listing.Realm
	}
	f.noteKinds = hubNotesIn(dir)
	f.own.name = f.own.contentName(f.encodeOwn)
	f.listed = sync.OnceValue(func() map[string]source.Entry {
		listed := make(map[string]source.Entry, len(listing.Files))
		for _, e := range listing.Files {
			listed[e.Path] = e
		}
		return listed
	})
	f.chosen = sync.OnceValue(func() map[string]bool {
		chosen := make(map[string]bool, len(files))
		for _, e := range files {
			chosen[e.Path] = true
		}
		return chosen
	})
	f.inherited = !f.single && !f.isEmpty() && len(f.records()) == 0 &&
		slices.ContainsFunc(files, func(e source.Entry) bool { return f.has(e.Path) })
	return f
}

// sourceName returns what a folder's record calls the source of a pull. Pulls of one name are revisions of each other.
func sourceName(target source.Target) string {
	if target.Origin().HasPrefixes() {
		return strings.TrimSuffix(target.URL, "/")
	}
	return target.Repo
}

func isRelease(listing source.Listing, id manifest.Hash) bool {
	listed, err := listing.ReleaseID()
	return err == nil && listed == id
}

func (f *folder) dir() string { return f.path }

func (f *folder) contentDir() string { return f.path }

func (f *folder) contentPath(e source.Entry) string { return e.Path }

func (f *folder) open(ctx context.Context, _ source.Listing, files []source.Entry, data string) error {
	if err := cmp.Or(checkNoClaims(files), checkFolder(f, files, data)); err != nil {
		return err
	}
	if f.single {
		return nil
	}
	f.markers = f.findMarkers(files)
	if err := f.clearWay(ctx); err != nil {
		return err
	}
	err := f.markFound(ctx)
	if err == nil && len(files) >= longRecord { // The node has its own work to do meanwhile.
		f.encoding.Go(func() { f.packed, f.packedFiles = f.own.encode(), slices.Clone(f.own.Files) })
	}
	return err
}

// markFound notes which of the pull's files are there already, though no pull of this source has written them.
func (f *folder) markFound(ctx context.Context) error {
	if f.isEmpty() {
		return nil
	}
	// The files are looked at first, since another pull records a file before it writes it.
	for i, file := range f.own.Files {
		info := f.lstat(file.Path)
		f.own.Files[i].Found = info != nil && info.Size() == file.Key.Size && info.Mode().IsRegular()
	}
	written, found := map[string]bool{}, map[string]source.Key{}
	for _, r := range f.records() {
		for _, file := range r.Files {
			if r.isLike(f.own) && file.Found {
				found[file.Path] = file.Key
			} else if r.isLike(f.own) {
				written[file.Path] = true
			}
		}
	}
	var group errgroup.Group
	group.SetLimit(maxPlacing)
	for i, file := range f.own.Files {
		switch {
		case !file.Found || written[file.Path]:
			f.own.Files[i].Found = false
		case found[file.Path] != file.Key && !file.Key.ByAddress(): // Without a digest, its size is all that can be compared.
			group.Go(func() error {
				f.own.Files[i].Found = hasFile(ctx, f.path, file.Path, file.Key)
				return nil
			})
		}
	}
	_ = group.Wait()
	return ctx.Err()
}

// isEmpty reports whether the folder is known to have nothing in it, which spares a look for each file.
func (f *folder) isEmpty() bool {
	dir, err := openExisting(f.path, ".")
	if err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	defer dir.close()
	_, err = dir.file.Readdirnames(1)
	return errors.Is(err, io.EOF)
}

// has reports whether anything but a folder is at a path.
func (f *folder) has(rel string) bool {
	info := f.lstat(rel)
	return info != nil && !info.IsDir()
}

// lstat describes what is at a path, or returns nil. It follows no symbolic link.
func (f *folder) lstat(rel string) (info fs.FileInfo) {
	_ = f.found.use(f.path, path.Dir(rel), func(dir parent) (err error) {
		info, err = dir.root.Lstat(path.Base(rel))
		return err
	})
	return info
}

// records returns the folder's records, to be read only.
func (f *folder) records() []record {
	dir, err := openExisting(f.path, ".")
	if err != nil {
		return nil
	}
	defer dir.close()
	return dir.records()
}

// clearWay prunes now the leftovers that would stop the pull: a file where a folder is needed, or the reverse.
func (f *folder) clearWay(ctx context.Context) error {
	if err := f.takeBack(ctx); err != nil || !f.prune {
		return err
	}
	needed := map[string]bool{}
	for p := range f.chosen() {
		for dir := path.Dir(p); dir != "."; dir = path.Dir(dir) {
			needed[dir] = true
		}
	}
	records := f.records()
	earlier, _ := f.leftovers(records)
	if f.mayBeLater(earlier, records) {
		return nil
	}
	blocking := slices.DeleteFunc(earlier, func(l leftover) bool {
		for dir := path.Dir(l.path); dir != "."; dir = path.Dir(dir) {
			if f.chosen()[dir] {
				return false
			}
		}
		return !needed[l.path]
	})
	removed, _, err := prune(ctx, f.path, f.change, blocking)
	noteAbout(f.observer, removed, "Removed files of an earlier revision that were in the way")
	return err
}

// takeBack removes what the pull wrote before it started over, and this revision lacks.
func (f *folder) takeBack(ctx context.Context) error {
	startedOver := false
	for range f.written.Range {
		startedOver = true
		break
	}
	if !startedOver {
		return nil
	}
	earlier, _ := f.leftovers(f.records())
	removed, _, err := prune(ctx, f.path, f.change, slices.DeleteFunc(earlier, func(l leftover) bool {
		_, written := f.written.Load(l.path)
		return !written || !l.isKnown()
	}))
	noteAbout(f.observer, removed, "Removed files that this pull had added before it started over")
	return err
}

func (f *folder) place(e source.Entry, put func() (Method, error)) (Method, error) {
	if f.recorded {
		if err := f.prepare(); err != nil {
			return "", err
		}
	}
	isNew := !f.has(e.Path) // A file that is right already may be replaced too, by a link.
	if err := f.dropHubNotes(e); err != nil {
		return "", err
	}
	method, err := put()
	if err == nil && isNew && method != Present {
		f.written.Store(e.Path, nil)
	}
	return method, err
}

func (f *folder) placeNew(e source.Entry, link func() error) error {
	if err := f.dropHubNotes(e); err != nil {
		return err
	}
	err := link()
	if err == nil {
		f.written.Store(e.Path, nil)
	}
	return err
}

func (*folder) finishNew([]source.Entry) error { return nil }

// saveRecord fails only if the folder cannot be made. The pull's files are right without the record.
func (f *folder) saveRecord() error {
	dir, err := descend(f.path, ".")
	if err != nil {
		return vfs.Problem(err)
	}
	defer dir.close()
	for _, store := range dir.recordStores() { // An earlier pull of the same files must not be forgotten.
		packed := store.all()[f.own.name]
		if packed != nil && bytes.Equal(packed, f.encodeOwn()) {
			return nil
		}
		if r, ok := decodeRecord(packed); ok {
			if f.own.learn(r.Files); slices.Equal(f.own.Files, r.Files) {
				return nil
			}
		}
	}
	if err := dir.saveRecord(f.own.name, f.encodeOwn()); err != nil {
		f.unsaved.Do(func() {
			f.observer.Note("Cannot record this pull, so a later --prune will not know its files: " + err.Error() + ".")
		})
	}
	return nil
}

// encodeOwn encodes the pull's record, unless it is as it was the last time.
func (f *folder) encodeOwn() []byte {
	if f.encoding.Wait(); f.packed == nil || !slices.Equal(f.packedFiles, f.own.Files) {
		f.packed, f.packedFiles = f.own.encode(), slices.Clone(f.own.Files)
	}
	return f.packed
}

// remember adds to the record what the placed files have turned out to be, where their keys do not say. It also restores the
// record, since a later revision's pull may have dropped from it the files that had not come yet.
func (f *folder) remember(placed map[string]*local.Sealed) {
	var files []recordedFile
	for _, own := range f.own.Files {
		if own.Key.ByAddress() {
			if s, ok := placed[own.Path]; ok {
				files = append(files, recordedFile{Path: s.Entry.Path, Key: s.Entry.Key, ID: s.ID, Found: true}) // That leaves Found as it is.
			}
		}
	}
	if f.encoding.Wait(); f.recorded && len(placed) > 0 {
		f.own.learn(files)
		_ = f.saveRecord() // The pull's last check looks at the folder.
	}
}

// finish names the files that are no part of this revision, and prunes them if that was asked for.
func (f *folder) finish(ctx context.Context) error {
	defer f.found.close()
	if f.single {
		return nil
	}
	dir, err := openExisting(f.path, ".")
	if err != nil {
		return vfs.Problem(err)
	}
	defer dir.close()
	records := dir.recordsBut(f.own.name)
	earlier, foreign := f.leftovers(records)
	earlier = slices.DeleteFunc(earlier, func(l leftover) bool { return f.isAsListed(ctx, l) })
	var unknown []string
	earlier = slices.DeleteFunc(earlier, func(l leftover) bool {
		if !l.isKnown() {
			unknown = append(unknown, l.path)
		}
		return !l.isKnown()
	})
	noteAbout(f.observer, unknown, "An earlier revision left files in this folder. No pull recorded their content, so --prune leaves them")
	doubtful := f.mayBeLater(earlier, records)
	if f.prune && !doubtful {
		removed, modified, err := prune(ctx, f.path, f.change, earlier)
		if err != nil {
			return err
		}
		noteAbout(f.observer, removed, "Removed files left by an earlier revision")
		noteAbout(f.observer, modified, "Kept files left by an earlier revision, because they have been modified")
	} else {
		var paths []string
		for _, l := range earlier {
			paths = append(paths, l.path)
		}
		sentence := "An earlier revision left files in this folder, which --prune would remove"
		if doubtful {
			sentence = "This folder also has files of another revision. That may be later than this one, so --prune leaves them for now"
		}
		noteAbout(f.observer, paths, sentence)
	}
	noteAbout(f.observer, foreign, "This folder also has files that were there first, or were pulled singly or from another repository, which --prune leaves")
	noteAbout(f.observer, f.unrecorded(),
		"This folder also has files that are not in this revision. No pull recorded them, so --prune leaves them")
	f.tidy(ctx, records)
	return nil
}

// leftovers returns the recorded files that are still there, and that this revision lacks or has with other
// content. Those that were also pulled from another source, or were there first, are foreign: people put those together on purpose.
func (f *folder) leftovers(records []record) (earlier []leftover, foreign []string) {
	ours := map[string]leftover{}
	others, found := map[string]bool{}, map[string]bool{}
	for _, r := range records {
		for _, file := range r.Files {
			switch {
			case f.chosen()[file.Path] || f.listed()[file.Path].Key == file.Key || !f.has(file.Path):
			case r.isLike(f.own) && file.Found:
				found[file.Path] = true
			case r.isLike(f.own):
				ours[file.Path] = ours[file.Path].or(file)
			default:
				others[file.Path] = true
			}
		}
	}
	elsewhere, dir := recordedKeys{}, f.resolved()
	for p, l := range ours {
		delete(found, p)
		claimed := slices.ContainsFunc(elsewhere.of(filepath.Join(dir, p), dir), func(key source.Key) bool { return mayBeAny(key, l.keys) })
		if others[p] || claimed || f.hasMemo(l) {
			others[p] = true
		} else {
			earlier = append(earlier, l)
		}
	}
	maps.Copy(others, found)
	return earlier, slices.Collect(maps.Keys(others))
}

// isAsListed reports whether a file that seems left over is this revision's after all. One content can have several keys.
func (f *folder) isAsListed(ctx context.Context, l leftover) bool {
	e, listed := f.listed()[l.path]
	return listed && mayBeAny(e.Key, l.keys) && examine(f.path, l.path, func(file *os.File, size int64) (bool, error) {
		switch {
		case size != e.Key.Size:
			return false, nil
		case !e.Root.IsZero():
			return storage.Content{Size: size, Root: e.Root}.IsIn(ctx, file, nil)
		case e.Key.Kind == source.Checked:
			checker := e.Key.Checksum().Checker(e.Parts.Sizes()...)
			_, err := io.Copy(checker, file)
			return checker.Matches(), err
		}
		return hasContent(ctx, file, size, []source.Key{e.Key})
	})
}

// mayBeLater reports whether some leftovers may be of a later revision than this pull's: its answer is in doubt, or another
// pull has recorded them since it asked.
func (f *folder) mayBeLater(leftovers []leftover, records []record) bool {
	since := map[string]bool{}
	for _, r := range records {
		if f.prune && r.isLike(f.own) && r.name != f.own.name && !slices.Contains(f.before, r.name) {
			for _, file := range r.Files {
				since[file.Path] = true
			}
		}
	}
	return f.doubtful || slices.ContainsFunc(leftovers, func(l leftover) bool { return since[l.path] })
}

// lookAtFolder returns the names of the records in the folder that a pull may go to. It must be called before the lookup.
func (r Request) lookAtFolder() (names []string) {
	if dir, err := vfs.Abs(cmp.Or(r.To, ".")); err == nil && r.Prune && r.Hold == nil {
		for _, record := range (&folder{path: dir}).records() {
			names = append(names, record.name)
		}
	}
	return names
}

// unrecorded returns the files beside the chosen ones in a folder that was filled by something that left no
// record, such as another tool. Any of them may be of an earlier revision.
func (f *folder) unrecorded() (paths []string) {
	if !f.inherited {
		return nil
	}
	dirs := map[string]bool{".": true}
	for p := range f.chosen() {
		dirs[path.Dir(p)] = true
	}
	for dir := range dirs {
		parent, err := openExisting(f.path, dir)
		if err != nil {
			continue
		}
		entries, _ := parent.file.ReadDir(-1)
		parent.close()
		for _, e := range entries {
			p := path.Join(dir, e.Name())
			if _, listed := f.listed()[p]; !listed && !e.IsDir() && !strings.HasPrefix(e.Name(), ".") {
				paths = append(paths, p)
			}
		}
	}
	return paths
}

// tidy drops from other records the paths that this pull has replaced, and the leftovers that are gone. Any
// other missing file may belong to a pull that is still running.
func (f *folder) tidy(ctx context.Context, records []record) {
	for _, r := range records {
		if r.name == f.own.name {
			continue
		}
		r.shrink(func(file recordedFile) bool {
			if f.chosen()[file.Path] {
				return r.isLike(f.own) || !f.isAlso(ctx, file)
			}
			return r.isLike(f.own) && f.listed()[file.Path].Key != file.Key && !f.has(file.Path)
		})
	}
}

// isAlso reports whether a file that this pull has placed may also be the one that another record names. It then belongs to both.
func (f *folder) isAlso(ctx context.Context, other recordedFile) bool {
	key, l := f.listed()[other.Path].Key, leftover{}.or(other)
	if key.Size != other.Key.Size || key == other.Key || key.Kind == other.Key.Kind && !key.ByAddress() {
		return key == other.Key
	}
	parent, err := openExisting(f.path, path.Dir(other.Path))
	if err != nil {
		return true
	}
	defer parent.close()
	file, info, err := parent.openRegular(path.Base(other.Path))
	if err != nil {
		return true
	}
	defer func() { _ = file.Close() }()
	same, err := l.isIn(ctx, file, info.Size())
	return same || err != nil || !l.isKnown()
}
