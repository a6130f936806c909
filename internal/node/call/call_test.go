package call_test

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

var longList = slices.Repeat([]source.Entry{{Path: "a", Key: wiretest.Key(1, 1)}}, 2000)

func simulate(t *testing.T, test func(t *testing.T, w *network)) {
	synctest.Test(t, func(t *testing.T) { test(t, newNetwork(t)) })
}

// answerSearches has a node answer each search with its site's name, and with longList if the search has a prefix.
func (n *node) answerSearches() *node {
	call.Handle(n.Calls, func(_ context.Context, _ wire.Link, q *wire.NameSearch) (wire.SearchReply, error) {
		if q.Prefix != "" {
			return wire.SearchReply{Files: longList}, nil
		}
		return wire.SearchReply{Unanswered: []string{n.Addr.String()}}, nil
	})
	return n
}

// countTrims has a node count the requests that are not repeatable, and then do what act says.
func (n *node) countTrims(count *atomic.Int64, act func(ctx context.Context, from wire.Link)) *node {
	call.Handle(n.Calls, func(ctx context.Context, from wire.Link, _ *wire.TrimCopy) (wire.NoResult, error) {
		count.Add(1)
		act(ctx, from)
		return wire.NoResult{}, nil
	})
	return n
}

func wantAnswerOf(t *testing.T, n *node, reply wire.SearchReply, err error) {
	t.Helper()
	if err != nil || !slices.Equal(reply.Unanswered, []string{n.Addr.String()}) {
		t.Errorf("got %v, %v; want the answer of %s", reply, err, n.Addr)
	}
}

func TestAResultAndAProblemReachTheCaller(t *testing.T) {
	simulate(t, func(t *testing.T, w *network) {
		a, b := w.add("here"), w.add("here")
		call.Handle(b.Calls, func(context.Context, wire.Link, *wire.FindKeepers) (wire.KeeperList, error) {
			return wire.KeeperList{Keepers: []wire.Keeper{{Addr: b.Addr}}}, errcode.New(errcode.NoSpace, "no room")
		})
		for _, from := range []*node{a, b} {
			if list, err := call.Node(t.Context(), from.Calls, b.Peer, &wire.FindKeepers{}); len(list.Keepers) != 1 || !errcode.Is(err, errcode.NoSpace) {
				t.Errorf("%s got %v, %v", from.Addr, list, err)
			}
		}
		if _, err := call.Node(t.Context(), a.Calls, b.Peer, &wire.NameSync{}); !errcode.Is(err, errcode.Invalid) {
			t.Errorf("a request without a handler got %v", err)
		}
		if a.dialled.Load() != 1 || b.dialled.Load() != 0 {
			t.Errorf("they dialled %d and %d links, and should need 1 and 0", a.dialled.Load(), b.dialled.Load())
		}
	})
}

func TestASilentNodeIsGivenUpAndDialledAfresh(t *testing.T) {
	simulate(t, func(t *testing.T, w *network) {
		a, b := w.add("here"), w.add("here").answerSearches()
		b.deaf.Store(true)
		began := time.Now()
		if _, err := call.Node(t.Context(), a.Calls, b.Peer, &wire.NameSearch{}); !errors.Is(err, call.ErrSilent) || time.Since(began) != call.DefaultPatience {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
		b.deaf.Store(false)
		reply, err := call.Node(t.Context(), a.Calls, b.Peer, &wire.NameSearch{})
		if wantAnswerOf(t, b, reply, err); a.dialled.Load() != 2 {
			t.Errorf("it has dialled %d times", a.dialled.Load())
		}
	})
}

func TestALongReplyIsAwaitedThroughTwoHopsAndDelaysNoLaterCall(t *testing.T) {
	for _, inSession := range []bool{false, true} {
		simulate(t, func(t *testing.T, w *network) {
			w.longTime, w.inSession = time.Minute, inSession
			a, b, c := w.add("here"), w.add("here"), w.add("there").answerSearches()
			call.Handle(b.Calls, func(ctx context.Context, _ wire.Link, q *wire.NameSearch) (wire.SearchReply, error) {
				return call.Site(ctx, b.Calls, "there", q)
			})
			var calls sync.WaitGroup
			calls.Go(func() {
				if reply, err := call.Node(t.Context(), a.Calls, b.Peer, &wire.NameSearch{Prefix: "long"}); len(reply.Files) != len(longList) {
					t.Errorf("got %d files, %v", len(reply.Files), err)
				}
			})
			time.Sleep(2 * time.Second)
			reply, err := call.Node(t.Context(), a.Calls, b.Peer, &wire.NameSearch{})
			wantAnswerOf(t, c, reply, err)
			calls.Wait()
		})
	}
}

func TestALongReplyThatStallsIsGivenUp(t *testing.T) {
	simulate(t, func(t *testing.T, w *network) {
		w.longTime = time.Hour
		a, b := w.add("here"), w.add("here").answerSearches()
		time.AfterFunc(time.Minute, func() { a.deaf.Store(true) })
		began := time.Now()
		_, err := call.Node(t.Context(), a.Calls, b.Peer, &wire.NameSearch{Prefix: "long"})
		if stalled := time.Since(began) - time.Minute; !errors.Is(err, call.ErrSilent) || stalled < 0 || stalled > call.DefaultPatience+time.Second {
			t.Errorf("got %v, %v after the reply had stalled", err, stalled)
		}
	})
}

func TestARepeatableRequestFollowsATakeover(t *testing.T) {
	simulate(t, func(t *testing.T, w *network) {
		member, old, next := w.add("here"), w.add("here"), w.add("here").answerSearches()
		if _, err := call.Coordinator(t.Context(), member.Calls, &wire.NameSearch{}); !errors.Is(err, call.ErrNoCoordinator) {
			t.Errorf("without a coordinator, got %v", err)
		}
		old.deaf.Store(true)
		member.Observe(old.Addr, 1)
		time.AfterFunc(time.Second, func() { member.Observe(wire.Addr{}, 1) })
		time.AfterFunc(2*time.Second, func() { member.Observe(next.Addr, 2) })
		reply, err := call.Coordinator(t.Context(), member.Calls, &wire.NameSearch{})
		wantAnswerOf(t, next, reply, err)
	})
}

func TestAnyOtherRequestTakesEffectOnceAcrossATakeover(t *testing.T) {
	simulate(t, func(t *testing.T, w *network) {
		var count atomic.Int64
		slowly := func(ctx context.Context, _ wire.Link) { _ = loop.Sleep(ctx, 2*time.Second) }
		member, old, next := w.add("here"), w.add("here").countTrims(&count, slowly), w.add("here").countTrims(&count, slowly)
		member.Observe(old.Addr, 1)
		time.AfterFunc(time.Second, func() { member.Observe(next.Addr, 2) })
		if _, err := call.Coordinator(t.Context(), member.Calls, &wire.TrimCopy{}); !errors.Is(err, call.ErrNoCoordinator) || count.Load() != 1 {
			t.Errorf("it took effect %d times, and ended with %v", count.Load(), err)
		}
	})
}

func TestAnyOtherRequestTakesEffectOnceInAnotherSite(t *testing.T) {
	simulate(t, func(t *testing.T, w *network) {
		var count atomic.Int64
		hangUp := func(_ context.Context, from wire.Link) { from.Close() }
		caller := w.add("here")
		w.add("there").refusing.Store(true)
		w.add("there").countTrims(&count, hangUp)
		w.add("there").countTrims(&count, hangUp)
		if _, err := call.Site(t.Context(), caller.Calls, "there", &wire.TrimCopy{}); !errors.Is(err, call.ErrSilent) || count.Load() != 1 {
			t.Errorf("it took effect %d times, and ended with %v", count.Load(), err)
		}
	})
}

func TestARequestDoesNotGoRoundBetweenNodesThatDisagree(t *testing.T) {
	simulate(t, func(t *testing.T, w *network) {
		var hops atomic.Int64
		a, b := w.add("here"), w.add("here")
		a.Observe(b.Addr, 1)
		b.Observe(a.Addr, 1)
		for _, n := range []*node{a, b} {
			call.Handle(n.Calls, func(ctx context.Context, _ wire.Link, q *wire.NameSearch) (wire.SearchReply, error) {
				hops.Add(1)
				return call.Coordinator(ctx, n.Calls, q)
			})
		}
		if _, err := call.Coordinator(t.Context(), a.Calls, &wire.NameSearch{}); !errcode.Is(err, errcode.Unavailable) || hops.Load() != 3 {
			t.Errorf("got %v after %d hops", err, hops.Load())
		}
	})
}

func TestANodeThatIsSilentOrCannotSpeakForItsSiteIsCalledLast(t *testing.T) {
	simulate(t, func(t *testing.T, w *network) {
		caller, silent, stray, sound := w.add("here"), w.add("there"), w.add("there").answerSearches(), w.add("there").answerSearches()
		silent.deaf.Store(true)
		if _, failed := call.Sites(t.Context(), caller.Calls, []string{"there"}, &wire.NameSearch{}); len(failed) != 1 {
			t.Error("a silent node has answered")
		}
		reply, err := call.Site(t.Context(), caller.Calls, "there", &wire.NameSearch{})
		wantAnswerOf(t, stray, reply, err)
		caller.Demote(caller.Contacts(t.Context(), "there")[0])
		reply, err = call.Site(t.Context(), caller.Calls, "there", &wire.NameSearch{})
		wantAnswerOf(t, sound, reply, err)
	})
}

func TestTooManyRequestsWaitTheirTurnAndTakeEffectOnce(t *testing.T) {
	simulate(t, func(t *testing.T, w *network) {
		const extra = 10
		var count, failures atomic.Int64
		release := make(chan struct{})
		a, b := w.add("here"), w.add("here").countTrims(&count, func(context.Context, wire.Link) { <-release })
		held := 0
		for _, keepers := range []int{100_000, 1000, 0} { // The smaller requests fill the room that is left.
			request := wiretest.Call(&wire.TrimCopy{Others: make([]wire.Keeper, keepers)})
			for postponed := false; !postponed; {
				link := &wiretest.Link{}
				b.Received(link, request)
				if postponed = len(link.Sent) > 0; !postponed {
					held += max(wire.Weight(request), 8<<10)
				}
				if held > 256<<20 {
					t.Fatalf("the requests hold %d bytes", held)
				}
			}
		}
		synctest.Wait()
		before := count.Load()
		var calls sync.WaitGroup
		for range extra {
			calls.Go(func() {
				if _, err := call.Node(t.Context(), a.Calls, b.Peer, &wire.TrimCopy{}); err != nil {
					failures.Add(1)
				}
			})
		}
		if time.Sleep(time.Second); count.Load() != before {
			t.Errorf("%d more handlers have begun", count.Load()-before)
		}
		close(release)
		if calls.Wait(); count.Load() != before+extra || failures.Load() > 0 {
			t.Errorf("%d of the extra requests took effect, and %d failed", count.Load()-before, failures.Load())
		}
	})
}

func TestTheLongestListIsServedAloneAndBesideSmallRequests(t *testing.T) {
	simulate(t, func(t *testing.T, w *network) {
		var lists, trims atomic.Int64
		release := make(chan struct{})
		server := w.add("here").countTrims(&trims, func(context.Context, wire.Link) {})
		call.Handle(server.Calls, func(context.Context, wire.Link, *wire.KeepCopy) (wire.KeepReply, error) {
			lists.Add(1)
			<-release
			return wire.KeepReply{}, nil
		})
		const files, path = 230_000, 1024
		if problem := wire.CheckListing(files, files*path); problem != nil {
			t.Fatal(problem)
		}
		list := wiretest.Call(&wire.KeepCopy{Files: slices.Repeat([]source.Entry{{Path: strings.Repeat("p", path)}}, files)})
		for _, m := range []*wire.Call{list, list, wiretest.Call(&wire.TrimCopy{})} {
			server.Received(&wiretest.Link{}, m)
		}
		if synctest.Wait(); lists.Load() != 1 || trims.Load() != 1 {
			t.Errorf("%d of two lists and %d of one small request are being served", lists.Load(), trims.Load())
		}
		close(release)
	})
}

func TestARequestToTheCoreIsSentAgainOnlyIfPostponedOrInANewSession(t *testing.T) {
	simulate(t, func(t *testing.T, w *network) {
		member := w.add("here")
		var calls sync.WaitGroup
		calls.Go(func() {
			if reply, err := call.Coordinator(t.Context(), member.Calls, &wire.Draw{}); reply.Wait != time.Hour {
				t.Errorf("got %v, %v", reply, err)
			}
		})
		member.Replied((<-member.onSession).Postpone())
		lost := <-member.onSession
		if time.Sleep(3 * time.Second); len(member.onSession) > 0 {
			t.Error("a slow coordinator is asked again")
		}
		member.Observe(wiretest.Addr(9), 1)
		again := <-member.onSession
		member.Replied(lost.Answer(&wire.DrawReply{Wait: time.Second}))
		member.Replied(again.Answer(&wire.DrawReply{Wait: time.Hour}))
		calls.Wait()
	})
}

// BenchmarkACall includes the encoding at both ends. Its time should not depend on how many other calls the server has under way.
func BenchmarkACall(b *testing.B) {
	for _, waiting := range []int{0, 10_000} {
		b.Run(strconv.Itoa(waiting), func(b *testing.B) {
			w := newNetwork(b)
			caller := w.add("here")
			server := w.add("here").answerSearches().countTrims(new(atomic.Int64), func(context.Context, wire.Link) { <-b.Context().Done() })
			for range waiting {
				server.Received(&wiretest.Link{}, wiretest.Call(&wire.TrimCopy{}))
			}
			for b.Loop() {
				if _, err := call.Node(b.Context(), caller.Calls, server.Peer, &wire.NameSearch{}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
