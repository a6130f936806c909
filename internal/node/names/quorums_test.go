package names

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// In these tests the membership has gone wrong, and tells both sides of a cut that they have a majority.

// wantOneVoice checks that two sides do not both publish, since they could then bind one tag twice.
func (f *fleet) wantOneVoice(a, b *machine) {
	f.t.Helper()
	if f.publish(a, "left") == nil && f.publish(b, "right") == nil {
		f.t.Error("both sides have published")
	}
}

func TestAGoodbyeWhoseAnswerIsLostGivesNamesNoSecondVoice(t *testing.T) {
	for _, heard := range []bool{false, true} {
		onSite(t, 5, func(f *fleet, site []*machine) {
			leaver, far := site[2], site[2:]
			if f.move(1, site[3:]...); !heard {
				f.move(1, leaver)
			}
			f.stop(leaver)
			f.agree(site[:2], site[:2]...)
			f.move(1, leaver)
			f.start(leaver)
			f.agree(site, far...)
			f.wantOneVoice(site[0], leaver)
			f.agree(far, far...)
			f.wantOneVoice(site[0], leaver)
		})
	}
}

func TestVotersThatJoinAfterACutGiveNamesNoSecondVoice(t *testing.T) {
	for _, size := range []int{2, 3} { // The third is a machine that has joined just before the cut.
		onSite(t, size, func(f *fleet, site []*machine) {
			far := slices.Concat(site[1:], f.addSite("here", 3-size))
			late := f.addSite("here", 2)
			f.move(1, far...)
			f.start(slices.Concat(late, far[size-1:])...)
			all, near := slices.Concat(site[:1], far, late), slices.Concat(site[:1], late)
			f.agree(all, near...)
			f.agree(slices.Concat(far, site[:1]), far...)
			f.wantOneVoice(site[0], site[1])
			f.kill(site[0])
			f.start(site[0])
			f.agree(all, near...)
			f.wantOneVoice(site[0], site[1])
		})
	}
}

// A firewall refuses connections between the first two machines, so each is a registrar with a majority.
func TestARegistrarThatRefusesConnectionsGivesNoOldAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		all := f.addSite("here", 6)
		site, off := all[:5], all[5]
		first, second := site[0], site[1]
		f.boot(site...)
		f.mustPublish(first, "v1")
		f.mu.Lock()
		first.forwarded = map[wire.Addr]*machine{second.config.Self: off}
		second.forwarded = map[wire.Addr]*machine{first.config.Self: off}
		links := slices.DeleteFunc(slices.Clone(first.links), func(link *wireEnd) bool { return link.other.at != second })
		f.mu.Unlock()
		for _, link := range links {
			link.Close()
			link.other.Close()
		}
		time.Sleep(time.Second)
		for _, tag := range []string{"v2", "v3", "v4"} {
			f.lookUp(first, source.DefaultRevision)
			f.mustPublish(second, tag)
			f.wantLatest(first, tag)
		}
	})
}

// The chair of two was paused and given up. When it wakes, it still takes itself for the coordinator of a majority.
func TestAChairThatWasGivenUpAsksBeforeItAnswers(t *testing.T) {
	onSite(t, 2, func(f *fleet, site []*machine) {
		chair, rest := site[0], slices.Concat(site[1:], f.addSite("here", 1))
		f.move(1, chair)
		rest[0].met = nil
		f.agree(rest[:1], rest[0])
		rest[0].GiveUp(f.t.Context())
		f.start(rest[1])
		f.agree(rest, rest...)
		f.mustPublish(rest[0], "v2")
		f.move(0, chair)
		f.mu.Lock()
		links := slices.Clone(chair.links)
		f.mu.Unlock()
		for _, link := range links { // Or a call would wait for a message that was lost, as none is in a pause.
			link.other.Close()
		}
		synctest.Wait()
		if got := f.lookUp(chair, source.DefaultRevision); got == "v1" {
			f.t.Error("the latest tag is v1, with no warning")
		}
	})
}

// The coordinator takes the refusals for the end of the second machine's daemon, and drops its vote.
func TestASiteOfThreeOutlivesACrashJustAfterAFirewall(t *testing.T) {
	var bug error
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.mu.Lock()
		site[0].forwarded = map[wire.Addr]*machine{site[1].config.Self: {fleet: f}}
		links := slices.DeleteFunc(slices.Clone(site[0].links), func(link *wireEnd) bool { return link.other.at != site[1] })
		f.mu.Unlock()
		for _, link := range links {
			link.other.Close()
		}
		time.Sleep(callTimeout)
		f.kill(site[0])
		f.agree(site[1:], site[1:]...)
		bug = f.publish(site[1], "v2")
	})
	knownissue.Expect(t, bug)
}

// Two of three were paused and given up. When they wake together, each finds a majority in the other.
func TestAMajorityThatWasGivenUpGivesNoOldAnswer(t *testing.T) {
	var bug error
	onSite(t, 3, func(f *fleet, site []*machine) {
		hung, rest := site[:2], slices.Concat(site[2:], f.addSite("here", 1))
		f.move(1, hung...)
		rest[0].met = nil
		f.agree(rest[:1], rest[0])
		rest[0].GiveUp(f.t.Context())
		f.start(rest[1])
		f.agree(rest, rest...)
		f.mustPublish(rest[0], "v2")
		// The third machine is out of reach, which stands for an answer that comes after the second's.
		if f.lookUp(hung[0], source.DefaultRevision) == "v1" {
			bug = errors.New("the latest tag is v1, with no warning")
		}
	})
	knownissue.Expect(t, bug)
}
