package loop_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/loop"
)

type noMachine struct{}

func (noMachine) Wake(time.Time)   {}
func (noMachine) Flush() time.Time { return time.Now().Add(time.Hour) }

func TestALinkStopsReadingWhileTheLoopIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxQueued = 256
		l := loop.New()
		in := loop.NewBounded(l.Queue, maxQueued)
		read := make(chan struct{}, 3*maxQueued)
		go func() {
			for range cap(read) {
				in.Post(func() {})
				read <- struct{}{}
			}
		}()
		if synctest.Wait(); len(read) != maxQueued {
			t.Errorf("the link has read %d messages before the loop has run", len(read))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if l.Run(ctx, noMachine{}, func(time.Time) {}); len(read) != cap(read) {
			t.Errorf("the link has read only %d messages", len(read))
		}
	})
}
