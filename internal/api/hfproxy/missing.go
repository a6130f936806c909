package hfproxy

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/files"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// A pull waits until its timeout for a file that the hub lists and does not have, and says why. A client of the endpoint has no
// timeout while it is kept alive, and sees no reason. So it gets an error instead. That is no 404, which a client would remember.

// lend offers a file until ctx ends. It fails if the file has waited for some time, with no new piece, because the hub lacks it.
func (m *Mirror) lend(ctx context.Context, request files.Request, e source.Entry, offer func(*files.File)) error {
	fetching, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	held := func() uint {
		if file := m.node.Arriving(e.Key); file != nil {
			return file.Held().Count()
		}
		return 0
	}
	var events atomic.Int64 // The reasons come only as they change, and none says that a wait is over.
	request.Waiting = func(reason string) {
		if event := events.Add(1); strings.Contains(reason, httpclient.NoSuchFile) {
			before := held()
			time.AfterFunc(m.timing.missing, func() {
				if fetching.Err() == nil && events.Load() == event && held() == before {
					cancel(errcode.New(errcode.Unavailable, "the hub lists this file but does not serve it: %s", reason))
				}
			})
		}
	}
	err := m.node.Lend(fetching, request, e, func(allowed context.Context, file *files.File) {
		events.Add(1)
		offer(file)
		<-allowed.Done()
	})
	if err != nil && ctx.Err() == nil && fetching.Err() != nil {
		return context.Cause(fetching)
	}
	return err
}
