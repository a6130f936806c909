package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/node"
)

const (
	// A daemon resolves its addresses again after resolvePause. While it has lost its address or its site, it does so
	// after troublePause.
	resolvePause = 30 * time.Second
	troublePause = 2 * time.Second
)

// errMoved ends a node whose address has changed. Peers know a node by its address, so a new node takes its place.
var errMoved = errors.New("the node has a new address")

// daemon is what outlasts a change of address: the settings in force, and the means to read them again. The main
// goroutine owns it, and lends it to the service follow while a node runs.
type daemon struct {
	load    func() (config.Settings, error)
	hangups <-chan os.Signal
	level   slog.LevelVar
	log     *slog.Logger
	dns     config.LastKnown

	endpoint, metrics port
	// endpointFault is why the endpoint cannot be bound, or nil.
	endpointFault atomic.Pointer[error]

	settings config.Settings
	cfg      node.Config
	// trouble is the last failure to resolve that was logged.
	trouble string
}

func newDaemon(settings config.Settings, load func() (config.Settings, error), hangups <-chan os.Signal) *daemon {
	return &daemon{load: load, hangups: hangups, dns: config.LastKnown{Resolver: net.DefaultResolver}, settings: settings}
}

// follow returns the service that keeps a node's settings current. It reloads them on SIGHUP, and resolves the addresses
// in them again from time to time. It ends with errMoved if the node's own address has changed.
func (d *daemon) follow(n *node.Node) service {
	return func(ctx context.Context) error {
		listen := d.cfg.Listen
		resolved := time.Now()
		ticker := time.NewTicker(troublePause)
		defer ticker.Stop()
		for {
			var changed bool
			select {
			case <-ctx.Done():
				return nil
			case <-d.hangups:
				changed = d.reload(ctx)
			case <-ticker.C:
				if time.Since(resolved) > resolvePause || !config.IsLocal(listen.Addr()) || n.Isolated(ctx) {
					changed = d.resolve(ctx)
					resolved = time.Now()
				}
			}
			if d.cfg.Listen != listen {
				d.log.Warn("the address has changed; joining the site again", "old", listen, "new", d.cfg.Listen)
				d.cfg.MovedFrom = listen
				return errMoved
			}
			if changed {
				if err := n.Reload(d.cfg); err != nil && ctx.Err() == nil {
					return err
				}
			}
		}
	}
}

// reload reads the settings and the keys again, and reports whether they were taken. One mistake rejects them all.
func (d *daemon) reload(ctx context.Context) bool {
	ignored, err := d.take(ctx)
	if err != nil {
		d.log.Error("cannot reload the settings; keeping the old ones", "error", err)
		return false
	}
	_ = d.settings.Record() // Only `kettle doctor` would miss it.
	d.log.Info("reloaded the settings", "keys", 1+len(d.cfg.OldKeys))
	if len(ignored) > 0 {
		d.log.Warn("some changed settings take effect only after a restart", "settings", ignored)
	}
	return true
}

func (d *daemon) take(ctx context.Context) (ignored []string, err error) {
	fresh, err := d.load()
	if err != nil {
		return nil, err
	}
	// What takes effect only at the next start must not keep the daemon down then.
	if _, err := fresh.DaemonAt(ctx, &d.dns, d.cfg.Listen.Addr()); err != nil {
		return nil, err
	}
	settings, ignored := d.settings.Reloaded(fresh)
	level, err := settings.Level()
	if err != nil {
		return nil, err
	}
	addresses, err := d.addresses(ctx, settings)
	if err != nil {
		return nil, err
	}
	cfg, err := daemonConfig(settings, addresses, d.log)
	if err != nil {
		return nil, err
	}
	d.settings = settings
	d.cfg = cfg
	d.level.Set(level)
	return ignored, nil
}

// addresses works out the addresses in some settings. It refuses a new one for this node that cannot be listened on, since
// the running node would be ended for it.
func (d *daemon) addresses(ctx context.Context, settings config.Settings) (config.Addresses, error) {
	a, err := settings.Resolve(ctx, &d.dns, d.cfg.Listen.Addr())
	if err != nil || a.Listen == d.cfg.Listen {
		return a, err
	}
	return a, tryListening(a.Listen)
}

func tryListening(address netip.AddrPort) error {
	listener, err := net.Listen("tcp", address.String())
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	return listener.Close()
}

// resolve works out the addresses again, and reports whether any has changed.
func (d *daemon) resolve(ctx context.Context) bool {
	a, err := d.addresses(ctx, d.settings)
	if err != nil {
		if err.Error() != d.trouble && ctx.Err() == nil {
			d.log.Warn("cannot resolve the addresses; keeping the old ones", "error", err)
		}
		d.trouble = err.Error()
		return false
	}
	d.trouble = ""
	same := slices.Equal(a.Join, d.cfg.Join) && maps.EqualFunc(a.Remotes, d.cfg.Remotes, slices.Equal)
	if !same {
		d.log.Info("the seeds have new addresses", "join", fmt.Sprint(a.Join), "remote", fmt.Sprint(a.Remotes))
	}
	d.cfg.Listen = a.Listen
	same = same && slices.Equal(a.Contacts, d.cfg.Contacts) // They change too often to log.
	d.cfg.Join, d.cfg.Contacts = a.Join, a.Contacts
	d.cfg.Remotes = a.Remotes
	return !same
}
