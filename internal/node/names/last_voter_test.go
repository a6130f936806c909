package names

import "testing"

// Which machines are left with a vote is a race, so the publish may fail.
func TestTheLossOfOneDiskHidesNoTagAfterAllHaveStoppedAtOnce(t *testing.T) {
	t.Parallel()
	onSite(t, 4, func(f *fleet, site []*machine) {
		f.kill(site...)
		f.boot(site[0], site[3])
		latest := "v1"
		if f.publish(site[3], "v2") == nil {
			latest = "v2"
		}
		f.kill(site[3])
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
