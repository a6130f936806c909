package node

import (
	"errors"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/store"
)

// Seal implements member.Host.
func (s *shelf) Seal(key source.Key) { s.operate(key, s.seal) }

func (s *shelf) seal(sl *slot) (result func()) {
	_, before := sl.file.Record()
	record, err := sl.file.Seal(sl.ctx)
	doubted := errors.Is(err, store.ErrDigest)
	sealed := err == nil
	switch {
	case doubted || errors.Is(err, store.ErrChanged):
		// Before any claim is doubted, this machine's own disk is.
		var sound bool
		sound, err = sl.file.Verify(sl.ctx)
		doubted = doubted && sound
		s.log.Warn("a file does not match its digest", "key", sl.key, "disk_at_fault", !sound)
	case errors.Is(err, store.ErrIncomplete):
		err = nil
	case sealed:
		_ = sl.file.Touch() // At worst it is evicted early.
	}
	return func() {
		if err != nil {
			s.lose(sl, err)
			return
		}
		if got := sl.received; sealed && !before && got.Total() > 0 {
			s.log.Info("sealed a file", "key", sl.key, "origin", got.Origin, "site", got.Site, "remote", got.Remote)
		}
		sl.doubted = doubted
		s.load(sl, true)
		if sealed {
			s.loop.member.Vouch(sl.key, func() { s.wishes.sealed(record, sl.file.Path(), s.progress(sl.key)) })
		}
	}
}

// Adopt implements swarm.Host.
func (s *shelf) Adopt(key source.Key, layer []manifest.Hash) {
	s.operate(key, func(sl *slot) func() {
		dropped, err := sl.file.Adopt(layer)
		if len(dropped) > 0 {
			s.log.Warn("dropping pieces that differ from a sealed peer's", "key", key, "pieces", len(dropped))
		}
		return s.reload(sl, err)
	})
}

// Recheck implements swarm.Host. One bad piece puts the whole file under suspicion.
func (s *shelf) Recheck(key source.Key, piece int) {
	if s.slots[key].rechecking {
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

func (s *shelf) reload(sl *slot, err error) (result func()) {
	return func() {
		if err != nil {
			s.lose(sl, err)
			return
		}
		s.load(sl, false)
	}
}
