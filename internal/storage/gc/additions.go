package gc

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/dustin/go-humanize"

	"github.com/kettle-swarm/kettle/internal/core/evict"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/kept"
)

// An addition is kept until `kettle rm`, and any user may make one. So that they cannot take the machine from its operator,
// the additions of all other users together may fill at most half of the store.

// listRoom is the room that an addition's own records take, besides what each of its files adds to them.
var listRoom = evict.Room{Disk: 24 << 10, Inodes: 4}

// imports has the additions and publishes that are under way, and whether each counts towards the users' half.
type imports struct {
	mu     sync.Mutex
	byUser map[*storage.Need]bool
}

// ReserveImports is ReserveSaying for an addition or a publish. ByUser counts it towards the users' half. The caller must
// call release, once the files have been kept or given up.
func (g *Collector) ReserveImports(ctx context.Context, need storage.Need, byUser bool, waiting func(reason string),
) (_ *storage.Reservation, release func(), _ error) {
	need.Extra = listRoom
	leave := func() {
		g.imports.mu.Lock()
		defer g.imports.mu.Unlock()
		delete(g.imports.byUser, &need)
	}
	if err := g.enter(&need, byUser); err != nil {
		return nil, nil, err
	}
	r, err := g.ReserveSaying(ctx, need, waiting)
	if err != nil {
		leave()
		return nil, nil, err
	}
	return r, func() { r.Release(); leave() }, nil
}

// ImportsLike reports whether an import under way has the size of one of some others.
func (g *Collector) ImportsLike(others []storage.Import) bool {
	sizes := map[int64]bool{}
	for _, in := range others {
		sizes[in.Size] = true
	}
	g.imports.mu.Lock()
	defer g.imports.mu.Unlock()
	for need := range g.imports.byUser {
		if slices.ContainsFunc(need.Imports, func(in storage.Import) bool { return sizes[in.Size] }) {
			return true
		}
	}
	return false
}

// enter counts a need as under way, unless it would take the users past their half.
func (g *Collector) enter(need *storage.Need, byUser bool) error {
	g.imports.mu.Lock()
	defer g.imports.mu.Unlock()
	if !byUser {
		g.imports.byUser[need] = false
		return nil
	}
	entries, err := g.kept.Entries()
	if err != nil {
		return err
	}
	before := roomOfUsers(entries, g.imports.byUser)
	g.imports.byUser[need] = true
	after := roomOfUsers(entries, g.imports.byUser)
	if after.Quota == before.Quota && !slices.ContainsFunc(need.Imports, func(in storage.Import) bool { return !in.Stored }) {
		return nil // It may only repair an addition. If it is a new one, checkAlias judges it.
	}
	if err = g.checkShare(before, after); err != nil {
		delete(g.imports.byUser, need)
	}
	return err
}

// checkAlias is checkShare for a user's new addition whose content the users have added already.
func (g *Collector) checkAlias(e kept.Entry) error {
	entries, err := g.kept.Entries()
	if err != nil || !e.ByUser || slices.ContainsFunc(entries, e.Replaces) {
		return err
	}
	before, after := roomOfUsers(entries, nil), roomOfUsers(append(slices.Clip(entries), e), nil)
	if after.Quota > before.Quota {
		return nil
	}
	return g.checkShare(before, after)
}

// checkShare fails if an addition takes the users' room past their half.
func (g *Collector) checkShare(before, after evict.Room) error {
	all, err := g.cfg.Store.Capacity()
	half := evict.Room{Quota: all.Quota / 2, Disk: max(all.Disk, 0) / 2, Inodes: all.Inodes / 2}
	over := after.Minus(half)
	if err != nil || !over.Any() {
		return err
	}
	size := func(bytes int64) string { return humanize.IBytes(uint64(bytes)) }
	limit, used, wanted := size(half.Disk), size(before.Disk), size(after.Disk)
	if over.Quota > 0 {
		limit, used, wanted = size(half.Quota), size(before.Quota), size(after.Quota)
	} else if over.Disk <= 0 {
		limit, used, wanted = fmt.Sprint(half.Inodes, " inodes"), fmt.Sprint(before.Inodes), fmt.Sprint(after.Inodes)
	}
	return errcode.New(errcode.NoSpace, "the additions of users other than the operator may fill half of the store, which is %s; "+
		"they take %s, and would take %s with this one; `kettle rm` an earlier one, or ask the operator to add this", limit, used, wanted)
}

// roomOfUsers returns the room of users' additions, made or under way. Content that several have counts once, but each
// has its own list of it.
func roomOfUsers(entries []kept.Entry, underWay map[*storage.Need]bool) (room evict.Room) {
	counted := map[source.Key]bool{}
	count := func(keys []source.Key) {
		room = room.Plus(listRoom)
		for _, key := range keys {
			if counted[key] {
				room.Disk += storage.Footprint(0).Disk
			} else {
				room = room.Plus(storage.Footprint(key.Size))
			}
			counted[key] = true
		}
	}
	for _, e := range entries {
		if e.ByUser {
			count(e.Files)
		}
	}
	for need, byUser := range underWay {
		if !byUser {
			continue
		}
		count(need.Files)
		for _, in := range need.Imports {
			if !in.Stored {
				room = room.Plus(storage.Footprint(in.Size))
			}
		}
	}
	return room
}

// KeepAddition keeps some files that have just been imported, until `kettle rm` of the identifier that their user is given.
// Unless it is nil, offer is called first to put their listing in the catalog. Without it they are private.
func (g *Collector) KeepAddition(ctx context.Context, l source.Listing, given manifest.Hash, by inventory.Caller, offer func() error) error {
	// The title is to be that of the catalog's listing, which is in order.
	l.Files = manifest.InOrder(l.Files, func(a, b source.Entry) int { return manifest.ComparePaths(a.Path, b.Path) })
	id, err := l.ReleaseID()
	if err != nil {
		return errcode.New(errcode.Invalid, "%v", err)
	}
	e := kept.Entry{
		Reason: inventory.Added, UID: by.UID, ByUser: !by.Operator, Release: inventory.NewRelease(l, nil, id), Files: source.Keys(l.Files),
	}
	if e.Release.MayBeFile() {
		e.ID = given
	}
	return g.onDuty(ctx, func() error { // No `kettle rm` may forget the listing between the two steps.
		if err := cmp.Or(g.MayKeep(), g.checkAlias(e)); err != nil {
			return err
		}
		return g.saveOnDuty(ctx, e.Files, func() error {
			if offer != nil {
				if err := offer(); err != nil {
					return err
				}
			}
			listings := g.listingsOf(g.cfg.Catalog.Holding(id), e.Release)[0]
			if e.Listings = listings.copies; offer != nil && len(e.Listings) == 0 {
				return errcode.New(errcode.Disk, "cannot read the list of files again; check the health of the disk that holds %s", g.cfg.Data)
			}
			e.Release.Private = !listings.public
			return g.kept.Put(e)
		})
	})
}

// saveOnDuty is WithRoomFor for a caller that is on duty, and saves the records that keep some files.
func (g *Collector) saveOnDuty(ctx context.Context, files []source.Key, save func() error) error {
	const perFile = 2 << 10
	stored := slices.DeleteFunc(slices.Clone(files), func(key source.Key) bool { return !g.cfg.Store.Has(key) })
	need := storage.Need{Files: stored, Extra: listRoom.Plus(evict.Room{Disk: int64(len(files)) * perFile})}
	var refusal error
	return retryWithRoom(func() error {
		refusal = save()
		return refusal
	}, func() error {
		_, err := g.makeRoom(ctx, func() (storage.Need, []source.Key, error) { return need, nil, nil }, refusal)
		return err
	})
}

// Damages returns a warning if some added files are not whole, and one if some pinned ones are not. It does no I/O, but looks at
// each of them.
func (g *Collector) Damages() (warnings []string) {
	damaged := func(key source.Key) bool { return key.Size > 0 && !g.cfg.Store.IsSealed(key) }
	anyOf := func(reason inventory.Reason) bool {
		return slices.ContainsFunc(g.kept.Known(), func(e kept.Entry) bool {
			return e.Reason == reason && !e.Lost() && slices.ContainsFunc(e.Files, damaged)
		})
	}
	if anyOf(inventory.Added) {
		warnings = append(warnings, "a file that was added here is no longer whole; `kettle verify` names it, and adding it again repairs it")
	}
	if anyOf(inventory.Pinned) {
		warnings = append(warnings, "a file that is pinned here is not whole; `kettle verify` names it, and `kettle pull --force-download` repairs it")
	}
	return warnings
}

// Additions returns the releases that were added on this machine. It does not wait for other work.
func (g *Collector) Additions() ([]inventory.Release, error) { return g.keptFor(inventory.Added) }
