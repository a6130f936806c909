package transport

import (
	"bytes"
	"net"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

var tiny = source.Key{Kind: source.SHA256, Size: 6}

// tap is a socket that keeps what is written to it.
type tap struct {
	net.Conn
	sent []byte
}

func (t *tap) Write(p []byte) (int, error) {
	t.sent = append(t.sent, p...)
	return len(p), nil
}

// sealed returns what a link sends for a message and then the file tiny.
func sealed(t *testing.T, m wire.Message) []byte {
	var socket tap
	w := writer{link: &link{transport: new(Transport)}, stream: local(&socket)}
	if err := w.writeData([]wire.Message{m, &wire.Piece{ID: 1, Key: tiny}}, part{upload: new(upload)}, wire.DataFrame, []byte("secret")); err != nil {
		t.Fatal(err)
	}
	return socket.sent
}

// opened returns what a link that has asked for tiny makes of some bytes, apart from an abort.
func opened(sent []byte) (events []any) {
	transport, _ := Listen(Config{Handler: recorder(func(ev event) { events = append(events, ev.what) })})
	defer transport.Close()
	l := transport.newLink(wire.Hello{Purpose: wire.ForPieces})
	l.asked[1] = &wire.Request{Key: tiny}
	socket, _ := net.Pipe()
	s := local(socket)
	s.incoming = bytes.NewReader(sent)
	l.run(s)
	return slices.DeleteFunc(events, func(what any) bool { return what == aborted{} })
}

func TestMessagesOfAnyLengthPrecedeTheirData(t *testing.T) {
	for _, length := range []int{1, 1000, maxBatch - 100, maxBatch, bufferLength, 3 * bufferLength} {
		m := &wire.Heartbeat{Interval: 1, Warnings: []string{strings.Repeat("w", length)}}
		if !reflect.DeepEqual(opened(sealed(t, m)), []any{m, committed("secret"), wire.Broken}) {
			t.Errorf("a message of %d bytes did not arrive before its data", length)
		}
	}
}

// The network may be at fault, so the cause is not one for which the peer is banned.
func TestALinkEndsAtTheFirstByteThatIsChangedOrMissing(t *testing.T) {
	sent := sealed(t, &wire.Cancel{ID: 7})
	if bytes.Contains(sent, []byte("secret")) {
		t.Error("the data is not encrypted")
	}
	for i := range sent {
		changed := slices.Clone(sent)
		changed[i] ^= 1
		for _, damaged := range [][]byte{changed, sent[:i]} {
			got := opened(damaged)
			if !reflect.DeepEqual(got, []any{wire.Broken}) && !reflect.DeepEqual(got, []any{&wire.Cancel{ID: 7}, wire.Broken}) {
				t.Errorf("damage at byte %d gives %v", i, got)
			}
		}
	}
}
