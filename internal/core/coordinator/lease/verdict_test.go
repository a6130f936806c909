package lease_test

import (
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// passAlone lets time pass in the first site, whose polls get no answer.
func (p pair) passAlone(d time.Duration) {
	for range d / tick {
		p[0].Sites.Poll(p[0].now, p[0].Tracker.Keys())
		p[0].pass(tick)
	}
}

// wrongOrigin returns two sites. The first has put together a wrong file, and has just lost touch with the second.
func wrongOrigin(sealedThere bool) (pair, *member) {
	p := newPair(0)
	if sealedThere {
		p[1].hold(p[1].members[0], key, 0, pieces)
	}
	p.pass(time.Second)
	p.passAlone(2 * time.Second)
	m := p[0].members[0]
	m.wrong, p[0].failure = true, errcode.New(errcode.Corrupt, "the origin is wrong")
	p[0].want(key, m)
	p[0].hold(m, key, 0, pieces)
	return p, m
}

func TestAWrongOriginFailsNobodyWhileAnotherSiteIsSilent(t *testing.T) {
	p, m := wrongOrigin(true)
	if p.passAlone(time.Minute); m.failed != nil || !strings.Contains(m.notice.Waiting, `site "b"`) || p[0].asked != 1 {
		t.Fatalf("after %d audits, the member was told %+v", p[0].asked, m.notice)
	}
	m.hung = true
	p.pass(time.Second)
	if len(m.leases) != 1 || m.leases[0].Site != "b" || m.leases[0].HashesOnly || m.failed != nil {
		t.Errorf("once that site is back, the member has the leases %+v, and was told %+v", m.leases, m.notice)
	}
}

func TestAWrongOriginFailsItsFileOnceNoSiteCanSupplyIt(t *testing.T) {
	for name, c := range map[string]struct {
		sealedThere bool
		then        func(pair, time.Duration)
		within      time.Duration
	}{
		"the other site lacks it":       {false, pair.pass, time.Second},
		"the other site stays silent":   {true, pair.passAlone, 10 * time.Minute},
		"the other site never sends it": {true, pair.pass, 10 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			p, m := wrongOrigin(c.sealedThere)
			p[0].code = func(_ *member, _ *wire.Lease, ret *wire.Return) { ret.Bytes = 0 }
			p.passAlone(10 * time.Second)
			for waited := time.Duration(0); m.failed != p[0].failure; waited += tick {
				if c.then(p, tick); waited > c.within {
					t.Fatalf("the member was told %+v", m.notice)
				}
			}
		})
	}
}

func TestAnOriginThatWasWrongIsAskedOnceMoreForEachNewPull(t *testing.T) {
	p, m := wrongOrigin(false)
	p.passAlone(time.Minute)
	p[0].want(key, p[0].members[1])
	if p.passAlone(time.Minute); p[0].asked != 2 || m.failed != nil {
		t.Errorf("after %d audits, the first member was told %+v", p[0].asked, m.notice)
	}
}
