package hub

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
)

// Admin returns a handler with which to read and steer a hub that runs by itself:
//
//	GET /counters    each site's bytes and requests
//	GET /files       every content, with its SHA-256
//	GET /log         every response
//	POST /faults     start a fault: kind, and any of site, path, repo, for, count, offset, rate
//	DELETE /faults   lift all that were started here
func (h *Hub) Admin() http.Handler {
	a := &admin{hub: h}
	mux := http.NewServeMux()
	mux.Handle("GET /counters", serveJSON(a.counters))
	mux.Handle("GET /files", serveJSON(h.Files))
	mux.Handle("GET /log", serveJSON(h.Log))
	mux.HandleFunc("POST /faults", a.inject)
	mux.HandleFunc("DELETE /faults", a.lift)
	return mux
}

type admin struct {
	hub   *Hub
	mu    sync.Mutex // guards lifts
	lifts []func()
}

func serveJSON[T any](read func() T) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(read()) // it fails only if the caller has left
	}
}

func (a *admin) counters() map[string]Counters {
	all := map[string]Counters{}
	for name := range a.hub.sites {
		all[name] = a.hub.Counters(name)
	}
	return all
}

func (a *admin) inject(w http.ResponseWriter, r *http.Request) {
	var lift func()
	f, err := parseFault(r)
	if err == nil {
		lift, err = a.hub.Inject(f)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.lifts = append(a.lifts, lift)
	w.WriteHeader(http.StatusNoContent)
}

func (a *admin) lift(w http.ResponseWriter, _ *http.Request) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, lift := range a.lifts {
		lift()
	}
	a.lifts = nil
	w.WriteHeader(http.StatusNoContent)
}

func parseFault(r *http.Request) (Fault, error) {
	number := func(name string) string { return cmp.Or(r.FormValue(name), "0") }
	span, errFor := time.ParseDuration(number("for"))
	count, errCount := strconv.Atoi(number("count"))
	offset, errOffset := humanize.ParseBytes(number("offset"))
	rate, errRate := humanize.ParseBytes(number("rate"))
	if err := errors.Join(errFor, errCount, errOffset, errRate); err != nil {
		return Fault{}, fmt.Errorf("write numbers like for=5s, count=3 and rate=10MiB: %w", err)
	}
	return Fault{
		Kind: FaultKind(r.FormValue("kind")), Site: r.FormValue("site"), Path: r.FormValue("path"), Repo: r.FormValue("repo"),
		For: span, Count: count, Offset: int64(offset), Rate: int64(rate),
	}, nil
}
