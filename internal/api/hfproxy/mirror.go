// Package hfproxy answers the download protocol of the Hugging Face hub, and BEP 19
// webseed requests, from a node's swarm. It relays every other request to the hub.
//
// Hub clients check no hashes, so every byte is checked here, and a response does
// not begin until it can be right. docs/guides/clients.md describes what clients see, and
// journal/no-wrong-file-from-ranges.md why.
package hfproxy

import (
	"context"
	"crypto/rand"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jellydator/ttlcache/v3"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/node/files"
	"github.com/kettle-swarm/kettle/internal/storage/convert"
)

// Config is a mirror's settings.
type Config struct {
	// Data is the node's data folder, and Hub the URL of its hub.
	Data, Hub string
	// WritesFrom are the networks whose callers may change things on the hub. Loopback counts only if it is among them.
	WritesFrom []netip.Prefix
}

// Mirror is the handler for every path that is not a page of the node's own.
type Mirror struct {
	node       *node.Node
	hub        *url.URL
	transport  *http.Transport
	check      func(ctx context.Context, address string) error // is asked before a request is relayed
	writesFrom []netip.Prefix
	// ledger is nil in a job that uses its daemon's.
	ledger   *ledger
	resumes  resumes
	leads    *nameBook
	timing   timing
	listings *shares[question, answer]
	loans    *shares[loanName, *files.File]
	traffic  *traffic
	logged   *ttlcache.Cache[logLine, struct{}]
	// writes has the repositories that were changed through the mirror, and unlistable those that have too many files.
	writes, unlistable *recentRepos
	// earlier is what the daemon sent before its data folder was converted.
	earlier map[string]convert.Served
	// heldDigests has the SHA-256 that a job has worked out for each of its files, by key.
	heldDigests sync.Map
	// instance is what it answers at instancePath.
	instance string

	stop    context.CancelFunc
	workers sync.WaitGroup
}

// timing holds the spans that tests shorten.
type timing struct {
	heartbeat time.Duration // between signs of life to a client that waits
	lookup    time.Duration // before a lookup is given up
	missing   time.Duration // for which the hub may lack a file that it lists
	earlyRate float64       // from which a file is sent as it arrives
	hop       time.Duration // before a client that waits is told to ask again
	branch    time.Duration // for which a branch is taken not to have moved
	detail    time.Duration // that the hub gets to answer a question which the listing answers in part
	report    time.Duration // that a job waits for its daemon to record a download
	nextRange time.Duration // for which a reader of ranges keeps its file
	drain     time.Duration // that responses get to finish when the node stops
}

// Python gives up after 10 s of silence, and Node after 300 s without a final answer.
var usualTiming = timing{
	heartbeat: 3 * time.Second, lookup: 30 * time.Second, hop: 4 * time.Minute, branch: 5 * time.Second, earlyRate: earlyRate,
	detail: 5 * time.Second, report: 2 * time.Second, drain: 5 * time.Second, nextRange: linger, missing: 30 * time.Second,
}

// New returns a mirror of a node's hub.
func New(n *node.Node, cfg Config) *Mirror {
	hub, _ := url.Parse(strings.TrimRight(cfg.Hub, "/")) // The node has checked it.
	m := &Mirror{
		node: n, hub: hub, transport: newTransport(), check: n.CheckURL, writesFrom: cfg.WritesFrom,
		ledger: openLedger(filepath.Join(cfg.Data, "resumes")), timing: usualTiming, traffic: newTraffic(),
		writes: newRecentRepos(writeMemory), unlistable: newRecentRepos(unlistableMemory), leads: newNameBook(), logged: newLogged(),
	}
	m.earlier, _ = convert.ServedFile(cfg.Data).Load() // There is usually none.
	m.resumes, m.instance = newResumes(m.ledger.admit), rand.Text()
	var ctx context.Context
	ctx, m.stop = context.WithCancel(context.Background())
	m.listings = newShares[question, answer](ctx, &m.workers)
	m.loans = newShares[loanName, *files.File](ctx, &m.workers)
	return m
}

// Close ends the fetches that outlive their requests. No request may be running.
func (m *Mirror) Close() {
	m.stop()
	m.workers.Wait()
	m.ledger.close()
	m.transport.CloseIdleConnections()
}

// ServeHTTP implements http.Handler.
func (m *Mirror) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	x := &exchange{Mirror: m, w: w, r: r}
	defer m.traffic.enter(x)()
	if err := x.route(segments(r.URL)); err != nil {
		x.logRefusal(parsePlace(segments(r.URL)), err)
		x.fail(err)
	}
}

// route serves a request from the swarm if it can, and otherwise relays it.
func (x *exchange) route(parts []string) error {
	p := parsePlace(parts)
	switch {
	case x.r.URL.Path == instancePath:
		_, _ = io.WriteString(x.w, x.instance) // The caller may have gone.
		return nil
	case p.asksListing(x.r.Method):
		return x.serveAPI(p)
	case p.api && p.verb == "xet-read-token":
		return errNoXet
	case x.postsQuestion(p, parts):
		return x.relay(p)
	case mayChange(x.r):
		return x.relayWrite(p)
	case len(parts) > 1 && parts[0] == "webseed" && isHash(parts[1]):
		return x.serveWebseed(parts[1], parts[2:])
	case p.asksRefs():
		return x.serveRefs(p)
	case p.api && (p.verb == "auth-check" && len(p.rest) == 0 || p.verb == "commits" && len(p.rest) > 0):
		return x.serveIfPublished(p)
	case p.asksFile(x.r.Method):
		return x.serveFile(p)
	case len(parts) == 5 && parts[0] == "v2" && parts[3] == "blobs":
		return x.serveBlob(parts[1]+"/"+parts[2], parts[4])
	default:
		return x.relay(p)
	}
}

// segments splits a path before it is unescaped, since a revision may hold a slash.
func segments(u *url.URL) []string {
	parts := strings.Split(strings.Trim(u.EscapedPath(), "/"), "/")
	for i, part := range parts {
		parts[i], _ = url.PathUnescape(part) // EscapedPath is always valid
	}
	return parts
}

// escape is the inverse of segments.
func escape(parts ...[]string) string {
	var path strings.Builder
	for _, part := range slices.Concat(parts...) {
		path.WriteString("/" + url.PathEscape(part))
	}
	return path.String()
}

func isHash(text string) bool {
	_, err := manifest.ParseHash(text)
	return err == nil
}
