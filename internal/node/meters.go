package node

import (
	"context"
	"io"
	"sync/atomic"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/meter"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
)

// WriteMeters writes what the node's users have waited for, in Prometheus's text format.
func (n *Node) WriteMeters(w io.Writer) { n.meter.WritePrometheus(w) }

// Resolve is listings.Service.Resolve, metered.
func (n *Node) Resolve(ctx context.Context, target source.Target, token string, waiting func(reason string),
) (listing source.Listing, remembered bool, err error) {
	end := n.meter.Begin(meter.Lookup)
	if listing, remembered, err = n.resolver.Resolve(ctx, target, token, waiting); err == nil && remembered {
		end(meter.Remembered)
	} else if !target.ID.IsZero() && errcode.Is(err, errcode.FileNotFound) {
		err = n.names.DoubtDenial(ctx, err)
	}
	end(meter.ResultOf(err))
	return listing, remembered, err
}

type sealedFunc = func(source.Entry, storage.Record, string) error

// meterPull begins the wait for some files. That ends as the last is handed over, since a caller may then keep the pull open
// for as long as it reads. The pull must call end in any case.
func (n *Node) meterPull(files int, sealed sealedFunc, bundled func(Bundle) error) (_ sealedFunc, metered func(Bundle) error, end func(error)) {
	ended := n.meter.Begin(meter.Pull)
	var handed atomic.Int64
	hand := func(count int) {
		if handed.Add(int64(count)) == int64(files) {
			ended(meter.OK)
		}
	}
	if bundled != nil {
		metered = func(b Bundle) error {
			hand(len(b.Indexes))
			return bundled(b)
		}
	}
	return func(e source.Entry, r storage.Record, path string) error {
		hand(1)
		return sealed(e, r, path)
	}, metered, func(err error) { ended(meter.ResultOf(err)) }
}
