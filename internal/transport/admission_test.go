package transport

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFullSetReplacesOnlyAStreamThatHasLongBeenQuiet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		open := func() *stream {
			near, _ := net.Pipe()
			return local(near)
		}
		set, member, idler := newStreamSet(2, time.Minute), open(), open()
		set.enter(idler)
		time.Sleep(time.Second)
		set.enter(member)
		if set.enter(open()) {
			t.Fatal("a newcomer has replaced a stream that is in use")
		}
		began := time.Now()
		set.await(t.Context(), open())
		if _, kept := set.streams[member]; !kept || len(set.streams) != 2 || time.Since(began) != time.Minute-time.Second {
			t.Errorf("after %s there are %d streams; the member's is kept: %v", time.Since(began), len(set.streams), kept)
		}
	})
}

func TestAHandshakeThatStallsGivesUpItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, began := make(turnstile, 1), time.Now()
		turns.pass(t.Context())()
		stalled := turns.pass(t.Context())
		turns.pass(t.Context())
		stalled()
		if waited := time.Since(began); waited != greetingTime || len(turns) != 1 {
			t.Errorf("the third waited %s, and %d turns are taken", waited, len(turns))
		}
	})
}
