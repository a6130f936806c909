package sim

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/transport"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// connection returns a link between two idle machines, which are 1 ms apart there and back.
func connection(rate int64) (*world, *link) {
	s := Real(1, 2, rate, 1)
	s.Sites[0].Latency = time.Millisecond / 2
	w := newWorld(s, nil)
	w.network = newNetwork()
	site := w.newPlace(0, s.Sites[0])
	return w, (&process{machine: site.machines[0]}).newLink(site.machines[1], wire.ForPieces)
}

func TestAConnectionMovesAtMostOneWindowForEachRoundTrip(t *testing.T) {
	for _, c := range []struct{ link, want int64 }{{10 * Gigabit, 10 * Gigabit}, {100 * Gigabit, window * 1000}} {
		w, l := connection(c.link)
		var moved, sent int64
		for w.now < time.Second {
			sent, w.now = l.write(8 * MiB)
			moved += sent
		}
		if moved < c.want*99/100 || moved > c.want*101/100 {
			t.Errorf("%+v: moved %d bytes in a second", c, moved)
		}
	}
}

func TestAMessageWaitsBehindThePieceDataInItsSendBuffer(t *testing.T) {
	w, l := connection(SickPort)
	l.uploads = []*upload{{left: 8 * MiB}}
	l.write(8 * MiB)
	l.push(segment{message: &wire.Refuse{}})
	want := time.Duration(transport.FrameLength(SickPort)) * time.Second / SickPort
	if len(l.outbox) > 0 || !w.step() || (w.now-want).Abs() > want/100 {
		t.Errorf("the message left after %v, want %v", w.now, want)
	}
}
