package scenario

import (
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

const base = `
[links]
origin = "2MiB"

[[site]]
name = "oslo"
nodes = 300

[[site]]
name = "lima"
nodes = 100
origin = "1MiB"

[[repo]]
name = "lab/hit"
size = "1000001"
shards = 7
skew = 0.5
popularity = 9
files = { "config.json" = "1KiB" }

[[repo]]
name = "lab/flop"
size = "1MiB"
release = "10s"
`

func plan(t *testing.T, more string, overrides ...string) *Plan {
	t.Helper()
	s, err := Parse("test", []byte(base+more), overrides...)
	if err != nil {
		t.Fatal(err)
	}
	seed := rand.Uint64()
	t.Log("seed", seed)
	p, err := s.Plan(seed)
	if err != nil {
		t.Fatal(err)
	}
	if again, _ := s.Plan(seed); !reflect.DeepEqual(p, again) {
		t.Fatal("one seed gave two plans")
	}
	return p
}

func TestEveryShippedScenarioPlans(t *testing.T) {
	benchmarks, _ := filepath.Glob("../../scenarios/*.toml")
	faults, _ := filepath.Glob("../../scenarios/faults/*.toml")
	if len(benchmarks) == 0 || len(faults) == 0 {
		t.Fatal("found no scenarios")
	}
	for _, path := range append(benchmarks, faults...) {
		s, err := Load(path)
		if err == nil {
			_, err = s.Plan(1)
		}
		if err != nil {
			t.Errorf("%s: %v", path, err)
		}
	}
}

func TestShardsAreUnevenAndAddUp(t *testing.T) {
	files := plan(t, "[[ask]]").Files[0]
	var total int64
	for _, f := range files[:7] {
		total += f.Size
	}
	if total != 1000001 || files[0].Size == files[1].Size && files[1].Size == files[2].Size || files[7] != (File{"config.json", 1024}) {
		t.Errorf("files = %v", files)
	}
}

func TestAsksFollowPopularityAndReleaseTimes(t *testing.T) {
	p := plan(t, "[[ask]]\nat = \"1s\"\nspread = \"2s\"")
	var counts [2]int
	for _, pull := range p.Pulls {
		counts[pull.Repo]++
		if at := pull.At - p.Repos[pull.Repo].Release; at < time.Second || at > 3*time.Second {
			t.Fatalf("a pull comes %v after its release", at)
		}
	}
	// 40 are expected, give or take 6.
	if counts[0]+counts[1] != 400 || counts[1] < 5 || counts[1] > 90 {
		t.Errorf("pulls by repository = %v", counts)
	}
}

func TestAsksPassOverHoldersAndEarlierAsks(t *testing.T) {
	p := plan(t, `
[[hold]]
site = "lima"
count = 10
[[ask]]
repo = "lab/hit"
site = "lima"
count = 30
include = ["*.json"]
[[ask]]
repo = "lab/hit"
site = "lima"
exclude = ["*.json"]`)
	if want := int64(10*(1000001+1024) + 30*1024 + 60*1000001); len(p.Pulls) != 90 || p.Footprint() != want {
		t.Errorf("%d pulls store %d bytes, want 90 and %d", len(p.Pulls), p.Footprint(), want)
	}
}

func TestOverrides(t *testing.T) {
	p := plan(t, "[[ask]]", "site.nodes=3", "site.lima.nodes=2", "repo.0.size=7MiB", "links.origin=5MiB", "hub.latency=80ms", `serve_flags=["--rack","a"]`)
	if len(p.Nodes) != 5 || p.Repos[0].Size != 7<<20 || p.Repos[1].Size != 1<<20 ||
		p.OriginRate(0) != 5<<20 || p.OriginRate(1) != 1<<20 || p.Hub.Latency != 80*time.Millisecond || len(p.ServeFlags) != 2 {
		t.Errorf("scenario = %+v", p.Scenario)
	}
}

func TestLinksOfAGroup(t *testing.T) {
	p := plan(t, `
[[link]]
name = "weak"
count = 7
up = "1kB"
[[ask]]
group = "weak"`, "links.node=5MB", "links.down=9MB", "links.queue=2s")
	for _, pull := range p.Pulls {
		if link := p.Nodes[pull.Node].Link; link != (NodeLink{Up: 1e3, Down: 9e6, Queue: 2 * time.Second}) {
			t.Errorf("a weak node's link is %+v", link)
		}
	}
	if len(p.Pulls) != 7 {
		t.Errorf("%d nodes ask, want 7", len(p.Pulls))
	}
}

func TestASuccessorTakesWhatItDoesNotChange(t *testing.T) {
	p := plan(t, `
[[repo]]
name = "lab/base"
weights = true
size = "4MiB"
shards = 2
[[repo]]
name = "lab/base@next"
from = "lab/base"
change = "step"
[[repo]]
name = "other/recut"
from = "lab/base@next"
shards = 3
[[ask]]`)
	base, recut := p.checkpoint(p.Repos[2]), p.checkpoint(p.Repos[4])
	if !reflect.DeepEqual(p.Files[2], p.Files[3]) || len(p.Files[4]) != 3 || recut.Model != base.Model ||
		len(base.History) != 0 || len(recut.History) != 1 {
		t.Errorf("the files are %v, and the last checkpoint is %+v", p.Files[2:], recut)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for more, want := range map[string]string{
		"":                                  "at least one",
		"[[ask]]\ncuont = 3":                `unknown key "ask.cuont"`,
		"[[ask]]\nsite = \"paris\"":         `ask.0: there is no site "paris"`,
		"[[ask]]\nnodes = [\"lima-100\"]":   `no node "lima-100"`,
		"[[ask]]\ncount = 401":              "needs 401 nodes",
		"[[ask]]\ninclude = [\"*.bin\"]":    "select no file",
		"[[ask]]\n[[fault]]\ndo = \"nuke\"": `no action "nuke"`,
		"[[ask]]\n[[fault]]\ndo = \"kill\"": "needs a role or nodes",
		"[[ask]]\n[[fault]]\ndo = \"kill\"\nrole = \"all\"\nprogress = 50": "a fraction",
		"[[ask]]\n[[link]]\nrate = \"fast\"":                               "not a size",
	} {
		s, err := Parse("test", []byte(base+more))
		if err == nil {
			_, err = s.Plan(1)
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", more, err, want)
		}
	}
}
