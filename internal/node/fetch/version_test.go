package fetch_test

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/fetch"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// confirming is an origin whose version is checked after each response.
type confirming struct {
	*rig
	verdict error
}

func (c confirming) Open(ctx context.Context, loc source.Location, token string, offset, length int64) (io.ReadCloser, error) {
	body, err := c.rig.Open(ctx, loc, token, offset, length)
	return httpclient.Confirmed(body, length, func() error { return c.verdict }), err
}

func TestNoPieceThatMayCompleteAFileIsKeptBeforeItsVersionIsChecked(t *testing.T) {
	for name, lease := range map[string]func(*rig, fetch.Origin) wire.Return{
		"the node has the last piece": func(r *rig, origin fetch.Origin) wire.Return {
			r.run(r.Context(), wire.Lease{First: pieces - 1, Count: 1})
			r.fetcher = fetch.New(origin)
			return r.run(r.Context(), whole)
		},
		"the site may have it": func(r *rig, origin fetch.Origin) wire.Return {
			r.fetcher = fetch.New(origin)
			return r.run(r.Context(), wire.Lease{Count: pieces, Spent: piece})
		},
		"the lease has been held up": func(r *rig, origin fetch.Origin) wire.Return {
			r.fetcher = fetch.New(origin)
			return r.run(r.Context(), whole, pauseAfter(1, 1200*time.Millisecond))
		},
		"the node is cut off": func(r *rig, origin fetch.Origin) wire.Return {
			r.fetcher = fetch.New(origin)
			r.fetcher.SetCutOff(true)
			return r.run(r.Context(), whole)
		},
	} {
		test(t, name, func(r *rig) {
			if ret := lease(r, confirming{r, errcode.New(errcode.Changed, "overwritten")}); kind(ret) != errcode.Changed || len(r.fetched) > 0 {
				r.Errorf("returned %+v with pieces %v", ret, r.fetched)
			}
		})
		test(t, name+", and nothing has changed", func(r *rig) {
			lease(r, confirming{rig: r})
			r.wantSealed()
		})
	}
}
