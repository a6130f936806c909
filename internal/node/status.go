package node

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/kettle-swarm/kettle/internal/core"
	"github.com/kettle-swarm/kettle/internal/node/transfer"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// Status describes the node and the files that it is pulling. Any local user may
// read it, so a private file shows only its size.
func (n *Node) Status(ctx context.Context) (status.Node, error) {
	s := &status.Node{Site: n.cfg.Site, Listen: text(n.cfg.Listen), Version: n.cfg.Version}
	s.Protocol, s.OtherProtocols = wire.Version, n.transport.OtherProtocols()
	s.Sent, s.Control = n.transport.Sent()
	var aboutNames, aboutOrders []string
	s.Orders, aboutOrders = n.orders.Status()
	s.Names, aboutNames = n.names.Status()
	err := n.loop.CallWithin(ctx, func() {
		view, transfers := n.core.View(), n.transfer.Report()
		s.Coordinator, s.Successor, s.Members = text(view.Coordinator), text(view.Successor), view.Members
		s.Leases, s.Neighbours, s.Warnings, s.Received = view.Leases, view.Neighbours, view.Warnings, n.transfer.Received()
		s.Helping = view.Helping
		s.Holdups = n.fleet.currentHoldups()
		s.Warnings = slices.Concat(s.Warnings, aboutNames, aboutOrders, n.collector.Warnings(), transfers.Warnings)
		if s.Quorum = view.Isolated == ""; s.Quorum && n.core.Seceded() {
			s.Warnings = append(s.Warnings, secededWarning)
		}
		s.Files, s.Rate, s.Diagnosis, s.Counts = transfers.Files, transfers.Pace.Rate, n.diagnose(transfers), n.counts(transfers.Counts)
	})
	if err != nil {
		return status.Node{}, err
	}
	s.Warnings = append(s.Warnings, n.collector.Damages()...)
	s.Kept = map[string]int64{}
	for why, bytes := range n.collector.KeptBytes() {
		s.Kept[string(why)] = bytes
	}
	if err := n.fault(); err != nil {
		s.Warnings = append(s.Warnings, err.Error())
	}
	return *s, nil
}

const secededWarning = "this site has gone on without most of its former machines, so it denies no identifier and undoes no drain; " +
	"start them with their disks, or run `kettle give-up` if they are gone for good or have new disks"

// diagnose says in a sentence what the pulls are waiting for or, if they are moving, what limits their speed.
func (n *Node) diagnose(transfers transfer.Report) string {
	files, pace := transfers.Files, transfers.Pace
	if noCoordinator := n.core.WhyNoCoordinator(); noCoordinator != "" && len(files)+n.listings.Busy().Questions > 0 {
		return "waiting: " + noCoordinator
	}
	for _, f := range files {
		if f.Waiting != "" {
			return "waiting for " + f.Path + ": " + f.Waiting
		}
	}
	if transfers.Waiting {
		return "waiting for a private file; the pull itself says why"
	}
	if len(files) == 0 && n.listings.Busy().Questions > 0 {
		return "waiting for a listing from the origin or from peers; the pull itself says why"
	}
	if limit := n.reloaded.Load().DownloadRate; limit > 0 && pace.Rate > limit*3/4 {
		return "bound by this node's --download-rate of " + humanize.IBytes(uint64(limit)) + "/s"
	}
	return n.core.Diagnose(pace)
}

func (n *Node) counts(c status.Counts) status.Counts {
	c.UploadWait = n.transport.UploadWait().Seconds()
	c.Evicted, c.EvictedLastCopy = n.collector.Evicted()
	return c
}

func text(addr wire.Addr) string {
	if !addr.IsValid() {
		return ""
	}
	return addr.String()
}

// warnAfter is how long a warning must last before it is logged, which leaves out the brief ones of a start or a
// failover.
const warnAfter = 2 * time.Second

// watcher logs the changes in a member's view of its site.
type watcher struct {
	log         *slog.Logger
	quiet       bool
	coordinator wire.Addr
	looked      time.Time
	seen, said  []string
}

func (w *watcher) observe(now time.Time, m *core.Node) {
	if w.quiet {
		return
	}
	view := m.View()
	if view.Coordinator != w.coordinator {
		w.coordinator = view.Coordinator
		w.log.Info("the coordinator changed", "coordinator", text(view.Coordinator), "members", view.Members)
	}
	if now.Sub(w.looked) < warnAfter {
		return
	}
	w.said = slices.DeleteFunc(w.said, func(warning string) bool { return !slices.Contains(view.Warnings, warning) })
	for _, warning := range view.Warnings {
		if slices.Contains(w.seen, warning) && !slices.Contains(w.said, warning) {
			w.said = append(w.said, warning)
			w.log.Warn(warning)
		}
	}
	w.looked, w.seen = now, view.Warnings
}
