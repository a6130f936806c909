package loop

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestASaveThatFailsIsTriedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s Saver[int64]
		var full atomic.Bool
		var saved, warnings atomic.Int64
		l := New()
		save := func(value int64) {
			s.Save(l.Queue, value, func(v int64) error {
				if full.Load() {
					return syscall.ENOSPC
				}
				saved.Store(v)
				return nil
			}, func(error) { warnings.Add(1) })
			time.Sleep(10*savePause + savePause/2)
		}
		full.Store(true)
		save(1)
		save(2)
		full.Store(false)
		if time.Sleep(2 * savePause); saved.Load() != 2 || warnings.Load() != 1 {
			t.Errorf("once the disk has room, %d is saved, after %d warnings", saved.Load(), warnings.Load())
		}
		full.Store(true)
		save(3)
		full.Store(false)
		l.Stop()
		if l.Wait(); saved.Load() != 3 {
			t.Errorf("when the loop has stopped, %d is saved", saved.Load())
		}
	})
}
