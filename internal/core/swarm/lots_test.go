package swarm

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

const lotPieces = 256

// holderRig is a node that has whole files, and takers that answer each Ready at once.
type holderRig struct {
	*rig
	takers []*taker
}

type taker struct {
	*wiretest.Link
	key source.Key
	got []int
}

func newHolderRig() *holderRig { return &holderRig{rig: newRig(1, 0, 1)} }

// hold adds a whole file, and returns a lot of it.
func (r *holderRig) hold(n int, from, to uint8, weight uint32) (source.Key, wire.Lot) {
	key := wiretest.Key(n, lotPieces)
	r.Add(key)
	r.Load(key, wire.Sealed, wiretest.Run(key, 0, lotPieces))
	l := wire.Lot{ID: uint64(n), From: from, To: to, Weight: weight}
	l.Files.Add(wire.FingerprintOf(key), false)
	return key, l
}

func (r *holderRig) addTaker(key source.Key) *taker {
	t := &taker{Link: wiretest.NewLink(wiretest.Addr(10+len(r.takers)), "a", wire.ForPieces), key: key}
	r.takers = append(r.takers, t)
	r.Receive(t.Link, &wire.Bitfield{Key: key, Wants: true})
	r.request(t, &wire.Request{})
	return t
}

func (r *holderRig) request(t *taker, m *wire.Request) (served bool) {
	m.Key, r.uploaded = t.key, nil
	r.Receive(t.Link, m)
	t.got = append(t.got, r.uploaded...)
	return len(r.uploaded) > 0
}

// round has every upload end, and every taker ask again.
func (r *holderRig) round() {
	for _, t := range r.takers {
		if t.Unsent > 0 {
			r.request(t, &wire.Request{OrAny: true})
			t.Unsent -= manifest.MinPieceLength
		}
	}
	r.Flush()
	for _, t := range r.takers {
		for range wiretest.Take[wire.Ready](t.Link) {
			r.request(t, &wire.Request{OrAny: true})
		}
	}
}

func TestAHolderSendsItsPartOnceThoughItHasSentTheFileBefore(t *testing.T) {
	r := newHolderRig()
	key, l := r.hold(2, 16, 32, 1)
	r.files[key].unsent.ClearAll()
	r.Allot(&wire.Allot{Lots: []wire.Lot{l}})
	a, b := r.addTaker(key), r.addTaker(key)
	for i := 0; i < lotPieces && len(a.got)+len(b.got) < lotPieces/4; i++ {
		r.round()
	}
	var part []int
	for piece := range lotPieces {
		if place := wire.PlaceOf(key, piece); place >= 16 && place < 32 {
			part = append(part, piece)
		}
	}
	if got := slices.Concat(a.got, b.got); len(slices.DeleteFunc(part, func(p int) bool { return slices.Contains(got, p) })) > 0 {
		t.Errorf("the first pieces were %v", got)
	}
}

func TestLotsShareAPortByTheirWeightsAndNotByTheirAskers(t *testing.T) {
	r := newHolderRig()
	popular, one := r.hold(2, 0, wire.Places, 1)
	single, two := r.hold(3, 0, wire.Places, 2)
	r.Allot(&wire.Allot{Lots: []wire.Lot{one, two}})
	var crowd []*taker
	for range 12 {
		crowd = append(crowd, r.addTaker(popular))
	}
	lone := r.addTaker(single)
	for range 60 {
		r.round()
	}
	theirs := 0
	for _, taker := range crowd {
		theirs += len(taker.got)
	}
	if theirs == 0 || len(lone.got) < theirs {
		t.Errorf("the lone asker got %d pieces, and the crowd %d", len(lone.got), theirs)
	}
}

func TestOnlyAStarvedAskerIsSentAnotherHoldersPartWhileTheNodeHasItsOwnToSend(t *testing.T) {
	r := newHolderRig()
	own, one := r.hold(2, 0, wire.Places, 1)
	others, two := r.hold(3, 0, 0, 0)
	r.Allot(&wire.Allot{Lots: []wire.Lot{one, two}})
	r.addTaker(own)
	waiter := r.addTaker(others)
	for range 10 {
		r.round()
	}
	if len(waiter.got) > 0 {
		t.Errorf("it was sent %v", waiter.got)
	}
	if !r.request(waiter, &wire.Request{Starved: true}) {
		t.Error("it was sent nothing, though nobody else supplies it")
	}
}

func TestAHolderTakesOverThePartOfOneThatIsLateOrWhenItsLotsExpire(t *testing.T) {
	r := newHolderRig()
	late, one := r.hold(2, 0, 1, 1)
	others, two := r.hold(3, 0, 0, 0)
	r.Allot(&wire.Allot{Lots: []wire.Lot{one, two}})
	r.addTaker(late)
	for range 2 * lotPieces / wire.Places {
		r.round()
	}
	if r.pass(takeOverAfter/2, nil); r.files[late].hasUnsent() {
		t.Error("the holder took over at once")
	}
	if r.pass(takeOverAfter, nil); !r.files[late].hasUnsent() || r.files[others].hasUnsent() {
		t.Error("the holder should have taken over the one lot of which it has a part")
	}
	if r.pass(wire.AllotTerm, nil); !r.files[others].hasUnsent() {
		t.Error("the lots have outlived their term")
	}
}

func TestANodeThatIsInLineForALongReleaseAsksForAShortOneAtOnce(t *testing.T) {
	r := newRig(lotPieces, 0, 1)
	link := r.meet(1, r.run(0, lotPieces))
	r.pass(time.Second/10, nil)
	for _, request := range wiretest.Take[wire.Request](link) {
		r.Receive(link, &wire.Busy{ID: request.ID})
	}
	short := wiretest.Key(2, 4)
	r.Add(short)
	r.Want(short, wire.Want{Release: 2})
	r.Load(short, wire.Partial, wiretest.Run(short, 0, 0))
	r.Receive(link, &wire.Bitfield{Key: short, Held: wire.Pack(wiretest.Run(short, 0, 4)), Sealed: true})
	r.pass(time.Second/10, nil)
	if requests := wiretest.Take[wire.Request](link); len(requests) != 1 || requests[0].Key != short {
		t.Errorf("the requests are %v", requests)
	}
}

func TestAPausedReleaseIsNotSent(t *testing.T) {
	r := newHolderRig()
	key, _ := r.hold(2, 0, 0, 0)
	taker := r.addTaker(key)
	taker.Unsent = 0
	r.Pause(&wire.Pause{Release: 7, For: time.Second})
	if r.request(taker, &wire.Request{Index: 1, Release: 7}) {
		t.Error("a piece was sent in the pause")
	}
	r.Pause(&wire.Pause{Release: 7})
	if r.Flush(); len(wiretest.Take[wire.Ready](taker.Link)) != 1 {
		t.Error("the asker was not invited after the pause")
	}
}
