package names

import (
	"testing"
	"testing/synctest"
)

func TestAMajorityThatIsCaughtUpAnswersThoughItCannotWrite(t *testing.T) {
	t.Parallel()
	onSite(t, 5, func(f *fleet, site []*machine) {
		left := site[:3]
		f.kill(site[3:]...)
		f.agree(site, left...)
		f.wantLatest(left[1], "v1")
		if tag := f.lookUp(left[1], "v2"); tag != "none" {
			f.t.Errorf("v2 is %q", tag)
		}
		if f.publish(left[1], "v2") == nil {
			f.t.Error("three disks of five have confirmed a tag")
		}
	})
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

func TestNeitherHalfOfASiteSpeaksForIt(t *testing.T) {
	t.Parallel()
	onSite(t, 4, func(f *fleet, site []*machine) {
		f.move(1, site[2:]...)
		f.agree(site, site[2:]...)
		f.wantNoVoice(site[1])
		f.wantNoVoice(site[2])
		f.agree(site[2:], site[2:]...)
		f.wantNoVoice(site[2])
	})
}
