package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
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
	"github.com/kettle-swarm/kettle/internal/storage/gc"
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
	// keeperPause replaces holderPause after that, while a published release waits for its keepers.
	keeperPause = time.Second
)

// Prepare finds sources for some new handles in the background, and calls ready for each, unless it has been closed. The files that some
// machine has sealed come first and in order, so all machines read them in the same order. The rest come as they are sealed here. If the
// store is small, a file comes only once earlier ones have been closed. The caller should read them in the order of the calls.
func (r *Release) Prepare(files []*File, ready func(*File, error)) {
	searches := map[*File]*search{}
	for _, f := range files {
		f.mu.Lock()
		searches[f], _ = f.beginSearch()
		searches[f].optional = f.turn.Load() != lastTurn
		f.mu.Unlock()
	}
	r.workers.Go(func() {
		r.find(files, func(f *File) {
			r.announcing.Lock()
			defer r.announcing.Unlock()
			if f.turn.CompareAndSwap(lastTurn, r.turns.Add(1)); f.ctx.Err() == nil {
				ready(f, searches[f].err)
			}
		})
	})
}

// startSearch carries out the search that a read has begun, in the background.
func (r *Release) startSearch(s *search, f *File) {
	r.closing.Lock()
	defer r.closing.Unlock()
	if err := r.ctx.Err(); err != nil {
		_ = f.endSearch(nil, err)
		return
	}
	remove := r.holding.addSearch(s, f)
	r.workers.Go(func() {
		defer remove()
		r.find([]*File{f}, func(*File) {})
	})
}

// find carries out the searches of some files, and calls ended after each.
func (r *Release) find(files []*File, ended func(*File)) {
	for {
		unsealed := r.lookAll(files, ended)
		if len(unsealed) == 0 {
			return
		}
		left, err := r.fetch(unsealed, ended)
		if earlier, ok := errors.AsType[madeWay](err); ok {
			<-earlier.done // Each search ends with the release.
			files = left
			continue
		}
		unstorable := errcode.Is(err, errcode.NoSpace) || errcode.Is(err, errcode.Disk)
		for _, f := range left {
			if unstorable && r.request.Sources == Anywhere {
				r.awaitHolder(f, err)
			} else {
				_ = f.endSearch(nil, err)
			}
			ended(f)
		}
		return
	}
}

// lookAll ends the searches of the files that need no fetch, and returns the others.
func (r *Release) lookAll(files []*File, ended func(*File)) (unsealed []*File) {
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
	for i, f := range files {
		if r.needsFetch(<-looks[i]) {
			unsealed = append(unsealed, f)
		} else {
			ended(f)
		}
	}
	return unsealed
}

func (r *Release) needsFetch(looked error) bool {
	return errors.Is(looked, ranges.ErrNoHolder) && r.request.Sources != FromHolders
}

// look ends a file's search, unless it returns an error for which needsFetch holds.
func (r *Release) look(f *File) (err error) {
	failed, hopeless := f.repair()
	record, _ := r.Store.Record(f.entry.Key)
	switch stored, sources := record.Sealed || f.entry.Key.Size == 0, r.request.Sources; {
	case sources == FromStore && failed: // Only a fetch replaces a copy that cannot be opened.
		err = ranges.ErrNoHolder
	case sources == FromStore, sources == Anywhere && stored && !failed:
		err = r.lendStored(f, record)
	default:
		err = r.lendRemote(f)
	}
	if r.needsFetch(err) && hopeless != nil {
		err = hopeless
	}
	switch {
	case r.needsFetch(err) && f.search.optional: // Only this goroutine may end the search.
		return f.endSearch(nil, nil)
	case err != nil && !r.needsFetch(err) && !errors.Is(err, errLent):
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
	r.holding.addLoan(l)
	r.Ranges.UsesChanged()
	r.workers.Go(func() {
		defer end()
		l.await()
		r.holding.removeLoan(l)
		r.Ranges.UsesChanged()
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
	ctx, cancel := context.WithCancelCause(r.ctx)
	defer cancel(nil)
	var mu sync.Mutex
	unsealed, entries, turn := map[string]*File{}, make([]source.Entry, len(files)), int64(lastTurn)
	for i, f := range files {
		unsealed[f.entry.Path], entries[i], turn = f, f.entry, min(turn, f.turn.Load())
	}
	if done := r.holding.searchBefore(turn); done != nil {
		return files, madeWay{done}
	}
	fetched := r.holding.addFetch(&fetching{turn, cancel})
	defer fetched()
	r.Ranges.UsesChanged()
	r.workers.Go(func() { // Nobody waits for the fetch once every file is closed.
		for _, f := range files {
			select {
			case <-f.ctx.Done():
			case <-ctx.Done():
			}
		}
		cancel(nil)
	})
	update := func(f status.File) {
		if f.Waiting != "" {
			r.request.Waiting(f.Path + ": " + f.Waiting)
		}
		mu.Lock()
		waiting := unsealed[f.Path]
		mu.Unlock()
		if waiting != nil && strings.HasSuffix(f.Waiting, gc.ErrInUse.Error()) {
			r.holding.makeWay(waiting)
		}
	}
	err := r.Host.Fetch(ctx, r.request, entries, update, func(e source.Entry, record storage.Record) error {
		mu.Lock()
		f := unsealed[e.Path]
		if delete(unsealed, e.Path); len(unsealed) == 0 { // The call lasts until the loans end, but needs no more room.
			fetched()
		}
		mu.Unlock()
		returned := make(chan struct{})
		_ = r.lend(newLoan(f, record.Root, record.SHA256), func() { close(returned) })
		ended(f)
		<-returned
		return nil
	})
	return slices.DeleteFunc(slices.Clone(files), func(f *File) bool { return unsealed[f.entry.Path] == nil }), cmp.Or(context.Cause(ctx), err)
}

// awaitHolder ends the search of a file that this machine cannot store, once another machine has sealed the file.
func (r *Release) awaitHolder(f *File, unstorable error) {
	patience := holderPatience
	if r.hadHolder.Load() {
		patience = returnPatience
	}
	began, pause := time.Now(), holderPause
	for hoped := began; ; _ = loop.Sleep(f.ctx, pause) { // If the sleep fails, so does the next look.
		err := r.look(f)
		if !r.needsFetch(err) {
			return
		}
		if time.Since(began) > patience {
			if withdrawn := r.Host.Withdrawn(r.request.Listing); withdrawn != nil {
				_ = f.endSearch(nil, withdrawn)
				return
			}
		}
		switch {
		case errors.Is(err, ranges.ErrHolderAway), errors.Is(err, ranges.ErrComing):
			hoped = time.Now()
		case time.Since(hoped) <= patience && !f.entry.Key.ByAddress():
			continue
		case r.holding.published: // Its keepers are away, and room would not help.
			pause = keeperPause
		default:
			_ = f.endSearch(nil, r.noSource(f.entry, unstorable))
			return
		}
		r.request.Waiting(fmt.Sprintf("%s: this machine cannot store it, and %v", f.entry.Path, err))
	}
}

// noSource is the error for a file that no machine has, and that this one cannot store.
func (r *Release) noSource(e source.Entry, unstorable error) error {
	if !r.request.Listing.Locate(e).HasOrigin() && !e.Key.ByAddress() {
		return errcode.New(errcode.Unavailable, "%s has no origin, and no machine that answers has it; publish or add it again", e.Path)
	}
	return fmt.Errorf("%w; nor can %s be streamed from another machine, so pull it on one that has room", unstorable, e.Path)
}
