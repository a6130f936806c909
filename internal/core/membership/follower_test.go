package membership

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestFollowingAMinorityDoesNotShortenAGap(t *testing.T) {
	began := time.Unix(1e9, 0)
	var s session
	s.hear(began, &wire.Heartbeat{Term: lastTerm}, false)
	later := began.Add(5 * time.Second)
	s.hear(later, &wire.Heartbeat{Term: lastTerm, Behind: true, NoQuorum: true}, false)
	if since := s.leaderlessSince(later); !since.Equal(began) {
		t.Errorf("the gap began %s after the last heartbeat from a coordinator with a quorum", since.Sub(began))
	}
}

func TestHeartbeatsThatWaitedOutAPauseDoNotShortenAGap(t *testing.T) {
	now := time.Unix(1e9, 0) // The node's clock stands still during the pause.
	const pause = time.Minute
	var s session
	s.hear(now, &wire.Heartbeat{Term: lastTerm}, false)
	s.woke(now, pause)
	s.hear(now, &wire.Heartbeat{Term: lastTerm}, false)
	if age := now.Sub(s.leaderlessSince(now)); age != pause {
		t.Errorf("after a pause of %s, the gap is %s old", pause, age)
	}
}

func TestARelayedMemberLearnsWhoItsCoordinatorIs(t *testing.T) {
	s := session{tell: (&Config{}).tellSession, coordinator: everyone[1]}
	s.hear(time.Unix(1e9, 0), &wire.Heartbeat{From: everyone[2]}, false)
	if s.coordinator != everyone[2] {
		t.Errorf("the member still names %s", s.coordinator)
	}
}

func TestASearchDialsAgainUnlessAHandshakeIsUnderWay(t *testing.T) {
	for accepted, want := range map[bool]int{false: 2, true: 1} {
		now := time.Unix(1e9, 0)
		var dialer wiretest.Dialer
		e := NewElection(now, config(0, 1), &dialer, Record{})
		dialer.Links[0].TCP.Accepted = accepted
		for range 4 * time.Second / step {
			now = now.Add(step)
			e.Tick(now)
		}
		if len(dialer.Links) != want {
			t.Errorf("with accepted = %v, the seed was dialled %d times, not %d", accepted, len(dialer.Links), want)
		}
	}
}
