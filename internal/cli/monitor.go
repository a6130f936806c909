package cli

import (
	"context"
	"net"
	"os"
	"slices"

	"github.com/kettle-swarm/kettle/internal/api"
	"github.com/kettle-swarm/kettle/internal/api/metrics"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node"
)

// listenMetrics binds --metrics. The listener is nil if that is not set.
func (d *daemon) listenMetrics(address string) (listener net.Listener, err error) {
	if address == "" {
		return nil, nil
	}
	if listener, err = d.metrics.listen(address); err != nil {
		return nil, errcode.New(errcode.Invalid, "cannot serve --metrics: %w; choose another address", err)
	}
	return listener, nil
}

// metricsService lets other machines monitor the node without opening the endpoint to them. They may call it by the
// machine's own name, as well as by the endpoint's.
func metricsService(listener net.Listener, n *node.Node, names []string) service {
	return func(ctx context.Context) error {
		if listener == nil {
			return nil
		}
		if own, err := os.Hostname(); err == nil {
			names = append(slices.Clip(names), own)
		}
		server := api.New(listener, names...)
		metrics.Mount(server, n)
		return server.Serve(ctx)
	}
}
