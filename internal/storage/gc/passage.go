package gc

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sort"

	"github.com/kettle-swarm/kettle/internal/core/evict"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
)

// ErrReadByPeers is part of a refusal of room that will be there once neighbours have what they are reading.
var ErrReadByPeers = errors.New("other machines are still reading the files that would make room")

// ErrInUse is part of a refusal of room that will be there once other pulls and readers have let go of their files.
var ErrInUse = errors.New("there will be room once others are done with the files that they use")

// Passage says how much of a pull the store can have at once, with all other cache evicted. It returns nil if all the files
// fit. Otherwise they must pass through the store, and it returns as many of the largest as fit together. It fails with
// NoSpace if not even one does. It evicts nothing.
func (g *Collector) Passage(ctx context.Context, keys []source.Key) (fit []source.Key, _ error) {
	if g.hasAmpleRoom(keys, evict.Room{}) {
		return nil, nil
	}
	if short, err := g.cfg.Store.Shortage(storage.Need{Files: keys}); err != nil || !short.Any() {
		return nil, nil //nolint:nilerr // Stored files need no room, and opening any other gives the error.
	}
	search := func() (err error) {
		if err = g.host.CloseAbandoned(ctx); err == nil {
			fit, err = g.passageOnDuty(keys)
		}
		return err
	}
	err := g.untilExpected(func() error { return g.onDuty(ctx, search) })
	return fit, err
}

func (g *Collector) passageOnDuty(keys []source.Key) ([]source.Key, error) {
	files, err := g.survey()
	if err != nil {
		return nil, err
	}
	lacking := func(keys []source.Key) evict.Room {
		short, failure := g.cfg.Store.Shortage(storage.Need{Files: keys})
		err = cmp.Or(err, failure)
		_, short = evict.Choose(forEviction(withoutPeers(sparing(files, keys))), short)
		return short
	}
	missing := slices.DeleteFunc(slices.Collect(maps.Keys(setOf(keys))), func(key source.Key) bool {
		record, _ := g.cfg.Store.Record(key)
		return record.Sealed
	})
	if len(missing) == 0 || !lacking(keys).Any() {
		return nil, err
	}
	slices.SortFunc(missing, func(a, b source.Key) int { return cmp.Compare(b.Size, a.Size) })
	count := sort.Search(len(missing), func(i int) bool { return lacking(missing[:i+1]).Any() })
	if count > 0 || err != nil {
		return missing[:count], err
	}
	room, refusal := g.cfg.Store.Reserve(storage.Need{Files: missing[:1]})
	if refusal != nil {
		short, err := g.cfg.Store.Shortage(storage.Need{Files: missing[:1]})
		return nil, cmp.Or(err, g.noRoom(refusal, files, missing[:1], short))
	}
	room.Release() // It has come free meanwhile.
	return missing[:1], nil
}

// hasAmpleRoom reports whether some files and an extra would fit even if none were stored or reserved. That takes no look at each.
func (g *Collector) hasAmpleRoom(keys []source.Key, extra evict.Room) bool {
	for _, key := range keys {
		extra = extra.Plus(storage.Footprint(key.Size))
	}
	short, err := g.cfg.Store.Shortage(storage.Need{Extra: extra})
	return err == nil && !short.Any()
}
