package loop

import (
	"sync/atomic"
	"time"
)

// savePause is the time between two attempts to save one value.
const savePause = time.Second

// Saver keeps a file up to date with a value that the loop owns. Values that come faster than the disk takes them cost
// one write. The zero value is ready for use.
type Saver[T any] struct {
	turns   Turns
	unsaved atomic.Pointer[T]
}

// Save has a worker write the value, and calls failed if the first attempt fails. It then tries again until it
// succeeds or a later value replaces this one, and for the last time when the loop stops.
func (s *Saver[T]) Save(q *Queue, value T, write func(T) error, failed func(error)) {
	if s.unsaved.Swap(&value) != nil {
		return
	}
	s.turns.Take(q, func() {
		for first := true; ; first = false {
			last := q.Context().Err() != nil
			latest := s.unsaved.Swap(nil)
			err := write(*latest)
			if err != nil && first {
				failed(err)
			}
			if err == nil || last || !s.unsaved.CompareAndSwap(nil, latest) {
				return
			}
			select {
			case <-q.Context().Done():
			case <-time.After(savePause):
			}
		}
	})
}
