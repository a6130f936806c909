// Package looptest runs a loop that owns no state machine, for testing what posts to one.
package looptest

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/loop"
)

// Start returns a loop that runs until the test ends. Its workers must end with it.
func Start(t *testing.T) *loop.Loop {
	l, stopped := loop.New(), make(chan struct{})
	go func() {
		defer close(stopped)
		l.Run(t.Context(), idle{}, func(time.Time) {})
	}()
	t.Cleanup(func() {
		<-stopped
		l.Stop()
		l.Wait()
	})
	return l
}

type idle struct{}

func (idle) Wake(time.Time)   {}
func (idle) Flush() time.Time { return time.Now().Add(time.Hour) }
