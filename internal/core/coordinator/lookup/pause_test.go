package lookup_test

import (
	"testing"
	"time"
)

func TestAnAnswerFromBeforeAPauseIsNotReused(t *testing.T) {
	s := newSite()
	s.ask(branch, 0)
	s.origin(branch, commit("old", 1), nil)
	s.Woke(time.Hour)
	s.ask(branch, 1)
	s.origin(branch, commit("new", 2), nil)
	wantCommit(t, s.answer(1), "new", false)
}
