package names

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const stepSize = 1 << 30

// copyIn has each of a machine's copies take some time, at an even pace. It counts those that are under way, and all that begin.
func (m *machine) copyIn(took time.Duration, running, begun *atomic.Int64) {
	set(m, &m.secure, func(ctx context.Context, _ []source.Entry, moved func()) error {
		const steps = 100
		begun.Add(1)
		running.Add(1)
		defer running.Add(-1)
		for step := int64(1); step <= steps && pause(ctx, took/steps, nil); step++ {
			m.held.Store(step * stepSize / steps)
			moved()
		}
		m.held.Store(0)
		return ctx.Err()
	})
}

// publishStep publishes a large release, and returns its second keeper and how long that took.
func (f *fleet) publishStep(m *machine, number int) (wire.Addr, time.Duration) {
	f.t.Helper()
	began, file := time.Now(), source.Entry{Path: "w", Key: source.Key{Kind: source.SHA256, Size: stepSize}, Root: manifest.Hash{1}}
	file.Key.Digest[0] = byte(number)
	outcome, err := m.Publish(f.t.Context(), source.Target{Repo: target.Repo, Revision: fmt.Sprint(number)},
		manifest.FileID(stepSize, file.Key.Digest, file.Root), []source.Entry{file}, func(string) {})
	if err != nil {
		f.t.Fatal(err)
	}
	return outcome.Keepers[1], time.Since(began)
}

func TestASlowKeeperIsReplacedInMidPublishAndNotChosenAgain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 3)
		var running, slowCopies, fastCopies atomic.Int64
		site[1].copyIn(time.Minute, &running, &slowCopies)
		site[2].copyIn(time.Second, &running, &fastCopies)
		f.boot(site...)
		for step := range 3 * 8 { // The fast machine comes to keep far more.
			if keeper, took := f.publishStep(site[0], step); keeper != site[2].config.Self || took > 5*time.Second {
				t.Fatalf("step %d took %v, and is on %s", step, took, keeper)
			}
			if synctest.Wait(); running.Load() > 0 {
				t.Fatalf("a copy goes on after step %d", step)
			}
		}
		if slowCopies.Load() != 1 {
			t.Errorf("the slow machine was asked for %d copies", slowCopies.Load())
		}
	})
}

func TestAPublisherWhoseOwnLinkIsSlowTriesOneChallenger(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 6)
		var running, begun atomic.Int64
		for _, m := range site[1:] {
			m.copyIn(20*time.Second, &running, &begun)
		}
		f.boot(site...)
		var keepers []wire.Addr
		for step := range 4 {
			keeper, _ := f.publishStep(site[0], step)
			keepers = append(keepers, keeper)
		}
		if begun.Load() != 5 || len(slices.Compact(keepers)) != 1 {
			t.Errorf("four steps took %d copies, and did not all go to the machine with the step before: %v", begun.Load(), keepers)
		}
	})
}

func TestNoChallengerBringsBothCopiesIntoOneRack(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 3)
		site[0].config.Rack, site[1].config.Rack, site[2].config.Rack = "a", "a", "b"
		var running, begun atomic.Int64
		site[2].copyIn(20*time.Second, &running, &begun)
		f.boot(site...)
		if keeper, _ := f.publishStep(site[0], 1); keeper != site[2].config.Self {
			t.Errorf("the second copy is on %s", keeper)
		}
	})
}

func TestAChallengerThatReplacesTheOtherKeeperCountsOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 4)
		publisher, slow, failing, fast := site[3], site[0], site[1], site[2]
		publisher.config.Spot = true
		var running, begun, fastCopies atomic.Int64
		slow.copyIn(40*time.Second, &running, &begun)
		fast.copyIn(2*time.Second, &running, &fastCopies)
		set(failing, &failing.secure, func(ctx context.Context, _ []source.Entry, moved func()) error {
			failing.held.Store(stepSize)
			for fastCopies.Load() == 0 && pause(ctx, 100*time.Millisecond, nil) {
				moved()
			}
			return errors.New("the disk has failed")
		})
		f.boot(site...)
		file := source.Entry{Path: "w", Key: source.Key{Kind: source.SHA256, Size: stepSize}, Root: manifest.Hash{1}}
		outcome, err := publisher.Publish(t.Context(), target, manifest.FileID(stepSize, file.Key.Digest, file.Root), []source.Entry{file}, ignore)
		if err != nil || len(outcome.Keepers) != 2 || len(keeping(site, file)) != 2 {
			t.Errorf("the publish ended with %v, and the keepers %v", err, outcome.Keepers)
		}
	})
}
