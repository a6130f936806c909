package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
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
	if err == nil {
		d.endpointFault.Store(nil)
	} else if d.endpointFault.Store(&errEndpointTaken); address != "" {
		return nil, endpointProblem(err)
	}
	return listener, nil
}

func endpointProblem(err error) error {
	return errcode.New(errcode.Invalid, "cannot serve --endpoint: %v; choose another address", err)
}

// fault is node.Config.Fault.
func (d *daemon) fault() error {
	if fault := d.endpointFault.Load(); fault != nil {
		return *fault
	}
	return nil
}

// listenBesides calls serve with a listener for each address of --endpoint that systemd's socket lacks, as the machine gets
// them, until ctx ends. While one cannot be bound, the node is not ready.
func (d *daemon) listenBesides(ctx context.Context, inherited netip.AddrPort, serve func(net.Listener)) {
	p, served := &d.endpoint, map[netip.AddrPort]bool{}
	for {
		var fault error
		for _, addr := range p.otherAddresses(inherited) {
			if served[addr] {
				continue
			}
			p.others[addr] = cmp.Or(p.others[addr], new(port))
			if listener, err := p.others[addr].listen(addr.String()); err != nil {
				fault = endpointProblem(err)
			} else {
				served[addr] = true
				serve(listener)
			}
		}
		if d.endpointFault.Store(&fault); sleep(ctx, troublePause) != nil {
			return
		}
	}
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
		at := listener.Addr().(*net.TCPAddr).AddrPort()
		if widest := cmp.Or(d.endpoint.besides, at); !widest.Addr().IsLoopback() {
			cfg.Log.Info("other machines can use the endpoint, without a key and without encryption", "endpoint", widest)
		}
		live := ui.Handler(n)
		serve := func(listener net.Listener) {
			server := api.New(listener, settings.EndpointNames...)
			server.Handle("/", hub)
			metrics.Mount(server, n)
			server.Handle("GET /{$}", live)
			server.Handle("GET "+ui.Prefix, live)
			servers.Go(func() error { return server.Serve(serving) })
		}
		if serve(listener); d.endpoint.besides.IsValid() {
			d.listenBesides(serving, at, serve)
		}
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
