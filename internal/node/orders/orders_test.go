package orders

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/hf"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const branch = "org/model@main"

func TestAnOrderThatIsMetCostsTheSiteOneLookAnInterval(t *testing.T) {
	onSite(t, 30, func(s *testSite) {
		s.keep(branch, 1, 0)
		if tally := s.tally(); tally.Done != 30 {
			t.Fatalf("the tally is %+v", tally)
		}
		s.do(func() { s.lookups, s.calls = 0, 0 })
		s.locked(func() {
			if s.lookups != 6 || s.calls != 6 {
				t.Errorf("six intervals took %d lookups and %d calls", s.lookups, s.calls)
			}
		})
	})
}

func TestAnOldVersionStaysKeptUntilItsSuccessorIsWholeOrNeedsTheRoom(t *testing.T) {
	onSite(t, 1, func(s *testSite) {
		m := s.machines[0]
		s.keep(branch, 2, 0)
		s.push("b")
		s.locked(func() { m.stuck["c"], m.failures["e"] = true, errcode.New(errcode.NoSpace, "it is full") })
		s.push("c")
		m.wantKept("a", "b")
		if behind := s.tally().Behind; len(behind) != 1 || behind[0].Why != "nobody has it" {
			t.Errorf("those behind are %+v", behind)
		}
		s.push("d")
		m.wantKept("b", "d")
		s.push("e")
		m.wantKept("b", "d") // Giving one up would not help.
		s.do(func() { m.room, m.failures = 2, nil })
		m.wantKept("d", "e")
	})
}

func TestWithRoomForFewerVersionsThanOrderedAMachineHasTheNewest(t *testing.T) {
	onSite(t, 1, func(s *testSite) {
		m := s.machines[0]
		s.locked(func() { m.room, m.stuck["e"], m.stuck["f"] = 2, true, true })
		s.keep(branch, 4, 0)
		s.push("b")
		s.push("c")
		m.wantKept("b", "c")
		s.push("d")
		m.wantKept("c", "d")
		s.push("e")
		s.push("f") // Two fetches that never end now have all the room.
		s.push("g")
		m.wantKept("g")
	})
}

func TestAStuckVersionDoesNotHoldUpTheRepairOfAnother(t *testing.T) {
	onSite(t, 1, func(s *testSite) {
		m := s.machines[0]
		s.keep(branch, 2, 0)
		s.locked(func() { m.stuck["b"] = true })
		s.push("b")
		s.do(func() { clear(m.stored) })
		m.wantKept("a")
	})
}

func TestOnlyTheHubItselfRollsABranchBack(t *testing.T) {
	onSite(t, 1, func(s *testSite) {
		s.keep(branch, 1, 0)
		s.push("b")
		s.do(func() { s.remembered = "a" })
		s.machines[0].wantKept("b")
		if s.tally().Trouble == "" {
			t.Error("the outage is not reported")
		}
		s.do(func() { s.remembered, s.repos[0].Commit = "", "a" })
		s.machines[0].wantKept("a")
	})
}

func TestASilentScoutIsReplacedAndNamed(t *testing.T) {
	onSite(t, 8, func(s *testSite) {
		s.keep(branch, 1, 0)
		s.locked(func() {
			for _, m := range s.machines[1:] {
				m.silent = true
			}
		})
		s.push("b")
		s.machines[0].wantKept("b")
		if tally := s.tally(); tally.Done != 1 || len(tally.Behind) != 7 || tally.Behind[0].Phase != wire.Silent {
			t.Errorf("the tally is %+v", tally)
		}
	})
}

func TestAnOrderForAnOrganisationTakesWhatAppears(t *testing.T) {
	onSite(t, 2, func(s *testSite) {
		const day = 24 * time.Hour
		add := func(name string, created, modified time.Duration) {
			now := time.Now()
			s.do(func() {
				s.repos = append(s.repos, hf.Repository{Name: "org/" + name, Commit: name, Created: now.Add(-created), Modified: now.Add(-modified)})
			})
		}
		add("m-recent", day, day)
		s.keep("org/m*", 1, 2*day)
		s.push("edited")
		add("m-archived", 400*day, 300*day)
		add("other", 0, 0)
		add("m-unveiled", 90*day, day)
		s.machines[1].wantKept("m-recent", "m-unveiled")

		s.keep("org/m*", 2, 0) // A change of terms leaves the choice of repositories as it was.
		s.do(func() { s.repos[1].Commit = "later" })
		s.machines[1].wantKept("later", "m-recent", "m-unveiled")
	})
}

func TestAnOrderForAnOrganisationLeavesOldRepositoriesThatItsGiverCouldNotSee(t *testing.T) {
	onSite(t, 2, func(s *testSite) {
		const day = 24 * time.Hour
		s.keep("org/p*", 1, 2*day)
		s.do(func() {
			for name, age := range map[string]time.Duration{"p-old": 90 * day, "p-recent": day, "p-new": 0} {
				s.repos = append(s.repos, hf.Repository{Name: "org/" + name, Commit: name, Created: time.Now().Add(-age), Modified: time.Now(), Private: true})
			}
		})
		s.machines[1].wantKept("p-new", "p-recent")
		s.keep("org/p*", 2, 0)
		s.do(func() {
			s.repos[slices.IndexFunc(s.repos, func(r hf.Repository) bool { return r.Name == "org/p-recent" })].Commit = "later"
		})
		s.machines[1].wantKept("later", "p-new", "p-recent")
	})
}

func TestAnOrderInAnotherSpellingChangesTheTermsOfTheOneThatStands(t *testing.T) {
	onSite(t, 1, func(s *testSite) {
		for newest, o := range []wire.StandingOrder{
			{Target: "team/m@main", Hosts: wire.Hosts{"GPU-1", "b"}, Selector: wire.Selector{"gpu=a|b"}},
			{Target: "team/m@latest", Hosts: wire.Hosts{"b", "gpu-1"}, Selector: wire.Selector{"gpu=b|a"}},
		} {
			o.Newest, o.Interval = newest+1, time.Minute
			if _, err := s.machines[0].service.Change(t.Context(), Request{Order: o}, func(string) {}); err != nil {
				t.Fatal(err)
			}
		}
		s.do(func() {})
		if report, err := s.machines[0].service.Survey(t.Context(), true); err != nil || len(report.Orders) != 1 || report.Orders[0].Newest != 2 {
			t.Errorf("the orders are %+v: %v", report.Orders, err)
		}
	})
}
