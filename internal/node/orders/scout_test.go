package orders

import (
	"slices"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestACoordinatorThatMayHaveBeenReplacedRewritesNoListOfVersions(t *testing.T) {
	onSite(t, 1, func(s *testSite) {
		s.keep(branch, 2, 0)
		s.push("b")
		s.locked(func() { s.deposed = true })
		s.push("c")
		if s.machines[0].wantKept("a", "b"); !strings.Contains(s.tally().Trouble, "voters") {
			t.Errorf("the tally is %+v", s.tally())
		}
		s.do(func() { s.deposed = false })
		s.machines[0].wantKept("b", "c")
	})
}

func TestAMachineWithAnotherHubLooksOnlyForOrdersThatSelectNoOther(t *testing.T) {
	members := []wire.Member{{Hub: "hub"}, {Hub: "hub"}, {Hub: "mirror"}, {}}
	for i := range members {
		members[i].Addr = wiretest.Addr(i)
	}
	members[3].Silent = true
	for _, c := range []struct {
		selected []int
		mayLook  bool
	}{{[]int{0, 1, 2}, false}, {[]int{1, 2}, false}, {[]int{2, 3}, false}, {[]int{2}, true}} {
		selects := func(m wire.Member) bool {
			return slices.ContainsFunc(c.selected, func(i int) bool { return members[i].Addr == m.Addr })
		}
		if got := slices.ContainsFunc(withUsualHub(members, selects), func(m wire.Member) bool { return m.Hub == "mirror" }); got != c.mayLook {
			t.Errorf("for an order that selects %v, that the odd machine may look is %v", c.selected, got)
		}
	}
}
