package membership

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// lone is one node's election, and the other ends of its links.
type lone struct {
	*Election
	now    time.Time
	dialer wiretest.Dialer
}

func startNode(cfg Config, remembered ...int) *lone {
	n := &lone{now: time.Unix(1e9, 0)}
	n.Election = NewElection(n.now, cfg, &n.dialer, Record{Members: addrs(remembered...)})
	return n
}

// follower returns a member of a site of 20, whose seeds are node 0, which
// coordinates, and node 1.
func follower(self int, missing ...int) *lone {
	n := startNode(config(self, 0, 1))
	if other := n.dialer.To(everyone[1]); other != nil { // A newcomer asks one seed at a time.
		n.Closed(n.now, other, wire.Refused)
	}
	n.Receive(n.now, n.dialer.To(everyone[0]), &wire.CoordinatorInfo{Coordinator: everyone[0]})
	n.Receive(n.now, n.Session(), &wire.Heartbeat{Term: lastTerm, Reset: true, Joined: addrs(first(20)...), Missing: addrs(missing...)})
	n.dialer.Links = nil
	return n
}

// hear gives the node a message on a new link.
func (n *lone) hear(from int, m wire.Message) *wiretest.Link {
	link := wiretest.NewLink(everyone[from], "a", wire.ForSite)
	n.Receive(n.now, link, m)
	return link
}

// This is the operator's remedy; see docs/guides/operations.md.
func TestASeedThatIsNotInItsOwnJoinNeverFounds(t *testing.T) {
	n := startNode(config(0, 1, 2))
	for _, link := range slices.Clone(n.dialer.Links) {
		n.Closed(n.now, link, wire.Refused)
	}
	if n.Tick(n.now.Add(time.Hour)); n.Roster() != nil {
		t.Error("it has founded a site")
	}
}

func TestAMemberThatWasFrozenForLongDropsItsSession(t *testing.T) {
	n := follower(5)
	if n.Woke(n.now, time.Second); n.Session() == nil {
		t.Error("a short stall ended the session")
	}
	if n.Woke(n.now, n.cfg.DeadAfter); n.Session() != nil {
		t.Error("it would act on leases that have been given to others")
	}
}

func TestOneLinkIsCarriedAsOneSession(t *testing.T) {
	n := follower(5)
	link, report := n.hear(6, &wire.Relay{}), &wire.Report{}
	n.Receive(n.now, link, &wire.Relay{})
	n.Receive(n.now, link, report)
	n.Flush()
	want := wire.Items{{Channel: 1}, {Channel: 2, Message: report}}
	if sent := wiretest.Take[wire.Bundle](n.dialer.To(everyone[0])); len(n.dialer.Links) != 1 || len(sent) != 1 || !reflect.DeepEqual(sent[0].Items, want) {
		t.Errorf("the coordinator got %v, want the end of the first session, and the report", sent)
	}
}
