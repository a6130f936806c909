package names

import (
	"testing"

	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestTheLossOfTheOnlyVotersDiskHidesNoTagOfASeed(t *testing.T) {
	onSite(t, 2, func(f *fleet, site []*machine) {
		seed := f.addSite("here", 1)[0]
		seeds := addrsOf(f.machines)
		site[0].config.Seeds = func() []wire.Addr { return seeds }
		f.loseTheOnlyVoter(site, seed)
		f.wantNoVoice(site[1])
		f.start(seed)
		f.agree(f.machines, f.machines...)
		f.wantLatest(site[1], "v2")
	})
}

// Which machines are left with a vote is a race, so the publish may fail.
func TestTheLossOfOneDiskHidesNoTagAfterAllHaveStoppedAtOnce(t *testing.T) {
	onSite(t, 4, func(f *fleet, site []*machine) {
		f.stop(site...)
		f.boot(site[0], site[3])
		latest := "v1"
		if f.publish(site[3], "v2") == nil {
			latest = "v2"
		}
		f.stop(site[3])
		f.wipe(site[0])
		f.start(site[:3]...)
		f.observe(site[:3], site[:3], true)
		if f.lookUp(site[1], latest) == "none" {
			f.t.Errorf("%s is denied", latest)
		}
		f.start(site[3])
		f.agree(site, site...)
		f.wantLatest(site[1], latest)
	})
}
