package lease

import (
	"fmt"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// verdict is an audit's finding that the origin's own bytes do not match the file's digest. Another audit at the origin would
// only cost another copy, so those who were waiting get the file from another site or not at all.
type verdict struct {
	why     *errcode.Error
	reached time.Time
	// awaited names a site that has sealed the file, or has yet to say whether it has.
	awaited string
	// told has the members that wanted the file when the origin was last found wrong, or is nil until the next round.
	told map[wire.Addr]bool
}

// barsOrigin reports whether the origin has been found wrong since every member began to wait. It may have been mended for a newcomer.
func (v *verdict) barsOrigin(n *need) bool {
	if v == nil {
		return false
	}
	first, bars := v.told == nil, true
	if first {
		v.told = map[wire.Addr]bool{}
	}
	for _, h := range slices.Concat(n.tally.Wanters, n.tally.Doubted) {
		if first {
			v.told[h.Member.Addr] = true
		}
		bars = bars && (v.told[h.Member.Addr] || !h.Wants())
	}
	return bars
}

// reviewVerdict fails a file whose origin is wrong, once no other site is left to wait for. A site that is silent, or that has
// the file and does not supply it, is given up after Config.GiveUpAfter.
func (t *Table) reviewVerdict(key source.Key, now time.Time) {
	a := &t.watch(key).audit
	if a.verdict == nil {
		return
	}
	for _, site := range t.cfg.Sites {
		theirs := site.Availability(key)
		mayHave := theirs == nil || theirs.Proving || theirs.Sealed()
		if mayHave && max(site.Silence(now), now.Sub(a.verdict.reached)) < t.cfg.GiveUpAfter {
			a.verdict.awaited = site.Name
			return
		}
	}
	t.fail(key, a.verdict.why)
	a.verdict, a.retryAt = nil, now.Add(auditWait) // The members need time to end their wants.
}

func (v *verdict) status() string {
	return fmt.Sprintf("the origin's bytes do not match its digest; waiting for site %q, which may have a sound copy, "+
		"until --give-up-after has passed", v.awaited)
}
