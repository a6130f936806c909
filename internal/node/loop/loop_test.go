package loop

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// sleeper asks to be woken a second after each waking, and notes its calls.
type sleeper struct {
	now   time.Time
	calls []string
}

func (s *sleeper) Wake(now time.Time) { s.now, s.calls = now, append(s.calls, "wake") }

func (s *sleeper) Flush() time.Time {
	s.calls = append(s.calls, "flush")
	return s.now.Add(time.Second)
}

func TestEventsRunInOrderBetweenWakeAndFlush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, m := New(), &sleeper{}
		l.Post(func() { m.calls = append(m.calls, "a") })
		l.Post(func() { m.calls = append(m.calls, "b") })
		ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
		defer cancel()
		l.Run(ctx, m, func(time.Time) {})
		if want := []string{"wake", "a", "b", "flush", "wake", "flush"}; len(m.calls) < len(want) ||
			!slices.Equal(m.calls[:4], want[:4]) || !slices.Equal(m.calls[len(m.calls)-2:], want[4:]) {
			t.Errorf("got %v, want %v", m.calls, want)
		}
		if since := time.Since(m.now); since != 500*time.Millisecond {
			t.Errorf("the last waking was %v ago, not at the time asked for", since)
		}
	})
}

func TestStopReleasesCallers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New()
		time.AfterFunc(time.Second, l.Stop)
		if err := l.Call(func() {}); !errors.Is(err, ErrStopped) {
			t.Errorf("got %v", err)
		}
	})
}

func TestASlowTurnHoldsUpTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var turns Turns
		var order []int
		l := New()
		first := turns.Take(l, func() {
			time.Sleep(time.Hour)
			order = append(order, 1)
		})
		second := turns.Take(l, func() { order = append(order, 2) })
		l.Wait()
		if !slices.Equal(order, []int{1, 2}) || turns.Latest(first) || !turns.Latest(second) {
			t.Errorf("ran in the order %v; latest: %v, %v", order, turns.Latest(first), turns.Latest(second))
		}
	})
}
