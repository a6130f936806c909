package cli

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/internal/api"
	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/build"
	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/node/cpu"
)

const (
	// claimPatience is how long a daemon waits for the last user of its data
	// folder to finish stopping.
	claimPatience = 15 * time.Second
)

func newServeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Run this machine's node",
		Long: `Run this machine's node until SIGTERM or Ctrl-C, on which it hands back its
leases and leaves the site. SIGHUP reloads the keys, the seeds, the log level and
the limits on disk and rates, while pulls carry on.

Every flag can also come from a variable (--key-file is KETTLE_KEY_FILE) or from
the TOML file (key-file = "..."). Flags beat variables, which beat the file.`,
		Example: `  kettle serve --data /var/lib/kettle --site paris --listen 10.0.0.5:7400 \
      --join 10.0.0.1:7400,10.0.0.2:7400 --bootstrap-expect 3 --key-file /etc/kettle/fleet.key`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			load := func() (config.Settings, error) { return config.LoadDaemon(cmd.Flags()) }
			stderr := newLogQueue(cmd.ErrOrStderr())
			defer stderr.close()
			if err := runServe(cmd.Context(), load, stderr); err != nil {
				complain(stderr, err) // Main would wait for ever if nobody reads the log.
				return commandStatus(exitCode(err))
			}
			return nil
		},
	}
	config.AddDaemonFlags(cmd.Flags())
	return cmd
}

func runServe(ctx context.Context, load func() (config.Settings, error), stderr *logQueue) error {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)
	settings, err := load()
	if err != nil {
		return err
	}
	d := newDaemon(settings, load, hangups)
	log, err := newLogger(settings, &d.level, stderr)
	if err != nil {
		return err
	}
	d.log = log
	slog.SetDefault(log) // Libraries log there, and must not wait either.
	addresses, err := settings.Daemon(ctx, &d.dns)
	if err != nil {
		return err
	}
	if d.cfg, err = daemonConfig(settings, addresses, log); err != nil {
		return err
	}
	if os.Getenv("GOGC") == "" {
		cpu.KeepHeapSmall()
	}
	if settings.Background {
		if err := cpu.LowerPriority(); err != nil {
			log.Warn("cannot lower the daemon's priority", "error", err)
		}
	}
	stopProfiler, err := startProfiler(settings.Pprof)
	if err != nil {
		return err
	}
	defer stopProfiler()
	defer d.metrics.close()
	defer d.endpoint.close()
	if err := d.endpoint.inheritEndpoint(settings); err != nil {
		return err
	}
	for {
		if err := d.serve(ctx); !errors.Is(err, errMoved) {
			return err
		}
	}
}

// serve runs one node, until ctx ends or the address changes.
func (d *daemon) serve(ctx context.Context) error {
	settings, cfg, log := d.settings, d.cfg, d.log
	socket, err := claim(ctx, settings)
	if err != nil {
		return err
	}
	defer func() { _ = socket.Close() }() // Nothing was written to it.
	listener, err := d.listenEndpoint(settings.Endpoint)
	if err != nil {
		return err
	}
	metrics, err := d.listenMetrics(settings.Metrics)
	if err != nil {
		return err
	}
	_ = settings.Record() // A full disk must not keep a daemon from starting.
	cfg.Fault = d.fault
	n, err := openNode(ctx, cfg)
	if n == nil {
		return err
	}

	log.Info("serving", "version", build.Version(), "site", cfg.Site, "listen", cfg.Listen, "data", cfg.Data)
	defer context.AfterFunc(ctx, func() { notifySystemd("STOPPING=1") })()
	go watchdog(n, watchPeriod, cfg.Data)
	handed := api.NewHanded()
	err = runNode(ctx, controlled{n, handed}, socket,
		d.endpointService(listener, handed, settings, n, cfg), metricsService(metrics, n, settings.EndpointNames), d.follow(n))
	if err != nil {
		return err
	}
	log.Info("stopped")
	return nil
}

// openNode is node.Open, which can take minutes. If ctx has ended and that does not follow soon, it returns neither a node nor an
// error, and the process must exit. A start is as safe to cut off as a crash is.
func openNode(ctx context.Context, cfg node.Config) (*node.Node, error) {
	const patience = 3 * time.Second
	type result struct {
		node *node.Node
		err  error
	}
	opened := make(chan result, 1)
	go func() {
		n, err := node.Open(cfg)
		opened <- result{n, err}
	}()
	for stop, late := ctx.Done(), (<-chan time.Time)(nil); ; {
		select {
		case r := <-opened:
			return r.node, r.err
		case <-stop:
			stop, late = nil, time.After(patience)
		case <-late:
			cfg.Log.Info("stopped before the data folder was open")
			return nil, nil
		}
	}
}

// claim takes the data folder, from an embedded node if need be.
func claim(ctx context.Context, settings config.Settings) (*local.Socket, error) {
	// Mark the machine as part of a site first, so that a command that gives up the data folder does not start another
	// embedded node.
	if err := settings.MarkSite(); err != nil {
		return nil, dataFolderProblem(err)
	}
	ctx, cancel := context.WithTimeout(ctx, claimPatience)
	defer cancel()
	for {
		socket, err := local.Listen(settings.Data)
		if err == nil {
			return socket, nil
		} else if !errors.Is(err, local.ErrBusy) {
			return nil, dataFolderProblem(err)
		}
		refused := errcode.Is(local.Client{Data: settings.Data}.Yield(ctx), errcode.Invalid)
		if refused || sleep(ctx, redial) != nil {
			return nil, errcode.New(errcode.Invalid, "another daemon is using %s; stop it, or give this one its own --data", settings.Data)
		}
	}
}

// notifySystemd sends one sd_notify message, if a service manager listens. A
// manager that misses it says so itself.
func notifySystemd(state string) {
	socket := os.Getenv("NOTIFY_SOCKET")
	if socket == "" {
		return
	}
	if c, err := net.DialUnix("unixgram", nil, &net.UnixAddr{Net: "unixgram", Name: socket}); err == nil {
		_ = c.SetWriteDeadline(time.Now().Add(time.Second))
		_, _ = io.WriteString(c, state)
		_ = c.Close()
	}
}
