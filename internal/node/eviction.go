package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/loop"

	"github.com/kettle-swarm/kettle/internal/evict"
	"github.com/kettle-swarm/kettle/internal/inventory"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/problem"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/store"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// survey describes every stored file. Traded are those that only the swarm is using.
func (j *janitor) survey() (files []evict.File, traded map[source.Key]bool, err error) {
	pins, err := j.pins.read()
	if err != nil {
		return nil, nil, err
	}
	pinned, frees := inventory.Keys(pins), j.shelf.store.Frees()
	for _, r := range j.shelf.store.Inventory() {
		files = append(files, evict.File{Key: r.Key, Used: r.Used, Frees: frees[r.Key], Pinned: pinned[r.Key]})
	}
	inUse, bySwarm := make([]bool, len(files)), map[source.Key]bool{}
	err = j.shelf.loop.Call(func() {
		for i := range files {
			wanted, traded := j.shelf.wishes.use(files[i].Key)
			inUse[i], bySwarm[files[i].Key] = wanted || traded, !wanted
		}
	})
	if err != nil {
		return nil, nil, err
	}
	for i := range files {
		files[i].InUse = inUse[i]
	}
	return files, bySwarm, nil
}

var errNoCoordinator = problem.New(problem.Unavailable, "no coordinator says which files are the site's last copies; try again")

// choose is evict.Choose, asking the coordinator about as few files as it can.
// With errNoCoordinator it still returns a choice, made by age alone.
func (j *janitor) choose(ctx context.Context, files []evict.File, need evict.Room) (_ []evict.File, err error) {
	order := evict.Order(files, need)
	for asked := 0; asked < len(order) && err == nil; {
		batch := order[asked:min(asked+wire.MaxSurplus, len(order))]
		err = j.markKept(ctx, batch)
		asked += len(batch)
		chosen, lacking := evict.Choose(order[:asked], need)
		if !lacking.Any() && !slices.ContainsFunc(chosen, func(f evict.File) bool { return f.Kept }) {
			return chosen, err
		}
	}
	chosen, _ := evict.Choose(order, need)
	return chosen, err
}

func (j *janitor) markKept(ctx context.Context, files []evict.File) error {
	j.asked++
	surplus, l := &wire.Surplus{ID: j.asked}, j.shelf.loop
	for _, f := range files {
		surplus.Keys = append(surplus.Keys, f.Key)
	}
	for range keepTries {
		l.Post(func() { l.member.Relay(surplus) })
		for timeout := time.After(keepPause); timeout != nil; {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-timeout:
				timeout = nil
			case keep := <-j.keeps:
				if keep.ID != surplus.ID {
					continue
				}
				for i, f := range files {
					files[i].Kept = slices.Contains(keep.Keys, f.Key)
				}
				return nil
			}
		}
	}
	return errNoCoordinator
}

// kept takes the coordinator's answer, on the loop. If there is no room, that is
// for late answers, which the next question clears away.
func (j *janitor) kept(keep *wire.Keep) { offer(j.keeps, keep) }

func (j *janitor) evict(ctx context.Context, files []evict.File, need evict.Room) error {
	before, _ := j.shelf.store.Free()
	var freed int64
	for _, f := range files {
		removed, err := j.remove(ctx, f.Key)
		if err != nil {
			return err
		}
		if removed {
			freed += f.Frees
			j.log.Info("evicted a file", "key", f.Key, "used", f.Used, "freed", f.Frees, "last_copy", f.Kept)
			if j.evicted.Add(f.Key.Size); f.Kept {
				j.evictedKept.Add(f.Key.Size)
			}
		}
	}
	if need.Disk > 0 {
		j.awaitFree(ctx, before+min(freed, need.Disk))
	}
	return nil
}

// awaitFree waits a little for the disk to show so much free. XFS frees blocks in
// the background, and going on at once would find it as short as before.
func (j *janitor) awaitFree(ctx context.Context, bytes int64) {
	for deadline := time.Now().Add(freeingTime); ctx.Err() == nil && time.Now().Before(deadline); time.Sleep(freeingTime / 200) {
		if free, err := j.shelf.store.Free(); err != nil || free >= bytes {
			return
		}
	}
}

// closeAbandoned closes the unfinished files that nobody is using. They keep
// their pieces, and give back the space that was set aside for the rest.
func (j *janitor) closeAbandoned(ctx context.Context) error {
	s := j.shelf
	var closing []chan struct{}
	err := s.loop.Call(func() {
		for key, sl := range s.slots {
			if wanted, traded := s.loop.member.Use(key); wanted || traded || !sl.loaded || sl.file.Held().All() {
				continue
			}
			state := wire.Unproven
			if sl.file.Held().None() { // Closing deletes it.
				state = wire.Gone
			}
			s.loop.member.Release(key)
			s.loop.member.Stored(key, state, manifest.Hash{})
			closed := make(chan struct{})
			closing = append(closing, closed)
			s.inTurn(key, func() { close(closed) })
		}
	})
	if err != nil {
		return err
	}
	for _, closed := range closing {
		select {
		case <-closed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// remove deletes a file unless it is in use by now. The site hears first, and a
// pull that comes a moment later takes its turn after the removal.
func (j *janitor) remove(ctx context.Context, key source.Key) (removed bool, err error) {
	s, done := j.shelf, make(chan error, 1)
	s.loop.Post(func() {
		if wanted, traded := s.wishes.use(key); wanted || traded || !s.loop.member.Release(key) {
			done <- store.ErrOpen
			return
		}
		s.loop.member.Stored(key, wire.Gone, manifest.Hash{})
		s.inTurn(key, func() {
			err := s.store.Remove(key)
			if done <- err; err != nil {
				s.loop.Post(func() { s.loop.member.Stored(key, wire.Unproven, manifest.Hash{}) })
			}
		})
	})
	select {
	case err = <-done:
	case <-ctx.Done():
		err = ctx.Err()
	case <-s.loop.Context().Done():
		err = loop.ErrStopped
	}
	if errors.Is(err, store.ErrOpen) {
		return false, nil
	}
	return err == nil, err
}
