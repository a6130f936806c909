package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/plan"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// redial is the pause between attempts to reach a node that is not there. It is
// short because it adds to the wait of every pull across a restart.
const redial = 50 * time.Millisecond

// reembed is the pause between attempts to start an embedded node, each of which takes a process.
const reembed = 250 * time.Millisecond

// withNode calls use with this machine's node, and again whenever that node
// goes away. It waits for the daemon on a machine that belongs to a site, and
// elsewhere runs an embedded node if there is no other.
//
// It calls use only once a node accepts connections, and not again with one that has refused its origins. Until then the user is
// told why it waits, and a call of use would overwrite that message at every attempt.
func withNode(ctx context.Context, settings config.Settings, waiting func(reason string), use func(local.Client) error) error {
	var planned plan.Plan
	var refused bool // whether the last attempt has met a node with other origins
	attempt := func() error {
		client := local.Client{Data: settings.Data, Origins: originSettings(settings), Plan: &planned}
		// This never blocks, and a timeout must be able to say that the daemon is missing.
		if err := client.Reach(context.WithoutCancel(ctx)); err != nil {
			return err
		}
		if _, inSite := settings.InSite(); !inSite {
			defer outlastSuspension(ctx, client, waiting)()
		}
		if refused {
			if _, err := client.Hub(ctx); errors.Is(err, local.ErrOtherOrigins) || ctx.Err() != nil {
				return cmp.Or(ctx.Err(), err)
			}
		}
		return use(client)
	}
	var busyAt time.Time // when another process last had the data folder
	for {
		err := attempt()
		if !errors.Is(err, local.ErrUnreachable) {
			return err
		}
		refused = errors.Is(err, local.ErrOtherOrigins)
		switch evidence, inSite := settings.InSite(); {
		case inSite:
			waiting(fmt.Sprintf("no daemon answers in %s; this machine belongs to a site (%s), so `kettle serve` must run", settings.Data, evidence))
		case refused:
			waiting("another kettle command is using " + settings.Data + " with another hub, namespace, proxy or certificate authority; " +
				"let it end, or give --data")
		case time.Since(busyAt) >= reembed:
			if err = embed(settings, attempt); errors.Is(err, local.ErrBusy) {
				waiting("another kettle process is using " + settings.Data)
				busyAt = time.Now()
			} else if !errors.Is(err, local.ErrUnreachable) {
				return err
			}
		}
		if err := sleep(ctx, redial); err != nil {
			return err
		}
	}
}

// originSettings is local.Client.Origins.
func originSettings(settings config.Settings) string {
	return fmt.Sprint(strings.TrimRight(settings.Hub, "/"), slices.Sorted(slices.Values(settings.Namespaces)), httpclient.Environment())
}

func dataFolderProblem(err error) error {
	_, explained := errors.AsType[*errcode.Error](err)
	if !explained && (errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EPERM)) {
		return errcode.New(errcode.Disk, "cannot use the data folder (--data): %w; it needs sockets and file modes, so choose one on a local disk", err)
	}
	if errors.Is(err, syscall.EEXIST) {
		return errcode.New(errcode.Disk, "cannot use the data folder (--data): %w; look for a broken symbolic link there", err)
	}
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
