package storage

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Invariant: Seal succeeds only if every byte of sealed data has been read from the disk since the time that Distrust was
// given, and has matched its tag or its hash.
//
// That time is kept for each stripe. So a request that comes while a check is under way shares the rest of that check, and
// only the stripes from before it are read again.

// proofLife is how long sealed data is trusted before Seal checks it again, for callers that check each piece as they
// read it. Any other calls Distrust.
const proofLife = time.Hour

// firstReaders is how many goroutines read new data in ordinary pages of tmpfs. Its first read moves each page between the
// kernel's lists, under one lock for all cores, so more would only spin.
const firstReaders = 6

// Distrust makes Seal read back from the disk, and check, all sealed data that it has not read since the given time.
// Call it before every delivery: neither decay nor a write through a mapping need move a file's times.
func (f *File) Distrust(before time.Time) {
	f.changing.Lock()
	defer f.changing.Unlock()
	if before.After(f.distrusted) {
		f.distrusted = before
	}
}

// confirm makes sure that the data has not changed since it was verified. A user who has a hard link to it can write to
// it and forge the modification time, so any change to the inode, even a new link, causes all of it to be checked again.
func (f *File) confirm(ctx context.Context) error {
	info, same, err := f.look()
	if !same {
		return cmp.Or(err, ErrChanged)
	}
	stale := f.distrusted.After
	if f.spoilt || f.frozen && (info != f.stamp || time.Since(f.proven) >= proofLife) {
		stale = always
	} else if !f.frozen || !slices.ContainsFunc(f.readBack, stale) {
		return nil
	}
	e := f.excerpt(f.toReadBack(ctx))
	test := e.checkPiece
	if f.huge.InUse() {
		view := vfs.NewView(f.data, f.layout.Size)
		defer view.Close()
		test = f.checkInPlace(view, e)
	}
	failed, err := f.findFaults(ctx, stale, test)
	if err != nil {
		return err
	}
	f.spoilt = len(failed) > 0
	if err := failed.readError(); err != nil {
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	} else if f.spoilt {
		return ErrChanged
	}
	f.stamp, f.proven = info, time.Now()
	return nil
}

// checkInPlace is e.checkPiece, but does not copy a piece that matches its tags in the view.
func (f *File) checkInPlace(view *vfs.View, e Excerpt) pieceTest {
	return func(ctx context.Context, piece int) error {
		tags, offset := e.annex.tags(piece, e.Layer[piece]), e.Layout.Offset(piece)
		fits := func(span []byte) bool { return e.annex.secret.fits(tags, span, offset, e.Layout) }
		for end := offset + e.Layout.Length(piece); offset < end; offset += spanLength {
			if !view.Read(offset, spanLength, fits) {
				return e.checkPiece(ctx, piece)
			}
		}
		f.noteWork()
		return nil
	}
}

func always(time.Time) bool { return true }

// findFaults tests the pieces of each stripe of the data whose last read-back is stale. It fails only if ctx ends. The
// caller holds changing.
func (f *File) findFaults(ctx context.Context, stale func(time.Time) bool, test pieceTest) (faults, error) {
	found, readers := make([]faults, len(f.readBack)), f.store.readers
	if f.unread && len(found) > 1 && vfs.InMemory(f.data) && !f.huge.InUse() {
		readers = f.store.firstReaders
	}
	f.unread = false
	err := eachStripe(ctx, f.layout, readers, func(s stripe) error {
		if !stale(f.readBack[s.index]) {
			return nil
		}
		began := time.Now()
		if f.frozen { // The cache can hide decay.
			f.data.EvictRange(int64(s.index)*stripeLength, stripeLength)
		}
		if found[s.index] = s.faults(ctx, test); f.frozen && len(found[s.index]) == 0 {
			f.readBack[s.index] = began
		}
		return nil
	})
	return joinFaults(found), err
}

// findFaultsElsewhere is findFaults for a test that reads a copy of the data.
func (f *File) findFaultsElsewhere(ctx context.Context, test pieceTest) (faults, error) {
	found := make([]faults, stripes(f.layout))
	err := eachStripe(ctx, f.layout, f.store.readers, func(s stripe) error {
		found[s.index] = s.faults(ctx, test)
		return nil
	})
	return joinFaults(found), err
}
