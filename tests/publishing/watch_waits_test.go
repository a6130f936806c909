package publishing

import (
	"strings"
	"testing"
)

func TestWatchDeniesNoAliasWhileASiteIsSilent(t *testing.T) {
	f := start(t, 2, 1)
	worker, other := f.here[0], f.there[0]
	f.publish(worker, "v1", "team/policy@v1")
	f.refused(invalid, worker, "watch team/policy@prod", "not an alias")
	other.Kill()
	f.refused(invalid, worker, "watch team/policy@v1", "not an alias")
	f.refused(unavailable, worker, "watch team/policy@prod --timeout 1ms", "there did not answer")
	r := f.watch(worker, "team/policy@prod")
	f.kettle(0, worker, "alias", "team/policy@prod", "v1")
	r.step("v1")
}

func TestAWatcherThatWaitsForItsLingeringFoldersIsNotReady(t *testing.T) {
	f := start(t, 2, 0)
	trainer, worker := f.here[0], f.Me().Serve("--spot", "--quota", "5MiB")
	f.Settle()
	r := f.watchLingering(worker, "1h", "team/policy")
	for _, tag := range []string{"v1", "v2"} {
		f.publish(trainer, tag, "team/policy@"+tag)
		r.step(tag)
	}
	f.publish(trainer, "v3", "team/policy@v3")
	f.Await("the worker is not ready", func() bool { return strings.Contains(f.kettle(0, trainer, "nodes").Stdout, "not ready") })
}

func TestAWatcherOfAnAliasNamesItsTagThoughItsDaemonRestarts(t *testing.T) {
	f := start(t, 2, 0)
	f.publish(f.here[0], "v1", "team/policy@v1")
	f.kettle(0, f.here[0], "alias", "team/policy@prod", "v1")
	slow := f.Me().Serve("--spot", "--download-rate", "256KiB")
	f.Settle()
	r := f.watch(slow, "team/policy@prod")
	f.Await("the download has begun", func() bool { return strings.Contains(slow.Status(), "model.safetensors") })
	slow.Restart("--download-rate", "100MiB")
	r.step("v1")
}
