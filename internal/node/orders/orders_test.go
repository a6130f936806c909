package orders

import (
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
