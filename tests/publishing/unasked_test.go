package publishing

import (
	"strings"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/internal/node/state"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestAnIdentifierIsNotUnknownWhileASiteDoesNotAnswer(t *testing.T) {
	f := start(t, 2, 1)
	id := f.kettle(0, f.there[0], "add", f.write(checkpoint("one"))).Stdout
	f.there[0].Kill()
	f.Await("the site is missed", func() bool { return strings.Contains(f.here[0].Status(), `remote site \"there\"`) })
	f.refused(unavailable, f.here[0], "pull "+id[:12], "there")
	f.Await("a pull names the silent site", func() bool {
		return strings.Contains(f.kettle(unavailable, f.here[0], "pull", id, "--timeout", "3s", "--to", f.Me().Home).Stderr, "site there")
	})
	f.there[0].Boot()
	f.expect(f.here[0], id, "one")
}

func TestAfterAPowerCutThatAVoterDoesNotSurviveNamesWaitForRecover(t *testing.T) {
	f := start(t, 3, 0)
	lost := without(f.here, f.awaitTwo(f.publish(f.here[0], "one", "team/policy@v1"), f.here)...)[0]
	for _, n := range f.here {
		n.Signal(syscall.SIGSTOP) // so that none outlives another
	}
	for _, n := range f.here {
		n.Kill()
	}
	left := without(f.here, lost)
	for _, n := range left {
		n.Boot()
	}
	f.Await("status names the machine and the step", func() bool {
		_, warning, _ := strings.Cut(left[1].Status(), "wait for their voters")
		return strings.Contains(warning, lost.Listen) && strings.Contains(warning, "kettle recover")
	})
	if said := f.expect(left[1], "team/policy", "one"); !strings.Contains(said, "Site here did not answer") {
		t.Errorf("the pull does not warn:\n%s", said)
	}
	f.recover(left[1], lost)
	f.publish(left[1], "two", "team/policy@v2")
	f.expect(left[0], "team/policy", "two")
}

func TestAnIdentifierIsNotUnknownJustBecauseItsHolderWasGivenUp(t *testing.T) {
	f := start(t, 3, 0)
	asker, holder := f.here[0], f.here[2]
	id := f.kettle(0, holder, "add", f.write(checkpoint("one"))).Stdout
	holder.Kill()
	f.Await("the machine is given up", func() bool {
		return strings.Contains(asker.Start("kettle", "nodes", "--data", asker.Data, "--json")().Stdout, `"state":"gone"`)
	})
	f.refused(unavailable, asker, "pull "+id[:12])
	f.Await("a pull names the machine", func() bool {
		return strings.Contains(f.kettle(unavailable, asker, "pull", id, "--timeout", "3s", "--to", f.Me().Home).Stderr, holder.Listen)
	})
	holder.Boot()
	f.Gather()
	f.expect(asker, id, "one")
}

func TestARestartOfItsSiteDoesNotMakeAnIdentifierUnknown(t *testing.T) {
	f := start(t, 3, 0, "--namespace", "team")
	left, holder := f.here[:2], f.here[2]
	id := f.kettle(0, holder, "add", f.write(checkpoint("one"))).Stdout
	holder.Stop()
	for _, n := range left {
		f.Await("the machine is given up", func() bool {
			saved := state.ReadRoster(n.Data, cluster.Site)
			return len(saved.Dead) > 0 && len(saved.Listed()) == len(left)
		})
	}
	for _, n := range left {
		n.Kill()
	}
	for _, n := range left {
		n.Boot()
	}
	f.kettle(0, left[0], "pull", "org/model", "--to", f.Me().Home) // The site has formed again.
	f.refused(unavailable, left[1], "pull "+id[:12])
	f.Await("a pull names the machine", func() bool {
		return strings.Contains(f.kettle(unavailable, left[1], "pull", id, "--timeout", "3s", "--to", f.Me().Home).Stderr, holder.Listen)
	})
	f.kettle(0, left[1], "give-up")
	for _, target := range []string{id, id[:12]} {
		f.Await("the identifier is unknown", func() bool {
			return left[1].Start("kettle", "pull", "--data", left[1].Data, target, "--timeout", "3s", "--to", f.Me().Home)().Code == notFound
		})
	}
}

func TestTwoWipedMachinesDenyNoTagWhileTheRestOfTheirSiteIsPaused(t *testing.T) {
	f := start(t, 4, 0, "--namespace", "team")
	wiped, paused := f.here[:2], f.here[2:]
	f.publish(paused[0], "one", "team/policy@v1")
	for _, n := range paused {
		n.Signal(syscall.SIGSTOP)
	}
	for _, n := range wiped {
		f.wipe(n)
	}
	for _, n := range wiped {
		n.Boot()
	}
	f.Await("the two take themselves for the site", func() bool {
		return strings.Contains(f.kettle(unavailable, wiped[1], "pull", "team/policy@v1", "--timeout", "10s").Stderr, "not been founded")
	})
	for _, n := range paused {
		n.Signal(syscall.SIGCONT)
	}
	f.Settle()
	f.Await("the tables have merged", func() bool {
		r := wiped[1].Start("kettle", "pull", "--data", wiped[1].Data, "team/policy@v1", "--timeout", "10s")()
		if r.Code != 0 && r.Code != unavailable {
			t.Fatalf("while the sides meet, the pull ends with %+v", r)
		}
		return r.Code == 0
	})
	f.expect(wiped[1], "team/policy@v1", "one")
}
