package orders

import (
	"strings"
	"testing"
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
