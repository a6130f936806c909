package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestThreeSuccessorsKnowOfALeaseBeforeItIsSent(t *testing.T) {
	o := newSite(6)
	fetcher := o.members[5]
	o.report(fetcher, wanting)
	for range 10 {
		o.pass(tick)
		for _, l := range fetcher.leases {
			for i, m := range o.members {
				accounts := m.copy.List()
				knows := len(accounts) == 1 && slices.ContainsFunc(accounts[0].Leased, func(known wire.Leased) bool {
					return known.First == l.First && known.Count == l.Count
				})
				if successor := i >= 1 && i <= 3; knows != successor {
					t.Fatalf("member %d in line knows of lease %+v: %v", i, l, knows)
				}
			}
		}
	}
	if len(fetcher.leases) == 0 {
		t.Error("nothing was leased")
	}
}

func TestASuccessorThatConfirmsNothingIsWaitedForAndThenReplaced(t *testing.T) {
	for name, c := range map[string]struct {
		fail     func(*member)
		patience time.Duration
	}{
		"silent": {func(m *member) { m.silent = true }, 500 * time.Millisecond},
		"deaf":   {func(m *member) { m.deaf = true }, 2500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			o := newSite(6)
			fetcher := o.members[5]
			c.fail(o.members[2])
			o.report(fetcher, wanting)
			if o.pass(c.patience); len(fetcher.leases) > 0 {
				t.Error("leases did not wait for it")
			}
			if o.pass(2 * time.Second); len(fetcher.leases) == 0 || len(o.members[4].copy.List()) == 0 {
				t.Error("the next in line did not take its place")
			}
		})
	}
}

// The silent successor still has its copy. If it led the deaf members, none could tell
// it that the copy is out of date, although they all look well to the old coordinator.
func TestNothingIsLeasedInATermThatAMajorityHasNotHeardOf(t *testing.T) {
	o := newSite(11)
	fetcher, far := o.members[0], o.members[6:]
	o.members[1].silent = true
	for _, m := range far {
		m.deaf = true
	}
	o.report(fetcher, wanting)
	if o.pass(5 * time.Second); len(fetcher.leases) > 0 {
		t.Fatal("leases were sent when 5 of 11 members knew of their term")
	}
	far[0].deaf = false
	if o.pass(time.Second); len(fetcher.leases) == 0 {
		t.Error("no leases were sent when 6 did")
	}
}

func TestWhatASuccessorSpends(t *testing.T) {
	const slack, unknownBudgetSlack = pieces / 4, pieces / 25
	length := key.Layout().PieceLength
	for name, c := range map[string]struct {
		spent, receipt int64 // in pieces: in its copy, and on a member's disk
		least, most    int
	}{
		"with nothing spent":                     {0, 0, unknownBudgetSlack + 1, slack},
		"with a copy that says all is spent":     {slack, 0, 0, 0},
		"with no copy, and a member's receipt":   {0, slack, 0, 0},
		"with no copy, and a receipt for a part": {0, slack - 5, 1, 5},
	} {
		t.Run(name, func(t *testing.T) {
			o := joinedSite(3)
			holder, fetcher, newWant := o.members[1], o.members[2], wanting
			if c.spent > 0 {
				o.Receive(o.now, fetcher.Link, &wire.ReplicateBudget{Term: 1, Accounts: []wire.Account{{Key: key, Spent: c.spent * length}}})
			}
			newWant.Spent = c.receipt * length
			o.report(holder, sealed)
			o.report(fetcher, newWant)
			o.pass(5 * time.Second)
			holder.silent = true
			for range 100 {
				o.pass(tick)
				o.work(fetcher)
			}
			if got := fetcher.leased(); got < c.least || got > c.most {
				t.Errorf("%d pieces were fetched again, want %d to %d", got, c.least, c.most)
			}
		})
	}
}

// work has a member report all its leases as done.
func (o *testSite) work(m *member) {
	held, report := wiretest.Run(key, 0, 0), &wire.Report{Holdings: []wire.Holding{wanting}}
	for _, l := range m.leases {
		held.InPlaceUnion(wiretest.Run(key, l.First, l.First+l.Count))
		report.Returns = append(report.Returns, wire.Return{ID: l.ID, Bytes: l.Bytes(), Elapsed: tick})
	}
	report.Holdings[0].Held = wire.Pack(held)
	o.Receive(o.now, m.Link, report)
}

func TestAMinorityLeasesNothing(t *testing.T) {
	o := newSite(5)
	for _, m := range o.members[2:] {
		m.silent = true
	}
	o.report(o.members[1], wanting)
	if o.pass(30 * time.Second); len(o.members[1].leases) > 0 {
		t.Error("2 of 5 members used the origin")
	}
	if len(o.Roster().Warnings) != 1 || len(wiretest.Take[wire.Notice](o.members[1].Link)) == 0 {
		t.Errorf("the wait is not explained: the warnings are %q", o.Roster().Warnings)
	}
}

func TestDraftsAreWithdrawnWhenTheQuorumIsLost(t *testing.T) {
	o := newSite(5)
	asker, away := o.members[4], o.members[1:4]
	for _, m := range away {
		m.silent = true
	}
	o.report(asker, wanting)
	o.pass(3 * time.Second)

	// The others have had a coordinator of their own meanwhile, and have fetched the file.
	for _, m := range away {
		m.silent = false
		o.report(m, sealed)
	}
	o.pass(3 * time.Second)
	if asker.leased() > 0 {
		t.Errorf("%d pieces were leased from drafts that were made before the split", asker.leased())
	}
}
