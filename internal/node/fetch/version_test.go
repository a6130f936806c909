package fetch_test

import (
	"bytes"
	"context"
	"io"
	"slices"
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
		if makeWay != nil {
			makeWay()
		}
		if n.unread.N > 0 {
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
	for name, spent := range map[string]int64{"a piece takes over a second": 0, "after a break": piece} {
		test(t, name, func(r *rig) {
			r.unranged, r.mishaps = true, []mishap{pauseAfter(1, 1200*time.Millisecond)}
			origin, early := &narrow{rig: r}, false
			job := fetch.Job{Lease: whole, File: r.file, Fetched: func(int) { early = early || origin.unread.N > 0 }}
			job.Key, job.Spent, job.Location.Unranged = r.key, spent, true
			if why := fetch.New(origin).Run(r.Context(), job).Problem; why != nil {
				r.Fatal(why)
			}
			if r.wantSealed(); early {
				r.Error("pieces were kept before the version was checked")
			}
		})
	}
}

// overwritten runs a quick lease whose last check fails, and returns how many pieces it had offered by then.
func overwritten(r *rig) (offered int) {
	job := fetch.Job{Lease: whole, File: r.file, Fetched: func(int) { offered++ }}
	job.Key = source.Key{Kind: source.URL, Size: r.key.Size}
	if ret := fetch.New(confirming{r, errcode.New(errcode.Changed, "overwritten")}).Run(r.Context(), job); kind(ret) != errcode.Changed {
		r.Fatalf("returned %+v", ret)
	}
	return offered
}

func TestAResponseThatFailsItsVersionCheckLeavesNoPiece(t *testing.T) {
	test(t, "a quick lease", func(r *rig) {
		if overwritten(r); r.file.Held().Any() {
			r.Errorf("it holds %v", r.file.Held())
		}
	})
}

func TestNoPieceIsOfferedBeforeItsVersionIsChecked(t *testing.T) {
	test(t, "a quick lease", func(r *rig) {
		if offered := overwritten(r); offered > 0 {
			r.Errorf("a peer could take %d pieces of another version", offered)
		}
	})
}

func TestAResponseThatRevivesWhileItsOriginIsProbedIsKept(t *testing.T) {
	const object = "https://store/model.bin"
	test(t, "just after the probe's answer", func(r *rig) {
		r.mishaps = []mishap{pauseAfter(piece/2, 1550*time.Millisecond)}
		ret := r.fetcher.Run(r.Context(), fetch.Job{
			Lease: wire.Lease{Key: r.key, Count: pieces}, File: r.file, Fetched: func(int) {},
			Location: source.Location{URL: object}, Token: object + "?sig=1&sv=1",
		})
		if ret.Problem != nil || slices.Max(r.offsets) > 0 {
			r.Errorf("it asked from %v, and returned %+v", r.offsets, ret)
		}
	})
}

func TestAServerOfOneConnectionThatIgnoresRangeShowsProgress(t *testing.T) {
	test(t, "a response of two minutes", func(r *rig) {
		r.unranged, r.mishaps = true, []mishap{func(ctx context.Context, body []byte) (io.Reader, error) {
			var slow []io.Reader
			for part := range slices.Chunk(body, len(body)/12) {
				slow = append(slow, bytes.NewReader(part), pause{ctx, 10 * time.Second})
			}
			return io.MultiReader(slow...), nil
		}}
		last := time.Now()
		progress := func(int) {
			if time.Since(last) > time.Minute {
				r.Error("no piece came for so long that the coordinator revokes the lease")
			}
			last = time.Now()
		}
		job := fetch.Job{Lease: whole, File: r.file, Fetched: progress, Waiting: progress}
		job.Key, job.Location.Unranged = r.key, true
		if why := fetch.New(&narrow{rig: r}).Run(r.Context(), job).Problem; why != nil {
			r.Fatal(why)
		}
	})
}
