package orders

import (
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
)

// move has some site move "prod" to a step.
func (s *testSite) move(id uint64, to int, replaces ...uint64) {
	move := registry.Move{Name: policy, Alias: "prod", Tag: step(to).Tag, ID: id, Replaces: replaces}
	records, _ := new(registry.Table).Decide(registry.Change{Moved: &move}.Encode(), time.Now())
	s.Learn(records...)
	s.do(func() {})
}

func TestAMachineKeepsItsStepWhileItsAliasIsInDoubt(t *testing.T) {
	onSite(t, 2, func(s *testSite) {
		roomy, cramped := s.machines[0], s.machines[1]
		s.locked(func() { cramped.room = 1 })
		s.Learn(registry.Records(step(1), step(2))...)
		s.move(1, 1)
		s.keep(policy+"@prod", 1, 0)

		s.move(2, 3, 1) // The tag has yet to arrive.
		roomy.wantKept(step(1).Commit())

		s.move(3, 2, 1)
		s.Learn(registry.Records(step(3))...)
		s.do(func() {})
		roomy.wantKept(step(1).Commit(), step(2).Commit(), step(3).Commit())
		cramped.wantKept(step(1).Commit())
		_, warnings := roomy.service.Status()
		for _, said := range []string{strings.Join(warnings, ""), s.tally().Trouble} {
			if !strings.Contains(said, "t2 and t3") {
				t.Errorf("the conflict is not named in %q", said)
			}
		}

		s.move(4, 2, 2, 3)
		roomy.wantKept(step(2).Commit())
		cramped.wantKept(step(2).Commit())
	})
}
