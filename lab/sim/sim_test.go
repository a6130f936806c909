package sim_test

import (
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/sim"
)

func check(t *testing.T, seed uint64, r sim.Result) {
	t.Helper()
	if r.Err != nil {
		t.Errorf("seed %d: %v\nsee it happen: go run ./cmd/kettle-lab sim replay %d", seed, r.Err, seed)
	}
}

func TestRandomFaults(t *testing.T) {
	runs := 100 * runtime.GOMAXPROCS(0)
	if os.Getenv("CI") == "true" {
		runs = max(runs, 2000)
	}
	for i, r := range sim.RunAll(scaled(runs), func(i int) sim.Scenario { return sim.Draw(uint64(i)) }) {
		check(t, uint64(i), r)
	}
}

func TestRandomFaultsAmongHelpers(t *testing.T) {
	runs := scaled(50 * runtime.GOMAXPROCS(0))
	for seed, r := range sim.RunAll(runs, func(i int) sim.Scenario { return sim.DrawHelpers(uint64(i)) }) {
		if r.Err != nil {
			t.Errorf("%v\nsee it happen: go run ./cmd/kettle-lab sim replay --helpers %d", r.Err, seed)
		}
	}
}

func TestRandomLossesAndSplits(t *testing.T) {
	sides := map[int]int{}
	for seed, r := range sim.RunAll(scaled(400), func(i int) sim.Scenario { return sim.DrawLoss(uint64(i)) }) {
		if sides[r.Sides]++; r.Err != nil {
			t.Errorf("%v\nsee it happen: go run ./cmd/kettle-lab sim replay --loss %d", r.Err, seed)
		}
	}
	if sides[1] == 0 || sides[2] == 0 {
		t.Errorf("the schedules had so many sides that fetched: %v", sides)
	}
}

func TestRandomFaultsWithSpotMachines(t *testing.T) {
	draw := func(i int) sim.Scenario {
		s := sim.Draw(uint64(i)).WithSpot()
		s.Operator, s.GiveUpAfter = true, 25*time.Second
		return s
	}
	for seed, r := range sim.RunAll(scaled(200), draw) {
		if r.Err != nil {
			t.Errorf("%v\nsee it happen: go run ./cmd/kettle-lab sim replay --spot --operator --give-up-after 25s %d", r.Err, seed)
		}
	}
}

// Each of these schedules once broke the core. They mean the same only while Draw does, so most rules of membership
// and of the budget have written scenarios instead, in coordination_test.go.
func TestSchedulesThatOnceFailed(t *testing.T) {
	for name, seeds := range map[string][]uint64{
		"revoked leases hid a dead origin link":                {63, 918, 4397},
		"a link stayed silent after its cut had healed":        {357, 1250, 11583, 16156},
		"a coordinator that yielded lost its accounts":         {1037},
		"drafts from before a split were sent after it":        {26892, 30901},
		"revoking a lapsed lease overdrew a small file":        {17269},
		"an audit clung to a dead origin link":                 {926},
		"a relayed member misnamed its coordinator for ever":   {1712},
		"a file was audited though a silent node had it right": {10660, 235587, 801612},
		"reports held up by a cut passed for new ones":         {235742, 633333},
		"a seed restarted before it had saved the roster":      {217769},
		"a holder stayed banned after its cut had healed":      {723429, 1025131, 1030691},
		"a holder was banned for one rotten piece a file":      {2021620},
		"a first seed left before it had saved the roster":     {1020024, 1027619},
		"a suspect of another site was dialled in this one":    {2006326, 2027610},
		"a guide behind a silent link was suspected":           {2152401338},
		"a piece was leased while an audit read it again":      {44021063},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, seed := range seeds {
				check(t, seed, sim.Run(sim.Draw(seed), nil))
			}
		})
	}
}

// Two machines that count as dead behind a cut fetch half a file, and are killed. Their side must fetch it again.
func TestPiecesThatDieBehindACutAreLost(t *testing.T) {
	const seed = 2025522
	check(t, seed, sim.Run(sim.Draw(seed), nil))
}

// In each of these, a seed with the default settings once founded a second site. Random ones of the kind are not tried
// without --bootstrap-expect, since a few are beyond any design; see docs/design/simulation.md.
func TestSeedsThatOnceFoundedASecondSite(t *testing.T) {
	seeds := []uint64{
		114, 137, 163, 175, 205, 210, 335, 351, 364, 376, 414, 429, 461, 1801, 4235, 5429, 5507, 5922, 7030, 8813,
	}
	for i, r := range sim.RunAll(len(seeds), func(i int) sim.Scenario { return sim.DrawAmnesia(seeds[i]) }) {
		if r.Err != nil {
			t.Errorf("%v\nsee it happen: go run ./cmd/kettle-lab sim replay --amnesia %d", r.Err, seeds[i])
		}
	}
}

// The only seed returns with an empty disk while the coordinator and all members but one are mute, and then that one is
// muted too, 137 ms later, as in amnesia schedule 7030. It must have reached the seed by then, whenever the seed starts.
func TestAMemberFindsAWipedSeedWithinATick(t *testing.T) {
	for i := range scaled(50) {
		back := 5.8 + float64(i)*0.005
		st := story{
			nodes: 5, pulls: map[int]float64{0: back, 1: 3, 2: 3, 3: 3, 4: 3},
			faults: []sim.Fault{
				fault(sim.Wipe, 2, back, 0), fault(sim.Mute, 5.6, 15, 1, 2, 4), fault(sim.Mute, back+0.137, 12, 3),
			},
		}
		if r := sim.Run(st.scenario(0), nil); r.Err != nil || r.WorstRatio > 1.3 {
			t.Errorf("with the seed back at %.3f s, the origin sent %.2f times the file; error: %v", back, r.WorstRatio, r.Err)
		}
	}
}

// When the operator has said how large the site is, no second site is excused.
func TestSeedsThatReturnToATroubledSite(t *testing.T) {
	scenario := func(i int) sim.Scenario {
		s := sim.DrawAmnesia(uint64(i))
		s.BootstrapExpect = s.Sites[0].Nodes
		return s
	}
	for i, r := range sim.RunAll(scaled(1000), scenario) {
		if r.Err != nil {
			t.Errorf("%s%v", scenario(i), r.Err)
		}
	}
}

// All the seeds return with empty disks while the only other members are deaf, and then the coordinator is cut off too.
// It must have reached them within one tick and a handshake, at whatever moment of its tick they start.
func TestTheCoordinatorFindsWipedSeedsWithinATick(t *testing.T) {
	const ms = time.Millisecond
	scenario := func(i int) sim.Scenario {
		away := 6400*ms + time.Duration(i)*2*ms
		s := sim.Cold(1801, 6, 8*sim.MiB, 8*sim.MiB,
			sim.Fault{Kind: sim.Wipe, Aim: sim.Seed, Count: 3, Delay: 3000 * ms, For: away},
			sim.Fault{Kind: sim.Deafen, Aim: sim.Successor, Count: 2, Delay: 8700 * ms, For: 2800 * ms},
			sim.Fault{Kind: sim.Split, Aim: sim.Successor, Count: 1, Delay: 3000*ms + away + 125*ms, For: 1500 * ms})
		s.RestartGrace = 5 * time.Second
		s.Sites[0].Latency = 2 * ms
		for node := range s.Pulls {
			s.Pulls[node].At = 0
			if node < 3 {
				s.Pulls[node].At = 3000*ms + away
			}
		}
		return s
	}
	for i, r := range sim.RunAll(scaled(50), scenario) {
		if r.Err != nil {
			t.Errorf("%s%v", scenario(i), r.Err)
		}
	}
}

func TestAFirstBootDoesNotWaitForSeedsThatAreNotStarted(t *testing.T) {
	scenario := func(i int) sim.Scenario {
		s := sim.Cold(uint64(i), 8, sim.MiB, 8*sim.MiB, sim.Fault{Kind: sim.Kill, Aim: sim.Seed, Count: 1 + i%2, For: 12 * time.Second})
		s.BootSpread = time.Millisecond
		for node := range s.Pulls {
			s.Pulls[node].At = 0
		}
		return s
	}
	for i, r := range sim.RunAll(scaled(100), scenario) {
		if r.Err != nil || slices.Max(r.Waits) > 2*time.Second {
			t.Errorf("%s%v, after %v", scenario(i), r.Err, r.Waits)
		}
	}
}

// The receivers have not reported its first piece yet, and the file is too small to have slack.
func TestATinyFileIsNotFetchedAgainWhenItsFirstHolderLeaves(t *testing.T) {
	scenario := func(i int) sim.Scenario {
		s := sim.Cold(uint64(i), 3, 3*sim.MiB/8, sim.MiB/4, sim.Fault{
			Kind: sim.Leave, Aim: sim.Fetcher, Count: 1, Progress: 0.1, Delay: time.Duration(i) * 100 * time.Microsecond, For: sim.Forever,
		})
		s.Pulls[2].At -= 100 * time.Millisecond // so that the fetcher is not always the coordinator
		return s
	}
	for i, r := range sim.RunAll(scaled(300), scenario) {
		if r.Err != nil {
			t.Errorf("%s%v", scenario(i), r.Err)
		}
	}
}

// Map order differs from run to run, so any dependence on it shows here.
func TestASeedReplaysExactly(t *testing.T) {
	for seed := range uint64(scaled(48)) {
		var first, second strings.Builder
		a, b := sim.Run(sim.Draw(seed), &first), sim.Run(sim.Draw(seed), &second)
		if first.String() != second.String() || a.Events != b.Events {
			t.Errorf("seed %d ran differently the second time: %d events, then %d", seed, a.Events, b.Events)
		}
	}
}
