// Package ui is the live view of a fleet: a static page, built into the binary,
// that polls two JSON documents.
package ui

import (
	"context"
	"embed"
	"encoding/json"
	"net/http"

	"golang.org/x/sync/singleflight"

	"github.com/kettle-swarm/kettle/internal/node/orders"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Prefix is where everything but the page itself is served. No repository's name
// starts with a dash, so it hides nothing of the hub's API.
const Prefix = "/-/page/"

// policy lets the page load from its own node only, and run no script that came
// in a name from elsewhere.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

//go:embed assets
var assets embed.FS

// Source is a node that can look at its fleet.
type Source interface {
	// Survey returns the node's site, and each site's summary, or nil for none.
	Survey() (home string, sites map[string]*wire.Summary, err error)
	// SurveyOrders says how far the standing orders are.
	SurveyOrders(ctx context.Context) (orders.Report, error)
}

// Handler serves the page at "/", and what it needs under Prefix.
func Handler(source Source) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		http.ServeFileFS(w, r, assets, "assets/page.html")
	})
	mux.HandleFunc("GET "+Prefix+"{name}", func(w http.ResponseWriter, r *http.Request) {
		http.ServeFileFS(w, r, assets, "assets/"+r.PathValue("name"))
	})
	mux.HandleFunc("GET "+Prefix+"fleet.json", func(w http.ResponseWriter, _ *http.Request) {
		home, sites, err := source.Survey()
		reply(w, map[string]any{"home": home, "sites": sites}, err)
	})
	var surveys singleflight.Group // Each costs the coordinators a pass over their members.
	mux.HandleFunc("GET "+Prefix+"orders.json", func(w http.ResponseWriter, r *http.Request) {
		report, err, _ := surveys.Do("", func() (any, error) { return source.SurveyOrders(context.WithoutCancel(r.Context())) })
		reply(w, report, err)
	})
	return mux
}

func reply(w http.ResponseWriter, document any, err error) {
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	_ = json.NewEncoder(w).Encode(document) // The page asks again.
}
