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
		m.service = Open(cfg, &m, &m) // It has no coordinator, so nobody looks.
		ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
		defer cancel()
		m.service.Run(ctx)
		m.wantKept("a")
	})
}
