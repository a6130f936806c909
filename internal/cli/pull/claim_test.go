package pull

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

var weights = strings.Repeat("w", minStamped)

// claimedFolder returns a folder in which another pull has the claim on "weights", and has begun a draft.
func claimedFolder(t *testing.T) (string, *claim) {
	dir := t.TempDir()
	if method, _ := Place(t.Context(), newSource(t, weights, 0o444), t.TempDir(), "weights"); method != Copy {
		t.Skipf("this filesystem delivers by %s", method)
	}
	folder, err := openExisting(dir, ".")
	check(t, err)
	t.Cleanup(folder.close)
	c, err := folder.claim(t.Context(), "weights", nil)
	check(t, err)
	check(t, os.WriteFile(filepath.Join(dir, claimPrefix("weights")+"-draft"), nil, 0o644))
	return dir, c
}

// pause stops a claim's heartbeat, and keeps its lock.
func (c *claim) pause() {
	close(c.stop)
	c.touching.Wait()
	c.stop = make(chan struct{})
}

// placeTogether places the weights from several pulls at once. One of them must copy, and nothing else may be left.
func placeTogether(t *testing.T, dir string) (took time.Duration) {
	began := time.Now()
	var copies atomic.Int64
	var pulls sync.WaitGroup
	for range 8 {
		src := newSource(t, weights, 0o444)
		pulls.Go(func() {
			method, err := Place(t.Context(), src, dir, "weights")
			if err != nil {
				t.Error(err)
			} else if method == Copy {
				copies.Add(1)
			}
		})
	}
	pulls.Wait()
	if copies.Load() != 1 {
		t.Errorf("%d pulls copied the file", copies.Load())
	}
	wantDelivered(t, dir, "weights="+weights)
	return time.Since(began)
}

func TestOnePullTakesOverFromAKilledOneAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, killed := claimedFolder(t)
		killed.pause()
		check(t, killed.file.Close())
		if took := placeTogether(t, dir); took >= claimPatience {
			t.Errorf("that took %v", took)
		}
	})
}

func TestOnePullTakesOverFromAPausedOneButNotFromASlowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, slow := claimedFolder(t)
		paused := make(chan struct{})
		time.AfterFunc(time.Minute, func() {
			slow.pause()
			close(paused)
		})
		if took := placeTogether(t, dir); took < time.Minute || took > time.Minute+2*claimPatience {
			t.Errorf("that took %v", took)
		}
		<-paused
		if lost := slow.release(); !lost {
			t.Error("the paused pull does not find out")
		}
	})
}

func TestTheClaimOfAPullThatWasKilledAfterItsCopyIsRemoved(t *testing.T) {
	dir, killed := claimedFolder(t)
	src := newSource(t, weights, 0o444)
	check(t, killed.dir.copy(t.Context(), src, "weights"))
	killed.pause()
	check(t, killed.file.Close())
	if _, _, skipped := findStamped(t.Context(), src, dir, "weights"); skipped {
		t.Error("the next pull would not look at the file")
	}
	method, err := Place(t.Context(), src, dir, "weights")
	if check(t, err); method != Present {
		t.Errorf("placed by %s", method)
	}
	wantDelivered(t, dir, "weights="+weights)
}
