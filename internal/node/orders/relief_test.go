package orders

import (
	"testing"
	"time"
)

func TestAMachineVouchesOnlyByAHashThatBeganAfterItWasAsked(t *testing.T) {
	t.Parallel()
	onSite(t, 2, func(s *testSite) {
		s.keep(branch, 1, 0)
		asker, holder := s.machines[0].service, s.machines[1]
		holder.wantKept("a")
		for id := range holder.service.copies.where(func(uint64, *orderedCopy) bool { return true }) {
			if !asker.askToVouch(s.t.Context(), holder.service.cfg.Self.Addr, id) {
				s.t.Fatal("it does not vouch for a sound copy")
			}
			s.locked(func() { clear(holder.stored) })
			if time.Sleep(vouchPause); asker.askToVouch(s.t.Context(), holder.service.cfg.Self.Addr, id) {
				s.t.Error("it vouches for a copy that it has lost since")
			}
		}
	})
}
