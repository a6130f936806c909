package cli

import (
	"context"
	"net"
	"net/http"
	"time"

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
		return nil, errcode.New(errcode.Invalid, "cannot serve --metrics: %v; choose another address", err)
	}
	return listener, nil
}

// metricsService lets other machines monitor the node without opening the
// endpoint to them.
func metricsService(listener net.Listener, n *node.Node) service {
	return func(ctx context.Context) error {
		if listener == nil {
			return nil
		}
		const patience = 10 * time.Second
		mux := http.NewServeMux()
		metrics.Mount(mux, n)
		server := &http.Server{Handler: mux, ReadTimeout: patience, WriteTimeout: patience, MaxHeaderBytes: 8 << 10}
		defer context.AfterFunc(ctx, func() { _ = server.Close() })()
		if err := server.Serve(listener); ctx.Err() == nil {
			return err
		}
		return nil
	}
}
