package coordinator_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// The holder is the coordinator. It is paused as soon as it may tell its user that the file is removed.
func TestAPausedMemberIsNotCreditedWithAFileThatItHasJustRemoved(t *testing.T) {
	o := newSite(5)
	holder, replicas := o.members[0], o.members[1:4]
	credited := func(replica *member) bool {
		next := availability.New()
		next.Credit(replica.copy.Handover(), []wire.Addr{holder.Peer()})
		next.SetDormant(next.Member(holder.Peer()))
		return next.MayStore(key)
	}
	o.report(holder, sealed)
	if o.pass(time.Second); !credited(replicas[0]) {
		t.Fatal("the replicas do not know of the file")
	}

	o.report(holder, wire.Holding{Key: key, State: wire.Gone})
	o.Receive(o.now, holder.Link, wiretest.Call(&wire.Checkpoint{}))
	for _, replica := range replicas {
		if o.Flush(o.now); len(wiretest.TakeResults[wire.NoResult](holder.Link)) > 0 {
			t.Fatal("the removal is confirmed before every replica has recorded it")
		}
		if o.listen(replica); credited(replica) {
			t.Error("pulls of the file would wait for a member that does not have it")
		}
	}
	o.Flush(o.now)
	if answers := wiretest.TakeResults[wire.NoResult](holder.Link); len(answers) != 1 {
		t.Errorf("the removal is answered with %v", answers)
	}
}

func TestACoordinatorWithoutAQuorumGivesNoTurnToCompare(t *testing.T) {
	o := newSite(5)
	turn := func() bool {
		for range 3 { // These members are no witnesses, so they are waited for twice.
			o.Receive(o.now, o.members[0].Link, &wire.Compare{ID: 1, Key: key})
			if wiretest.Take[wire.CompareReply](o.members[0].Link)[0].State == wire.CompareReading {
				return true
			}
			o.pass(3 * time.Second)
		}
		return false
	}
	for _, silent := range []bool{true, false} {
		for _, m := range o.members[2:] {
			m.silent = silent
		}
		if o.pass(3 * time.Second); turn() == silent {
			t.Errorf("that three of five are silent is %v, and so is that a turn is given", silent)
		}
	}
}

func TestAnAdditionIsConfirmedOnlyOnceTheSiteHasItInItsRoster(t *testing.T) {
	for _, size := range []int{2, 5} {
		o := newSite(size)
		adder := o.members[0]
		confirmed := func() bool {
			o.Receive(o.now, adder.Link, &wire.Report{Term: adder.term, Keeps: 1})
			o.Receive(o.now, adder.Link, wiretest.Call(&wire.Checkpoint{Keeps: true}))
			o.Flush(o.now)
			for _, m := range o.members {
				o.listen(m)
			}
			o.Flush(o.now)
			return len(wiretest.TakeResults[wire.NoResult](adder.Link)) > 0
		}
		for _, m := range o.members[1:min(size, 4)] {
			if confirmed() {
				t.Fatalf("in a site of %d, it is confirmed too early", size)
			}
			o.Receive(o.now, m.Link, &wire.Report{Term: m.term, Roster: o.election.Roster().Stamp()})
		}
		if !confirmed() {
			t.Errorf("in a site of %d, it is not confirmed", size)
		}
	}
}
