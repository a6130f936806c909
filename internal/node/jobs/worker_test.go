package jobs_test

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/jobs"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/node/loop/looptest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/transport/auth"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

var (
	model   = source.Target{Repo: "org/model", Revision: "main"}
	commit  = strings.Repeat("c", 40)
	listing = source.Listing{Repo: model.Repo, Commit: commit, Files: []source.Entry{
		{Path: "config.json", Key: source.Key{Kind: source.SHA256, Digest: [32]byte{1}, Size: 10}},
		{Path: "model.bin", Key: source.Key{Kind: source.SHA256, Digest: [32]byte{2}, Size: 1000}},
	}}
)

// node is a job worker's host. Each pull gets half way, and ends as the test says.
type node struct {
	*jobs.Worker
	t        *testing.T
	loop     *loop.Loop
	outcome  chan error
	pulls    chan pull
	reserved atomic.Int64 // files
	damaged  atomic.Bool
	unasked  atomic.Pointer[wire.JobReport]
}

type pull struct {
	listing source.Listing
	token   string
}

func start(t *testing.T) *node {
	n := &node{t: t, loop: looptest.Start(t), outcome: make(chan error), pulls: make(chan pull, 100)}
	n.Worker = jobs.NewWorker(jobs.Config{
		Fingerprint: auth.NewKey().Fingerprint, Log: slog.New(slog.DiscardHandler),
		Send: func(m wire.Message) { n.unasked.Store(m.(*wire.JobReport)) },
	}, n.loop.Queue, n)
	return n
}

func (n *node) Resolve(_ context.Context, target source.Target, _ string, _ func(string)) (source.Listing, bool, error) {
	if target.Revision != commit {
		return source.Listing{}, false, errors.New("the branch has moved")
	}
	l := listing
	l.Taken = time.Now()
	return l, false, nil
}

func (n *node) Fetch(ctx context.Context, _ source.Target, l source.Listing, want []source.Entry, token string,
	update func(status.File), sealed func(source.Entry, storage.Record, string) error,
) (err error) {
	n.pulls <- pull{l, token}
	for _, e := range want {
		update(status.File{Path: e.Path, Held: e.Key.Size / 2})
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case err = <-n.outcome:
	}
	for i := 0; i < len(want) && err == nil; i++ {
		err = sealed(want[i], storage.Record{}, "")
	}
	return err
}

func (*node) HubName() string { return "hub" }

func (n *node) Reserve(files []source.Entry) func() {
	n.reserved.Add(int64(len(files)))
	return func() { n.reserved.Add(-int64(len(files))) }
}

func (n *node) Has([]source.Entry) bool { return !n.damaged.Load() }

func (*node) Received() status.Bytes { return status.Bytes{} }

// poll answers a job poll, once everything has come to rest.
func (n *node) poll(m wire.JobPoll) (reply *wire.JobReport) {
	synctest.Wait()
	if err := n.loop.Call(func() { reply = n.Status(&m) }); err != nil {
		n.t.Fatal(err)
	}
	synctest.Wait()
	return reply
}

// obey gives an order, then repeats it to learn how it stands.
func (n *node) obey(order wire.Order) wire.Progress {
	m := wire.JobPoll{Orders: []wire.Order{order}}
	n.poll(m)
	return n.poll(m).Jobs[0].Progress
}

func (n *node) wantReserved(want int64) {
	n.t.Helper()
	synctest.Wait()
	if got := n.reserved.Load(); got != want {
		n.t.Errorf("%d files are kept from eviction, want %d", got, want)
	}
}

func order() wire.Order { return wire.Order{ID: 1, Target: model, Commit: commit} }

func TestAJobKeepsItsFilesForAsLongAsItsOrderStands(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := start(t)
		o := order()
		o.Include, o.Taken = []string{"*.bin"}, time.Now().Add(-time.Hour)
		if p := n.obey(o); p.Phase != wire.Working || p.Held != 500 || p.Size != 1000 {
			t.Errorf("half way it reports %+v", p)
		}
		n.outcome <- nil
		for range 10 {
			time.Sleep(50 * time.Second)
			if p := n.obey(o); p.Phase != wire.Done || p.Held != 1000 {
				t.Fatalf("at the end it reports %+v", p)
			}
		}
		n.wantReserved(1)
		if p := <-n.pulls; len(n.pulls) > 0 || !p.listing.Taken.Equal(o.Taken) {
			t.Errorf("it pulled %d times, and dated the listing %s", len(n.pulls)+1, p.listing.Taken)
		}

		o.Withdrawn = true
		if reply := n.poll(wire.JobPoll{Orders: []wire.Order{o}}); len(reply.Jobs) > 0 {
			t.Errorf("it still reports %+v", reply.Jobs)
		}
		n.wantReserved(0)
	})
}

func TestAJobThatLosesAFileIsNoLongerDone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := start(t)
		n.obey(order())
		n.outcome <- nil
		n.damaged.Store(true)
		time.Sleep(time.Second)
		if p := n.obey(order()); p.Phase != wire.Working {
			t.Fatalf("with a damaged file it reports %+v", p)
		}
		n.damaged.Store(false)
		n.outcome <- nil
		if p := n.obey(order()); p.Phase != wire.Done || len(n.pulls) != 2 {
			t.Errorf("it reports %+v after %d pulls", p, len(n.pulls))
		}
	})
}

func TestAJobOutlastsAFailoverButNotItsCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := start(t)
		n.obey(order())
		time.Sleep(30 * time.Second)
		n.wantReserved(2)
		time.Sleep(time.Minute)
		n.wantReserved(0)

		if p := n.obey(order()); p.Phase != wire.Working || len(n.pulls) != 2 {
			t.Errorf("ordered again, it reports %+v after %d pulls", p, len(n.pulls))
		}
	})
}

func TestAFailedJobSaysWhyAndIsNotTriedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := start(t)
		n.obey(order())
		n.outcome <- errors.New("the disk is full")
		if p := n.obey(order()); p.Phase != wire.Failed || p.Why != "the disk is full" || len(n.pulls) != 1 {
			t.Errorf("it reports %+v after %d pulls", p, len(n.pulls))
		}
		n.wantReserved(0)

		o := order()
		o.ID, o.Exclude = 2, []string{"*"}
		if p := n.obey(o); p.Phase != wire.Failed || !strings.Contains(p.Why, "no file matches") {
			t.Errorf("with nothing to pull it reports %+v", p)
		}
	})
}

func TestTheDaemonsTokenIsUsedOnlyForAPrivateOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := start(t)
		t.Setenv("HF_TOKEN", "")
		t.Setenv("HUGGING_FACE_HUB_TOKEN", "")
		t.Setenv("HF_TOKEN_PATH", filepath.Join(t.TempDir(), "absent"))
		o := order()
		o.Private = true
		if p := n.obey(o); p.Phase != wire.Failed || !strings.Contains(p.Why, "HF_TOKEN") {
			t.Errorf("without a token it reports %+v", p)
		}

		t.Setenv("HF_TOKEN", "secret")
		for private, want := range map[bool]string{true: "secret", false: ""} {
			o.ID, o.Private = o.ID+1, private
			n.obey(o)
			if got := (<-n.pulls).token; got != want {
				t.Errorf("private: %t; it used the token %q", private, got)
			}
		}
	})
}

func TestOrdersCannotStartJobsWithoutBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := start(t)
		for o := order(); o.ID <= 100; o.ID++ {
			n.poll(wire.JobPoll{Orders: []wire.Order{o}})
		}
		if len(n.pulls) != 4*wire.MaxOrders {
			t.Errorf("%d jobs run", len(n.pulls))
		}
	})
}

func TestPullsOfOneCommitAreOneReleaseWhoseNumberDependsOnTheKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, stranger := start(t), start(t)
		first := n.Begin(model, listing, listing.Files[:1])
		first.Sealed("config.json")
		first.End(nil)
		n.Begin(order().Pinned(), listing, listing.Files[1:]).Update(status.File{Path: "model.bin", Held: 100})
		stranger.Begin(model, listing, listing.Files)

		releases := n.poll(wire.JobPoll{Survey: true}).Releases
		if len(releases) != 1 || releases[0].Held != 110 || releases[0].Size != 1010 {
			t.Fatalf("the status has %+v", releases)
		}
		if releases[0].ID == stranger.poll(wire.JobPoll{Survey: true}).Releases[0].ID {
			t.Error("another fleet has the same number, so it would confirm a guess at a private name")
		}
	})
}

func TestAJobSaysUnaskedThatItHasEnded(t *testing.T) {
	for phase, outcome := range map[wire.Phase]error{wire.Done: nil, wire.Failed: errors.New("no room")} {
		synctest.Test(t, func(t *testing.T) {
			n := start(t)
			if n.obey(order()); n.unasked.Load() != nil {
				t.Fatal("it has spoken half way")
			}
			n.outcome <- outcome
			synctest.Wait()
			if said := n.unasked.Load(); said == nil || len(said.Jobs) != 1 || said.Jobs[0].Phase != phase {
				t.Errorf("it has said %+v, want phase %d", said, phase)
			}
		})
	}
}
