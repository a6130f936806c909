package transport

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/transport/auth"
	"github.com/kettle-swarm/kettle/internal/transport/seal/sealtest"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// key names a file of 1 MiB pieces, so that each takes four frames. The last is short.
var key = source.Key{Kind: source.SHA256, Size: 1<<30 - 1<<20 + 100}

const lastPiece = 1023

// event is one call of a handler or a sink: a message, a cause, or a piece's fate.
type event struct {
	link wire.Link
	what any
}

type (
	committed []byte
	aborted   struct{}
)

type recorder func(event)

func (r recorder) Received(link wire.Link, m wire.Message) { r(event{link, m}) }
func (r recorder) Closed(link wire.Link, cause wire.Cause) { r(event{link, cause}) }
func (r recorder) Drain()                                  {}
func (r recorder) Sink(link wire.Link, _ *wire.Piece) Sink { return &recordingSink{r, link, nil} }

type recordingSink struct {
	record recorder
	link   wire.Link
	data   committed
}

func (s *recordingSink) Write(data chunk.Buffer) { s.data = append(s.data, data.Bytes...) }
func (s *recordingSink) Commit()                 { s.record(event{s.link, s.data}) }

// Decode undoes [firstByte].
func (s *recordingSink) Decode(room, blocks []byte, _ int64) { counting(room, int64(blocks[0])) }

func (s *recordingSink) Abort() { s.record(event{s.link, aborted{}}) }

// end is a listening transport and what it hears.
type end struct {
	*Transport
	t      *testing.T
	events chan event
}

func listen(t *testing.T, site string, k auth.Key) *end {
	t.Helper()
	e := &end{t: t, events: make(chan event)}
	handler := recorder(func(ev event) {
		select {
		case e.events <- ev:
		case <-t.Context().Done():
		}
	})
	credentials, _ := auth.TLS(k)
	var err error
	if e.Transport, err = Listen(Config{Self: freeAddr(t), Site: site, TLS: credentials, Handler: handler}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(e.Close)
	return e
}

func freeAddr(t testing.TB) wire.Addr {
	listener, err := net.Listen("tcp", fmt.Sprintf("127.199.%d.%d:0", rand.N(250), 2+rand.N(250)))
	if err != nil { // Loopback has one address here.
		if listener, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
			t.Fatal(err)
		}
	}
	defer listener.Close()
	return netip.MustParseAddrPort(listener.Addr().String())
}

// expect returns the next event, which must be of type T.
func expect[T any](e *end) (T, wire.Link) {
	e.t.Helper()
	select {
	case ev := <-e.events:
		what, ok := ev.what.(T)
		if !ok {
			e.t.Fatalf("got a %T, want a %T", ev.what, what)
		}
		return what, ev.link
	case <-time.After(time.Minute):
		e.t.Fatalf("no %T came", *new(T))
		panic("unreachable")
	}
}

func (e *end) expectCause(want wire.Cause) {
	e.t.Helper()
	if got, _ := expect[wire.Cause](e); got != want {
		e.t.Errorf("the link ended because %s; want %s", got, want)
	}
}

// request has one transport ask another for a piece, and returns both ends of the link.
func request(t *testing.T, piece int) (asker, holder *end, near, far wire.Link) {
	asker, holder = listen(t, "a", auth.Key{}), listen(t, "a", auth.Key{})
	near = asker.Dial(holder.cfg.Self, "a", wire.ForPieces)
	near.Send(&wire.Request{ID: 1, Key: key, Index: piece})
	_, far = expect[*wire.Request](holder)
	return asker, holder, near, far
}

func TestDeliveryIsKnownBeforeTheHandshakeEnds(t *testing.T) {
	addr := freeAddr(t)
	mute, err := net.Listen("tcp", addr.String()) // Its kernel accepts connections, and nothing answers them.
	if err != nil {
		t.Fatal(err)
	}
	defer mute.Close()
	link := listen(t, "a", auth.Key{}).Dial(addr, "a", wire.ForSite)
	const hello = 100 // Every TLS greeting is longer.
	for deadline := time.Now().Add(handshakeTimeout / 2); ; time.Sleep(time.Millisecond) {
		d := link.Delivery()
		if d.Accepted && !d.Established && d.Acknowledged == d.Sent && (d.Sent > hello || runtime.GOOS != "linux") {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("the link's delivery is %+v", d)
		}
	}
}

// filler is a Source that fills a buffer from an offset, and reports whether it could.
type filler func(data []byte, offset int64) bool

func (filler) Midstates(int) []byte { return []byte("midstates") }

func (fill filler) ReadChunk(offset, length int64) (chunk.Buffer, error) {
	if data := chunk.Get(int(length)); fill(data.Bytes, offset) {
		return data, nil
	}
	return chunk.Buffer{}, io.ErrUnexpectedEOF
}

// counting is a file in which each byte tells where it is.
var counting filler = func(chunk []byte, offset int64) bool {
	for i := range chunk {
		chunk[i] = byte((offset + int64(i)) % 251)
	}
	return true
}

func TestAPieceCrossesALink(t *testing.T) {
	for _, piece := range []int{3, lastPiece} {
		asker, _, near, far := request(t, piece)
		if far.Peer() != asker.cfg.Self || far.Site() != "a" || far.Purpose() != wire.ForPieces {
			t.Errorf("the holder sees %s of %q, for purpose %d", far.Peer(), far.Site(), far.Purpose())
		}
		Upload(far, &wire.Piece{ID: 1, Key: key, Index: piece}, counting, Coder{})
		want := make([]byte, key.Layout().Length(piece))
		counting(want, key.Layout().Offset(piece))
		if got, _ := expect[committed](asker); !bytes.Equal(got, want) || near.Progress() != int64(len(want)) {
			t.Errorf("piece %d: got %d bytes and a progress of %d, or wrong bytes", piece, len(got), near.Progress())
		}
	}
}

func TestAPieceResumesInShortFramesOnANewLink(t *testing.T) {
	const offset = 3 * manifest.BlockLength
	asker, holder := listen(t, "a", auth.Key{}), listen(t, "a", auth.Key{})
	asker.Dial(holder.cfg.Self, "a", wire.ForPieces).Send(&wire.Request{ID: 1, Key: key, Offset: offset})
	_, far := expect[*wire.Request](holder)
	Upload(far, &wire.Piece{ID: 1, Key: key, Offset: offset}, filler(func(chunk []byte, at int64) bool {
		return (at > offset || len(chunk) == framesPerRead*firstFrame) && counting(chunk, at)
	}), Coder{})
	want := make([]byte, key.Layout().Length(0)-offset)
	counting(want, offset)
	if got, _ := expect[committed](asker); !bytes.Equal(got, want) || far.Queued() != 0 {
		t.Errorf("got %d bytes, want the last %d of the piece", len(got), len(want))
	}
}

func TestAPieceCanEndPartOfTheWayThrough(t *testing.T) {
	for name, interrupt := range map[string]func(far wire.Link) (readable bool){
		"cancelled":  func(far wire.Link) bool { Cancel(far, 1); return true },
		"unreadable": func(wire.Link) bool { return false },
	} {
		t.Run(name, func(t *testing.T) {
			asker, _, _, far := request(t, 0)
			Upload(far, &wire.Piece{ID: 1, Key: key}, filler(func(_ []byte, offset int64) bool {
				if offset == 0 {
					far.Send(&wire.Have{Key: key}) // It need not wait for the piece.
					return true
				}
				return interrupt(far)
			}), Coder{})
			expect[*wire.Have](asker)
			expect[aborted](asker)
			if expect[*wire.Refuse](asker); far.Queued() != 0 {
				t.Errorf("%d bytes still count as queued", far.Queued())
			}
		})
	}
}

func TestOnlyWhatWasAskedForIsTaken(t *testing.T) {
	for name, piece := range map[string]*wire.Piece{
		"another request": {ID: 2, Key: key},
		"another piece":   {ID: 1, Key: key, Index: 1},
		"another offset":  {ID: 1, Key: key, Offset: manifest.BlockLength},
		"another file":    {ID: 1, Key: source.Key{Kind: source.URL, Size: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			asker, _, _, far := request(t, 0)
			Upload(far, piece, counting, Coder{})
			asker.expectCause(wire.Garbled)
		})
	}
}

func TestCloseSendsWhatIsQueued(t *testing.T) {
	asker, holder, near, _ := request(t, 0)
	near.Send(&wire.Goodbye{})
	near.Close()
	near.Send(&wire.Relay{})
	expect[*wire.Goodbye](holder)
	holder.expectCause(wire.Broken)
	asker.expectCause(wire.Broken)
}

func TestAFailedDialSaysWhy(t *testing.T) {
	dialler := listen(t, "a", auth.Key{})
	for want, peer := range map[wire.Cause]wire.Addr{
		wire.Refused:   freeAddr(t),
		wire.Stranger:  listen(t, "a", auth.Key{1}).cfg.Self,
		wire.OtherSite: listen(t, "b", auth.Key{}).cfg.Self,
	} {
		dialler.Dial(peer, "a", wire.ForSite)
		dialler.expectCause(want)
	}
}

func TestAPeerThatStopsReadingLosesTheLink(t *testing.T) {
	asker, _, near, _ := request(t, 0)
	layer := &wire.Layer{Key: key, Hashes: make([]manifest.Hash, lastPiece+1)}
	for range 10_000 { // 320 MiB, in far fewer messages than their limit
		near.Send(layer)
	}
	asker.expectCause(wire.Broken)
}

func TestSlowHandshakesCannotLockAMemberOut(t *testing.T) {
	const room = 4
	caller, callee := listen(t, "a", auth.Key{}), listen(t, "a", auth.Key{})
	callee.handshakes.mu.Lock()
	callee.handshakes.limit = room
	callee.handshakes.mu.Unlock()
	var strangers []net.Conn
	for range 3 * room {
		conn, err := net.Dial("tcp", callee.cfg.Self.String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		strangers = append(strangers, conn)
	}
	caller.Dial(callee.cfg.Self, "a", wire.ForSite).Send(&wire.Relay{})
	expect[*wire.Relay](callee)
	for _, conn := range strangers[:2*room] {
		conn.SetReadDeadline(time.Now().Add(handshakeTimeout / 2))
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Errorf("an old handshake was kept: %v", err)
		}
	}
}

func TestTheQuietestLinkMakesRoomOnceItsTenureIsOver(t *testing.T) {
	caller, callee := listen(t, "a", auth.Key{}), listen(t, "a", auth.Key{})
	callee.accepted.mu.Lock()
	callee.accepted.limit = 2
	callee.accepted.mu.Unlock()
	speak := func(link wire.Link) wire.Link {
		link.Send(&wire.Relay{})
		expect[*wire.Relay](callee)
		return link
	}
	dial := func() wire.Link { return caller.Dial(callee.cfg.Self, "a", wire.ForSite) }
	oldest, quiet := speak(dial()), speak(dial())
	speak(oldest)
	newcomer := dial()
	if _, ended := expect[wire.Cause](caller); ended != newcomer {
		t.Error("a link that is in use was ended for a newcomer")
	}
	callee.accepted.mu.Lock()
	callee.accepted.tenure = 0
	callee.accepted.mu.Unlock()
	dial()
	if _, ended := expect[wire.Cause](caller); ended != quiet {
		t.Error("a link other than the quietest was ended")
	}
}

// FuzzReader feeds a link any bytes. Only the requested pieces may reach a sink,
// each once and whole, and the link must end once and leave nothing reserved.
func FuzzReader(f *testing.F) {
	small := source.Key{Kind: source.SHA256, Size: 8}
	frames := func(messages ...wire.Message) []byte {
		var buf bytes.Buffer
		for _, m := range messages {
			wire.Encode(&buf, m)
		}
		return buf.Bytes()
	}
	piece, data := frames(&wire.Piece{ID: 1, Key: small}), []byte("\x00\x00\x00\x00\x08abcdefgh")
	f.Add(slices.Concat(piece, frames(&wire.Have{Key: small}), data, piece, data))
	f.Add(slices.Concat(piece, frames(&wire.Refuse{ID: 1}), data))
	f.Add(slices.Concat(frames(&wire.Piece{ID: 2, Key: small}), []byte("\xc8\x00\x00\x00\x01x"), data[:6]))
	f.Add(slices.Concat(piece, []byte("\x64\x00\x00\x00\x05\x00\x00\x00\x08a")))
	f.Add([]byte("\x0f\x00\x10\x00\x00\xa0"))

	f.Fuzz(func(t *testing.T, input []byte) {
		var events []any
		transport, _ := Listen(Config{Handler: recorder(func(ev event) { events = append(events, ev.what) })})
		defer transport.Close()
		l := transport.newLink(wire.Hello{Purpose: wire.ForPieces})
		l.asked[1], l.asked[2] = &wire.Request{Key: small}, &wire.Request{Key: small, OrAny: true}
		socket, _ := net.Pipe()
		s := local(socket)
		s.incoming = sealtest.Seal(s.out, input)
		l.run(s)

		pieces := 0
		for i, what := range events {
			if _, closed := what.(wire.Cause); closed != (i == len(events)-1) {
				t.Fatalf("event %d of %d is a %T", i, len(events), what)
			}
			if data, ok := what.(committed); ok {
				if pieces++; pieces > 2 || len(data) != int(small.Size) {
					t.Fatalf("piece number %d has %d bytes", pieces, len(data))
				}
			}
		}
		if !transport.bulk.TryAcquire(bulkBudget) {
			t.Fatal("the link kept some of the budget for large messages")
		}
	})
}

// A node's workers may still be dialling as it stops.
func TestADialAfterCloseStartsNothing(t *testing.T) {
	closed := make(chan event, 1)
	ended, err := Listen(Config{Handler: recorder(func(e event) { closed <- e })})
	if err != nil {
		t.Fatal(err)
	}
	ended.Close()
	ended.Dial(freeAddr(t), "a", wire.ForSite).Send(&wire.Goodbye{})
	if ended.Close(); len(closed) > 0 {
		t.Error("the handler was called after Close")
	}
}

func TestAMessageThatMayNeedMoreThanTheWholeBudgetIsRead(t *testing.T) {
	_, holder, near, _ := request(t, 0)
	const length = 24 << 20
	if length+wire.MaxFootprint(length) <= bulkBudget {
		t.Fatal("the message is too short to show anything")
	}
	near.Send(&wire.ReplicateBudget{Stored: &wire.StoredFiles{Added: make(wire.Fingerprints, length)}})
	if got, _ := expect[*wire.ReplicateBudget](holder); len(got.Stored.Added) != length {
		t.Errorf("%d bytes came", len(got.Stored.Added))
	}
}
