// Package api is the node's HTTP server for programs on its own machine. It
// guards and routes requests; the hub's API, the webseed and the operator's pages
// are handlers mounted on it.
package api

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/loop"
)

// Server serves the handlers that are mounted on it, to callers that pass its guard.
type Server struct {
	listener net.Listener
	names    []string
	mux      *http.ServeMux
}

// New returns a server with nothing mounted. Callers may address it by any IP
// address, as localhost, or by one of names.
func New(listener net.Listener, names ...string) *Server {
	return &Server{listener: limit(listener), names: names, mux: http.NewServeMux()}
}

// Handle mounts a handler at a pattern of http.ServeMux. The hub's API has "/",
// so a front page takes "GET /{$}". Every user of the machine can call a handler.
func (s *Server) Handle(pattern string, handler http.Handler) { s.mux.Handle(pattern, handler) }

// Serve answers requests until ctx ends. It returns when no handler is running.
func (s *Server) Serve(ctx context.Context) error {
	var connections sync.WaitGroup
	defer connections.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	idle := newIdleConns()
	loop.Every(ctx, time.Second, idle.closeExpired)
	server := &http.Server{
		Handler:        guard{next: s.mux, names: s.names},
		MaxHeaderBytes: maxHeaderBytes,
		BaseContext:    func(net.Listener) context.Context { return ctx },
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, c)
		},
		ConnState: func(conn net.Conn, state http.ConnState) {
			idle.observe(conn, state)
			switch state {
			case http.StateNew:
				connections.Add(1)
			case http.StateClosed, http.StateHijacked:
				connections.Done()
			}
		},
	}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if err := server.Serve(s.listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
