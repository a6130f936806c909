package names

import (
	"os"
	"testing"

	"github.com/kettle-swarm/kettle/internal/wire"
)

func (f *fleet) copyDisk(m *machine) string {
	image := f.t.TempDir()
	if err := os.CopyFS(image, os.DirFS(m.config.Data)); err != nil {
		f.t.Fatal(err)
	}
	return image
}

func TestDisksFromBeforeThereWereVotesWaitForTheirRoster(t *testing.T) {
	onSite(t, 3, func(f *fleet, site []*machine) {
		backups := []string{f.copyDisk(site[0]), f.copyDisk(site[1])}
		f.mustPublish(site[2], "v2")
		f.kill(site...)
		back := site[:2]
		for i, m := range back {
			m.config.Data, m.config.Roster = backups[i], []wire.Addr{site[0].config.Self, site[1].config.Self, site[2].config.Self}
			if err := os.Remove(m.config.Data + "/names/votes"); err != nil {
				f.t.Fatal(err)
			}
		}
		for range 2 { // By the second start, the roster on their disks has dropped the third.
			f.kill(back...)
			f.boot(back...)
			f.wantNoVoice(back[1])
			for _, m := range back {
				m.config.Roster = m.config.Roster[:2]
			}
		}
		f.start(site[2])
		f.agree(site, site...)
		f.wantLatest(back[1], "v2")
	})
}

func TestClonesOfOneDiskDoNotStandInForEachOther(t *testing.T) {
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.kill(site...)
		image := &machine{config: Config{Data: f.copyDisk(site[0])}}
		for _, m := range site {
			m.config.Data = f.copyDisk(image)
		}
		f.boot(site...)
		f.missOne(site)
		f.kill(site...)

		others := append(f.addSite("here", 2), site[0])
		others[0].config.Data, others[1].config.Data = f.copyDisk(image), f.copyDisk(image)
		f.move(0, site[0])
		f.boot(others...)
		f.wantNoVoice(site[0])
	})
}
