package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/names"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// keepsPause is the longest that the site goes without hearing of a change that nothing has noted.
const keepsPause = 30 * time.Second

// keptHere returns the releases that only this machine answers for, unlike the published ones. Nobody can know that another copy
// of those will last.
func (n *Node) keptHere() ([]inventory.Release, error) {
	pins, pinErr := n.collector.Pins()
	added, addErr := n.collector.Additions()
	ordered, orderErr := n.orders.AnswersFor()
	return slices.Concat(pins, added, ordered), cmp.Or(pinErr, addErr, orderErr)
}

// Drain is [names.Service.Drain], and then fails if the node keeps anything else, since only the operator can say that this may go.
// The keepers of the same files do not stand in for it: their copies end with the tag. Those under the same order do.
func (n *Node) Drain(ctx context.Context, undo bool, waiting func(reason string)) (names.Outcome, error) {
	if undo && n.names.Drained() && !n.cfg.embedded() {
		return n.undrain(ctx, waiting)
	}
	outcome, err := n.names.Drain(ctx, undo, waiting)
	if err != nil || undo {
		return outcome, err
	}
	if err := n.collector.Await(ctx); err != nil { // for a record that is being written
		return outcome, err
	}
	if err := n.orders.SeekRelief(ctx, waiting); err != nil {
		return outcome, err
	}
	n.tellKept()
	kept, err := n.keptHere()
	if err != nil {
		return outcome, err
	}
	if len(kept) == 0 { // No wait would end a refusal, so that comes first.
		if err := n.names.AwaitKeepers(ctx, &outcome, waiting); err != nil {
			return outcome, err
		}
		return outcome, n.announceDrain(ctx, waiting)
	}
	var left []string
	for _, r := range new(inventory.Snapshot).Summarise(kept) {
		left = append(left, fmt.Sprintf("%s (%.12s)", r.Name, r.Version))
	}
	const maxNamed = 20
	left = slices.Compact(slices.Sorted(slices.Values(left)))
	if more := len(left) - maxNamed; more > 0 {
		left = append(left[:maxNamed], fmt.Sprintf("%d more, which `kettle ls` marks", more))
	}
	return outcome, errcode.New(errcode.Invalid, "this machine may have the only copy of what is pinned, added or ordered by identifier on it: %s; "+
		"pull and pin on another machine what you still need, `kettle unpin` or `kettle rm` it here, and drain again; "+
		"an order must also be met by a lasting machine of this site that is not drained, or else be ended with `kettle unkeep`",
		english.WordSeries(left, "and"))
}

// relistOrdered gives the catalog those listings of ordered identifiers that it has lost. The files cannot be pulled without them.
func (n *Node) relistOrdered() {
	for id, listing := range n.orders.Listings() {
		if _, known := n.catalog.Search(source.Target{ID: id}, func(catalog.Item) bool { return true }); known {
			continue
		}
		if err := n.catalog.Save(source.Target{}, listing, nil); err != nil {
			n.cfg.Log.Warn("cannot save the list of an ordered release's files", "error", err)
		}
	}
}

// keptDigest returns the value for [wire.Report.Keeps]. If the records cannot be read, it is like no other machine's.
func (n *Node) keptDigest() (digest uint64) {
	kept, unread := n.keptHere()
	published, err := n.names.Kept()
	if errors.Join(unread, err) != nil {
		return rand.Uint64()
	}
	// A copy for a publish that is under way would not outlast a restart.
	published = slices.DeleteFunc(published, func(r inventory.Release) bool { return !r.Promised })
	for _, release := range slices.Concat(kept, published) {
		title := fnv.New64a()
		_, _ = fmt.Fprintf(title, "%q %q", release.Name, release.Version)
		digest += title.Sum64()
		for key := range release.Paths {
			digest += uint64(wire.FingerprintOf(key))
		}
	}
	return digest
}

// noteKept has the site told at once that what the node keeps has changed. It is safe for concurrent use.
func (n *Node) noteKept() {
	select {
	case n.keptChanged <- struct{}{}:
	default:
	}
}

// watchKeeps tells the core what the node keeps, until ctx ends.
func (n *Node) watchKeeps(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.keptChanged:
		case <-time.After(keepsPause):
			n.relistOrdered()
		}
		n.tellKept()
	}
}

// tellKept tells the core what the node keeps. It is safe for concurrent use, and the latest digest is told last.
func (n *Node) tellKept() {
	n.tellingKept.Lock()
	defer n.tellingKept.Unlock()
	digest, drained := n.keptDigest(), n.undraining.Load() == 0 && n.names.Drained()
	n.loop.Post(func() {
		n.core.SetKeeps(digest)
		n.core.SetDrained(drained)
	})
}

// KeptChanged implements names.Host.
func (n namesHost) KeptChanged() { n.noteKept() }
