package lease

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// The origin limit delays grants, and never slows a lease that is under way. So
// it holds for the whole site, and no deadline on progress can notice it. A lease
// may overdraw the allowance, which later ones then wait for.

// heldFor is how long after holding a grant back the limit counts as binding.
const heldFor = 2 * time.Second

// allowOrigin reports whether the limit allows a lease now, and shortens it to
// what is allowed unless the file must come whole.
func (p *plan) allowOrigin(o *offer) bool {
	if p.OriginLimit == 0 {
		return true
	}
	if p.origin.tokens <= 0 {
		p.held = p.now
		return false
	}
	if !p.wholeOnly(o.need) {
		o.lease.Count = min(o.lease.Count, max(1, int(p.origin.tokens)/int(o.Layout.PieceLength)))
	}
	return true
}

// spendOrigin counts bytes against the limit, or gives back those that never came.
func (t *Table) spendOrigin(bytes int64) {
	if t.OriginLimit > 0 {
		t.origin.tokens = min(t.origin.tokens-float64(bytes), float64(t.OriginLimit)*burst.Seconds())
	}
}

// Intake says how pieces are entering the site.
func (t *Table) Intake(now time.Time) wire.Intake {
	intake := wire.Intake{Origin: t.count(fromOrigin) > 0, Remote: t.count(func(l *lease) bool { return l.Site != "" }) > 0}
	if now.Sub(t.held) < heldFor {
		intake.Origin, intake.Limit = true, t.OriginLimit
	}
	return intake
}
