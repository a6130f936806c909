package node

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
		in := &inbox{Node: &Node{loop: loop.New()}, queued: make(chan struct{}, maxQueued)}
		read := make(chan struct{}, 3*maxQueued)
		go func() {
			for range cap(read) {
				in.post(func() {})
				read <- struct{}{}
			}
		}()
		if synctest.Wait(); len(read) != maxQueued {
			t.Errorf("the link has read %d messages before the loop has run", len(read))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if in.loop.Run(ctx, noMachine{}, func(time.Time) {}); len(read) != cap(read) {
			t.Errorf("the link has read only %d messages", len(read))
		}
	})
}
