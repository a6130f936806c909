// Package metrics serves a node's Prometheus metrics and health checks. They name no release and no file, so they are
// safe to expose outside the machine.
package metrics

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/VictoriaMetrics/metrics"

	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// patience is how long a node may take to answer before it counts as unhealthy.
const patience = 2 * time.Second

// Node is what is monitored.
type Node interface {
	Status(ctx context.Context) (status.Node, error)
	// Ready says why the node could not take part in a release, or returns nil.
	Ready(ctx context.Context) error
	Usage() (inventory.Usage, error)
	WriteMeters(w io.Writer)
}

// Mux is where the handlers go.
type Mux interface {
	Handle(pattern string, handler http.Handler)
}

// Mount adds three handlers:
//
//	/metrics   in Prometheus's text format
//	/healthz   200 while the node's loop answers: if not, restart it
//	/readyz    200 while it is also with a majority of its site, or ahead of it in an upgrade, and its address and disk work: if not, the body says why
func Mount(mux Mux, node Node) {
	mux.Handle("GET /healthz", handler(node, func(context.Context, http.ResponseWriter, status.Node) {}))
	mux.Handle("GET /readyz", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), patience)
		defer cancel()
		if err := node.Ready(ctx); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	}))
	mux.Handle("GET /metrics", handler(node, func(ctx context.Context, w http.ResponseWriter, s status.Node) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
		usage, err := node.Usage()
		writeMetrics(w, s, usage, err)
		family(w, "gauge", "ready", "Whether /readyz answers 200.")("", float64(one(node.Ready(ctx) == nil)))
		node.WriteMeters(w)
		metrics.WriteProcMetrics(w)
		metrics.WriteFDMetrics(w)
	}))
}

func handler(node Node, answer func(context.Context, http.ResponseWriter, status.Node)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), patience)
		defer cancel()
		if s, err := node.Status(ctx); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		} else {
			answer(ctx, w, s)
		}
	})
}

// family starts a metric, and returns a function that writes its samples.
func family(w io.Writer, kind, name, help string) func(labels string, value float64) {
	_, _ = fmt.Fprintf(w, "# HELP kettle_%s %s\n# TYPE kettle_%[1]s %[3]s\n", name, help, kind)
	return func(labels string, value float64) { metrics.WriteGaugeFloat64(w, "kettle_"+name+labels, value) }
}

func writeMetrics(w io.Writer, s status.Node, usage inventory.Usage, diskErr error) {
	gauge := func(name, help string, value int64) { family(w, "gauge", name, help)("", float64(value)) }
	counter := func(name, help string, value int64) { family(w, "counter", name, help)("", float64(value)) }

	info := fmt.Sprintf(`{site=%q,version=%q,protocol="%d"}`, s.Site, s.Version, s.Protocol)
	family(w, "gauge", "info", "The node's site, release and protocol.")(info, 1)
	gauge("other_protocol_machines", "Machines of the site that the node has lately found to speak another protocol.", int64(len(s.OtherProtocols)))
	gauge("members", "Live nodes of the site, as this node sees it.", int64(s.Members))
	gauge("has_coordinator", "Whether the node follows a coordinator, or is one.", one(s.Coordinator != ""))
	gauge("has_quorum", "Whether the node is in touch with a majority of its site.", one(s.Quorum))
	gauge("is_coordinator", "Whether the node coordinates its site.", one(s.Coordinator == s.Listen))
	gauge("warnings", "Warnings in kettle status.", int64(len(s.Warnings)))
	gauge("holding_up", "Machines that are waiting for this one, which is slow to pass pieces on.", holdingUp(s))
	gauge("site_holdups", "Machines of the site that others are waiting for; kettle status names them.", int64(len(s.Holdups)))
	if s.Names != nil {
		gauge("releases_lacking_copies", "Published releases with fewer than two keepers; only the coordinator counts them.", int64(s.Names.Short))
		gauge("releases_without_copies", "Those of them with no keeper at all.", int64(s.Names.Lost))
	}
	gauge("orders", "Standing orders that select this machine.", int64(s.Orders.Standing))
	gauge("orders_behind", "Those of them of which it lacks a version.", int64(s.Orders.Behind))
	gauge("orders_failed", "Those of them that it cannot meet; kettle status says why.", int64(s.Orders.Failed))
	gauge("orders_lacking_bytes", "Bytes that it lacks of them.", s.Orders.Lacking)
	gauge("leases", "Leases that the node is working on.", int64(s.Leases))
	gauge("helping_files", "Files that the node is fetching or holding only for others.", int64(s.Helping))
	gauge("neighbours", "Links on which the node trades pieces.", int64(s.Neighbours))

	var pending, lacking int64
	for _, f := range s.Files {
		if f.Held < f.Key.Size {
			pending, lacking = pending+1, lacking+f.Key.Size-f.Held
		}
	}
	gauge("pending_files", "Files that a pull on this machine is waiting for.", pending)
	gauge("pending_bytes", "Bytes of those files that are not yet verified and durable.", lacking)

	received := family(w, "counter", "received_bytes_total", "Verified piece bytes, by where they came from.")
	received(`{source="origin"}`, float64(s.Received.Origin))
	received(`{source="site"}`, float64(s.Received.Site))
	received(`{source="remote"}`, float64(s.Received.Remote))
	counter("saved_bytes_total", "Bytes of public files that coding and deltas kept off links.", s.Received.Saved)
	counter("sent_bytes_total", "Piece bytes sent to peers.", s.Sent)
	counter("control_bytes_total", "All other bytes sent to peers.", s.Control)
	counter("origin_wasted_bytes_total", "Bytes that the origin may have sent and that became no piece.", s.Counts.OriginWasted)
	counter("failed_leases_total", "Leases from the origin that ended in an error.", s.Counts.FailedLeases)
	counter("wrong_pieces_total", "Pieces from peers that did not match their claim.", s.Counts.WrongPieces)
	counter("failed_deltas_total", "Pieces sent again because their base was gone or had changed.", s.Counts.FailedDeltas)
	counter("failed_files_total", "Files that a pull asked for and did not get.", s.Counts.FailedFiles)
	counter("evicted_bytes_total", "Bytes of evicted files.", s.Counts.Evicted)
	counter("evicted_last_copy_bytes_total", "Bytes of evicted files that the node was the site's keeper of.", s.Counts.EvictedLastCopy)
	family(w, "counter", "upload_wait_seconds_total", "Time that uploads waited for --upload-rate, summed over links.")("", s.Counts.UploadWait)

	gauge("store_files", "Stored files.", int64(usage.Files))
	gauge("store_bytes", "Stored files at their full size, as the quota counts them.", usage.Bytes)
	kept := family(w, "gauge", "kept_bytes", "Stored files that are never evicted, by the reason.")
	for _, reason := range slices.Sorted(maps.Keys(s.Kept)) {
		kept(fmt.Sprintf("{reason=%q}", reason), float64(s.Kept[reason]))
	}
	gauge("store_quota_bytes", "The --quota, or zero.", usage.Quota)
	if diskErr == nil {
		gauge("disk_free_bytes", "Free disk space, less what downloads have yet to write.", usage.Free)
	}
}

func holdingUp(s status.Node) int64 {
	for _, h := range s.Holdups {
		if h.Addr == s.Listen {
			return int64(h.Waiting)
		}
	}
	return 0
}

func one(b bool) int64 {
	if b {
		return 1
	}
	return 0
}
