package membership

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestAMemberThatRefusesIsAwaitedForTheGrace(t *testing.T) {
	o := running(t, 3)
	o.kill(2)
	o.pass(o.cfg.RestartGrace, 0, 1)
	o.wantAlive("within the grace", 2, true)
	o.pass(time.Second, 0, 1)
	o.wantAlive("after it", 2, false)
}

func TestAMemberWithAnotherProtocolCountsAsStopped(t *testing.T) {
	o := running(t, 3)
	o.closed(o.now, o.links[2], wire.Broken)
	o.otherProtocol = []int{2}
	o.pass(o.cfg.RestartGrace, 0, 1)
	o.wantAlive("within the grace", 2, true)
	o.pass(time.Second, 0, 1)
	o.wantAlive("after it", 2, false)
}

func TestSeedsWithAnotherProtocolMayBeRunningTheSite(t *testing.T) {
	o := found(t, config(0, 0, 1, 2))
	o.otherProtocol = []int{1, 2}
	o.join(0, 3)
	o.pass(2*o.cfg.SplitWait, 0, 3)
	o.wantLeasing("while they answer", false)
}

func TestAMemberThatStopsRefusingMayHaveRestartedBehindACut(t *testing.T) {
	o := running(t, 2)
	o.pass(time.Second, 0, 1)
	o.kill(1)
	o.pass(o.cfg.RestartGrace-time.Second, 0)
	o.refusing = nil
	o.pass(3*time.Second, 0)
	o.wantAlive("after the grace", 1, true)
	if o.tally.voters != 2 {
		t.Error("it has not got its vote back")
	}
}

func TestAMinorityGoesOnAfterTheSplitWaitButKeepsTheRoster(t *testing.T) {
	o := running(t, 3)
	o.pass(o.cfg.SplitWait, 0)
	o.wantLeasing("within the wait", false)
	o.pass(time.Second, 0)
	o.wantLeasing("after it", true)
	o.NeverGoOn(o.now)
	o.join(0, 5, 6)
	o.pass(2*o.cfg.SplitWait, 0, 5, 6)
	if voters, _ := o.copyOf(5).line.byVote(); !slices.Equal(voters, addrs(0, 1, 2)) || o.agreed() {
		t.Errorf("the voters are %v, and that it speaks for the site is %v", voters, o.agreed())
	}
}

func TestTheLastToReturnFromASplitAreNotGivenUp(t *testing.T) {
	o := running(t, 3)
	o.pass(2*o.cfg.DeadAfter, 0)
	o.pass(2*time.Second, 0, 1)
	o.wantAlive("just after the majority is back", 2, true)
	o.pass(o.cfg.DeadAfter, 0, 1)
	o.wantAlive("in the end", 2, false)
}

func TestTheDeadAreProbedEvenByASuccessorThatNeverKnewThem(t *testing.T) {
	o := running(t, 3)
	o.Left(o.now, o.Member(everyone[2]))
	o.pass(o.cfg.RestartGrace+step, 0, 1)
	o.join(0, 5)
	known := o.copyOf(5)
	if !slices.Equal(known.tombstones, addrs(2)) {
		t.Fatalf("the newcomer knows the tombstones of %v", known.tombstones)
	}
	o.dialer.Links = nil
	newRoster(o.now, config(5), &o.dialer, known, &session{coordinator: everyone[0]}).tick(o.now)
	if o.dialer.To(everyone[2]) == nil {
		t.Error("as a coordinator, it does not probe them")
	}
}

func TestTheDeadAreProbedAfterARestart(t *testing.T) {
	n := follower(5)
	n.Receive(n.now, n.Session(), &wire.Heartbeat{Term: lastTerm, Reset: true, Joined: addrs(5), Gone: addrs(7)})
	saved, _ := n.Unsaved()
	var dialer wiretest.Dialer
	if NewElection(n.now, config(5), &dialer, saved).Tick(n.now.Add(step)); dialer.To(everyone[7]) == nil {
		t.Errorf("with %+v on its disk, it does not probe them", saved)
	}
}

func TestOnlyAMajorityGivesUpMembersThatHaveAnotherKey(t *testing.T) {
	for _, cause := range []wire.Cause{wire.Stranger, wire.OtherSite} {
		for _, side := range [][]int{{0}, {0, 1}} {
			o := running(t, 3)
			for _, n := range first(3)[len(side):] {
				o.closed(o.now, o.links[n], wire.Broken)
			}
			for range 2 * o.cfg.SplitWait / step {
				o.pass(step, side...)
				for _, n := range first(3)[len(side):] {
					if link := o.dialer.To(everyone[n]); link != nil && !link.Closed {
						o.closed(o.now, link, cause)
					}
				}
			}
			majority := len(side) == 2
			o.wantAlive("long after the split wait", 2, !majority)
			o.wantLeasing("long after the split wait", majority || cause == wire.OtherSite) // Those have been moved.
			if why := o.Blocked(o.now); !majority && cause == wire.Stranger && (!strings.Contains(why, "--key-file") || strings.Contains(why, "give-up")) {
				t.Errorf("it says %q", why)
			}
		}
	}
}

func TestAMemberThatAnswersProbesIsAlive(t *testing.T) {
	o := running(t, 3)
	for range 3 {
		o.pass(o.cfg.DeadAfter/2, 0, 1)
		o.hearInfo(o.now, o.dialer.To(everyone[2]), &wire.CoordinatorInfo{Eligible: true})
	}
	o.wantAlive("although it has not managed to join", 2, true)
}

func TestOnlyTheFirstHandshakeOfASilenceIsASignOfLife(t *testing.T) {
	o := running(t, 3)
	o.pass(o.cfg.DeadAfter/2, 0, 1)
	shakeHands := func(d time.Duration) {
		for range d / step {
			if link := o.dialer.To(everyone[2]); link != nil {
				link.TCP = wire.Delivery{Accepted: true, Established: true}
			}
			o.pass(step, 0, 1)
		}
	}
	shakeHands(o.cfg.DeadAfter - time.Second)
	if o.tally.voters != 3 {
		t.Fatal("it has lost its vote within DeadAfter of the first handshake")
	}
	shakeHands(3 * time.Second)
	if m := o.Member(everyone[2]); m == nil || m.presence != Dormant || o.tally.voters != 2 {
		t.Fatal("after that it must be dormant, and have no vote")
	}
	o.refusing = []int{2}
	o.pass(o.cfg.RestartGrace+time.Second, 0, 1)
	o.wantAlive("once its machine refuses", 2, false)
}

func TestADormantMemberIsAmongThoseThatHaveNotAnswered(t *testing.T) {
	o := running(t, 3)
	for range 2 * o.cfg.DeadAfter / step {
		if link := o.dialer.To(everyone[2]); link != nil {
			link.TCP = wire.Delivery{Accepted: true}
		}
		o.pass(step, 0, 1)
	}
	listed := false
	for m, present := range o.All() {
		listed = listed || (m.presence == Dormant && !present)
	}
	if present, all := o.Size(); !listed || present != 2 || all != 3 {
		t.Errorf("%d of %d are present, and that it is listed is %v", present, all, listed)
	}
}

// A kernel queues only so many connections for a paused process, and then answers no more.
func TestAPausedMemberOutlivesItsQueueOfConnections(t *testing.T) {
	const queue = 16
	o := running(t, 3)
	queued := map[*wiretest.Link]bool{}
	for range 2 * (queue*acceptedProbeTimeout + o.cfg.DeadAfter) / step {
		if link := o.dialer.To(everyone[2]); link != nil && len(queued) < queue {
			link.TCP, queued[link] = wire.Delivery{Accepted: true}, true
		}
		o.pass(step, 0, 1)
	}
	if o.Member(everyone[2]) == nil {
		t.Error("the coordinator's own probes have filled the queue, and the member is dead")
	}
}

// Other callers have filled the paused member's queue, and the one connection that showed it to be alive is lost.
func TestAPausedMemberWithAFullQueueOutlivesTheLossOfItsProbe(t *testing.T) {
	o := running(t, 3)
	o.pass(3*time.Second, 0, 1)
	held := o.dialer.To(everyone[2])
	held.TCP = wire.Delivery{Accepted: true}
	o.pass(2*o.cfg.DeadAfter, 0, 1)
	o.wantAlive("while its machine holds a probe open", 2, true)
	held.TCP = wire.Delivery{}
	o.pass(2*o.cfg.DeadAfter, 0, 1)
	var bug error
	if o.Member(everyone[2]) == nil {
		bug = errors.New("a paused member is dead")
	}
	knownissue.Expect(t, bug)
}

// Its first report takes a few ticks to arrive.
func TestADormantMemberCanJoinAgainOverASlowLink(t *testing.T) {
	o := running(t, 3)
	o.pass(3*time.Second, 0, 1)
	o.dialer.To(everyone[2]).TCP = wire.Delivery{Accepted: true}
	o.pass((strayPatience+1)*o.cfg.DeadAfter, 0, 1)
	link := wiretest.NewLink(everyone[2], "a", wire.ForSite)
	o.Roster.join(o.now, link, &wire.Join{Member: everyone[2], Term: lastTerm})
	if o.pass(4*step, 0, 1); link.Closed {
		t.Error("the coordinator has hung up")
	}
}

func TestACoordinatorThatHasJustWokenGivesNobodyUp(t *testing.T) {
	o := running(t, 3)
	o.woke(o.now, 3*time.Second)
	o.closed(o.now, o.links[2], wire.Broken)
	o.GiveUp(o.now)
	o.wantAlive("before it has had the time to come back", 2, true)
	o.pass(2*time.Second, 0, 1)
	o.GiveUp(o.now)
	o.wantAlive("after that", 2, false)
}

// It runs for just long enough to answer the probe that has waited for it.
func TestAPausedMemberThatStirsStaysAlive(t *testing.T) {
	cfg := config(0)
	cfg.DeadAfter = 5 * time.Second
	o := lead(t, cfg, first(3), everyone[2])
	o.join(lastTerm, 0, 1, 2)
	paused := func(d time.Duration) {
		for range d / step {
			if link := o.dialer.To(everyone[2]); link != nil {
				link.TCP = wire.Delivery{Accepted: true}
			}
			o.pass(step, 0, 1)
		}
	}
	paused(2 * cfg.DeadAfter)
	o.hearInfo(o.now, o.dialer.To(everyone[2]), &wire.CoordinatorInfo{})
	paused(3 * cfg.DeadAfter)
	o.wantAlive("while its machine accepts connections", 2, true)
}
