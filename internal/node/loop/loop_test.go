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

func TestTheLoopCanPostAnyNumberOfEventsToItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, m := New(), &sleeper{}
		var order []int
		l.Post(func() {
			for i := range 10 * batch {
				l.Post(func() { order = append(order, i) })
			}
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		l.Run(ctx, m, func(time.Time) {})
		if len(order) != 10*batch || !slices.IsSorted(order) || len(m.calls) < 2*10 {
			t.Errorf("%d events ran (in order: %v), in %d batches", len(order), slices.IsSorted(order), len(m.calls)/2)
		}
	})
}

func TestWatchTellsAStuckLoopFromASlowOrIdleOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, began := New(), time.Now()
		go l.Run(t.Context(), &sleeper{}, func(time.Time) {})
		for range 3 {
			time.AfterFunc(time.Minute, func() { l.Post(func() { time.Sleep(3 * time.Second) }) })
		}
		time.AfterFunc(time.Hour+time.Millisecond, func() { l.Post(func() { <-t.Context().Done() }) })
		var alive time.Duration
		stuck := l.Watch(time.Second, 10, func() { alive = time.Since(began) })
		if took := time.Since(began); !stuck || alive != time.Hour+time.Second || took != alive+10*time.Second {
			t.Errorf("stuck: %v, after %v; last alive after %v", stuck, took, alive)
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
		first := turns.Take(l.Queue, func() {
			time.Sleep(time.Hour)
			order = append(order, 1)
		})
		second := turns.Take(l.Queue, func() { order = append(order, 2) })
		l.Wait()
		if !slices.Equal(order, []int{1, 2}) || turns.Latest(first) || !turns.Latest(second) {
			t.Errorf("ran in the order %v; latest: %v, %v", order, turns.Latest(first), turns.Latest(second))
		}
	})
}
