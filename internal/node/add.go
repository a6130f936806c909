package node

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/storage/gc"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Addition is a local file that a user gives to the node with `kettle add` or `kettle publish`.
type Addition struct {
	// Path is the file's place in its release.
	Path string
	// File is open throughout. If it is nil, Open opens the file for each use, so that many need few descriptors.
	File *os.File
	Open func() (*os.File, error)
	// URL, if set, is the bare server that the file came from.
	URL string
	// Private keeps the addition from being pulled by its identifier.
	Private bool
}

// use calls read with the addition, whose File is open meanwhile.
func (f Addition) use(read func(open Addition) error) (err error) {
	if f.File == nil {
		if f.File, err = f.Open(); err != nil {
			return err
		}
		defer func() { _ = f.File.Close() }()
	}
	return read(f)
}

// Add offers a file, or the files of a folder, to the swarm, and returns the identifier. It fails if one has changed
// meanwhile, since the identifier would then name a mix of two states.
func (n *Node) Add(ctx context.Context, files []Addition, folder bool) (id manifest.Hash, err error) {
	admitted, err := n.admitAdditions(ctx, files)
	if err != nil {
		return id, err
	}
	defer admitted.End()
	offered := !slices.ContainsFunc(files, func(f Addition) bool { return f.Private })
	err = n.checkRoom(ctx, admitted, false, func(keys []source.Key) error {
		if !offered {
			return nil
		}
		return n.checkReaders(ctx, files, keys)
	})
	if err != nil {
		return id, err
	}
	listing := source.Listing{Taken: time.Now()}
	ids := map[string]manifest.Hash{}
	had := map[manifest.Hash]bool{} // by root
	for _, r := range n.openFiles.store.SealedFiles(0) {
		had[r.Root] = true
	}
	for _, f := range files {
		var record storage.Record
		var release func()
		err := f.use(func(f Addition) (err error) {
			record, release, err = n.addFile(ctx, f)
			return err
		})
		had[record.Root] = had[record.Root] && !n.listings.CameByAdd(record.Key)
		if !had[record.Root] {
			n.listings.NoteAdded(record.Key)
		}
		if err != nil {
			return id, fmt.Errorf("%s: %w", f.Path, err)
		}
		defer release()
		admitted.Stored(record.Key.Size)
		listing.Files = append(listing.Files, source.Entry{Path: f.Path, Key: record.Key, Root: record.Root})
		id, ids[f.Path] = record.ID, record.ID
	}
	if err := n.checkOriginals(ctx, files, listing.Files); err != nil {
		return id, err
	}
	if folder {
		if id, err = listing.ReleaseID(); err != nil {
			return id, errcode.New(errcode.Invalid, "%v", err)
		}
	}
	if err := admitted.makeRoom(ctx, listing.Files); err != nil {
		return id, err
	}
	if offered {
		if err := n.listings.SaveAdded(listing, ids, had); err != nil {
			return id, err
		}
	}
	n.overlaps.note(source.Keys(listing.Files))
	return id, nil
}

// overlaps tells the additions that wait for quota what others have added meanwhile. Additions that overlap in time must fit
// together, or all would succeed and only the last be kept. It is safe for concurrent use.
type overlaps struct {
	mu      sync.Mutex
	waiting map[*[]source.Key]bool
}

// watch returns a function that lists what has been added since, until stop is called.
func (o *overlaps) watch() (added func() []source.Key, stop func()) {
	keys := new([]source.Key)
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.waiting == nil {
		o.waiting = map[*[]source.Key]bool{}
	}
	o.waiting[keys] = true
	added = func() []source.Key {
		o.mu.Lock()
		defer o.mu.Unlock()
		return slices.Clone(*keys)
	}
	return added, func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		delete(o.waiting, keys)
	}
}

func (o *overlaps) note(added []source.Key) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for keys := range o.waiting {
		*keys = append(*keys, added...)
	}
}

// promisePatience is how long an addition waits for quota that is set aside for others.
const promisePatience = 10 * time.Minute

// admitAdditions sets quota aside for files, or fails, before storing them has pushed anything out. The caller must end it.
func (n *Node) admitAdditions(ctx context.Context, files []Addition) (admission, error) {
	addedMeanwhile, stop := n.overlaps.watch()
	defer stop()
	keys, err := guessKeys(files)
	if err != nil {
		return admission{}, err
	}
	promise, err := n.collector.PromiseQuota(ctx, keys, addedMeanwhile)
	a := admission{Promise: promise, collector: n.collector, files: files}
	if !errcode.Is(err, errcode.NoSpace) {
		return a, err
	}
	if err := hashKeys(ctx, files, keys); err != nil {
		return a, err
	}
	if !slices.ContainsFunc(keys, func(key source.Key) bool { return !n.openFiles.store.Has(key) }) {
		return admission{Promise: promise, files: files}, nil
	}
	// Another addition may be of the same files, which shows only once it has stored them.
	for end := time.Now().Add(promisePatience); ; time.Sleep(progressPause) {
		crowded := n.collector.HasPromised()
		a.Promise, err = n.collector.PromiseQuota(ctx, keys, addedMeanwhile)
		if !errcode.Is(err, errcode.NoSpace) || !crowded && !n.collector.HasPromised() || time.Now().After(end) {
			return a, err
		}
	}
}

// checkRoom fails if storing some files would evict others, and is already known to be in vain: the disk is too small all
// the same, a file is being written to, or also fails. Kept says that each needs an inode of its own.
func (n *Node) checkRoom(ctx context.Context, a admission, kept bool, also func(keys []source.Key) error) error {
	files := a.files
	keys, err := guessKeys(files)
	if err != nil {
		return err
	}
	quiet := sync.OnceValue(func() error { return checkQuiet(ctx, files) })
	var shared []bool // whether each file can be taken in with no copy
	check := func() error {
		copied := n.openFiles.store.StoredAs(keys)
		for i := range shared {
			if shared[i] {
				copied[i] = source.Key{}
			}
		}
		evicts, err := n.collector.CheckDiskFor(ctx, slices.DeleteFunc(copied, func(key source.Key) bool { return !key.Valid() }), kept)
		if err != nil || !evicts && !a.Evicts() {
			return err
		}
		if err := quiet(); err != nil {
			return err
		}
		return also(keys)
	}
	if err := check(); !errcode.Is(err, errcode.NoSpace) {
		return err
	}
	shared = make([]bool, len(files))
	for i, f := range files {
		err := f.use(func(f Addition) error {
			shared[i] = n.openFiles.store.CanShare(f.File, !kept)
			return nil
		})
		if err != nil {
			return err
		}
	}
	if err := check(); !errcode.Is(err, errcode.NoSpace) {
		return err
	}
	if err := hashKeys(ctx, files, keys); err != nil {
		return err
	}
	return check()
}

// checkQuiet fails if a file that has just been written to is written to again within quietTime.
func checkQuiet(ctx context.Context, files []Addition) error {
	const quietTime = time.Second
	modified := func(f Addition) (at time.Time, err error) {
		err = f.use(func(f Addition) error {
			info, err := vfs.Describe(f.File)
			at = info.Modified
			return vfs.Problem(err)
		})
		return at, err
	}
	recent, wait := map[int]time.Time{}, time.Duration(0)
	for i, f := range files {
		if at, err := modified(f); err != nil {
			return err
		} else if ago := time.Since(at); ago < quietTime {
			recent[i], wait = at, max(wait, quietTime-max(ago, 0))
		}
	}
	if err := loop.Sleep(ctx, wait); err != nil {
		return err
	}
	for i, before := range recent {
		if at, err := modified(files[i]); err != nil {
			return err
		} else if !at.Equal(before) {
			return errChanged(files[i].Path)
		}
	}
	return nil
}

func errChanged(path string) error {
	return errcode.New(errcode.Changed, "%s changed meanwhile; try again once nothing writes to it", path)
}

// guessKeys returns a key of the right size for each file, as if it were new.
func guessKeys(files []Addition) ([]source.Key, error) {
	keys := make([]source.Key, len(files))
	for i, f := range files {
		err := f.use(func(f Addition) error {
			info, err := f.File.Stat()
			if err == nil {
				keys[i] = source.Key{Kind: source.SHA256, Digest: sha256.Sum256([]byte(f.Path)), Size: info.Size()}
			}
			return vfs.Problem(err)
		})
		if err != nil {
			return nil, err
		}
	}
	return keys, nil
}

// hashKeys corrects those keys. Files that are stored already need no room, and only a hash can tell.
func hashKeys(ctx context.Context, files []Addition, keys []source.Key) error {
	for i, f := range files {
		err := f.use(func(f Addition) (err error) {
			keys[i].Digest, err = sha256Of(ctx, io.NewSectionReader(f.File, 0, keys[i].Size))
			return err
		})
		if err != nil {
			return fmt.Errorf("%s: %w", f.Path, err)
		}
	}
	return nil
}

// admission is leave to import some files.
type admission struct {
	*gc.Promise
	// collector is nil if they need no room.
	collector *gc.Collector
	files     []Addition
}

// makeRoom is called once the files are stored and reserved.
func (a admission) makeRoom(ctx context.Context, stored []source.Entry) error {
	if a.End(); a.collector == nil {
		return nil
	}
	return a.collector.MeetQuota(ctx, source.Keys(stored))
}

func sha256Of(ctx context.Context, r io.Reader) (sum manifest.Hash, err error) {
	h := sha256.New()
	for err == nil && ctx.Err() == nil {
		_, err = io.CopyN(h, r, 16<<20)
	}
	if !errors.Is(err, io.EOF) {
		return sum, cmp.Or(ctx.Err(), vfs.Problem(err))
	}
	return manifest.Hash(h.Sum(nil)), nil
}

// checkReaders fails as SaveAdded would once some files were stored. It hashes those that have the size of a private one.
func (n *Node) checkReaders(ctx context.Context, files []Addition, guessed []source.Key) error {
	if err := n.listings.AwaitSaves(); err != nil {
		return err
	}
	suspect := n.listings.Ledger().PrivateSizes()
	for item := range n.catalog.All() {
		for i := 0; item.Private && i < len(item.Files); i++ {
			suspect[item.Files[i].Key.Size] = true
		}
	}
	var entries []source.Entry
	for i, f := range files {
		if !suspect[guessed[i].Size] {
			continue
		}
		err := f.use(func(f Addition) error {
			file, err := storage.Describe(ctx, f.File, guessed[i].Size)
			entries = append(entries, source.Entry{Path: f.Path, Key: source.Key{Kind: source.SHA256, Digest: file.SHA256, Size: file.Size}, Root: file.Root})
			return err
		})
		if errors.Is(err, io.EOF) {
			return errChanged(f.Path)
		} else if err != nil {
			return fmt.Errorf("%s: %w", f.Path, cmp.Or(ctx.Err(), vfs.Problem(err)))
		}
	}
	twins := map[manifest.Hash][]source.Key{} // by root
	for _, r := range n.openFiles.store.SealedFiles(0) {
		twins[r.Root] = append(twins[r.Root], r.Key)
	}
	had, owners := map[manifest.Hash]bool{}, map[source.Key][]access.Owner{}
	for _, e := range entries {
		had[e.Root] = len(twins[e.Root]) > 0 && !n.listings.CameByAdd(e.Key)
		for _, key := range append(slices.Clip(twins[e.Root]), e.Key) { // A file takes on the owners of its twins as it is stored.
			owners[e.Key] = append(owners[e.Key], n.listings.Ledger().Owners(key)...)
		}
	}
	_, _, err := n.listings.ReadersOf(entries, had, func(key source.Key) []access.Owner { return owners[key] })
	return err
}

// addFile is storeReserved for an addition. No room is made for one that is not what its URL has.
func (n *Node) addFile(ctx context.Context, f Addition) (_ storage.Record, release func(), _ error) {
	keys, err := n.keysAt(ctx, f)
	if err != nil {
		return storage.Record{}, nil, err
	}
	if f.Private {
		ctx = n.listings.Importing(ctx, access.Added)
	}
	return n.storeReserved(ctx, f, func() ([]storage.Record, error) {
		records, err := n.openFiles.store.ImportFile(ctx, f.File, keys...)
		if errcode.Is(err, errcode.NoSpace) {
			err = cmp.Or(storage.CheckKeys(ctx, f.File, keys), err)
		}
		return records, err
	})
}

// keysAt returns the keys that an addition must match to be the file at its URL, if it has one. An ETag says nothing about
// content, and the server may have replaced the file since it was downloaded. So without a digest or a checksum, the
// server's file is read and hashed. It is not stored, or an addition that is refused could evict others.
func (n *Node) keysAt(ctx context.Context, f Addition) ([]source.Key, error) {
	if f.URL == "" {
		return nil, nil
	}
	address, err := source.ParseAddress(f.URL)
	if err != nil {
		return nil, err
	} else if address.Origin() != source.HTTPOrigin {
		return nil, errcode.New(errcode.Invalid, "--url must be an HTTP or HTTPS URL")
	}
	listing, err := n.origin.Lookup(ctx, address.Stating(address.SHA256), address.Presigned, nil)
	if err != nil {
		return nil, err
	}
	key := listing.Files[0].Key
	keys := []source.Key{n.listings.OwnKey(address.URL, key)}
	if info, err := f.File.Stat(); key.Kind != source.URL || err == nil && info.Size() != key.Size {
		return keys, nil
	}
	sum, err := sha256Of(ctx, io.NewSectionReader(f.File, 0, key.Size))
	if err == nil {
		sum, err = n.listings.HashForSite(ctx, keys[0], sum, func() (manifest.Hash, error) {
			return n.hashOrigin(ctx, listing.Locate(listing.Files[0]), address.Presigned)
		})
	}
	return append(keys, source.Key{Kind: source.SHA256, Digest: sum, Size: key.Size}), err
}

// hashOrigin returns the SHA-256 of a file at its origin. After a passing failure it goes on where it was, if the server allows.
func (n *Node) hashOrigin(ctx context.Context, loc source.Location, token string) (manifest.Hash, error) {
	const maxFruitless, maxRestarts = 10, 3
	hash := sha256.New()
	for got, fruitless, restarts := int64(0), 0, 0; ; {
		read, err := n.copyOrigin(ctx, hash, loc, token, got)
		if err == nil {
			return manifest.Hash(hash.Sum(nil)), nil
		}
		if got, fruitless = got+read, fruitless+1; read > 0 {
			fruitless = 0
		}
		why := errcode.From(err)
		if why.Kind == errcode.Unranged && got > 0 && restarts < maxRestarts {
			hash.Reset()
			got, restarts = 0, restarts+1
			continue
		}
		if !why.Passing() || fruitless == maxFruitless || got == loc.Key.Size {
			return manifest.Hash{}, err
		}
		if err := loop.Sleep(ctx, max(time.Duration(fruitless)*time.Second, why.RetryAfter)); err != nil {
			return manifest.Hash{}, err
		}
	}
}

// copyOrigin reads a file from an offset to its end, no faster than the site may.
func (n *Node) copyOrigin(ctx context.Context, to io.Writer, loc source.Location, token string, offset int64) (got int64, _ error) {
	const step = 256 << 10
	size := loc.Key.Size - offset
	body, err := n.origin.Open(ctx, loc, token, offset, size)
	if err != nil {
		return 0, err
	}
	body = httpclient.Steady(body)
	defer func() { _ = body.Close() }()
	for began := time.Now(); got < size && err == nil; {
		var read int64
		if read, err = io.Copy(to, io.LimitReader(body, min(step, size-got))); read == 0 && err == nil {
			err = io.ErrUnexpectedEOF
		}
		n.loop.Post(func() { n.counters.received.Origin += read })
		if got += read; err == nil && n.cfg.OriginRate > 0 {
			err = loop.Sleep(ctx, time.Duration(float64(got)/float64(n.cfg.OriginRate)*float64(time.Second))-time.Since(began))
		}
	}
	return got, err
}
