package cli

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/api"
	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/build"
	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/node/cpu"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/transport"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// daemonConfig reads the keys, and turns checked settings into a node's configuration.
func daemonConfig(s config.Settings, addresses config.Addresses, log *slog.Logger) (node.Config, error) {
	key, oldKeys, err := s.Keys()
	if err != nil {
		return node.Config{}, err
	}
	origins, err := s.AllowedOrigins()
	if err != nil {
		return node.Config{}, err
	}
	publishers, err := s.PublisherIDs()
	if err != nil {
		return node.Config{}, err
	}
	for _, err := range addresses.Unresolved {
		log.Warn("leaving out a seed until its name resolves", "error", err)
	}
	governor := cpu.NewGovernor(s.Background)
	return node.Config{
		Data: s.Data, Site: s.Site, Rack: s.RackAt(addresses.Listen.Addr()), Labels: s.Labels, Hub: s.Hub, HubName: s.HubName, Origins: origins,
		Listen: addresses.Listen, Join: addresses.Join, Contacts: addresses.Contacts,
		Remotes: addresses.Remotes, WANRate: int64(s.WANRate),
		Key: key, OldKeys: oldKeys, HelperCache: int64(s.HelperCache), Memory: int64(s.Memory), NoLending: s.NoLending,
		Namespaces: s.Namespaces, Publishers: publishers,
		DeadAfter: s.DeadAfter, SplitWait: time.Duration(s.SplitWait), RestartGrace: s.RestartGrace,
		GiveUpAfter: time.Duration(s.GiveUpAfter), Spot: s.Spot, AccessGrace: &s.AccessGrace,
		Quota: int64(s.Quota), KeepFree: s.KeepFree.On(s.Data), UploadRate: int64(s.UploadRate), OriginRate: int64(s.OriginRate),
		DownloadRate:    int64(s.DownloadRate),
		BootstrapExpect: s.BootstrapExpect, Version: build.Version(), Log: log, Pulse: governor.Adjust, Rush: governor.Rush,
	}, nil
}

// service is something that calls a node until ctx ends.
type service func(ctx context.Context) error

// runNode runs a node, its socket and other services until ctx ends or one fails.
func runNode(ctx context.Context, n controlled, socket *local.Socket, services ...service) error {
	group, ctx := errgroup.WithContext(ctx)
	// The services stop before the node. Their callers then see a node that went away and reconnect, instead of getting
	// errors from one that is stopping.
	nodeCtx, stopNode := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, n.AboutToStop)()
	group.Go(func() error { return n.Run(nodeCtx) })
	group.Go(func() error {
		defer stopNode()
		callers, ctx := errgroup.WithContext(ctx)
		for _, serve := range services {
			callers.Go(func() error { return serve(ctx) })
		}
		callers.Go(func() error { return socket.Serve(ctx, n) })
		return callers.Wait()
	})
	return group.Wait()
}

// controlled is a node as the control socket sees it.
type controlled struct {
	*node.Node
	endpoint *api.Handed // nil in an embedded node
}

// The socket's server finds these interfaces by type assertion, so without these lines a missing method would still
// compile.
var (
	_ local.Manager    = controlled{}
	_ local.Returner   = controlled{}
	_ local.Resumer    = controlled{}
	_ local.Dispatcher = controlled{}
	_ local.Bundler    = controlled{}
	_ local.Holder     = controlled{}
	_ local.Comparer   = controlled{}
	_ local.Recorder   = controlled{}
	_ local.Orderer    = controlled{}
	_ local.Logger     = controlled{}
	_ local.Namer      = controlled{}
	_ local.FleetAsker = controlled{}
	_ local.HubUser    = controlled{}
	_ local.Streamer   = controlled{}
	_ local.Linker     = controlled{}
)

func (controlled) Congestion() string { return transport.Congestion() }

func (n controlled) ServeEndpoint(ctx context.Context, conn net.Conn) error {
	return n.endpoint.Hand(ctx, conn)
}

func (n controlled) Fetch(ctx context.Context, target source.Target, l source.Listing, want []source.Entry, token string,
	update func(status.File), sealed func(local.Sealed, string) error,
) error {
	return n.FetchBundled(ctx, target, l, want, token, update, sealed, nil)
}

func (n controlled) FetchBundled(ctx context.Context, target source.Target, l source.Listing, want []source.Entry, token string,
	update func(status.File), sealed func(local.Sealed, string) error, bundled func([]int, []storage.Record, [][]byte) error,
) error {
	var take func(node.Bundle) error
	if bundled != nil {
		take = func(b node.Bundle) error { return bundled(b.Indexes, b.Records, b.Contents) }
	}
	if slices.ContainsFunc(want, func(e source.Entry) bool { return n.Holds().Has(e.Key) }) {
		n.Holds().List() // That removes the hold of a job that has just ended, whose links would make this pull copy.
	}
	return n.DeliverBundled(ctx, target, l, want, token, update, func(e source.Entry, r storage.Record, path string) error {
		return sealed(local.Sealed{Entry: e, ID: r.ID, Root: r.Root, Version: r.Version}, path)
	}, take)
}

func (n controlled) Add(ctx context.Context, files []local.Addition, folder bool, by inventory.Caller) (manifest.Hash, error) {
	return n.Node.Add(ctx, additions(files), folder, by)
}

func (n controlled) Publish(ctx context.Context, target source.Target, part source.Part, shards source.Shards, files []local.Addition, folder bool,
	waiting func(reason string), confirm func() error,
) (local.Publication, error) {
	return n.Node.Publish(ctx, target, part, shards, additions(files), folder, waiting, confirm)
}

func additions(files []local.Addition) []node.Addition {
	additions := make([]node.Addition, len(files))
	for i, f := range files {
		additions[i] = node.Addition{
			Path: f.Path, File: f.File, Open: f.Open, Size: f.Size, Device: f.Device, URL: f.URL, Private: f.Private, Repo: f.Repo, Token: f.Token,
			Untouched: f.Untouched,
		}
	}
	return additions
}
