// Package hub is a stand-in for a model hub: the download protocol of Hugging
// Face with its traps, and a plain HTTP server beside it.
//
// Each site calls the hub at an address of its own, behind a bandwidth cap, and
// every byte that leaves is counted. That count is the lab's measure of origin
// bytes. Content is generated from a seed, so a file of any size needs no disk.
// Faults can be switched on and off while the hub runs.
package hub

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"sync"
	"time"
)

// Hub is a running hub. Its methods may be called from any goroutine.
type Hub struct {
	*library
	cfg     Config
	sites   map[string]*site
	servers []*http.Server
	// running counts the servers and their connections.
	running sync.WaitGroup
	ledger  ledger
}

// A site is the hub's state for the callers of one pair of addresses.
type site struct {
	Site
	url    string
	cdn    net.Addr
	link   link
	faults faults
	quotas quotas
	signer signer
}

// Start hashes the content and then serves it until [Hub.Close].
func Start(cfg Config) (*Hub, error) {
	cfg.LinkLifetime = cmp.Or(cfg.LinkLifetime, time.Hour)
	cfg.PageSize = cmp.Or(cfg.PageSize, 1000)
	if cfg.Listen == nil {
		cfg.Listen = net.Listen
	}
	lib, err := newLibrary(cfg)
	if err != nil {
		return nil, err
	}
	h := &Hub{library: lib, cfg: cfg, sites: map[string]*site{}}
	h.ledger.epoch = cmp.Or(cfg.Epoch, time.Now())
	for _, s := range cfg.Sites {
		if err := h.open(s); err != nil {
			h.Close()
			return nil, fmt.Errorf("hub for site %q: %w", s.Name, err)
		}
	}
	return h, nil
}

// open serves one site.
func (h *Hub) open(cfg Site) error {
	if h.sites[cfg.Name] != nil {
		return errors.New("the site is defined twice")
	}
	address := cmp.Or(cfg.Listen, "127.0.0.1:0")
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return err
	}
	front, err := h.cfg.Listen("tcp", address)
	if err != nil {
		return err
	}
	cdn, err := h.cfg.Listen("tcp", cmp.Or(cfg.CDNListen, net.JoinHostPort(host, "0")))
	if err != nil {
		return errors.Join(err, front.Close())
	}
	s := &site{Site: cfg, url: "http://" + front.Addr().String(), cdn: cdn.Addr()}
	s.signer.rotate()
	h.sites[s.Name] = s
	h.serve(front, s, (*exchange).route)
	h.serve(cdn, s, (*exchange).routeCDN)
	return nil
}

func (h *Hub) serve(l net.Listener, s *site, route func(*exchange) handler) {
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			x := &exchange{hub: h, site: s, w: w, r: r}
			x.run(route(x))
		}),
		ReadHeaderTimeout: time.Minute,
		ErrorLog:          log.New(io.Discard, "", 0), // clients die on purpose here
		ConnState: func(conn net.Conn, state http.ConnState) {
			switch state {
			case http.StateNew:
				h.running.Add(1)
				limitUnsent(conn)
			case http.StateClosed:
				h.running.Done()
			default:
			}
		},
	}
	h.servers = append(h.servers, server)
	h.running.Go(func() { _ = server.Serve(l) }) // it ends only at Close
}

// Close drops every connection and waits until the log is final.
func (h *Hub) Close() {
	for _, server := range h.servers {
		_ = server.Close() // a listener that fails to close serves nobody either
	}
	h.running.Wait()
}

// URL returns the hub's address for a site, or "" if there is no such site.
func (h *Hub) URL(site string) string {
	if s := h.sites[site]; s != nil {
		return s.url
	}
	return ""
}

// BareURL returns the address of a bare file for a site.
func (h *Hub) BareURL(site, path string) string {
	return h.URL(site) + "/" + barePrefix + "/" + escapePath(path)
}
