package storage

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// This file makes data that was sealed writable again. Its functions are called with changing, syncing and writing
// held, or before the file is shared.

// Shut reports whether the file lacks pieces, and cannot take them before Admit has succeeded. It serves the others
// meanwhile. It never waits for the disk.
func (f *File) Shut() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return (f.frozen || f.readOnly) && !f.table.complete()
}

// endShut is makeWritable for a caller that holds only changing. It does nothing unless the file is shut.
func (f *File) endShut() error {
	if !f.Shut() {
		return nil
	}
	f.syncing.Lock()
	defer f.syncing.Unlock()
	f.writing.Lock()
	defer f.writing.Unlock()
	return f.makeWritable()
}

// makeWritable lets the file take pieces.
func (f *File) makeWritable() error {
	if err := f.reopenWritable(); err != nil || !f.frozen {
		return err
	}
	return f.thaw(f.ctx)
}

// thawIfAble thaws a file that nobody may be waiting for. It leaves the file shut if the disk is failing or full.
func (f *File) thawIfAble(ctx context.Context) error {
	canStay := f.frozen && !f.table.complete()
	if canStay && (f.readOnly || f.aside.readError() != nil) {
		return nil
	}
	if err := f.thaw(ctx); !canStay || f.Err() != nil || ctx.Err() != nil {
		return err
	}
	return nil
}

// thaw makes a file writable again. Its inode may be a user's file too, so the held pieces move to a fresh one, unless
// reclaim finds that needless. After an error that is not the file's lasting one, the file is as it was.
func (f *File) thaw(ctx context.Context) error {
	if err := f.reopenWritable(); err != nil {
		return err
	}
	s, part := f.store, f.store.path(f.key, partSuffix)
	inPlace, err := f.chooseInode()
	if err != nil {
		return err
	}
	fresh, t, lost, err := f.fillPart(ctx, inPlace)
	if err != nil && inPlace {
		return f.fail(err)
	} else if err != nil {
		_ = s.unlink(part)
		s.setUnwritten(f.key, 0)
		return err
	}
	wasFrozen := f.frozen
	s.setUnwritten(f.key, f.key.Size-t.bytes)
	s.setNeedsCopy(f.key, false)
	f.swap(fresh)
	f.spoilt, f.named = false, false
	f.setRecord(Record{Key: f.key, Used: now()})
	f.mu.Lock()
	f.table, f.frozen = t, false
	maps.Copy(f.aside, lost)
	clear(f.owners) // their chunks were not copied
	f.drops++
	f.durable = min(f.durable, t.bytes)
	f.announce()
	f.mu.Unlock()
	if err := f.retireSealed(wasFrozen && !inPlace); err != nil {
		return f.fail(err)
	}
	return nil
}

// chooseInode either turns the sealed data into the part, or makes room for a copy.
func (f *File) chooseInode() (inPlace bool, err error) {
	s := f.store
	if s.Kept(f.key) {
		if inPlace, err = f.reclaim(); inPlace || err != nil {
			return inPlace, err
		}
	} else if f.table.bytes == 0 && len(f.aside) == 0 { // There is nothing to keep, and its space may be needed.
		return false, errors.Join(s.unlink(s.path(f.key, partSuffix)), s.unlink(f.Path()))
	}
	err = s.admit(f.key, f.key.Size)
	if err == nil {
		return false, s.unlink(s.path(f.key, partSuffix))
	}
	if errcode.Is(err, errcode.NoSpace) {
		if inPlace, err := f.reclaim(); inPlace || err != nil {
			return inPlace, err
		}
		s.setNeedsCopy(f.key, true)
	}
	return false, err
}

// fillPart opens the part, copies the held pieces to it unless they are there, and hashes them. It also returns those
// that did not make it.
func (f *File) fillPart(ctx context.Context, inPlace bool) (fresh vfs.File, t *table, lost faults, err error) {
	if fresh, err = f.store.fs.Open(f.store.path(f.key, partSuffix), vfs.Guard); err != nil {
		return nil, nil, nil, err
	}
	var unread faults
	if err = fresh.Truncate(f.key.Size); err == nil && !inPlace {
		unread, err = f.copyHeld(ctx, fresh)
	}
	if err == nil { // The original may be changing even now.
		var test pieceTest
		t, test = f.prover(fresh, f.table.claims())
		lost, err = f.findFaultsElsewhere(ctx, test)
	}
	if err != nil {
		_ = fresh.Close()
		return nil, nil, nil, err
	}
	for piece, why := range unread {
		if lost[piece] != nil {
			lost[piece] = why
		}
	}
	return fresh, t, f.worthKeeping(lost), nil
}

// copyHeld copies the held pieces, and returns those that could not be read.
func (f *File) copyHeld(ctx context.Context, fresh vfs.File) (faults, error) {
	unread := faults{}
	for piece := range f.table.held.EachSet() {
		dst := io.NewOffsetWriter(fresh, f.layout.Offset(int(piece)))
		if err := streamPiece(ctx, dst, watched{f, f.data}, f.layout, int(piece)); unreadable(err) {
			unread[int(piece)] = err
		} else if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
	}
	return unread, nil
}

// retireSealed ends a thaw. The copy is durable before the original goes, and the original's name is durably gone
// before anything new is written, since recovery would prefer it. An original that may have good pieces which the copy
// lacks becomes the spare.
func (f *File) retireSealed(copied bool) (err error) {
	s := f.store
	if f.stamp, err = f.data.Stat(); err != nil {
		return err
	}
	if err := f.syncAll(); err != nil {
		return err
	}
	if copied && (len(f.aside) > 0 || s.Kept(f.key)) {
		if err := s.fs.Rename(f.Path(), s.path(f.key, spareSuffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := s.unlink(f.Path()); err != nil {
		return err
	}
	if err := s.syncNames(); err != nil {
		return err
	}
	return f.resetHeader()
}
