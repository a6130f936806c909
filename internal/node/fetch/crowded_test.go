package fetch_test

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/fetch"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// trickle sends a byte every tenth of a second.
func trickle(ctx context.Context, body []byte) (io.Reader, error) {
	var parts []io.Reader
	for i := range 3000 {
		part, _ := pauseAfter(1, 100*time.Millisecond)(ctx, body[i:i+1])
		parts = append(parts, part)
	}
	return io.MultiReader(parts...), nil
}

// beside runs a lease while another, from some repository, keeps bringing bytes.
func (r *rig) beside(ctx context.Context, repo string, mishaps ...mishap) wire.Return {
	other, stop := context.WithCancel(r.Context())
	ended := make(chan struct{})
	r.mishaps = append([]mishap{trickle}, mishaps...)
	job := fetch.Job{Lease: wire.Lease{Key: r.key, First: 1, Count: 1}, File: r.file, Location: source.Location{Repo: repo}, Fetched: func(int) {}}
	go func() {
		defer close(ended)
		r.fetcher.Run(other, job)
	}()
	synctest.Wait()
	ret := r.fetcher.Run(ctx, fetch.Job{
		Lease: wire.Lease{Key: r.key, Count: 1}, File: r.file, Location: source.Location{Repo: "lab/model"}, Fetched: func(int) {},
	})
	stop()
	<-ended
	return ret
}

func TestALeaseDoesNotFailWhileItsServerSendsOthersBytes(t *testing.T) {
	silent := pauseAfter(0, time.Hour)
	for name, c := range map[string]struct {
		other   string
		mishaps []mishap
		fails   bool
	}{
		"silent from the outset": {"lab/model", []mishap{silent}, false},
		"silent twice":           {"lab/model", []mishap{pauseAfter(100, time.Hour), silent}, false},
		"silent for good":        {"lab/model", []mishap{silent, silent, silent, silent, silent, silent}, true},
		"another server sends":   {"lab/other", []mishap{silent}, true},
	} {
		test(t, name, func(r *rig) {
			if ret := r.beside(r.Context(), c.other, c.mishaps...); (ret.Problem != nil) != c.fails || !c.fails && ret.Bytes != piece {
				r.Errorf("returned %+v", ret)
			}
		})
	}
	test(t, "backing off", func(r *rig) {
		if ret := r.beside(r.Context(), "lab/model", pauseAfter(100, 3*time.Second)); ret.Problem != nil || len(r.offsets) != 2 {
			r.Errorf("returned %+v, and the two leases asked from %v", ret, r.offsets)
		}
	})
	test(t, "revoked as late", func(r *rig) {
		ctx, cancel := context.WithTimeout(r.Context(), 5*time.Second)
		defer cancel()
		if ret := r.beside(ctx, "lab/model", pauseAfter(100, time.Hour), silent); ret.Problem != nil {
			r.Errorf("returned %+v", ret)
		}
	})
}
