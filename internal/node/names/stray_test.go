package names

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestANodeThatCannotSpeakForItsSiteIsCalledLast(t *testing.T) {
	t.Parallel()
	onTwoSites(t, func(f *fleet, here, there []*machine, _ *moodyDisk) {
		stray := f.addSite("there", 1)[0] // It answers calls, and has found none of its site's voters.
		f.start(stray)
		f.kill(here...)
		for _, m := range here {
			set(m, &m.forwarded, map[wire.Addr]*machine{there[0].config.Self: stray})
		}
		f.boot(here...)
		time.Sleep(callTimeout)
		_, own, _ := here[0].findCoordinator()
		for range 2 { // The first poll may be the stray node's turn.
			if unanswered, _ := own.pollSites(f.t.Context()); len(unanswered) == 0 {
				return
			}
		}
		f.t.Error("the rest of the site is never called")
	})
}
