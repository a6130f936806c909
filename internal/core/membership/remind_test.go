package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestHeartbeatsNameTheMissingSeeds(t *testing.T) {
	o := found(t, config(0, 0, 1, 2))
	o.join(0, 1)
	if got := wiretest.Take[wire.Heartbeat](o.links[1])[0].Missing; !slices.Equal(got, addrs(2)) {
		t.Errorf("the missing are %v", got)
	}
}

func TestWhoProbesASeed(t *testing.T) {
	for name, c := range map[string]struct {
		node   *lone
		after  time.Duration
		probes bool
	}{
		"a member, if it is missing":         {follower(5, 1), 0, true},
		"not if it is present":               {follower(5), 0, false},
		"a member with a silent coordinator": {follower(5), 4 * reportInterval(0), true},
		"not one far down the line":          {follower(seedProbers, 1), 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			c.node.Tick(c.node.now.Add(c.after))
			if probes := c.node.dialer.To(everyone[1]) != nil; probes != c.probes {
				t.Errorf("a probe: %v", probes)
			}
		})
	}
}

func TestASeedThatIsOffIsProbedSeveralTimesInADiscoveryWait(t *testing.T) {
	o := found(t, config(0, 0, 1))
	if o.pass(discoveryWait, 0); len(o.dialer.Links) < 2 {
		t.Errorf("%d probes", len(o.dialer.Links))
	}
}

func TestWhoIsReminded(t *testing.T) {
	member, early := follower(5), startNode(config(5, 0))
	early.memory.hear(time.Time{}, wire.Addr{}, &wire.Heartbeat{Joined: addrs(0, 1, 5)})
	for name, c := range map[string]struct {
		node     *lone
		theirs   wire.CoordinatorInfo
		reminded bool
	}{
		"a node that is syncing":            {member, wire.CoordinatorInfo{Syncing: true}, true},
		"not one with the same roster":      {member, wire.CoordinatorInfo{Syncing: true, Roster: member.memory.line.digest}, false},
		"not one that has finished syncing": {member, wire.CoordinatorInfo{}, false},
		"nobody, of a guessed roster":       {early, wire.CoordinatorInfo{Syncing: true}, false},
	} {
		t.Run(name, func(t *testing.T) {
			if got := wiretest.Take[wire.Remind](c.node.hear(1, &c.theirs)); (len(got) == 1) != c.reminded {
				t.Errorf("it was sent %v", got)
			}
		})
	}
}

func TestASeedWithAnEmptyDiskCatchesUpAndSavesWhatItLearns(t *testing.T) {
	for name, seeds := range map[string][]int{"while it bootstraps": {0}, "while it seeks": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			n := startNode(config(0, seeds...))
			if !n.Info().Syncing {
				t.Error("it does not ask to be reminded")
			}
			n.hear(2, &wire.Remind{Roster: addrs(0, 1, 2)})
			if saved, _ := n.Unsaved(); !slices.Equal(saved.Members, addrs(0, 1, 2)) {
				t.Errorf("it saves %v", saved)
			}
			if _, again := n.Unsaved(); again {
				t.Error("it saves the same again")
			}
		})
	}
}

func TestAnOldDiskDoesNotBringBackTheDead(t *testing.T) {
	n := startNode(config(0, 0))
	n.roster = running(t, 3).Roster
	if n.hear(9, &wire.Remind{Roster: addrs(7, 8, 9)}); n.roster.Member(everyone[7]) != nil {
		t.Error("a coordinator that has finished syncing took the roster in")
	}
}
