package core_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// Either message may have waited behind a cut, while the operator's command ended under another coordinator.
func TestAnOldGiveUpIsNotObeyed(t *testing.T) {
	p := newPausable()
	var links []*wiretest.Link
	for i := 1; i <= 2; i++ {
		link := wiretest.NewLink(wiretest.Addr(i), "a", wire.ForSite)
		p.Receive(link, &wire.Join{Member: wiretest.Addr(i)})
		p.Receive(link, &wire.Report{})
		links = append(links, link)
	}
	asker, silent := links[0], links[1]
	pass := func(d time.Duration) {
		for range d / (100 * time.Millisecond) {
			p.Receive(asker, &wire.Report{})
			p.run(100 * time.Millisecond)
		}
	}
	ticket := func() *wire.GiveUp {
		p.Receive(asker, &wire.GiveUp{})
		answers := wiretest.Take[wire.GiveUp](asker)
		if silent.Closed || len(answers) != 1 {
			t.Fatalf("the request was obeyed (%v), and answered with %v", silent.Closed, answers)
		}
		return answers[0]
	}
	pass(3 * time.Second)
	old := ticket()
	pass(wire.GiveUpLife + time.Second)
	p.Receive(asker, old)
	if p.Receive(asker, ticket()); !silent.Closed {
		t.Error("a fresh request is not obeyed")
	}
}
