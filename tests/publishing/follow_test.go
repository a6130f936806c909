package publishing

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

// Each step is published as soon as the machine has begun the one before, and would take it two seconds.
func TestAFollowingPrefetchLetsASlowMachineFinishSomeStep(t *testing.T) {
	f := start(t, 2, 0)
	trainer, slow := f.here[0], f.Me().Serve("--spot", "--download-rate", "1MiB", "--label", "slow=yes")
	f.Settle()
	f.publish(trainer, "first", "team/policy@first")
	follower := trainer.Command("kettle", "prefetch", "--data", trainer.Data, "team/policy", "--label", "slow=yes", "--follow")
	f.Must(follower.Start())
	f.Cleanup(func() { _, _ = follower.Process.Kill(), follower.Wait() })
	whole := func() int {
		return len(slices.DeleteFunc(f.releases(slow), func(s inventory.Summary) bool { return s.Sealed != s.Listed }))
	}
	f.Await("the first step has arrived", func() bool { return whole() == 1 })
	for step := 0; whole() == 1; step++ {
		if step == 100 {
			t.Fatal("the machine has finished no other step")
		}
		id := f.publish(trainer, fmt.Sprint(step), fmt.Sprint("team/policy@step-", step))
		f.Await("the step has been begun", func() bool {
			return slices.ContainsFunc(f.releases(slow), func(s inventory.Summary) bool { return s.Version == id[:40] })
		})
	}
}

// The machine has room for one step. The second is overtaken, and goes on beside the third.
func TestAFollowingPrefetchGivesTheRoomToTheNewestStep(t *testing.T) {
	f := start(t, 2, 0)
	trainer, slow := f.here[0], f.Me().Serve("--spot", "--download-rate", "512KiB", "--quota", "3MiB", "--label", "slow=yes")
	f.Settle()
	id := f.publish(trainer, "first", "team/policy@first")
	follower := trainer.Command("kettle", "prefetch", "--data", trainer.Data, "team/policy", "--label", "slow=yes", "--follow")
	f.Must(follower.Start())
	f.Cleanup(func() { _, _ = follower.Process.Kill(), follower.Wait() })
	for step := range 3 {
		f.Await("the step has been begun", func() bool {
			return slices.ContainsFunc(f.releases(slow), func(s inventory.Summary) bool { return s.Version == id[:40] })
		})
		id = f.publish(trainer, fmt.Sprint(step), fmt.Sprint("team/policy@step-", step))
	}
	f.Await("the last step has arrived", func() bool {
		return slices.ContainsFunc(f.releases(slow), func(s inventory.Summary) bool {
			return s.Version == id[:40] && s.Listed.Files > 0 && s.Sealed == s.Listed
		})
	})
}
