package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/listings"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/node/meter"
	"github.com/kettle-swarm/kettle/internal/node/ranges"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

const (
	// maxLooks is for how many files the holders are asked at once.
	maxLooks = 32
	// With no room for a file, a reader asks for its holders after each holderPause. It gives up once no machine has had the file, or been
	// fetching it, for holderPatience. That covers machines with room that start a moment later. Once the release has had a holder,
	// it waits for returnPatience, since a new coordinator knows nothing of a holder that is restarting.
	holderPause    = 100 * time.Millisecond
	holderPatience = 5 * time.Second
	returnPatience = time.Minute
)

// Prepare finds sources for some new handles in the background, and calls ready for each, unless it has been closed. The files that some
// machine has sealed come first and in order, so all machines read them in the same order. The rest come as they are sealed here. If the
// store is small, a file comes only once earlier ones have been closed. Calls of ready may overlap.
func (r *Release) Prepare(files []*File, ready func(*File, error)) {
	searches := map[*File]*search{}
	for _, f := range files {
		f.mu.Lock()
		searches[f], _ = f.beginSearch()
		f.mu.Unlock()
	}
	r.workers.Go(func() {
		r.find(files, func(f *File) {
			if f.ctx.Err() == nil {
				ready(f, searches[f].err)
			}
		})
	})
}

// startSearch carries out the search that a read has begun, in the background.
func (r *Release) startSearch(f *File) {
	r.closing.Lock()
	defer r.closing.Unlock()
	if err := r.ctx.Err(); err != nil {
		_ = f.endSearch(nil, err)
		return
	}
	r.workers.Go(func() { r.find([]*File{f}, func(*File) {}) })
}

// find carries out the searches of some files, and calls ended after each.
func (r *Release) find(files []*File, ended func(*File)) {
	looks := make([]chan error, len(files))
	for i := range looks {
		looks[i] = make(chan error, 1)
	}
	r.workers.Go(func() {
		turns := semaphore.NewWeighted(maxLooks)
		for i, f := range files {
			_ = turns.Acquire(context.Background(), 1) // Each look ends with the release.
			r.workers.Go(func() {
				defer turns.Release(1)
				looks[i] <- r.look(f)
			})
		}
	})
	var unsealed []*File
	for i, f := range files {
		if errors.Is(<-looks[i], ranges.ErrNoHolder) && r.request.Sources != FromHolders {
			unsealed = append(unsealed, f)
		} else {
			ended(f)
		}
	}
	if len(unsealed) == 0 {
		return
	}
	left, err := r.fetch(unsealed, ended)
	for _, f := range left {
		if errcode.Is(err, errcode.NoSpace) && r.request.Sources == Anywhere {
			r.awaitHolder(f, err)
		} else {
			_ = f.endSearch(nil, err)
		}
		ended(f)
	}
}

// look ends a file's search, unless it returns an ErrNoHolder and the file may be fetched.
func (r *Release) look(f *File) error {
	err, sources := f.repair(), r.request.Sources
	record, _ := r.Store.Record(f.entry.Key)
	switch stored := record.Sealed || f.entry.Key.Size == 0; {
	case err != nil:
	case sources == FromStore, sources == Anywhere && stored:
		err = r.lendStored(f, record)
	default:
		err = r.lendRemote(f)
	}
	mayFetch := errors.Is(err, ranges.ErrNoHolder) && sources != FromHolders
	if err != nil && !mayFetch && !errors.Is(err, errLent) {
		_ = f.endSearch(nil, f.explain(err))
	}
	return err
}

// errLent is the error of a source that was found, but refused by the file. The search has ended.
var errLent = errors.New("the search has ended")

// lend ends a file's search with a loan, and calls end once the loan has ended.
func (r *Release) lend(l *loan, end func()) error {
	if l.file.endSearch(l, nil) != nil {
		end()
		return errLent
	}
	if l.holders == nil {
		r.forget(l.file.entry.Key)
	}
	r.workers.Go(func() {
		defer end()
		l.await()
	})
	return nil
}

// lendStored lends a stored file without opening it in the store, since that may read all of it. Where that would leave anything in
// doubt, it asks for a fetch instead, which settles the doubt.
func (r *Release) lendStored(f *File, record storage.Record) error {
	e, listing := f.entry, r.request.Listing
	listed := e.Root == record.Root || e.Root.IsZero()
	if !record.Sealed || !record.Proven || !listed || e.Key.ByAddress() || !r.Listings.Owns(listing.Owner(), e.Key) {
		return ranges.ErrNoHolder
	}
	if err := r.checkIdentifier(e, record.SHA256, record.Root); err != nil {
		return err
	}
	release := r.Host.Reserve([]source.Entry{e})
	file := listings.File{Location: listing.Locate(e), Record: record, Pieces: func() ([]manifest.Hash, []source.Owner, error) {
		return nil, nil, ranges.ErrNoHolder // It has just turned private, and only an open file knows where its pieces came from.
	}}
	err := r.withPermit(f.ctx, func(p *listings.Permit) error {
		ended := r.Meter.Begin(meter.Pull)
		err := p.Check(f.ctx, file, r.request.Waiting)
		if ended(meter.ResultOf(err)); err == nil {
			p.SaveFiles(f.ctx, map[string]listings.Delivered{e.Path: {Root: record.Root, ID: record.ID}})
		}
		return err
	})
	if err != nil {
		release()
		return err
	}
	_ = r.Store.Touch(f.ctx, e.Key) // At worst it is evicted early.
	return r.lend(newLoan(f, record.Root, record.SHA256), release)
}

// lendRemote lends a file that stays on the machines that have sealed it.
func (r *Release) lendRemote(f *File) error {
	e, listing := f.entry, r.request.Listing
	if e.Key.ByAddress() { // Without a digest, the site must first compare its copies.
		return ranges.ErrNoHolder
	}
	streams := r.request.Sources == Anywhere
	if streams {
		r.takeSeat.Do(func() { r.seat = r.Ranges.TakeSeat(r.crowd) })
	}
	file, err := r.Ranges.Open(f.ctx, listing, e)
	if err != nil {
		return err
	}
	l := newLoan(f, manifest.Root(e.Key.Layout(), file.Layer()), file.Digest())
	l.holders = file
	if err := r.checkIdentifier(e, file.Digest(), l.root); err != nil {
		return err
	}
	l.proven = !r.request.Target.ID.IsZero() || !e.Root.IsZero() && !listing.Locate(e).HasOrigin()
	if streams {
		if l.pieces, err = file.Pieces(f.ctx, r.seat, l.proven); err != nil {
			return err
		}
	}
	err = r.withPermit(f.ctx, func(p *listings.Permit) error {
		err := p.Confirm(f.ctx, r.request.Waiting)
		if err == nil {
			r.saveListing.Do(func() { p.SaveChosen(f.ctx, []source.Entry{e}) })
		}
		return err
	})
	if err != nil {
		return err
	}
	r.hadHolder.Store(true)
	return r.lend(l, func() {})
}

// fetch gets some files into the store, and lends each as it is sealed. If that fails, it returns those whose searches go on.
func (r *Release) fetch(files []*File, ended func(*File)) (left []*File, _ error) {
	ctx, cancel := context.WithCancel(r.ctx)
	var mu sync.Mutex
	unsealed, entries := map[string]*File{}, make([]source.Entry, len(files))
	for i, f := range files {
		unsealed[f.entry.Path], entries[i] = f, f.entry
	}
	r.workers.Go(func() { // Nobody waits for the fetch once every file is closed.
		for _, f := range files {
			<-f.ctx.Done()
		}
		cancel()
	})
	update := func(f status.File) {
		if f.Waiting != "" {
			r.request.Waiting(f.Path + ": " + f.Waiting)
		}
	}
	err := r.Host.Fetch(ctx, r.request, entries, update, func(e source.Entry, record storage.Record) error {
		mu.Lock()
		f := unsealed[e.Path]
		delete(unsealed, e.Path)
		mu.Unlock()
		returned := make(chan struct{})
		_ = r.lend(newLoan(f, record.Root, record.SHA256), func() { close(returned) })
		ended(f)
		<-returned
		return nil
	})
	return slices.DeleteFunc(slices.Clone(files), func(f *File) bool { return unsealed[f.entry.Path] == nil }), cmp.Or(context.Cause(r.ctx), err)
}

// awaitHolder ends the search of a file for which this machine has no room, once another machine has sealed the file.
func (r *Release) awaitHolder(f *File, noRoom error) {
	patience := holderPatience
	if r.hadHolder.Load() {
		patience = returnPatience
	}
	for hoped := time.Now(); ; {
		err := r.look(f)
		switch {
		case !errors.Is(err, ranges.ErrNoHolder):
			return
		case errors.Is(err, ranges.ErrHolderAway), errors.Is(err, ranges.ErrComing):
			hoped = time.Now()
			r.request.Waiting(fmt.Sprintf("%s: this machine has no room for it, and %v", f.entry.Path, err))
		case time.Since(hoped) > patience || f.entry.Key.ByAddress():
			_ = f.endSearch(nil, fmt.Errorf("%w; nor can %s be streamed from another machine, so pull it on one that has room", noRoom, f.entry.Path))
			return
		}
		_ = loop.Sleep(f.ctx, holderPause) // The next look fails too.
	}
}
