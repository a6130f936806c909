package trunk_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/trunk"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// pair is the two ends of a trunk, whose bundles pass through the codec.
type pair struct {
	*testing.T
	near, far *trunk.Trunk
	out, back *wiretest.Link
	// bytes counts those that the near end has sent.
	bytes int
}

// newPair returns a trunk on which the far end has opened channel 1. An old end does not say that it remembers.
func newPair(t *testing.T, old bool) *pair {
	p := &pair{T: t}
	p.near, p.out = newTrunk()
	p.far, p.back = newTrunk()
	p.near.Open(1, wiretest.Addr(1))
	p.far.Open(1, wiretest.Addr(1)).Send(&wire.Probe{})
	p.far.Flush()
	first := wiretest.Take[wire.Bundle](p.back)[0]
	first.Remembers = first.Remembers && !old
	p.near.Take(first)
	return p
}

// pass sends a message from the near end, and returns what the far end makes of it.
func (p *pair) pass(m wire.Message) wire.Message {
	p.near.Send(1, m)
	p.near.Flush()
	var frame bytes.Buffer
	if err := wire.Encode(&frame, wiretest.Take[wire.Bundle](p.out)[0]); err != nil {
		p.Fatal(err)
	}
	p.bytes += frame.Len()
	decoded, err := wire.Decode(frame.Bytes()[0], frame.Bytes()[wire.HeaderLength:])
	if err != nil {
		p.Fatal(err)
	}
	bundle := decoded.(*wire.Bundle)
	p.far.Take(bundle)
	p.near.Take(&wire.Bundle{Taken: 1})
	return bundle.Items[0].Message
}

func answerOf(repo int) wire.Answer {
	name := fmt.Sprint("acme/model", repo)
	listing := &source.Listing{Repo: name, Commit: "c0ffee"}
	for i := range 30 {
		listing.Files = append(listing.Files, source.Entry{Path: fmt.Sprintf("shard-%02d", i), Key: wiretest.Key(100*repo+i, 4)})
	}
	return wire.Answer{Question: wire.Question{Target: source.Target{Repo: name, Revision: "main"}}, Listing: listing}
}

func TestAListingCrossesATrunkOnceUnlessTheOtherEndIsOld(t *testing.T) {
	const members = 100
	for _, old := range []bool{false, true} {
		p, answer := newPair(t, old), answerOf(1)
		p.pass(new(answer))
		whole := p.bytes
		for i := range members {
			answer.Stamp = int64(i + 1)
			p.pass(new(answer))
		}
		if each := (p.bytes - whole) / members; old && each < whole-10 || !old && each > 40 {
			t.Errorf("old: %v; the first answer took %d bytes, and each later one %d", old, whole, each)
		}
	}
}

func TestEveryAnswerArrivesAsItWasSent(t *testing.T) {
	p, dice := newPair(t, false), rand.New(rand.NewPCG(1, 1))
	var answers []wire.Answer
	for repo := range 6 {
		answers = append(answers, answerOf(repo))
	}
	for i := range 500 {
		sent := answers[dice.IntN(len(answers))]
		sent.Stamp, sent.Age = int64(i), time.Duration(dice.IntN(3)-1)
		sent.Remembered, sent.Question.Credential[0] = dice.IntN(4) == 0, byte(dice.IntN(2))
		p.near.Send(2, new(answers[dice.IntN(len(answers))])) // That channel is not open.
		if got := p.pass(&sent); !reflect.DeepEqual(got, &sent) {
			t.Fatalf("answer %d: sent %+v\ngot %+v", i, sent, got)
		}
	}
}

func TestARepeatOfNothingEndsTheTrunk(t *testing.T) {
	far, link := newTrunk()
	bundle := &wire.Bundle{Items: wire.Items{{Channel: 1, Message: &wire.Repeat{Back: 1}}}}
	if far.Take(bundle); !link.Closed || bundle.Items[0].Message != nil {
		t.Errorf("closed: %v, and the item is %+v", link.Closed, bundle.Items[0])
	}
}

func TestBundlesOfUnknownMessagesAreAcknowledged(t *testing.T) {
	const unknownFrame = 199
	item := make([]byte, 1+wire.HeaderLength)
	item[0] = 1 // the channel
	wire.PutHeader(item[1:], unknownFrame, 0)
	far, back := newTrunk()
	const bundles = 4
	for range bundles {
		var bundle wire.Bundle
		if err := bundle.Items.UnmarshalBinary(item); err != nil {
			t.Fatal(err)
		}
		far.Take(&bundle)
	}
	far.Flush()
	if sent := wiretest.Take[wire.Bundle](back); len(sent) != 1 || sent[0].Taken != bundles {
		t.Errorf("%d bundles were answered with %+v", bundles, sent)
	}
}
