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

// A pack only saves work. If nobody has it, or it does not come, its files are wanted one by one, and that is where a pull waits or fails.

const (
	// packPatience is how long the packs under way are waited for, while none of them moves.
	packPatience = 4 * time.Second
	// holderPatience is how long a pull waits in all for holders of packs that are away, or have yet to report.
	holderPatience = 12 * time.Second
	// After maxStalls such waits in a row, the pull asks for no more packs.
	maxStalls = 2
)

// packFetcher gets the packs of one pull. It is safe for concurrent use.
type packFetcher struct {
	pull *pull
	// window belongs to the loop.
	window transfer.Span

	mu sync.Mutex // guards the rest
	// moved is when any pack last made progress, and stalls counts the times since that packs were given up.
	moved  time.Time
	stalls int
	// doubted is since when the coordinator has been unsure of a holder, or zero.
	doubted time.Time
}

// fetch tries to bring a pack into the store, and returns what it has received of its files. Later is as in [transfer.Batch].
func (f *packFetcher) fetch(ctx context.Context, table pack.Table, first source.Entry, later uint64) status.Bytes {
	p, key := f.pull, table.Key()
	if !p.node.store.IsSealed(key) && !f.findHolder(ctx, key, !p.listing.Locate(first).HasOrigin()) {
		return status.Bytes{}
	}
	granted := make(chan transfer.Grant, 1)
	r := p.request(first, time.Time{}) // Its files are read back, and not the pack.
	r.Location = source.Location{Entry: source.Entry{Path: fmt.Sprintf("%s and %d more", first.Path, len(table)-1), Key: key}}
	r.Granted = granted
	wants := []*transfer.Want{transfer.NewWant(r)}
	p.node.store.GiveWay(table)
	p.node.transfer.Add(transfer.Batch{Wants: wants, Window: &f.window, Later: later, PullSize: p.size})
	defer p.node.transfer.Drop(wants)
	began, received := time.Now(), int64(0)
	for tick := time.Tick(progressPause); ; {
		select {
		case <-ctx.Done():
			return status.Bytes{}
		case g := <-granted:
			f.noteProgress(g.Problem == nil)
			return withoutTables(g.Progress.Received, table)
		case <-tick:
		}
		files, err := p.node.transfer.Poll(wants)
		if err != nil {
			return status.Bytes{}
		}
		f.noteProgress(files[0].Received.Total() > received)
		if received = files[0].Received.Total(); f.hasStalled(began) {
			return status.Bytes{}
		}
	}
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

// findHolder reports whether a pack can be had from another machine.
func (f *packFetcher) findHolder(ctx context.Context, key source.Key, noOrigin bool) bool {
	n := f.pull.node
	for !f.hasGivenUp() {
		brief, cancel := call.WithPatience(ctx, packPatience)
		found, err := call.Coordinator(brief, n.calls, &wire.FindHolders{Key: key, NoOrigin: noOrigin})
		if cancel(); err != nil {
			f.giveUp()
			return false
		}
		if slices.ContainsFunc(found.Addrs, func(a wire.Addr) bool { return a != n.cfg.Listen }) {
			return true
		} else if !found.Unsure || !f.mayAwaitHolder() || loop.Sleep(ctx, progressPause/2) != nil {
			return false
		}
	}
	return false
}

func (f *packFetcher) noteProgress(moved bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if moved {
		f.moved, f.stalls, f.doubted = time.Now(), 0, time.Time{}
	}
}

// hasStalled reports whether a pack that was wanted at some time should be given up.
func (f *packFetcher) hasStalled(began time.Time) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(began) < packPatience || time.Since(f.moved) < packPatience {
		return false
	}
	f.stalls = max(f.stalls, 1+int(began.Sub(f.moved)/(packPatience/2)))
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
