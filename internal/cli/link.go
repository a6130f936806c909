package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// redial is the pause between attempts to reach a node that is not there. It is
// short because it adds to the wait of every pull across a restart.
const redial = 50 * time.Millisecond

// withNode calls use with this machine's node, and again whenever that node
// goes away. It waits for the daemon on a machine that belongs to a site, and
// elsewhere runs an embedded node if there is no other.
//
// It calls use only once a node accepts connections. Until then the user is told that the node is missing, and a call
// of use would overwrite that message at every attempt.
func withNode(ctx context.Context, settings config.Settings, waiting func(reason string), use func(local.Client) error) error {
	attempt := func() error {
		client := local.Client{Data: settings.Data, Origins: originSettings(settings)}
		// This never blocks, and a timeout must be able to say that the daemon is missing.
		if err := client.Reach(context.WithoutCancel(ctx)); err != nil {
			return err
		}
		if _, inSite := settings.InSite(); !inSite {
			if err := awaitResumed(ctx, client, waiting); err != nil {
				return err
			}
		}
		return use(client)
	}
	for {
		err := attempt()
		if !errors.Is(err, local.ErrUnreachable) {
			return err
		}
		if evidence, ok := settings.InSite(); ok {
			waiting(fmt.Sprintf("no daemon answers in %s; this machine belongs to a site (%s), so `kettle serve` must run", settings.Data, evidence))
		} else if err = embed(ctx, settings, attempt); errors.Is(err, local.ErrBusy) {
			waiting("another kettle process is using " + settings.Data)
		} else if !errors.Is(err, local.ErrUnreachable) {
			return err
		}
		if err := sleep(ctx, redial); err != nil {
			return err
		}
	}
}

// awaitResumed names a command that has the node inside it, for as long as that is suspended.
func awaitResumed(ctx context.Context, client local.Client, waiting func(reason string)) error {
	pid := client.Suspended(ctx)
	if pid == 0 {
		return nil
	}
	waiting(fmt.Sprintf("process %d is using %s, and is suspended; resume it or end it", pid, client.Data))
	_, err := client.Hub(ctx)
	return err
}

// embed runs a node without peers for as long as use takes. Other commands with
// the same hub may call it meanwhile; when it stops, one of them takes its place.
func embed(ctx context.Context, settings config.Settings, use func() error) error {
	if err := settings.CheckHub(); err != nil {
		return err
	}
	socket, err := local.ListenEmbedded(settings.Data)
	if errors.Is(err, local.ErrBusy) {
		return err
	} else if err != nil {
		return dataFolderProblem(err)
	}
	defer func() { _ = socket.Close() }() // the lock ends with the process anyway
	socket.Origins = originSettings(settings)
	n, err := node.Open(node.Config{
		Data: settings.Data, Hub: settings.Hub, Namespaces: settings.Namespaces, Log: slog.New(slog.DiscardHandler),
		Quota: int64(settings.Quota), KeepFree: settings.KeepFree.On(settings.Data), OriginRate: int64(settings.OriginRate),
	})
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	stopped := make(chan error)
	go watchdog(n, watchPeriod, settings.Data)
	go func() { stopped <- runNode(ctx, controlled{Node: n}, socket) }()
	err = use()
	stop()
	if nodeErr := <-stopped; err != nil && nodeErr != nil && !errors.Is(nodeErr, local.ErrYielded) {
		return nodeErr
	}
	return err
}

// originSettings is local.Client.Origins.
func originSettings(settings config.Settings) string {
	return fmt.Sprint(strings.TrimRight(settings.Hub, "/"), slices.Sorted(slices.Values(settings.Namespaces)))
}

func dataFolderProblem(err error) error {
	return fmt.Errorf("cannot use the data folder (--data): %w", vfs.Problem(err))
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
