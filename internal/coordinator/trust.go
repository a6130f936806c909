package coordinator

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/census"
	"github.com/kettle-swarm/kettle/internal/problem"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	maxAccused  = 64
	maxWarnings = 8
)

// trust is what the site has caught its members doing.
type trust struct {
	accusations map[wire.Addr][]wire.Addr // by accuser
	accusers    map[wire.Addr]int         // by accused
	warnings    []string
}

func newTrust() trust {
	return trust{accusations: map[wire.Addr][]wire.Addr{}, accusers: map[wire.Addr]int{}}
}

// accuse replaces the list of peers that a member shuns. Without it, a liar that
// claimed to hold a piece could keep the site from ever fetching it.
func (c *Coordinator) accuse(accuser wire.Addr, accused []wire.Addr) {
	t := &c.trust
	accused = accused[:min(len(accused), maxAccused)]
	for _, addr := range accused {
		t.accusers[addr]++
		c.census.SetShunned(addr, true)
	}
	for _, addr := range t.accusations[accuser] {
		if t.accusers[addr]--; t.accusers[addr] == 0 {
			delete(t.accusers, addr)
			c.census.SetShunned(addr, false)
		}
	}
	if t.accusations[accuser] = accused; len(accused) == 0 {
		delete(t.accusations, accuser)
	}
}

// checkIdentifier raises the alarm when one URL key has two manifests. With no
// digest from the origin, nothing says which is right.
func (c *Coordinator) checkIdentifier(f *census.File, sealed wire.Holding) {
	if f.Key.Kind != source.URL || sealed.State != wire.Sealed {
		return
	}
	i := slices.IndexFunc(f.Holdings, func(h *census.Holding) bool { return h.State == wire.Sealed && h.ID != sealed.ID })
	if i < 0 {
		return
	}
	why := problem.New(problem.Corrupt,
		"source key %s has two identifiers in this site, %s and %s, and its origin gives no digest to settle it; "+
			"remove the file with `kettle rm` and pull it again", f.Key, f.Holdings[i].ID, sealed.ID)
	if t := &c.trust; len(t.warnings) < maxWarnings && !slices.Contains(t.warnings, why.Message) {
		t.warnings = append(t.warnings, why.Message)
	}
	for _, h := range f.Holdings {
		if h.Want.Any() {
			c.Send(h.Member.Addr, &wire.Notice{Key: f.Key, Problem: why})
		}
	}
}
