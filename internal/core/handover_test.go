package core_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestACoordinatorThatYieldsHandsItsBudgetOver(t *testing.T) {
	p := newPausable()
	member := wiretest.NewLink(wiretest.Addr(1), "a", wire.ForSite)
	p.Receive(member, &wire.Join{Member: wiretest.Addr(1)})
	p.Receive(member, &wire.Report{Holdings: []wire.Holding{
		{Key: wiretest.Key(1, 8), State: wire.Partial, Held: wire.Pack(wiretest.Run(wiretest.Key(1, 8), 0, 4))},
	}})
	p.run(200 * time.Millisecond)

	rival := wiretest.Addr(2)
	larger := &wire.CoordinatorInfo{Coordinator: rival, Members: 9, Eligible: true}
	p.Receive(wiretest.NewLink(rival, "a", wire.ForSite), larger)
	session := p.host.To(rival)
	p.Receive(session, larger)
	if sent := wiretest.Take[wire.ReplicateBudget](session); len(sent) != 1 || len(sent[0].Accounts) != 1 {
		t.Errorf("the new coordinator was sent %v", sent)
	}
}
