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
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// confirming is an origin whose version is checked after each response.
type confirming struct {
	*rig
	verdict error
}

func (c confirming) Open(ctx context.Context, loc source.Location, token string, offset, length int64) (io.ReadCloser, error) {
	body, err := c.rig.Open(ctx, loc, token, offset, length)
	return httpclient.Confirmed(body, length, func(func()) error { return c.verdict }), err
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

// narrow is an origin that confirms a version only when no response is under way.
type narrow struct {
	*rig
	unread   *io.LimitedReader
	cutShort int
}

func (n *narrow) Open(ctx context.Context, loc source.Location, token string, offset, length int64) (io.ReadCloser, error) {
	body, err := n.rig.Open(ctx, loc, token, offset, length)
	n.unread = &io.LimitedReader{R: body, N: length}
	return httpclient.Confirmed(n, length, func(makeWay func()) error {
		if makeWay(); n.unread.N > 0 {
			return errcode.New(errcode.Unavailable, "busy")
		}
		return nil
	}), err
}

func (n *narrow) Read(p []byte) (int, error) {
	time.Sleep(200 * time.Millisecond)
	return n.unread.Read(p)
}

func (n *narrow) Close() error {
	if n.unread.N > 0 {
		n.cutShort++
	}
	n.unread.N = 0
	return nil
}

func TestAServerOfOneConnectionIsAskedForItsVersionBetweenResponses(t *testing.T) {
	test(t, "two contested leases", func(r *rig) {
		origin := &narrow{rig: r}
		r.fetcher = fetch.New(origin)
		for _, first := range []int{0, pieces / 2} {
			if ret := r.run(r.Context(), wire.Lease{First: first, Count: pieces / 2, Spent: piece}); ret.Problem != nil {
				r.Fatal(ret.Problem)
			}
		}
		if r.wantSealed(); origin.cutShort != 1 {
			r.Errorf("%d responses were cut short", origin.cutShort)
		}
	})
}

func TestASlowServerOfOneConnectionThatIgnoresRangeGivesItsFile(t *testing.T) {
	test(t, "a piece takes over a second", func(r *rig) {
		r.unranged, r.mishaps = true, []mishap{pauseAfter(1, 1200*time.Millisecond)}
		job := fetch.Job{Lease: whole, File: r.file, Fetched: func(int) {}}
		job.Key, job.Location.Unranged = r.key, true
		var bug error
		if why := fetch.New(&narrow{rig: r}).Run(r.Context(), job).Problem; why != nil {
			bug = why
		}
		knownissue.Expect(r.T, bug)
	})
}
