package lookup_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

var download = wire.Question{Target: source.Target{URL: "https://example.com/model.bin"}}

func TestANewCoordinatorWaitsForADownloadThatIsUnderWay(t *testing.T) {
	s := newSite()
	s.SetRegrouping(true)
	s.ask(download, 0, 1)
	s.Ask(s.now, wiretest.Addr(2), &wire.Lookup{Question: download, Begun: true})
	s.SetRegrouping(false)
	s.Silent(wiretest.Addr(2))
	s.passUntil(30*time.Second, func() bool { return false })
	if agents := s.agents(); !slices.Equal(agents, []wire.Addr{wiretest.Addr(2)}) {
		t.Errorf("%v were sent to download it", agents)
	}
	s.Forget(wiretest.Addr(2))
	if !s.passUntil(5*time.Second, func() bool { return len(s.agents()) > 0 }) {
		t.Error("nobody took over from a dead agent")
	}
}

func TestASilentAskerIsNotSentToDownload(t *testing.T) {
	s := newSite()
	s.ask(download, 0)
	s.agents()
	s.Silent(wiretest.Addr(0))
	s.passUntil(time.Second, func() bool { return false })
	s.ask(download, 1)
	s.passUntil(time.Second, func() bool { return false })
	if agents := s.agents(); !slices.Equal(agents, []wire.Addr{wiretest.Addr(1)}) {
		t.Errorf("%v were sent to download it", agents)
	}

	s.Withdraw(wiretest.Addr(1), download)
	s.Returned(s.now, wiretest.Addr(0))
	if !s.passUntil(time.Second, func() bool { return len(s.agents()) > 0 }) {
		t.Error("it was not sent when it came back")
	}
}

func TestOnlyThePresentAgentMayDownload(t *testing.T) {
	s, replaced, agent := newSite(), wiretest.Addr(0), wiretest.Addr(1)
	s.ask(download, 0, 1)
	s.Silent(replaced)
	s.passUntil(time.Second, func() bool { return false })
	s.Returned(s.now, replaced)
	s.agents()
	for _, member := range []wire.Addr{replaced, agent, replaced} {
		s.WouldDownload(s.now, member, download)
		orders := wiretest.Take[wire.Lookup](s.links[member])
		if granted := len(orders) == 1 && orders[0].Download; granted != (member == agent) {
			t.Errorf("%s was sent %+v", member, orders)
		}
	}
}

func TestAnAskerThatHasWaitedLongGetsTheLastDownloadersAnswerIfThereIsOne(t *testing.T) {
	for _, has := range []bool{true, false} {
		s, asker, last := newSite(), wiretest.Addr(0), wiretest.Addr(1)
		s.ask(download, 0)
		s.agents()
		if s.Consult(s.now, asker, download, last, time.Millisecond) || !s.Consult(s.now, asker, download, last, time.Minute) {
			t.Fatal("it is not the length of the wait that decides")
		}
		answer := &wire.Answer{Question: download, Stamp: wiretest.Take[wire.Lookup](s.links[last])[0].Stamp}
		if answer.Problem = (&errcode.Error{Kind: errcode.Unavailable, Exhausted: true}); has {
			answer.Listing, answer.Problem = &source.Listing{URL: download.Target.URL}, nil
		}
		s.Answered(s.now, last, answer)
		listed := wiretest.Take[wire.Answer](s.links[asker])[0].Listing != nil
		sentAgain := s.passUntil(time.Second, func() bool { return len(s.agents()) > 0 })
		if listed != has || sentAgain == has || s.Consult(s.now, asker, download, last, time.Minute) {
			t.Errorf("with an answer %v, the asker got a listing %v, and was sent again %v", has, listed, sentAgain)
		}
	}
}
