package names

import (
	"context"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

func (e *wireEnd) Progress() int64 { return e.arrived.Load() }

func (e *wireEnd) Delivery() wire.Delivery {
	if e.other == nil {
		return wire.Delivery{}
	}
	return wire.Delivery{Acknowledged: e.other.arrived.Load()}
}

// deliver has a message arrive, unless it is long and the link ends first. The caller holds the fleet's mu.
func (e *wireEnd) deliver(m wire.Message) {
	var long bool
	switch m := m.(type) {
	case *wire.NameReply:
		long = len(m.Files)+len(m.State.Records) > 0
	case *wire.NameRequest:
		long = m.Sync != nil && len(m.Sync.State.Records) > 0
	}
	takes := e.at.longMessage
	e.post(func() {
		for ; long && takes > 0 && e.Site() != e.at.config.Site; takes -= retryPatience {
			if !pause(e.service.ctx, retryPatience, nil) || get(e.at, &e.ended) {
				return
			}
			e.arrived.Add(2 * wire.SmallMessage)
		}
		e.service.Received(e, m)
	})
}

func TestATableAndAListThatTakeLongerThanACallStillReachAnotherSite(t *testing.T) {
	t.Parallel()
	onTwoSites(t, func(f *fleet, here, there []*machine, _ *moodyDisk) {
		for _, m := range f.machines {
			set(m, &m.longMessage, 30*time.Second)
		}
		f.mustPublish(here[0], "v2")
		time.Sleep(2 * time.Minute)
		ctx, cancel := context.WithTimeout(f.t.Context(), 2*time.Minute)
		defer cancel()
		if _, err := there[1].Resolve(ctx, tagOf("v2"), ignore); err != nil {
			f.t.Error(err)
		}
	})
}
