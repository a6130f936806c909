package names

import (
	"testing"
	"testing/synctest"
)

func TestMissingSeedsRaiseNoDoubtIfTheyCannotBeASecondSite(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(f *fleet, site []*machine) (left []*machine){
		"one has vanished":       func(f *fleet, site []*machine) []*machine { f.move(1, site[0]); return site[1:] },
		"both have said goodbye": func(f *fleet, site []*machine) []*machine { f.stop(site[:2]...); return site[2:] },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onSeededSite(t, 2, 0, func(f *fleet, site []*machine) {
				left := lose(f, site)
				f.agree(site, left...)
				f.wantLatest(left[1], "v1")
				if tag := f.lookUp(left[1], "v2"); tag != "none" {
					f.t.Errorf("v2 is %q", tag)
				}
			})
		})
	}
}

func TestAMachineThatHasSaidGoodbyeHoldsUpNoFirstPublish(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		left := f.addSite("here", 3)[:2]
		f.start(left...)
		f.observe(left, left, true)
		f.found(left[0])
		f.mustPublish(left[1], "v1")
	})
}

func TestATieGoesToTheSittingCoordinator(t *testing.T) {
	t.Parallel()
	onSite(t, 4, func(f *fleet, site []*machine) {
		f.move(1, site[2:]...)
		f.agree(site, site[2:]...)
		f.mustPublish(site[1], "v2")
		f.wantLatest(site[1], "v2")
		f.wantNoVoice(site[2])
		f.agree(site[2:], site[2:]...)
		f.wantNoVoice(site[2])
	})
}
