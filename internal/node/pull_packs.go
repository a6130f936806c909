package node

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/node/transfer"
	"github.com/kettle-swarm/kettle/internal/pack"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// A pack only saves work. If neither a peer nor the hub can supply it, or it does not come, its files are wanted one by one, and that is where a pull waits or fails.

const (
	// packPatience is how long the packs under way are waited for, while none of them moves.
	packPatience = 4 * time.Second
	// originPatience is the same for packs from the origin. One that another machine fetches shows no progress until all its files have come.
	originPatience = 15 * time.Second
	// enlistPause is how often the coordinator is reminded of a pack that waits.
	enlistPause = time.Second
	// holderPatience is how long a pull waits in all for holders of packs that are away, or have yet to report.
	holderPatience = 12 * time.Second
	// After maxStalls such waits in a row, the pull asks for no more packs.
	maxStalls = 2
)

// packFetcher gets the packs of one pull. It is safe for concurrent use.
type packFetcher struct {
	pull *pull
	// tell is the pull's, for any goroutine.
	tell func(status.File)
	// window belongs to the loop.
	window transfer.Span

	mu sync.Mutex // guards the rest
	// moved is when any pack last made progress, and stalls counts the times since that packs were given up.
	moved  time.Time
	stalls int
	// doubted is since when the coordinator has been unsure of a holder, or zero.
	doubted time.Time
}

// fetch tries to bring a pack into the store, and returns what it has received of its files, which are entries. Later is as in
// [transfer.Batch].
func (f *packFetcher) fetch(ctx context.Context, table pack.Table, files []source.Entry, later uint64) status.Bytes {
	p, key, first := f.pull, table.Key(), files[0]
	r := p.request(first, time.Time{}) // Its files are read back, and not the pack.
	name := source.Entry{Path: fmt.Sprintf("%s and %d more", first.Path, len(table)-1), Key: key}
	held, near := true, true
	if !p.node.store.IsSealed(key) {
		held, near = f.findHolder(ctx, key, !r.Location.HasOrigin())
	}
	switch {
	case !near && r.Location.Origin() == source.HubOrigin && f.mayUseOrigin(table) && f.enlist(ctx, table):
		r.Location.Entry, r.Packed = name, make([]source.Location, len(files))
		for i, e := range files {
			r.Packed[i] = p.listing.Locate(e)
			r.Packed[i].Confined = r.Location.Confined
		}
	case held:
		r.Location = source.Location{Entry: name}
	default:
		return status.Bytes{}
	}
	granted := make(chan transfer.Grant, 1)
	r.Granted = granted
	wants := []*transfer.Want{transfer.NewWant(r)}
	p.node.store.GiveWay(table)
	p.node.transfer.Add(transfer.Batch{Wants: wants, Window: &f.window, Later: later, PullSize: p.size})
	defer p.node.transfer.Drop(wants)
	return withoutTables(f.await(ctx, wants, granted, table, first), table)
}

// await waits for the one want of a pack to end or stall.
func (f *packFetcher) await(ctx context.Context, wants []*transfer.Want, granted <-chan transfer.Grant, table pack.Table, first source.Entry) status.Bytes {
	fromOrigin, patience := wants[0].Packed != nil, packPatience
	if fromOrigin {
		patience = originPatience
	}
	var seen status.File
	for began, enlisted, tick := time.Now(), time.Now(), time.Tick(progressPause); ; {
		select {
		case <-ctx.Done():
			return status.Bytes{}
		case g := <-granted:
			f.noteProgress(g.Problem == nil)
			return g.Progress.Received
		case <-tick:
		}
		polled, err := f.pull.node.transfer.Poll(wants)
		if err != nil {
			return status.Bytes{}
		}
		now := polled[0]
		// A lease ends by itself if the origin stalls. Ending it sooner would waste the requests that are under way.
		f.noteProgress(now.Received.Total() > seen.Received.Total() || fromOrigin && f.pull.node.transfer.Fetching(wants[0]))
		if fromOrigin && now.Waiting != seen.Waiting {
			f.tell(status.File{Path: first.Path, Key: first.Key, Waiting: now.Waiting})
		}
		// The site is being patient, perhaps with a silent fetcher. A new coordinator would not know that the files are with it.
		if seen = now; fromOrigin && now.Waiting != "" && time.Since(enlisted) > enlistPause {
			if !f.enlist(ctx, table) {
				return status.Bytes{}
			}
			began, enlisted = time.Now(), time.Now()
		} else if f.hasStalled(began, patience) {
			return status.Bytes{}
		}
	}
}

// mayUseOrigin reports whether a pack may be made from the origin's files. It may not have any that is here already, or that is another's secret.
func (f *packFetcher) mayUseOrigin(table pack.Table) bool {
	p := f.pull
	return !f.hasGivenUp() && !slices.ContainsFunc(table, func(key source.Key) bool {
		return p.node.store.Has(key) || p.node.transfer.PrivateElsewhere(key, p.permit.Source())
	})
}

// enlist reports whether the site may take a pack from the origin.
func (f *packFetcher) enlist(ctx context.Context, table pack.Table) bool {
	ctx, cancel := call.WithPatience(ctx, packPatience)
	defer cancel()
	n, key := f.pull.node, table.Key()
	answer, err := call.Coordinator(ctx, n.calls, &wire.Enlist{Pack: key})
	if err == nil && answer.Unknown {
		answer, err = call.Coordinator(ctx, n.calls, &wire.Enlist{Pack: key, Files: table})
	}
	return err == nil && !answer.Dissolved
}

// withoutTables leaves a pack's tables out of what has been received of it, so that a pull counts the bytes of its files.
func withoutTables(b status.Bytes, table pack.Table) status.Bytes {
	surplus := max(b.Total()-table.Bytes(), 0)
	for _, count := range []*int64{&b.Site, &b.Remote, &b.Origin} {
		less := min(*count, surplus)
		*count, surplus = *count-less, surplus-less
	}
	return b
}

// findHolder reports whether a pack can be had from another machine, and whether that is in this site.
func (f *packFetcher) findHolder(ctx context.Context, key source.Key, noOrigin bool) (held, near bool) {
	n := f.pull.node
	for !f.hasGivenUp() {
		brief, cancel := call.WithPatience(ctx, packPatience)
		found, err := call.Coordinator(brief, n.calls, &wire.FindHolders{Key: key, NoOrigin: noOrigin})
		if cancel(); err != nil {
			f.giveUp()
			return false, false
		}
		if slices.ContainsFunc(found.Addrs, func(a wire.Addr) bool { return a != n.cfg.Listen }) {
			return true, found.Site == ""
		} else if !found.Unsure || !f.mayAwaitHolder() || loop.Sleep(ctx, progressPause/2) != nil {
			return false, false
		}
	}
	return false, false
}

func (f *packFetcher) noteProgress(moved bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if moved {
		f.moved, f.stalls, f.doubted = time.Now(), 0, time.Time{}
	}
}

// hasStalled reports whether a pack that was wanted at some time should be given up.
func (f *packFetcher) hasStalled(began time.Time, patience time.Duration) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(began) < patience || time.Since(f.moved) < patience {
		return false
	}
	f.stalls = max(f.stalls, 1+int(began.Sub(f.moved)/(patience/2)))
	return true
}

func (f *packFetcher) mayAwaitHolder() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.doubted.IsZero() {
		f.doubted = time.Now()
	}
	return time.Since(f.doubted) < holderPatience
}

func (f *packFetcher) giveUp() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.stalls = maxStalls
}

func (f *packFetcher) hasGivenUp() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.stalls >= maxStalls
}
