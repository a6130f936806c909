package lookup_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestAnAnswerThatWasDelayedShowsItsAgeAndIsNotReused(t *testing.T) {
	s := newSite()
	s.ask(branch, 0)
	s.now = s.now.Add(time.Minute)
	s.ask(branch, 1)
	s.agents()
	s.Answered(s.now, wiretest.Addr(0), &wire.Answer{Question: branch, Listing: commit("old", 1), Age: -time.Second})
	for n, want := range []time.Duration{-time.Second, 59 * time.Second} {
		if got := s.answer(n).Age; got != want {
			t.Errorf("member %d was told an age of %v, want %v", n, got, want)
		}
	}
	s.ask(branch, 2)
	s.origin(branch, commit("new", 2), nil)
	wantCommit(t, s.answer(2), "new", false)
}

func TestAnAnswerOfUnknownAgeIsIgnored(t *testing.T) {
	s := newSite()
	s.ask(branch, 0)
	s.Broker.Answered(s.now, s.agents()[0], &wire.Answer{Question: branch, Listing: commit("old", 1), Stamp: 7})
	if a := s.answer(0); a.Listing != nil {
		t.Error("the answer to another coordinator's order was passed on")
	}
}

func TestASilentAgentIsNotASilentHub(t *testing.T) {
	s := newSite()
	s.ask(branch, 0)
	s.passUntil(time.Minute, func() bool { s.hub.Reached(s.now, wiretest.Addr(1)); return s.recalls > 0 })
	s.Remembered(s.now, wiretest.Addr(1), &wire.Memory{Question: branch, Listing: commit("old", 1)})
	s.passUntil(5*time.Second, func() bool { s.hub.Reached(s.now, wiretest.Addr(1)); return false })
	if a := s.answer(0); a.Listing != nil {
		t.Error("memory stood in for a hub that nobody had asked")
	}
}

func TestMemoryDoesNotOverruleAServerThatHasNoSuchFile(t *testing.T) {
	s, question := newSite(), wire.Question{Target: source.Target{URL: "https://example.com/model.bin"}}
	s.ask(question, 0)
	s.origin(question, nil, errcode.New(errcode.FileNotFound, "gone"))
	s.remember(question, &source.Listing{URL: question.Target.URL}, nil, nil, nil)
	if a := s.answer(0); a.Problem == nil || a.Problem.Kind != errcode.FileNotFound {
		t.Errorf("got %+v", a)
	}
}
