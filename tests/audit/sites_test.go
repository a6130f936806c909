//go:build audit

package audit

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"
)

// pair plans two sites that know of each other.
func pair(t *testing.T, flags ...string) (oslo, lima *site) {
	t.Parallel()
	oslo = plan(t, "oslo", 3, nil)
	lima = plan(t, "lima", 4, oslo.files)
	lima.key, lima.ids = oslo.key, oslo.ids
	oslo.flags = append([]string{"--remote", "lima=" + lima.join}, flags...)
	lima.flags = append([]string{"--remote", "oslo=" + oslo.join}, flags...)
	return oslo, lima
}

func (s *site) imported() (bytes int) {
	each(s.nodes, func(n *node) { bytes += n.status().Received.Remote })
	return bytes
}

func TestNothingCrossesWhileTheOriginWorks(t *testing.T) {
	oslo, lima := pair(t)
	oslo.boot().finish(oslo.pull(oslo.nodes[0]))
	lima.boot().finish(lima.pull(lima.nodes...))
	if n := lima.imported(); n > 0 {
		t.Errorf("%d bytes crossed", n)
	}
}

// The two wrong pieces are far apart, so a search without the other site's hashes would pass the bound.
func TestNothingCrossesForARepairWhileTheOriginWorks(t *testing.T) {
	oslo, lima := pair(t)
	oslo.boot().finish(oslo.pull(oslo.nodes[0]))
	flips := map[int]*sync.Once{1: {}, len(lima.files["big.bin"]) - 1: {}}
	lima.spoil(func(r *response) {
		for at, once := range flips {
			if r.file == "big.bin" && r.from <= at && at < r.to {
				once.Do(func() { r.flip = at })
			}
		}
	})
	lima.boot().finish(lima.pull(lima.nodes...))
	if n := lima.imported(); n > 0 {
		t.Errorf("%d bytes crossed", n)
	}
}

// The hub comes back while nobody asks it anything, and is then too slow to win a race with memory.
func TestNothingCrossesOnceTheOriginIsBack(t *testing.T) {
	oslo, lima := pair(t)
	lima.boot()
	oslo.boot().finish(oslo.pull(oslo.nodes[0]))
	lima.spoil(func(r *response) { r.hang = true })
	lima.end(0, lima.pullWith(lima.nodes[:1], repo, "--include", "config.json"))
	lima.spoil(func(*response) { time.Sleep(300 * time.Millisecond) })
	time.Sleep(3 * time.Second)
	before := lima.imported()
	lima.finish(lima.pull(lima.nodes...))
	if n := lima.imported() - before; before == 0 || n > 0 {
		t.Errorf("%d bytes crossed while the origin was silent, and %d afterwards", before, n)
	}
}

func TestOnlyAnotherSiteHasIt(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*response){
		"outage": outage,
		"stall":  func(r *response) { r.stall = true },
		"crawl":  func(r *response) { r.cutAfter, r.stall = 1, true },
		"files-gone": func(r *response) {
			if r.file != "" {
				r.status = http.StatusNotFound
			}
		},
		"always-flips": func(r *response) { r.flip = 5 * mib },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			oslo, lima := pair(t)
			lima.boot()
			oslo.boot().finish(oslo.pull(oslo.nodes[2]))
			lima.spoil(fault)
			lima.succeed(lima.pull(lima.nodes...))
			if n := lima.imported(); n > lima.files.size()*13/10 {
				t.Errorf("%d bytes crossed", n)
			}
		})
	}
}

// The hub says the same of a deleted repository as of a private one, so only a pin keeps it available.
func TestOnlyAnotherSiteHasItPinned(t *testing.T) {
	oslo, lima := pair(t)
	lima.boot()
	oslo.boot().finish(oslo.pull(oslo.nodes[2]))
	lima.spoil(func(r *response) { r.status = http.StatusNotFound })
	lima.end(3, lima.pull(lima.nodes[0]))
	if out, err := oslo.command("pin", "--data", oslo.nodes[2].data, repo).CombinedOutput(); err != nil {
		t.Fatalf("pin: %v: %s", err, out)
	}
	lima.succeed(lima.pull(lima.nodes...))
	if n := lima.imported(); n > lima.files.size()*13/10 {
		t.Errorf("%d bytes crossed", n)
	}
}

func TestTwoHalvesMakeAWhole(t *testing.T) {
	oslo, lima := pair(t)
	oslo.spoil(func(r *response) { r.drop = r.file == "big.bin" })
	lima.spoil(func(r *response) { r.drop = r.file != "" && r.file != "big.bin" })
	lima.boot()
	here, there := oslo.boot().pull(oslo.nodes...), lima.pull(lima.nodes...)
	oslo.finish(here)
	lima.finish(there)
}

func TestAPoolingSiteIsLost(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(*node){"killed": (*node).kill, "paused": (*node).pause} {
		t.Run(name, func(t *testing.T) {
			oslo, lima := pair(t, "--wan-rate", "6MiB")
			lima.boot()
			pulls := oslo.boot().pull(oslo.nodes...)
			lima.pull(lima.nodes...)
			oslo.reach(0.2)
			each(lima.nodes, strike)
			oslo.finish(pulls)
		})
	}
}

func TestABadRemoteIsOnlyAWarning(t *testing.T) {
	t.Parallel()
	for _, flaw := range []string{"unreachable", "misnamed", "wrong-key"} {
		t.Run(flaw, func(t *testing.T) {
			oslo, lima := pair(t, "--wan-rate", "6MiB")
			switch flaw {
			case "misnamed":
				lima.name = "pune"
				lima.boot()
			case "wrong-key":
				lima.key = lima.dir + "/key"
				lima.boot()
			}
			oslo.boot().finish(oslo.pull(oslo.nodes...))
			time.Sleep(time.Second)
			for _, n := range oslo.nodes {
				if warnings := strings.Join(n.status().Warnings, "\n"); !strings.Contains(warnings, "lima") {
					t.Errorf("%s warns of %q", n.listen, warnings)
				}
			}
		})
	}
}
