package transfer

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Seal implements core.Host.
func (s *openFiles) Seal(key source.Key) { s.startSeal(key, true) }

func (s *openFiles) startSeal(key source.Key, mayExtend bool) {
	asked, size := s.wants.lastAsked(key), s.releaseSize(key)
	adopted := s.slots[key] != nil && s.slots[key].adopted
	s.operate(key, func(sl *slot) func() {
		ctx := storage.WithPartSizes(storage.InRelease(sl.ctx, size), s.partSizes(key))
		if adopted {
			ctx = storage.ReadTwice(ctx)
		}
		return s.seal(ctx, sl, asked, mayExtend)
	})
}

// releaseSize returns the size of the largest pull that wants a file.
func (s *openFiles) releaseSize(key source.Key) (bytes int64) {
	for _, x := range s.wants.byKey[key] {
		bytes = max(bytes, x.pullSize)
	}
	return bytes
}

// seal proves a file to the callers who had asked for it by a certain time.
//
// Those who ask during the check need only the part of it that they missed. If mayExtend is set, that is read before
// anybody is served, since the first delivery's hard link would cost the others a whole check.
func (s *openFiles) seal(ctx context.Context, sl *slot, asked time.Time, mayExtend bool) (result func()) {
	_, before := sl.file.Record()
	began := time.Now()
	sl.file.Distrust(asked)
	record, state, err := prove(ctx, sl.file, s.log.With("key", sl.key))
	took := time.Since(began).Round(time.Millisecond)
	var audited int
	if state == wire.Doubted {
		audited = sl.file.Audited()
	}
	return func() {
		if err != nil {
			s.sealFailed(sl, err)
			return
		}
		if got := sl.received; state == wire.Sealed && !before && got.Total() > 0 {
			s.log.Log(ctx, s.levelFor(sl.key), "sealed a file", "key", sl.key, "origin", got.Origin, "site", got.Site, "remote", got.Remote,
				"since_last_piece", took)
		}
		sl.doubted, sl.adopted = state == wire.Doubted, sl.adopted && state == wire.Partial
		if sl.doubted && sl.spoiled == nil {
			sl.spoiled = sl.file.Layer()
		} else if state == wire.Sealed && sl.spoiled != nil {
			s.loop.core.Mended(sl.key, sl.spoiled, sl.file.Layer())
			sl.spoiled = nil
		}
		s.load(sl, true)
		if sl.doubted && audited > 0 { // The rest of the site may have forgotten that too.
			s.loop.core.Audited(sl.key, audited)
		}
		if state == wire.Sealed {
			s.loop.core.AwaitAgreement(sl.key, func() {
				if mayExtend && s.slots[sl.key] == sl && s.wants.lastAsked(sl.key).After(asked) {
					s.startSeal(sl.key, false)
				} else if later := s.wants.sealed(record, asked, sl.file.Path(), s.progress(sl.key)); later && s.slots[sl.key] == sl {
					s.Seal(sl.key)
				}
			})
		}
	}
}

// sealFailed ends the pulls of a file that could not be sealed. If the disk has only refused a write, peers are still served,
// or the site would fetch the file again.
func (s *openFiles) sealFailed(sl *slot, err error) {
	if _, intact := errors.AsType[storage.SealWriteError](err); !intact {
		s.lose(sl, err)
		return
	}
	s.log.Warn("cannot seal a file; it is still served, and its next use tries again", "key", sl.key, "error", err)
	s.wants.abandon(sl.key, diskProblem(err))
	s.loop.core.SealFailed(sl.key)
}

// levelFor returns the level at which to log a file's arrival. A release of thousands of small ones must not flood the log.
func (s *openFiles) levelFor(key source.Key) slog.Level {
	const many = 128
	if key.Kind == source.Pack || storage.Small(key.Size) && len(s.slots) > many {
		return slog.LevelDebug
	}
	return slog.LevelInfo
}

// provable is the part of a [storage.File] that prove needs.
type provable interface {
	Seal(ctx context.Context) (storage.Record, error)
	Verify(ctx context.Context) (ok bool, err error)
	Touch() error
}

// prove tries to seal a file. It returns Partial if pieces are missing or were bad on this disk, and Doubted if every
// piece matches its hash but the whole does not match the origin's digest. If the file ends up sealed, prove must
// return its record, since nothing would call it again.
func prove(ctx context.Context, file provable, log *slog.Logger) (storage.Record, wire.State, error) {
	for {
		record, err := file.Seal(ctx)
		wrongDigest := errors.Is(err, storage.ErrDigest)
		switch {
		case err == nil:
			_ = file.Touch() // At worst it is evicted early.
			return record, wire.Sealed, nil
		case errors.Is(err, storage.ErrIncomplete):
			return record, wire.Partial, nil
		case !wrongDigest && !errors.Is(err, storage.ErrChanged) && !errors.Is(err, storage.ErrUnreadable):
			return record, wire.Partial, err
		}
		// Rule out this machine's own disk before doubting the piece hashes.
		sound, err := file.Verify(ctx)
		log.Warn("a file cannot be read, or does not match its digest", "disk_at_fault", !sound || !wrongDigest)
		switch {
		case err != nil || !sound:
			return record, wire.Partial, err
		case wrongDigest:
			return record, wire.Doubted, nil
		}
		// The data is right after all: the change was undone, or a read failed once. Try to seal it again.
	}
}

// Adopt implements swarm.Host.
func (s *openFiles) Adopt(key source.Key, layer []manifest.Hash) {
	s.operate(key, func(sl *slot) func() {
		dropped, err := sl.file.Adopt(layer)
		if len(dropped) > 0 {
			s.log.Warn("dropping pieces that differ from a sealed peer's", "key", key, "pieces", len(dropped))
		}
		return func() {
			if key.InParts() { // Its last check may have lacked the sizes of its parts, which is not the peer's fault.
				sl.doubted, sl.adopted = false, true
			}
			s.reload(sl, err)()
		}
	})
}

// Recheck implements swarm.Host. One bad piece puts the whole file under suspicion.
func (s *openFiles) Recheck(key source.Key, piece int) {
	if s.lastDoubt.Store(new(time.Now())); s.slots[key].rechecking {
		return
	}
	s.slots[key].rechecking = true
	s.operate(key, func(sl *slot) func() {
		ok, err := sl.file.Recheck(piece)
		if !ok {
			s.log.Warn("a stored piece has gone bad; checking the whole file", "key", key, "piece", piece)
			_, err = sl.file.Verify(sl.ctx)
		}
		return func() {
			if sl.rechecking = false; !ok {
				s.reload(sl, err)()
			}
		}
	})
}

func (s *openFiles) reload(sl *slot, err error) (result func()) {
	return func() {
		if err != nil {
			s.lose(sl, err)
			return
		}
		s.load(sl, false)
	}
}
