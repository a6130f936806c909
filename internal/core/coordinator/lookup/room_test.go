package lookup_test

import (
	"fmt"
	"testing"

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
