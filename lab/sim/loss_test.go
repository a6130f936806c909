package sim

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	thinRate    = 16_000_000
	largePacket = 60_000
)

// overThinLinks returns some connections between two racks of one machine. The first rack's link has room for four packets.
func overThinLinks(count int, in int64) (*world, []*link) {
	s := Real(1, 2, 100*Gigabit, 1)
	s.Packet, s.Sites[0].Latency = largePacket, time.Millisecond
	queue := 4 * largePacket * time.Second / thinRate
	s.Sites[0].Racks = []Rack{{Nodes: 1, In: thinRate, Out: thinRate, Queue: queue}, {Nodes: 1, In: in, Out: in, Queue: queue}}
	w := newWorld(s, nil)
	w.network = newNetwork()
	site := w.newPlace(0, s.Sites[0])
	links := make([]*link, count)
	for i := range links {
		links[i] = (&process{machine: site.machines[0]}).newLink(site.machines[1], wire.ForPieces)
	}
	return w, links
}

func TestOneConnectionFillsALinkThatDrops(t *testing.T) {
	w, links := overThinLinks(1, thinRate)
	var moved, sent int64
	for w.now < 10*time.Second {
		sent, w.now = links[0].write(8 * MiB)
		moved += sent
	}
	if rate := moved / 10; rate < thinRate*95/100 || rate > thinRate*101/100 || w.network.dropped == 0 {
		t.Errorf("%d bytes a second arrived, and %d were dropped", rate, w.network.dropped)
	}
}

func TestAFlightThatIsLostWholeWaitsForATimeoutThatDoubles(t *testing.T) {
	w, links := overThinLinks(2, thinRate)
	for _, timeout := range []time.Duration{firstRetransmit, 2 * firstRetransmit} {
		for !links[0].owner.rack.out.full(w.now, largePacket) {
			links[0].write(MiB)
		}
		sent, through := links[1].write(MiB)
		if want := w.now + timeout + links[1].roundTrip(); sent != 0 || through != want || links[1].drained != want {
			t.Fatalf("%d bytes arrived; data waits until %v and messages until %v, want %v", sent, through, links[1].drained, want)
		}
		w.now = through
	}
	if sent, _ := links[1].write(MiB); sent != largePacket {
		t.Errorf("%d bytes followed the timeout, want one packet", sent)
	}
}

func TestAMessageThatMeetsAFullQueueIsSentAgain(t *testing.T) {
	w, links := overThinLinks(1, thinRate)
	from, to := links[0].owner.machine, links[0].peer
	if wait := w.send(from, to, 100); wait > time.Millisecond {
		t.Errorf("it took %v on an idle link", wait)
	}
	w.now = time.Second
	links[0].write(MiB)
	if wait := w.send(from, to, 100); wait < firstRetransmit {
		t.Errorf("it took %v on a full link", wait)
	}
}

func TestDroppedBytesHaveUsedTheLinksBeforeThem(t *testing.T) {
	_, links := overThinLinks(1, thinRate/4)
	sent, _ := links[0].write(MiB)
	if out := &links[0].owner.rack.out; sent != largePacket || out.worked != out.takes(4*largePacket) {
		t.Errorf("%d bytes arrived, and the sender's rack worked for %v", sent, out.worked)
	}
}
