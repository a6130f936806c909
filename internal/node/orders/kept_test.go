package orders

import (
	"context"
	"testing"
	"time"
)

func TestACopyStaysKeptUntilARenamedSiteHasLookedAtTheOrigin(t *testing.T) {
	onSite(t, 1, func(s *testSite) {
		s.keep(branch, 1, 0)
		m := *s.machines[0]
		cfg := m.service.cfg
		cfg.Site = "renamed"
		m.open(m.data, cfg) // It has no coordinator, so nobody looks.
		ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
		defer cancel()
		m.service.Run(ctx)
		m.wantKept("a")
	})
}

func TestAStandInOutlastsAnErrorOfTheDisk(t *testing.T) {
	onSite(t, 1, func(s *testSite) {
		m := s.machines[0]
		s.keep(branch, 1, 0)
		s.locked(func() { m.stuck["b"] = true })
		s.push("b")
		s.do(func() { m.stored["a"] = false })
		s.do(func() { m.stored["a"] = true })
		m.wantKept("a")
	})
}
