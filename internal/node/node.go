// Package node is the daemon. It connects the core, which makes the decisions but does no I/O, to the network, the disk
// and the clock.
//
// One goroutine, the loop, owns the core and everything here that is not marked otherwise. Slow work runs on other
// goroutines and posts its result to the loop. The core calls the node through core.Host, whose methods are spread over
// the parts below.
//
// A pull goes through these parts in order. A want is one caller's request for one file, and sealing a file verifies it
// against the origin's digest and makes it read-only.
//
//	listings   turns a name into a listing of files
//	pull       registers a want for each file, on the caller's goroutine
//	transfer   fetches and seals each file, and hands it to the waiting callers
package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"golang.org/x/sync/semaphore"

	"github.com/kettle-swarm/kettle/internal/core"
	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/node/courier"
	"github.com/kettle-swarm/kettle/internal/node/drafts"
	"github.com/kettle-swarm/kettle/internal/node/fetch"
	"github.com/kettle-swarm/kettle/internal/node/files"
	"github.com/kettle-swarm/kettle/internal/node/jobs"
	"github.com/kettle-swarm/kettle/internal/node/keep"
	"github.com/kettle-swarm/kettle/internal/node/listings"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/node/meter"
	"github.com/kettle-swarm/kettle/internal/node/names"
	"github.com/kettle-swarm/kettle/internal/node/orders"
	"github.com/kettle-swarm/kettle/internal/node/ranges"
	"github.com/kettle-swarm/kettle/internal/node/replica"
	"github.com/kettle-swarm/kettle/internal/node/state"
	"github.com/kettle-swarm/kettle/internal/node/transfer"
	"github.com/kettle-swarm/kettle/internal/node/tunnel"
	"github.com/kettle-swarm/kettle/internal/origin"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/convert"
	"github.com/kettle-swarm/kettle/internal/storage/gc"
	"github.com/kettle-swarm/kettle/internal/storage/identity"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/transport"
	"github.com/kettle-swarm/kettle/internal/transport/auth"
	"github.com/kettle-swarm/kettle/internal/transport/descriptors"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Config is a node's settings.
type Config struct {
	Data, Site, Rack string
	Labels           wire.Labels
	// Listen is unset for an embedded node, which opens no port.
	Listen wire.Addr
	// MovedFrom is the node's previous address, if it is restarting because its address has changed.
	MovedFrom wire.Addr
	// Join has the seeds, and Contacts further nodes through which the site may be found.
	Join, Contacts []wire.Addr
	Key            auth.Key
	OldKeys        []auth.Key
	Hub            string
	// HubName is the name under which the node shares the hub's listings. Empty means the host, port and path of Hub.
	HubName string
	// Origins are the servers whose URLs any user may pull.
	Origins source.Origins
	// AccessGrace is as in listings.Config. Nil means the default.
	AccessGrace *time.Duration
	Remotes     map[string][]wire.Addr
	WANRate     int64
	// Quota bounds the store, and KeepFree is the disk space to leave to others. Zero means none.
	Quota, KeepFree int64
	// UploadRate and DownloadRate limit this node, and OriginRate its site, in bytes a second. Zero means none.
	UploadRate, DownloadRate, OriginRate int64
	// HelperCache is how many bytes of memory the node offers for fetching what only others want.
	HelperCache int64
	// Memory is how many bytes of verified pieces the node keeps for streams. With zero, it keeps one piece at a time.
	Memory int64
	// NoLending keeps the node, and its site while it coordinates, from fetching for other sites.
	NoLending bool
	// Namespaces are those in which the fleet may publish, besides any that other nodes list.
	Namespaces []string
	// Publishers are the users who may publish and unpublish, besides the operator.
	Publishers []int
	// Version is the release of Kettle.
	Version string
	// These decide when a member is declared dead; see membership.Config. Zero means the default.
	DeadAfter, GiveUpAfter, SplitWait, RestartGrace time.Duration
	// Spot and BootstrapExpect are as in membership.Config.
	Spot            bool
	BootstrapExpect int
	Log             *slog.Logger
	// Disk is the filesystem of the data folder. Nil means the machine's own.
	Disk vfs.FS
	// Pulse, if set, is called at each turn of the node's loop, which is often under load and seldom when idle. It must
	// not block.
	Pulse func(now time.Time)
	// Rush, if set, is called on the loop when the node begins to read or copy much on its own disk.
	Rush func(now time.Time)
	// Fault, if set, says what is wrong with the daemon around the node. While there is something, the node is not ready, and
	// its status warns. It must not block.
	Fault func() error
}

func (c Config) disk() vfs.FS { return cmp.Or[vfs.FS](c.Disk, vfs.OS{}) }

func (c Config) embedded() bool { return !c.Listen.IsValid() }

// credentials returns nil for an embedded node, which has no peers.
func (c Config) credentials() (*tls.Config, error) {
	if c.embedded() {
		return nil, nil
	}
	return auth.TLS(c.Key, c.OldKeys...)
}

// Node is a running Kettle node. Its exported methods are safe for concurrent use.
type Node struct {
	resolver

	cfg     Config
	machine wire.MachineID
	// reloaded is cfg as of the last call of Reload. It is safe for concurrent use.
	reloaded atomic.Pointer[Config]
	// stopping is when AboutToStop was first called, or nil.
	stopping atomic.Pointer[time.Time]

	loop       *loop.Loop
	core       *core.Node
	transport  *transport.Transport
	originPace *originPace
	meter      *meter.Meter

	store     *storage.Store
	transfer  *transfer.Service
	keeper    *keep.Keeper
	windows   windows
	crowd     crowd
	listings  *listings.Service
	calls     *call.Calls
	courier   *courier.Courier
	tunnels   *tunnel.Tunnels
	ranges    *ranges.Service
	files     *files.Service
	origin    *origin.Client
	catalog   *catalog.Catalog
	collector *gc.Collector
	jobWorker *jobs.Worker
	console   *jobs.Console
	fleet     *fleetEnds
	names     *names.Service
	orders    *orders.Service
	drafts    *drafts.Service
	table     *replica.Service
	tableSite tableSite
	roster    *rosterFile
	// keptChanged wakes watchKeeps.
	keptChanged chan struct{}
	tellingKept sync.Mutex
	// undraining counts the calls of undrain that are under way.
	undraining atomic.Int32

	// These have an element for each file that is being added; see importPlan.each.
	largeImporters, smallImporters chan struct{}

	diskProbe singleflight.Group // It is safe for concurrent use.
}

// host implements core.Host. Each embedded part supplies some of the methods.
type host struct {
	wire.Dialer
	transfer.CoreHost
	listings.Lookups
	*rosterFile
	*receiptFile
}

// jobEndpoints passes the core's messages about prefetch jobs to the worker, which runs jobs on this machine, and to
// the console, which issues them.
type jobEndpoints struct {
	*jobs.Worker
	*jobs.Console
}

// Open locks the data folder and binds the node's address. The caller must then call Run.
func Open(cfg Config) (_ *Node, err error) {
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	meters := meter.New()
	client, err := origin.New(origin.Config{Hub: cfg.Hub, LocalIP: cfg.Listen.Addr(), Origins: cfg.Origins, Answered: meters.Answered})
	if err != nil {
		return nil, err
	}
	credentials, err := cfg.credentials()
	if err != nil {
		return nil, err
	}
	disk := cfg.disk()
	files, err := convert.OpenStore(disk, cfg.Data)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, files.Close())
		}
	}()
	closeSecrets(cfg)
	if err := convert.Run(convert.Folder{Data: cfg.Data, FS: disk, Store: files, Log: cfg.Log}); err != nil {
		return nil, err
	}
	remembered, err := catalog.Open(disk, filepath.Join(cfg.Data, "catalog"))
	if err != nil {
		return nil, err
	}
	remembered.UseHub(client.Hub.Address())

	n := &Node{cfg: cfg, loop: loop.New(), keptChanged: make(chan struct{}, 1), origin: client, catalog: remembered, meter: meters}
	if n.machine, err = identity.Open(disk, cfg.Data, cfg.Log); err != nil {
		return nil, err
	}
	n.roster = &rosterFile{loop: n.loop.Queue, cfg: cfg}
	roster, err := n.roster.read()
	if err != nil {
		return nil, err
	}
	n.store, n.largeImporters, n.smallImporters = files, make(chan struct{}, importsAtOnce()), make(chan struct{}, smallAtOnce())
	n.reloaded.Store(&cfg)
	n.calls = newCalls(n)
	n.originPace = newOriginPace(n)
	if err := n.openListings(files); err != nil {
		return nil, err
	}
	n.jobWorker = jobs.NewWorker(jobs.Config{
		Send:        func(m wire.Message) { n.core.Send(m) },
		Fingerprint: n.fingerprint, Log: cfg.Log,
	}, n.loop.Queue, jobHost{n})
	n.fleet = newFleetEnds(n)
	n.console = jobs.NewConsole(n.loop, func(m wire.Message) { n.core.Send(m) }, cfg.Site, slices.Collect(maps.Keys(cfg.Remotes)))
	fromLinks := loop.NewBounded(n.loop.Queue, maxQueued)
	n.keeper = keep.New(keep.Config{Data: cfg.Data, Store: keptStore{n}, Log: cfg.Log})
	readers := &ranges.Readers{}
	n.transfer = transfer.New(transfer.Config{
		DiskFailed: n.keeper.ScrubSoon, Streamed: readers.Use,
		Loop: n.loop, Inbox: fromLinks, Store: files, Origin: client, Ledger: n.listings.Ledger(),
		Site: cfg.Site, WANRate: cfg.WANRate, Log: cfg.Log,
	})
	n.drafts = drafts.New(n.loop.Context(), draftsHost{n}, n.calls, pullWindow()/2)
	if n.names, err = openNames(n); err != nil {
		return nil, err
	}
	n.orders = openOrders(n)
	n.openCollector(files, readers.Machines)
	n.relistOrdered()
	n.openReading(readers)
	messages := n.openInbox(fromLinks)
	n.transport, err = transport.Listen(transport.Config{
		Self: cfg.Listen, Site: cfg.Site, TLS: credentials, Version: cfg.Version,
		UploadRate: cfg.UploadRate, DownloadRate: cfg.DownloadRate,
		Handler: messages,
	})
	if err != nil {
		return nil, errcode.New(errcode.Invalid, "%v", err)
	}
	n.startCore(roster)
	return n, nil
}

func (n *Node) openListings(files *storage.Store) (err error) {
	cfg := n.cfg
	n.listings, err = listings.Open(listings.Config{
		Data: cfg.Data, Hub: n.Hub(), HubName: n.hubName(), Listen: cfg.Listen, Origins: cfg.Origins, Pace: n.paceOrigin,
		Site: cfg.Site, Sites: func() []string { return slices.Collect(maps.Keys(n.reloaded.Load().Remotes)) },
		AccessGrace: *cmp.Or(cfg.AccessGrace, new(source.DefaultAccessGrace)),
		Origin:      n.origin, Store: files, Catalog: n.catalog, Calls: n.calls, Loop: n.loop, Log: cfg.Log, FS: cfg.disk(),
	}, listingsHost{n})
	n.resolver = n.listings
	return err
}

// openInbox makes the transport's handler, and the parts that bring it messages by other ways.
func (n *Node) openInbox(queue *loop.Bounded) *inbox {
	messages := &inbox{Node: n, queue: queue}
	n.courier = courier.New(n.loop.Context(), courier.Config{
		Self: n.cfg.Listen, Site: n.cfg.Site, Post: n.loop.Post, Deliver: messages.Received,
	})
	n.tunnels = tunnel.New(tunnel.Config{
		Site: n.cfg.Site, Post: n.loop.Post, Carry: n.courier.Send, Received: messages.Received, Closed: messages.Closed,
	})
	return messages
}

func (n *Node) setSession(peer wire.Addr, link wire.Link) {
	if ended := n.tunnels.SetSession(peer, link); ended != nil {
		n.courier.Ended(ended)
	}
}

// startCore builds the core from the parts, and gives it to those that call it.
func (n *Node) startCore(roster membership.Record) {
	cfg, client := n.cfg, n.origin
	receipts := &receiptFile{loop: n.loop.Queue, cfg: cfg}
	fetcher := fetch.New(client)
	fetcher.PackRequests = semaphore.NewWeighted(int64(min(pullWindow(), fetch.DefaultPackRequests)))
	fetcher.Pace, fetcher.PaceAudit = n.transport.AwaitDownload, n.originPace.await
	n.core = core.New(time.Now(), n.coreConfig(roster, receipts), host{
		n.transport, n.transfer.ForCore(), n.listings.ForCore(), n.roster, receipts,
	})
	n.roster.remembered = n.core.Remembered
	n.listings.Connect(n.core, n.names, n.collector)
	n.transfer.Connect(n.core, n.collector, fetcher)
}

// openCollector makes the collector, and tells the other parts what may not be removed.
func (n *Node) openCollector(files *storage.Store, streamers func() []wire.Addr) {
	cfg := n.cfg
	n.collector = gc.New(gc.Config{
		Data: cfg.Data, Quota: cfg.Quota, KeepFree: cfg.KeepFree, Store: files, Catalog: n.catalog, Log: cfg.Log, FS: cfg.disk(),
		Published: keptForFleet{n.keeper, n.names}, Meaning: n.meaning, Closed: n.listings.Closed, Streamers: streamers, Drained: n.names.Drained,
		Unbound: n.listings.Unsettled,
	}, collectorHost{n.transfer.ForCollector(), n.listings, n.calls})
}

// collectorHost implements gc.Host.
type collectorHost struct {
	transfer.CollectorHost
	listings *listings.Service
	calls    *call.Calls
}

// AwaitListings implements gc.Host.
func (h collectorHost) AwaitListings() error { return h.listings.AwaitSaves() }

func (n *Node) coreConfig(roster membership.Record, receipts *receiptFile) core.Config {
	cfg := n.cfg
	loans, _ := state.Loans(cfg.disk(), cfg.Data).Load() // If they are lost, other sites fetch those pieces again.
	return core.Config{
		Site: membership.Config{
			Self: cfg.Listen, Machine: n.machine, Name: cfg.Site, Rack: cfg.Rack, Seeds: cfg.Join, Contacts: cfg.Contacts, Spot: cfg.Spot,
			GiveUpAfter:  cmp.Or(cfg.GiveUpAfter, membership.DefaultGiveUpAfter),
			DeadAfter:    cmp.Or(cfg.DeadAfter, membership.DefaultDeadAfter),
			SplitWait:    cmp.Or(cfg.SplitWait, membership.DefaultSplitWait),
			RestartGrace: cmp.Or(cfg.RestartGrace, membership.DefaultRestartGrace), BootstrapExpect: cfg.BootstrapExpect,
			MaxMembers: descriptors.Members(), Description: n.description(), Session: n.setSession,
			Acquaintances: n.roster.readAcquaintances(roster), KeepAcquaintances: n.roster.keepAcquaintances,
		},
		Remotes: cfg.Remotes, WANRate: cfg.WANRate, OriginRate: cfg.OriginRate, Roster: roster,
		Hub: n.origin.Hub.Address(), HubName: n.hubName(), Correct: n.listings.Correct, Carry: n.courier.Send, Collect: n.courier.Received,
		HelperCache: cfg.HelperCache, NoLending: cfg.NoLending, Founded: n.names.Founded,
		MaxOpenFiles: descriptors.StoredFiles(), OpenStalled: n.transfer.OpenStalled, ReadStalled: n.transfer.ReadStalled,
		PlanEnded: n.logPlanEnding, Compared: n.listings.Compared, Replied: n.calls.Replied,
		KeepPaused: receipts.keepPaused, Paused: state.ReadPaused(cfg.disk(), cfg.Data),
		Operations: n.fleet.heard, Tunnel: n.tunnels.Received,
		JobWorker: jobEndpoints{n.jobWorker, n.console}, Receipts: state.ReadReceipts(cfg.disk(), cfg.Data), Loans: loans,
		Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), // It breaks ties.
	}
}

// machine adapts the core to loop.Machine.
type machine struct {
	*core.Node
	node *Node
}

// Wake implements loop.Machine.
func (m machine) Wake(now time.Time) {
	if pulse := m.node.cfg.Pulse; pulse != nil {
		pulse(now)
	}
	m.Node.Wake(now)
}

// Flush implements loop.Machine.
func (m machine) Flush() time.Time {
	due := m.Node.Flush()
	m.node.roster.tell(m.node.names, m.Node)
	m.node.tellCalls(m.Node)
	m.node.tellTable(m.Node)
	m.node.tellOrders(m.Node)
	if m.TakeKeepersChanged() {
		m.node.names.KeepersChanged()
	}
	return due
}

// Run runs the node until ctx ends, then leaves the site and closes everything.
func (n *Node) Run(ctx context.Context) error {
	watcher := watcher{log: n.cfg.Log, quiet: n.cfg.embedded()}
	n.loop.Work(func() { n.collector.Patrol(n.loop.Context()) })
	n.loop.Work(func() { n.collector.Holds().Expire(n.loop.Context()) })
	n.loop.Work(func() { n.table.Run(n.loop.Context()) })
	n.courier.Start(n.transport)
	n.loop.Work(func() { n.tunnels.Run(n.loop.Context()) })
	n.core.SetKeeps(n.keptDigest())
	n.core.SetDrained(n.names.Drained())
	n.loop.Work(func() { n.watchKeeps(n.loop.Context()) })
	n.loop.Work(func() { n.openBound(n.loop.Context()) })
	n.loop.Work(func() { n.names.Run(n.loop.Context()) })
	n.loop.Work(n.drafts.Run)
	if !n.cfg.embedded() {
		n.loop.Work(func() { n.orders.Run(n.loop.Context()) })
		n.loop.Work(func() { n.keeper.Scrub(n.loop.Context(), n.collector) })
	}
	n.loop.Work(func() { n.listings.RepeatPins(n.loop.Context()) })
	n.loop.Work(func() { n.listings.SettlePins(n.loop.Context()) })
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	defer context.AfterFunc(ctx, func() {
		n.AboutToStop()
		stop()
	})()
	n.loop.Run(running, machine{n.core, n}, func(now time.Time) {
		watcher.observe(now, n.core)
		n.transfer.Observe(now)
	})
	n.transfer.AbortLeases() // The site is about to lease those pieces again.
	if !n.cfg.embedded() {
		n.leave()
	}
	n.loop.Stop()
	n.transport.Close()
	n.calls.Wait()
	n.courier.Wait()
	n.ranges.Wait()
	n.files.Window.Wait()
	n.loop.Wait()
	n.origin.Close()
	return n.store.Close()
}

// Watch is [loop.Loop.Watch].
func (n *Node) Watch(period time.Duration, patience int, alive func()) (stuck bool) {
	return n.loop.Watch(period, patience, alive)
}
