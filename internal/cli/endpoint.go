package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/api"
	"github.com/kettle-swarm/kettle/internal/api/hfproxy"
	"github.com/kettle-swarm/kettle/internal/api/metrics"
	"github.com/kettle-swarm/kettle/internal/api/ui"
	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node"
)

// rebindPause is how often a daemon tries again for a default endpoint that is taken.
const rebindPause = 250 * time.Millisecond

var errEndpointTaken = errors.New("another program has the endpoint's address, " + config.DefaultEndpoint +
	", and gets what hub clients send there, their tokens included; stop it, or give this node its own --endpoint")

// listenEndpoint binds --endpoint. The listener is nil if nobody chose an address and the default is taken, as it is when
// several nodes share a machine. Such a node works, but is not ready.
func (d *daemon) listenEndpoint(address string) (net.Listener, error) {
	listener, err := d.endpoint.listen(cmp.Or(address, config.DefaultEndpoint))
	d.endpointTaken.Store(err != nil)
	if err != nil && address != "" {
		return nil, errcode.New(errcode.Invalid, "cannot serve --endpoint: %w; choose another address", err)
	}
	return listener, nil
}

// fault is node.Config.Fault.
func (d *daemon) fault() error {
	if d.endpointTaken.Load() {
		return errEndpointTaken
	}
	return nil
}

// endpointService returns the service that answers on the listener, and on the connections that commands get through
// the control socket.
func (d *daemon) endpointService(listener, handed net.Listener, settings config.Settings, n *node.Node, cfg node.Config) service {
	return func(ctx context.Context) error {
		hub := hfproxy.New(n, hfproxy.Config{Data: cfg.Data, Hub: cfg.Hub, WritesFrom: settings.WritesFrom})
		defer hub.Close()
		serving, stop := context.WithCancel(context.WithoutCancel(ctx))
		defer stop()
		defer context.AfterFunc(ctx, func() {
			hub.Drain()
			stop()
		})()
		servers, serving := errgroup.WithContext(serving)
		forJobs := api.New(handed)
		forJobs.Handle("/", hub)
		forJobs.Handle(hfproxy.ResumesPattern, http.HandlerFunc(hub.ServeResumes))
		servers.Go(func() error { return forJobs.Serve(serving) })
		if listener == nil {
			cfg.Log.Error(errEndpointTaken.Error())
		}
		for listener == nil {
			if sleep(serving, rebindPause) != nil {
				return servers.Wait()
			}
			listener, _ = d.listenEndpoint("") // The default is never an error.
		}
		notifySystemd("READY=1")
		cfg.Log.Info("hub clients can use this node", "HF_ENDPOINT", localURL(listener.Addr()))
		if at, ok := listener.Addr().(*net.TCPAddr); ok && !at.IP.IsLoopback() {
			cfg.Log.Info("other machines can use the endpoint, without a key and without encryption", "endpoint", at)
		}
		server := api.New(listener, settings.EndpointNames...)
		server.Handle("/", hub)
		metrics.Mount(server, n)
		live := ui.Handler(n)
		server.Handle("GET /{$}", live)
		server.Handle("GET "+ui.Prefix, live)
		servers.Go(func() error { return server.Serve(serving) })
		return servers.Wait()
	}
}

// localURL returns how a client on this machine reaches a listener.
func localURL(listener net.Addr) string {
	if at, ok := listener.(*net.TCPAddr); ok && at.IP.IsUnspecified() {
		return fmt.Sprintf("http://localhost:%d", at.Port)
	}
	return "http://" + listener.String()
}
