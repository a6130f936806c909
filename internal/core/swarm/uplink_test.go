package swarm

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// A holder whose site calls an uplink slow below testRate sends a quarter of that, to some neighbours.
func sendingLittle(receivers int, usual int64, backlogged bool) (*rig, []*wiretest.Link) {
	r := newRig(100, 100, 1)
	r.Load(r.key, wire.Sealed, r.run(0, 100))
	r.SetSlowBelow(testRate)
	r.up.rate, r.up.measured = 100*testRate, r.now
	var links []*wiretest.Link
	for n := range receivers {
		link := r.meet(n, r.run(0, 0))
		r.Receive(link, &wire.Request{ID: 1, Key: r.key, Index: n, Usual: usual})
		link.TCP.Backlogged = backlogged
		links = append(links, link)
	}
	r.deliver(2*time.Second, testRate/4, links)
	return r, links
}

// deliver has some links share a rate for a while.
func (r *rig) deliver(d time.Duration, rate int64, links []*wiretest.Link) {
	r.pass(d, func() {
		for _, link := range links {
			link.TCP.Acknowledged += rate / 10 / int64(len(links))
			link.TCP.Sent = link.TCP.Acknowledged
		}
	})
}

func TestAnUplinkIsSlowOnlyIfNothingElseCanBeTheLimit(t *testing.T) {
	for name, c := range map[string]struct {
		receivers        int
		usual            int64
		backlogged, slow bool
	}{
		"two neighbours get far more from others":   {2, testRate, true, true},
		"one neighbour's own link may have failed":  {1, testRate, true, false},
		"the neighbours get no more from anyone":    {3, testRate / 12, true, false},
		"the neighbours are late joiners":           {3, 0, true, false},
		"the neighbours' processes are not reading": {3, testRate, false, false},
	} {
		r, links := sendingLittle(c.receivers, c.usual, c.backlogged)
		told := len(wiretest.Take[wire.Uplink](links[0])) > 0
		if got := r.Uplink(); got.Slow != c.slow || got.Proven == c.slow || told != c.slow {
			t.Errorf("%s: the verdict is %+v, and the neighbours were told: %v", name, got, told)
		}
	}
}

func TestNeighboursThatAreCutOffDoNotMakeAnUplinkSlow(t *testing.T) {
	r, links := sendingLittle(3, testRate, false)
	r.pass(time.Second, nil)
	for _, link := range links {
		link.TCP.Backlogged = true
	}
	if r.pass(5*time.Second, nil); r.Uplink().Slow {
		t.Error("it is slow")
	}
}

func TestASlowUplinkIsTriedAgainAndRecovers(t *testing.T) {
	r, links := sendingLittle(2, testRate, true)
	r.files[r.key].unsent.ClearAll()
	for _, link := range links {
		link.Unsent, link.TCP.Backlogged = 0, false
	}
	r.Receive(links[0], &wire.Request{ID: 2, Key: r.key, Index: 50})
	if r.Flush(); len(wiretest.Take[wire.Busy](links[0])) != 1 {
		t.Fatal("a slow node took on an upload that others could send")
	}
	if r.pass(restTime, nil); len(wiretest.Take[wire.Ready](links[0])) != 1 {
		t.Fatal("it goes on resting, so nothing can show that it has recovered")
	}
	r.Receive(links[0], &wire.Request{ID: 3, Key: r.key, Index: 50})
	if r.deliver(sampleTime, 10*testRate, links[:1]); !r.Uplink().Proven || r.up.resting() {
		t.Errorf("after sending ten times the threshold, the verdict is %+v", r.Uplink())
	}
}

func TestAVerdictOutlastsALowerThresholdButExpires(t *testing.T) {
	r, links := sendingLittle(2, testRate, true)
	links[0].TCP.Backlogged = false
	r.SetSlowBelow(1)
	if r.pass(time.Second, nil); !r.Uplink().Slow {
		t.Error("a coordinator that knows nothing has acquitted the node")
	}
	if r.deliver(forgetRateAfter, testRate/4, links); r.Uplink().Slow {
		t.Error("the verdict stands although nothing has confirmed it")
	}
}

func TestAnUplinkThatTurnsOutSlowBreaksOffAllButTwoUploads(t *testing.T) {
	_, links := sendingLittle(minSlots, testRate, true)
	sending := 0
	for _, link := range links {
		if link.Unsent > 0 {
			sending++
		} else if len(wiretest.Take[wire.Bitfield](link)) < 2 {
			t.Error("a neighbour was refused, and not told that the piece is still here")
		}
	}
	if sending != witnesses {
		t.Errorf("%d uploads go on", sending)
	}
}

func TestOneSlowReceiverDoesNotLowerTheRateOfAnUplink(t *testing.T) {
	r, links := sendingLittle(1, testRate, true)
	if r.deliver(10*time.Second, testRate/4, links); r.Uplink().Rate != 100*testRate {
		t.Errorf("after ten slow seconds, the verdict is %+v", r.Uplink())
	}
}

// A shaper's burst, or the acknowledgements that follow a repaired loss, bring many bytes at once.
func TestALumpDoesNotAcquitASlowUplink(t *testing.T) {
	for ticks := range 5 {
		r, links := sendingLittle(2, testRate, true)
		r.deliver(time.Duration(ticks)*100*time.Millisecond, testRate/4, links)
		r.deliver(100*time.Millisecond, 3*testRate, links)
		if r.pass(100*time.Millisecond, nil); !r.Uplink().Slow {
			t.Errorf("after a lump at tick %d, the verdict is %+v", ticks, r.Uplink())
		}
	}
}

func TestAReceiverThatHasLostPowerDoesNotKeepAnUplinkResting(t *testing.T) {
	r, links := sendingLittle(1, testRate, true)
	r.pass(2*forgetRateAfter, nil)
	other := r.meet(1, r.run(0, 0))
	r.files[r.key].unsent.ClearAll() // A resting node still sends what nobody else has.
	r.Receive(other, &wire.Request{ID: 1, Key: r.key, Index: 7})
	if busy := wiretest.Take[wire.Busy](other); len(busy) > 0 || !links[0].Closed {
		t.Errorf("a healthy neighbour is told %v, and the dead one's link is closed: %v", busy, links[0].Closed)
	}
}

func TestAnUplinkThatItsOwnLimitHoldsBackIsSlowWhateverItsNeighboursGet(t *testing.T) {
	r, links := sendingLittle(2, testRate/12, true)
	for _, link := range links {
		link.TCP.Capped = true
	}
	if r.deliver(cappedTime-time.Second, testRate/4, links); r.Uplink().Slow {
		t.Errorf("after a short burst, the verdict is %+v", r.Uplink())
	}
	if r.deliver(3*time.Second, testRate/4, links); !r.Uplink().Slow {
		t.Errorf("the verdict is %+v", r.Uplink())
	}
}

func TestOnePeerWithManyLinksIsOneWitness(t *testing.T) {
	r, links := sendingLittle(1, testRate, true)
	for piece := 1; piece < 3; piece++ {
		twin := r.meet(0, r.run(0, 0))
		r.Receive(twin, &wire.Request{ID: 1, Key: r.key, Index: piece, Usual: testRate})
		twin.TCP.Backlogged = true
		links = append(links, twin)
	}
	if r.deliver(5*time.Second, testRate/4, links); r.Uplink().Slow {
		t.Errorf("the verdict is %+v", r.Uplink())
	}
}
