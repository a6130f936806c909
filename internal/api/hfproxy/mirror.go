// Package hfproxy answers the download protocol of the Hugging Face hub, and BEP 19
// webseed requests, from a node's swarm.
//
// Hub clients check no hashes, so every byte is checked here, and a response does
// not begin until it can be right. docs/clients.md describes what clients see, and
// journal/no-wrong-file-from-ranges.md why.
package hfproxy

import (
	"context"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/storage"
)

// Mirror is the handler for every path that is not a page of the node's own.
type Mirror struct {
	node     *node.Node
	hub      http.Handler
	ledger   *Ledger
	timing   timing
	listings *shares[question, answer]
	loans    *shares[loanName, storage.Excerpt]

	stop    context.CancelFunc
	workers sync.WaitGroup
}

// timing holds the spans that tests shorten.
type timing struct {
	heartbeat time.Duration // between signs of life to a client that waits
	lookup    time.Duration // before a lookup is given up
	hop       time.Duration // before a client that waits is told to ask again
	branch    time.Duration // for which a branch is taken not to have moved
}

// Python gives up after 10 s of silence, and Node after 300 s without a final answer.
var usualTiming = timing{heartbeat: 3 * time.Second, lookup: 30 * time.Second, hop: 4 * time.Minute, branch: 5 * time.Second}

// New returns a mirror of the hub at hubURL, for the node whose data folder is given.
func New(n *node.Node, data, hubURL string) *Mirror {
	m := &Mirror{node: n, hub: passThrough(hubURL), ledger: NewLedger(filepath.Join(data, "served")), timing: usualTiming}
	var ctx context.Context
	ctx, m.stop = context.WithCancel(context.Background())
	m.listings = newShares[question, answer](ctx, &m.workers)
	m.loans = newShares[loanName, storage.Excerpt](ctx, &m.workers)
	return m
}

// Close ends the fetches that outlive their requests. No request may be running.
func (m *Mirror) Close() {
	m.stop()
	m.workers.Wait()
}

// ServeHTTP implements http.Handler.
func (m *Mirror) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	x, parts := &exchange{Mirror: m, w: w, r: r}, segments(r.URL)
	reads := r.Method == http.MethodGet || r.Method == http.MethodHead
	if !reads && (r.Method != http.MethodPost || parts[0] != "api" || !slices.Contains(parts, "paths-info")) {
		x.fail(refusal{status: http.StatusMethodNotAllowed, message: "Kettle only downloads; unset HF_ENDPOINT to change anything on the hub"})
		return
	}
	var err error
	switch {
	case isOutsideSwarm(parts):
		m.hub.ServeHTTP(w, r)
	case len(parts) > 2 && parts[0] == "api" && parts[1] == "models":
		err = x.serveAPI(parts[2:])
	case len(parts) > 1 && parts[0] == "webseed" && isHash(parts[1]):
		err = x.serveWebseed(parts[1], parts[2:])
	default:
		err = x.serveFile(parts)
	}
	if err != nil {
		x.fail(err)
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

// cutRepo splits parts before one of the verbs. A repository's name has two
// segments, or one.
func cutRepo(parts []string, verbs ...string) (repo, rest []string) {
	for _, i := range []int{2, 1} {
		if len(parts) > i+1 && slices.Contains(verbs, parts[i]) {
			return parts[:i], parts[i:]
		}
	}
	return parts, nil
}

func isHash(text string) bool {
	_, err := manifest.ParseHash(text)
	return err == nil
}
