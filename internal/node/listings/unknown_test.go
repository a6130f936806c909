package listings

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestAnIdentifierThatNobodyKnowsIsNotAwaitedForEver(t *testing.T) {
	for _, unknown := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			a, began := &asker{answer: make(chan *wire.Answer, 1)}, time.Now()
			r := &resolver{questions: map[wire.Question]*question{{}: {askers: []*asker{a}}}}
			for len(a.answer) == 0 && time.Since(began) < time.Hour {
				r.Answered(&wire.Answer{Problem: errcode.New(errcode.Unavailable, "some are away"), Unknown: unknown})
				time.Sleep(time.Second)
			}
			if ended := len(a.answer) > 0; ended != unknown || time.Since(began) < unknownPatience {
				t.Fatalf("with Unknown %v, that it has ended after %v is %v", unknown, time.Since(began), ended)
			}
			if unknown && !(freshness{since: began}).accepts(<-a.answer) {
				t.Error("the caller would ask again")
			}
		})
	}
}

func TestMachinesThatHaveLeftAreAwaitedForAFewSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, began := &asker{answer: make(chan *wire.Answer, 1)}, time.Now()
		r := &resolver{questions: map[wire.Question]*question{{}: {askers: []*asker{a}}}}
		for ; len(a.answer) == 0; time.Sleep(time.Second) {
			r.Answered(&wire.Answer{Problem: &errcode.Error{Kind: errcode.Unavailable, Inconclusive: true}, Unknown: true})
		}
		if waited := time.Since(began); waited < 3*time.Second || waited > 10*time.Second {
			t.Errorf("it has ended after %v", waited)
		}
	})
}
