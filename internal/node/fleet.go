package node

import (
	"cmp"
	"context"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	coordjobs "github.com/kettle-swarm/kettle/internal/core/coordinator/jobs"
	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/node/fleet"
	"github.com/kettle-swarm/kettle/internal/transport/auth"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// fleetEnds issues commands to the fleet and responds to those of other nodes. It also keeps the coordinator's latest
// list of holdups, the machines that others are waiting for. The loop owns it, except for the issuer.
type fleetEnds struct {
	issuer    *fleet.Issuer
	responder *fleet.Responder

	holdups   []wire.Holdup
	holdupsAt time.Time
}

func newFleetEnds(n *Node) *fleetEnds {
	post := func(m wire.Message) { n.loop.Post(func() { n.core.Send(m) }) }
	return &fleetEnds{issuer: fleet.NewIssuer(n.cfg.Site, post), responder: fleet.NewResponder(n.loop.Queue, responderHost{n}, post)}
}

// heard implements core.Config.Operations.
func (f *fleetEnds) heard(m wire.Message) {
	switch m := m.(type) {
	case *wire.Command:
		f.responder.Obey(m)
	case *wire.MachineList:
		f.issuer.Heard(m.ID, m)
	case *wire.CommandResult:
		f.issuer.Heard(m.ID, m)
	case *wire.Holdups:
		f.holdups = m.Machines
		f.holdupsAt = time.Now()
	}
}

func (f *fleetEnds) currentHoldups() (holdups []status.Holdup) {
	if time.Since(f.holdupsAt) > coordjobs.HoldupLife {
		return nil
	}
	for _, h := range f.holdups {
		holdups = append(holdups, status.Holdup{Addr: h.Addr.String(), Name: h.Name, Why: h.Why, Waiting: h.Waiting})
	}
	return holdups
}

// description returns what the site lists this machine as.
func (n *Node) description() wire.Description {
	name, _ := os.Hostname() // Without one, the address will do.
	return wire.Description{Name: coordjobs.Clip(name), Build: coordjobs.Clip(n.cfg.Version), Labels: n.cfg.Labels.Pack()}
}

// AskFleet is [fleet.Issuer.Do].
func (n *Node) AskFleet(ctx context.Context, r fleet.Request) (fleet.Report, error) {
	r.Remotes = slices.Collect(maps.Keys(n.reloaded.Load().Remotes))
	return n.fleet.issuer.Do(ctx, r)
}

// SharedSettings implements fleet.Host. They are the settings that apply to the whole site while this node coordinates
// it, and the keys. Any local user may see them.
func (n *Node) SharedSettings() map[string]string {
	cfg := n.reloaded.Load()
	rate := func(bytes int64) string {
		if bytes == 0 {
			return "none"
		}
		return humanize.Comma(bytes) + " B/s"
	}
	patience := func(d time.Duration) string {
		if d == membership.Forever {
			return "forever"
		}
		return d.String()
	}
	return map[string]string{
		"origin-rate":      rate(cfg.OriginRate),
		"wan-rate":         rate(cfg.WANRate),
		"no-lending":       strconv.FormatBool(cfg.NoLending),
		"dead-after":       cmp.Or(cfg.DeadAfter, membership.DefaultDeadAfter).String(),
		"split-wait":       patience(cmp.Or(cfg.SplitWait, membership.DefaultSplitWait)),
		"give-up-after":    patience(cmp.Or(cfg.GiveUpAfter, membership.DefaultGiveUpAfter)),
		"restart-grace":    cmp.Or(cfg.RestartGrace, membership.DefaultRestartGrace).String(),
		"bootstrap-expect": strconv.Itoa(cfg.BootstrapExpect),
		"remote":           cmp.Or(strings.Join(slices.Sorted(maps.Keys(cfg.Remotes)), ", "), "none"),
		"key-file":         auth.Describe(cfg.Key, cfg.OldKeys...),
	}
}
