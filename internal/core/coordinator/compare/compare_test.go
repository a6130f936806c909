package compare

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

const deadAfter = time.Minute

// site is a coordinator with one witness, and members that each remember their last turn.
type site struct {
	*testing.T
	table     Table
	key       source.Key
	now       time.Time
	route     Route
	witnessed wire.CompareProgress
	unheard   []*wire.Compare // by the witness
	deaf      bool
	fetching  bool
	members   map[uint64]wire.CompareProgress
}

func newSite(t *testing.T, pieces int) *site {
	s := &site{T: t, key: wiretest.Key(1, pieces), now: time.Unix(1e9, 0), members: map[uint64]wire.CompareProgress{}}
	s.route = Route{Witnesses: []wire.Addr{{}}, DeadAfter: deadAfter, Fetching: func() bool { return s.fetching }}
	s.route.Send = func(_ wire.Addr, m wire.Message) { s.unheard = append(s.unheard, m.(*wire.Compare)) }
	return s
}

func (s *site) send(id uint64, state wire.CompareState) *wire.CompareReply {
	m := &wire.Compare{ID: id, Key: s.key, State: state, Progress: s.members[id]}
	if s.route.Help != nil {
		m.Public = &wire.PublicFile{}
	}
	reply := s.table.Receive(s.now, m, s.route)
	for ; len(s.unheard) > 0 && !s.deaf; s.unheard = s.unheard[1:] {
		s.witnessed = s.witnessed.Join(s.key, s.unheard[0].Progress)
		s.table.Receive(s.now, &wire.Compare{Key: s.key, State: wire.CompareWitnessed, Progress: s.witnessed}, s.route)
	}
	return reply
}

// wants has a member ask as often as the witness needs.
func (s *site) wants(id uint64, want wire.CompareState) wire.CompareProgress {
	s.Helper()
	got := s.send(id, wire.CompareWaiting)
	for i := 0; i < 2 && got.State == wire.CompareWaiting; i++ {
		got = s.send(id, wire.CompareWaiting)
	}
	if got.State != want {
		s.Fatalf("member %d was told %d, want %d", id, got.State, want)
	} else if want == wire.CompareReading {
		s.members[id] = got.Progress
	}
	return got.Progress
}

// reads has a member find a difference among some pieces, and perhaps end its turn. It tells nobody yet.
func (s *site) reads(id, pieces uint64, ends bool) {
	p := s.members[id]
	if p.Read, p.Differs = (wire.Bits{pieces}), true; ends {
		p.Ended = p.Begun
	}
	s.members[id] = p
}

func (s *site) pass(d time.Duration) { s.now = s.now.Add(d) }

func TestALeaseHoldsUpTheFirstTurnForAWhile(t *testing.T) {
	s := newSite(t, 16)
	s.fetching, s.route.Blocked = true, true
	s.wants(1, wire.CompareWaiting)
	s.pass(fetchPatience)
	s.wants(1, wire.CompareWaiting)
	s.route.Blocked = false
	s.wants(1, wire.CompareWaiting)
	s.pass(fetchPatience)
	s.wants(1, wire.CompareReading)
}

func TestOneMemberReadsForAll(t *testing.T) {
	s := newSite(t, 16)
	s.wants(1, wire.CompareReading)
	for range 10 {
		s.pass(turnLength / 2)
		s.send(1, wire.CompareReading)
		s.wants(2, wire.CompareWaiting)
	}
	s.send(1, wire.CompareSame)
	s.pass(time.Hour)
	s.wants(2, wire.CompareSame)
	s.table = Table{}
	s.wants(3, wire.CompareSame)
}

func TestTheNextMemberGoesOnWhereASilentOneStopped(t *testing.T) {
	s := newSite(t, 64)
	s.wants(1, wire.CompareReading)
	s.reads(1, 7, false)
	s.send(1, wire.CompareReading)
	s.pass(turnLength)
	if p := s.wants(2, wire.CompareReading); !slices.Equal(p.Read, wire.Bits{7}) || !p.Differs {
		t.Errorf("it begins with %+v", p)
	}
	if s.send(1, wire.CompareReading).State != wire.CompareWaiting {
		t.Error("two members are reading")
	}
}

func TestANewCoordinatorKeepsTheMemberThatIsReading(t *testing.T) {
	s := newSite(t, 16)
	s.wants(1, wire.CompareReading)
	s.table = Table{}
	if s.wants(2, wire.CompareWaiting); s.send(1, wire.CompareReading).State != wire.CompareReading {
		t.Error("the reader has lost its turn")
	}
}

func TestProgressOutlivesBothItsReaderAndTheCoordinator(t *testing.T) {
	s := newSite(t, 48)
	s.wants(1, wire.CompareReading)
	s.reads(1, 7, true)
	s.wants(1, wire.CompareReading)
	s.table = Table{}
	s.wants(2, wire.CompareWaiting) // It was not there to hear of the progress itself.
	s.pass(turnLength)
	if p := s.wants(2, wire.CompareReading); !slices.Equal(p.Read, wire.Bits{7}) || !p.Differs || p.Lost != 3 {
		t.Errorf("the next turn begins with %+v", p)
	}
}

func TestACoordinatorThatIsCutOffGivesNoFurtherTurn(t *testing.T) {
	s := newSite(t, 16)
	s.wants(1, wire.CompareReading)
	s.reads(1, 1, true)
	s.deaf = true
	s.wants(1, wire.CompareWaiting)
	s.pass(witnessPatience)
	s.route.Blocked = true
	s.wants(1, wire.CompareWaiting)
	s.route.Blocked = false // It was only the witness.
	s.wants(1, wire.CompareReading)
}

func TestSilentReadersCostNoMoreThanTheSlackUntilOneIsDead(t *testing.T) {
	for _, pieces := range []int{1, 3, 16, 1000} {
		s, wasted := newSite(t, pieces), 0
		id, open := uint64(1), int(s.wants(1, wire.CompareReading).Open())
		for ; 4*(wasted+open) <= pieces; wasted += open {
			id++
			s.pass(turnLength)
			s.wants(id, wire.CompareReading)
		}
		s.pass(deadAfter - 1)
		s.wants(id+1, wire.CompareWaiting)
		s.pass(1)
		s.wants(id+1, wire.CompareReading)
	}
}

func TestOnlyADifferenceFailsOthersAndNotForEver(t *testing.T) {
	s := newSite(t, 16)
	s.wants(1, wire.CompareReading)
	s.send(1, wire.CompareAbandoned)
	s.wants(2, wire.CompareReading)
	s.send(2, wire.CompareDifferent)
	s.wants(3, wire.CompareDifferent)
	s.pass(differenceLife)
	s.wants(3, wire.CompareReading)
}

func TestAHelperReadsForAMemberWithNoRoute(t *testing.T) {
	s, helpers := newSite(t, 16), 0
	s.route.CutOff, s.route.Help = true, func() bool { helpers++; return true }
	s.wants(1, wire.CompareWaiting)
	s.wants(1, wire.CompareWaiting)
	s.send(1, wire.CompareSame)
	if s.wants(1, wire.CompareSame); helpers != 1 {
		t.Errorf("%d helpers were sent", helpers)
	}
}

func TestOnlyADownloadThatAnotherCoordinatorAllowedIsWaitedFor(t *testing.T) {
	s := newSite(t, 1)
	begins := func(member, silent uint64) bool {
		for {
			noted, taken := s.table.NoteDownload(s.now, "url", member, func(m uint64, inherited bool) bool { return inherited && m == silent }, s.route)
			if noted || taken {
				return noted
			}
			m := s.unheard[0]
			s.unheard, s.witnessed = s.unheard[1:], s.witnessed.Join(m.Key, m.Progress)
			m.Progress = s.witnessed
			s.table.Receive(s.now, m, s.route)
		}
	}
	if !begins(1, 0) || !begins(2, 1) {
		t.Fatal("a coordinator that knows what became of its own downloads is held up")
	}
	s.table = Table{}
	if begins(3, 2) || !begins(3, 1) {
		t.Error("the next coordinator does not wait for just the last member that began one")
	}
}
