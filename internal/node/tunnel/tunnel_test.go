package tunnel_test

import (
	"bytes"
	"context"
	"reflect"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/kettle-swarm/kettle/internal/node/tunnel"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// end is one of the two nodes of a session. The test's goroutine is the loop of both.
type end struct {
	*tunnel.Tunnels
	session *wiretest.Link

	mu       sync.Mutex // guards what follows
	posted   []func()
	received []wire.Message
	last     wire.Link
	closed   []wire.Cause
}

func (e *end) locked(f func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	f()
}

func newEnd(ctx context.Context, peer int) *end {
	e := &end{session: wiretest.NewLink(wiretest.Addr(peer), "a", wire.ForSite)}
	e.Tunnels = tunnel.New(tunnel.Config{
		Site: "a", Carry: wire.Link.Send,
		Post:     func(f func()) { e.locked(func() { e.posted = append(e.posted, f) }) },
		Received: func(l wire.Link, m wire.Message) { e.locked(func() { e.last, e.received = l, append(e.received, m) }) },
		Closed:   func(_ wire.Link, cause wire.Cause) { e.locked(func() { e.closed = append(e.closed, cause) }) },
	})
	e.SetSession(e.session.Peer(), e.session)
	go e.Run(ctx)
	return e
}

func (e *end) dial() wire.Link { return e.Dial(e.session.Peer(), wire.ForCalls) }

// sent runs the loop, and returns what that has put on the session.
func (e *end) sent() (events []wire.Message) {
	var posted []func()
	e.locked(func() { posted, e.posted = e.posted, nil })
	for _, f := range posted {
		f()
	}
	events, e.session.Sent = e.session.Sent, nil
	return events
}

func (e *end) take(events ...wire.Message) {
	for _, event := range events {
		e.Received(e.session.Peer(), event.(*wire.Tunnel))
	}
	synctest.Wait()
}

func (e *end) want(t *testing.T, received []wire.Message, closed ...wire.Cause) {
	t.Helper()
	if synctest.Wait(); !reflect.DeepEqual(e.received, received) || !slices.Equal(e.closed, closed) {
		t.Errorf("%d messages have come, and the ends %v; want %d and %v", len(e.received), e.closed, len(received), closed)
	}
}

func inSession(t *testing.T, test func(t *testing.T, a, b *end)) {
	synctest.Test(t, func(t *testing.T) { test(t, newEnd(t.Context(), 2), newEnd(t.Context(), 1)) })
}

func TestMessagesKeepTheirOrderThoughLongOnesAreOvertaken(t *testing.T) {
	long := [][]byte{bytes.Repeat([]byte("r"), 2*wire.LongContents)}
	messages := []wire.Message{
		&wire.TableRows{Serial: 1, Records: long},
		&wire.Call{ID: 2, Request: wire.Body{Value: &wire.NameSync{State: wire.NameState{Records: long}}}},
		(&wire.Call{ID: 3}).Answer(&wire.SearchReply{Files: []source.Entry{{Path: "a", Key: source.Key{Kind: source.SHA256, Size: 1}}}}),
		&wire.Reply{ID: 4},
	}
	inSession(t, func(t *testing.T, a, b *end) {
		link := a.dial()
		for _, m := range messages {
			link.Send(m)
		}
		link.Close()
		events := a.sent()
		for _, event := range events {
			if c := wire.ContentsOf(event); wire.Weight(event) > wire.LongContents && (c == nil || !c.Long()) {
				t.Errorf("%d bytes would lie in the way of heartbeats", wire.Weight(event))
			}
		}
		slices.Reverse(events[1:])
		b.take(events...)
		b.want(t, messages, wire.Broken)
		a.want(t, nil, wire.Broken)
	})
}

func TestALinkEndsWithItsSessionAndSendsNothingInTheNext(t *testing.T) {
	inSession(t, func(t *testing.T, a, b *end) {
		link := a.dial()
		link.Send(&wire.Call{ID: 1})
		b.take(a.sent()...)
		b.last.Send(&wire.Reply{ID: 1})
		a.take(b.sent()...)
		link.Send(&wire.Call{ID: 2})
		b.last.Send(&wire.Reply{ID: 2})
		a.SetSession(a.session.Peer(), a.session)
		a.take(b.sent()...)
		a.want(t, []wire.Message{&wire.Reply{ID: 1}}, wire.Broken)
		if sent := a.sent(); len(sent) > 0 {
			t.Errorf("the next session has carried %v", sent)
		}
		if a.SetSession(a.session.Peer(), nil); a.dial() != nil {
			t.Error("there is a link without a session")
		}
	})
}

func TestAGarbledMessageEndsItsLinkAtBothEnds(t *testing.T) {
	inSession(t, func(t *testing.T, a, b *end) {
		link := a.dial()
		link.Send(&wire.Call{Request: wire.Body{Value: &wire.BindTag{}}})
		link.Send(&wire.Call{})
		b.take(a.sent()...)
		b.want(t, nil, wire.Garbled)
		a.take(b.sent()...)
		a.want(t, nil, wire.Broken)
	})
}

func TestAPeerCannotOpenLinksWithoutBound(t *testing.T) {
	inSession(t, func(t *testing.T, a, b *end) {
		for range 1000 {
			a.dial()
		}
		b.take(a.sent()...)
		if a.take(b.sent()...); len(a.closed) < 900 {
			t.Errorf("only %d of 1,000 links were refused", len(a.closed))
		}
	})
}
