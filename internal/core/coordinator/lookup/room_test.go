package lookup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestOneTokensQuestionsLeaveRoomForOthersOnItsMachine(t *testing.T) {
	s, spent := newSite(), withToken
	for i := range 1000 {
		spent.Target.Repo = fmt.Sprint("org/model-", i)
		s.ask(spent, 0)
	}
	for _, a := range wiretest.Take[wire.Answer](s.links[wiretest.Addr(0)]) {
		if !a.Dropped || !a.Problem.Passing() {
			t.Fatalf("a question that has no room was answered with %+v", a)
		}
	}
	s.agents()
	s.ask(branch, 0)
	s.origin(branch, commit("one", 1), nil)
	wantCommit(t, s.answer(0), "one", false)
}

func TestMadeUpTokensLeaveRoomForOthers(t *testing.T) {
	s, spent := newSite(), withToken
	for i := range 1000 {
		spent.Credential[1], spent.Credential[2] = byte(i), byte(i>>8)
		s.ask(spent, 0)
		s.origin(spent, nil, &errcode.Error{Kind: errcode.Throttled, RetryAfter: time.Hour})
	}
	s.ask(branch, 0)
	s.origin(branch, commit("one", 1), nil)
	wantCommit(t, s.answer(0), "one", false)
}

func TestQuestionsThatGetNoFurtherTakeTurns(t *testing.T) {
	for name, madeUp := range map[string]bool{"made-up tokens": true, "no token": false} {
		t.Run(name, func(t *testing.T) {
			s, broken := newSite(), branch
			for i := range 600 {
				if broken.Target.Repo = fmt.Sprint("org/broken-", i); madeUp {
					broken.Credential[1], broken.Credential[2] = byte(i), byte(i>>8)
				}
				s.ask(broken, 0)
				s.origin(broken, nil, errcode.New(errcode.Unavailable, "status 500"))
			}
			s.ask(branch, 0)
			s.now = s.now.Add(10 * time.Second)
			s.Ask(s.now, wiretest.Addr(0), &wire.Lookup{Question: branch, Again: true})
			s.origin(branch, commit("one", 1), nil)
			wantCommit(t, s.answer(0), "one", false)
		})
	}
}
