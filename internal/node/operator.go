package node

import (
	"cmp"
	"context"
	"log/slog"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/listings"
	"github.com/kettle-swarm/kettle/internal/node/meter"
	"github.com/kettle-swarm/kettle/internal/origin"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/hold"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// Manage is [gc.Collector.Manage]. If that may have removed files, it returns once the site has recorded it.
func (n *Node) Manage(ctx context.Context, r inventory.Request, caller inventory.Caller) (inventory.Report, error) {
	if r.Action == inventory.Pin && caller.Operator {
		n.settleDoubts(ctx, r.Names)
	}
	report, err := n.collector.Manage(ctx, r, caller)
	if (r.Action == inventory.Remove || r.Action == inventory.Collect) && !r.DryRun && report.Done != (inventory.Count{}) {
		n.awaitCheckpoint(ctx)
	}
	if r.Action == inventory.Pin || r.Action == inventory.Unpin || r.Action == inventory.Remove {
		n.noteKept()
	}
	if r.Action == inventory.Pin && caller.Operator {
		ctx, cancel := context.WithTimeout(ctx, listings.PinSearchTime) // What is left over is announced later.
		defer cancel()
		n.listings.AnnouncePins(ctx, report.Releases)
	}
	return report, err
}

// settleDoubts gives the hub a moment to show that some releases are public, since a pin keeps what they are when it is made.
func (n *Node) settleDoubts(ctx context.Context, names []string) {
	_ = n.listings.AwaitSaves() // The pin fails too.
	ctx, cancel := context.WithTimeout(ctx, listings.PinSearchTime)
	defer cancel()
	for _, name := range names {
		if address, err := source.ParseAddress(name); err == nil {
			n.listings.SettleDoubts(ctx, address.OnHub(n.Hub()).Repo)
		}
	}
}

// meaning reads a name in a request as a pull would.
func (n *Node) meaning(name string) (m inventory.Meaning) {
	address, err := source.ParseAddress(name)
	if address = address.OnHub(n.Hub()); err != nil || address.Origin() != source.HubOrigin {
		return m
	}
	m.Names, m.Part = []string{address.Repo + "@" + address.Revision}, address.Path != ""
	for _, b := range n.names.Meant(address.Target) {
		m.Names = append(m.Names, b.Name+"@"+b.Commit())
	}
	return m
}

// Holds returns the folders that the node keeps for its users.
func (n *Node) Holds() *hold.Set { return n.collector.Holds() }

// Root returns the root of a file that is stored and sealed, or zero.
func (n *Node) Root(key source.Key) manifest.Hash {
	record, _ := n.store.Record(key)
	return record.Root
}

// WillCopy is [storage.Store.WillCopy].
func (n *Node) WillCopy(key source.Key) bool {
	return n.store.WillCopy(key, storage.Recipient{})
}

// ReserveDelivery is [gc.Collector.ReserveDelivery].
func (n *Node) ReserveDelivery(ctx context.Context, files, placed, copies []source.Entry) error {
	err := n.collector.ReserveDelivery(ctx, files, placed, copies)
	if err != nil { // The pull ends before it has asked for any file.
		n.meter.Begin(meter.Pull)(meter.ResultOf(err))
	}
	return err
}

// NoteDelivery is [gc.Collector.NoteDelivery].
func (n *Node) NoteDelivery(uid int, folder string, files []source.Entry) {
	n.collector.NoteDelivery(uid, folder, files)
}

// Hub returns the URL of the hub that the node uses.
func (n *Node) Hub() string { return cmp.Or(n.cfg.Hub, origin.DefaultHub) }

// Log returns the node's log.
func (n *Node) Log() *slog.Logger { return n.cfg.Log }

// Usage says how full the store is.
func (n *Node) Usage() (inventory.Usage, error) { return n.collector.Usage() }

// ResolveOrder is Resolve for a prefetch. If the caller has no token it uses the daemon's own, as the machines that
// carry out the prefetch will.
func (n *Node) ResolveOrder(ctx context.Context, target source.Target, token string, waiting func(reason string),
) (listing source.Listing, remembered bool, err error) {
	if token != "" {
		return n.Resolve(ctx, target, token, waiting)
	}
	err = origin.CredentialFor(source.Address{Target: target}).Use(ctx, func(token string) (err error) {
		listing, remembered, err = n.Resolve(ctx, target, token, waiting)
		return err
	})
	return listing, remembered, err
}

// Order is [jobs.Console.Order].
func (n *Node) Order(ctx context.Context, order wire.Order, heard func(home string, t wire.JobStatus)) error {
	order.Hub = n.hubName()
	return n.console.Order(ctx, order, heard)
}

// Survey is [jobs.Console.Survey].
func (n *Node) Survey() (home string, sites map[string]*wire.Summary, err error) {
	return n.console.Survey()
}

// jobHost is the job worker's view of the node.
type jobHost struct{ *Node }

// HubName implements jobs.Host.
func (n jobHost) HubName() string { return n.hubName() }

// Reserve implements jobs.Host.
func (n jobHost) Reserve(files []source.Entry) (release func()) {
	return n.transfer.Reserve(files)
}

// Fetch implements jobs.Host. A prefetch keeps all its files together, so one that cannot fit evicts nothing.
func (n jobHost) Fetch(ctx context.Context, target source.Target, listing source.Listing, entries []source.Entry, token string,
	update func(status.File), sealed func(source.Entry, storage.Record, string) error,
) error {
	room, err := n.collector.Reserve(ctx, storage.Need{Files: source.Keys(entries)})
	if err != nil {
		return err
	}
	defer room.Release()
	return n.Node.Fetch(ctx, target, listing, entries, token, update, sealed)
}

// Has implements jobs.Host.
func (n jobHost) Has(files []source.Entry) bool { return namesHost(n).Has(files) }

// Received implements jobs.Host.
func (n jobHost) Received() status.Bytes { return n.transfer.Received() }
