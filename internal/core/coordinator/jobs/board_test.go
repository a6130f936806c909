package jobs_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/jobs"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// link keeps what is sent on it.
type link struct {
	wire.Link
	purpose wire.Purpose
	sent    []wire.Message
}

func (l *link) Send(m wire.Message)   { l.sent = append(l.sent, m) }
func (l *link) Purpose() wire.Purpose { return l.purpose }
func (*link) Site() string            { return "far" }

func (l *link) take() (sent []wire.Message) {
	sent, l.sent = l.sent, nil
	return sent
}

type member struct {
	link
	jobs.Logbook
	addr      wire.Addr
	node      wire.JobReport
	described wire.Description
	silent    bool
	retired   bool
	orders    []wire.Order // of the last job poll
}

// site is a board among members that answer at once.
type site struct {
	*jobs.Board
	now      time.Time
	tracker  *availability.Tracker
	members  []*member
	remote   []wire.Message
	fetching *bitset.BitSet
	polls    int
	left     []wire.MachineRecord
}

func newSite(members int) *site {
	s := &site{now: time.Unix(1e9, 0), tracker: availability.New(), fetching: new(bitset.BitSet)}
	s.Board = jobs.NewBoard(jobs.Config{Name: "home", Others: []string{"far"}, Tracker: s.tracker, Site: s})
	for i := range members {
		m := &member{addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}), 7400)}
		m.described = wire.Description{Name: fmt.Sprintf("gpu-%04d", i), Labels: wire.Labels{fmt.Sprint("half=", i%2)}.Pack()}
		s.members = append(s.members, m)
		s.tracker.SetPresent(s.tracker.Member(m.addr), true)
		s.ReceiveStatus(m.addr, &m.node)
	}
	return s
}

func (s *site) Members() (recipients []jobs.Recipient) {
	for _, m := range s.members {
		if recipients = append(recipients, jobs.Recipient{Addr: m.addr, Retired: m.silent && m.retired}); !m.silent {
			recipients[len(recipients)-1].Link = &m.link
		}
	}
	return recipients
}

func (s *site) Describe(addr wire.Addr) wire.Description {
	if ip := addr.Addr().As4(); int(ip[2])<<8|int(ip[3]) < len(s.members) {
		return s.members[int(ip[2])<<8|int(ip[3])].described
	}
	return wire.Description{}
}

func (s *site) Left() []wire.MachineRecord                 { return s.left }
func (*site) Holdups() []wire.Holdup                       { return nil }
func (*site) Unsure() string                               { return "" }
func (*site) Warnings() []string                           { return nil }
func (s *site) Fetching(*availability.File) *bitset.BitSet { return s.fetching }
func (s *site) Forward(_ string, m wire.Message)           { s.remote = append(s.remote, m) }

func (s *site) run(d time.Duration) {
	for end := s.now.Add(d); s.now.Before(end); s.now = s.now.Add(100 * time.Millisecond) {
		s.Tick(s.now)
		for _, m := range s.members {
			for _, sent := range m.take() {
				node := m.node
				m.Fill(s.now, &node, sent.(*wire.JobPoll))
				m.orders = sent.(*wire.JobPoll).Orders
				s.ReceiveStatus(m.addr, &node)
				s.polls++
			}
		}
	}
}

// survey returns a summary as a peer would get it, and its size on the wire.
func (s *site) survey(t testing.TB) (*wire.Summary, int) {
	viewer := &link{purpose: wire.ForSite}
	s.Receive(s.now, viewer, &wire.Survey{})
	s.run(4 * time.Second)
	var buf bytes.Buffer
	if err := wire.Encode(&buf, viewer.sent[len(viewer.sent)-1]); err != nil {
		t.Fatal(err)
	}
	m, err := wire.Decode(buf.Bytes()[0], buf.Bytes()[wire.HeaderLength:])
	if err != nil {
		t.Fatal(err)
	}
	return m.(*wire.Summary), buf.Len()
}

// pull has a member hold the first pieces of each of a listing's files.
func (s *site) pull(m *member, id uint64, listing source.Listing, pieces int) *jobs.Entry {
	e := m.Begin(s.now, id, listing, listing.Files)
	for _, f := range listing.Files {
		held := bitset.New(uint(f.Key.Layout().Pieces())).FlipRange(0, uint(pieces))
		s.tracker.Update(s.tracker.Member(m.addr), wire.Holding{Key: f.Key, State: wire.Partial, Held: wire.Pack(held)})
		e.Update(s.now, status.File{Path: f.Path, Held: f.Key.Layout().Offset(pieces)})
	}
	return e
}

func release(repo string, shards int, size int64) source.Listing {
	l := source.Listing{Repo: repo, Commit: "c0ffee"}
	for i := range shards {
		key := source.Key{Kind: source.SHA256, Digest: manifest.Hash{byte(i), repo[len(repo)-1]}, Size: size}
		l.Files = append(l.Files, source.Entry{Path: fmt.Sprintf("shard-%05d.safetensors", i), Key: key})
	}
	return l
}

func TestOrdersReachOnlyWhomTheySelect(t *testing.T) {
	s, issuer := newSite(4), &link{purpose: wire.ForSite}
	s.members[3].silent = true
	s.Receive(s.now, issuer, &wire.Order{ID: 1, Selector: []string{"half=1"}})
	s.run(time.Second)
	for i, m := range s.members {
		if got := len(m.orders) == 1; got != (i == 1) {
			t.Errorf("member %d has orders %v", i, m.orders)
		}
	}
	machines := issuer.sent[0].(*wire.JobStatus).Machines
	if len(machines) != 2 || machines[0].Phase != wire.Working || machines[1].Phase != wire.Silent {
		t.Errorf("the job status has %+v", machines)
	}
}

func TestAnOrderDoesNotWaitForADrainedMachineThatIsSilent(t *testing.T) {
	s, issuer := newSite(3), &link{purpose: wire.ForSite}
	s.members[1].retired, s.members[2].retired, s.members[2].silent = true, true, true
	s.Receive(s.now, issuer, &wire.Order{ID: 1})
	s.run(time.Second)
	machines := issuer.sent[0].(*wire.JobStatus).Machines
	if len(machines) != 2 || machines[1].Addr != s.members[1].addr {
		t.Errorf("the job status has %+v", machines)
	}
}

func TestOrdersCrossOneBorder(t *testing.T) {
	s, issuer := newSite(1), &link{purpose: wire.ForSite}
	far := &link{purpose: wire.ForRemote}
	s.Receive(s.now, issuer, &wire.Order{ID: 1, Sites: []string{"far"}})
	s.Receive(s.now, far, &wire.Order{ID: 2})
	s.Receive(s.now, far, &wire.JobStatus{Order: 1, Site: "far"})
	s.Receive(s.now, far, &wire.JobStatus{Order: 1, Site: "home"})
	if len(s.remote) != 1 || len(issuer.sent) != 1 {
		t.Errorf("forwarded %v, and passed on %v", s.remote, issuer.sent)
	}
	if s.run(time.Second); len(s.members[0].orders) != 1 || s.members[0].orders[0].ID != 2 {
		t.Errorf("the member has %+v", s.members[0].orders)
	}
}

func TestWithdrawalIsFinal(t *testing.T) {
	s, issuer := newSite(1), &link{purpose: wire.ForSite}
	s.Receive(s.now, issuer, &wire.Order{ID: 1, Withdrawn: true})
	s.Receive(s.now, issuer, &wire.Order{ID: 1})
	if s.run(time.Second); !s.members[0].orders[0].Withdrawn {
		t.Error("a late renewal revived the order")
	}
}

func TestAnUnwatchedSiteIsLeftAlone(t *testing.T) {
	s, issuer := newSite(3), &link{purpose: wire.ForSite}
	s.Receive(s.now, issuer, &wire.Order{ID: 1})
	s.Receive(s.now, issuer, &wire.Survey{})
	s.run(10 * time.Second)
	s.polls, s.remote, issuer.sent = 0, nil, nil
	if s.run(time.Minute); s.polls+len(s.remote)+len(issuer.sent) > 0 {
		t.Errorf("sent %d job polls, %v and %v", s.polls, s.remote, issuer.sent)
	}
}

func TestTheMapIsExactForRarePieces(t *testing.T) {
	// Two pieces to a cell. The second of each pair is not the sample.
	s, l := newSite(3), release("org/a", 1, 2*wire.MaxCells*manifest.MinPieceLength)
	for i, pieces := range []int{2, 3, 5} {
		s.pull(s.members[i], 1, l, pieces)
	}
	s.fetching.Set(7)
	summary, _ := s.survey(t)
	if got, want := summary.Releases[0].Files[0].Cells[:5], []int{3, 1, 0, wire.CellFetching, 0}; !slices.Equal(got, want) {
		t.Errorf("cells are %v, want %v", got, want)
	}
}

func TestNothingPrivateIsNamed(t *testing.T) {
	s, private := newSite(2), release("org/secret", 2, 1<<20)
	private.Private = true
	s.members[0].End(s.now, s.pull(s.members[0], 1, private, 1), errors.New("org/secret is gone"))
	s.pull(s.members[1], 1, private, 1).Wait("org/secret is throttled")
	signed := source.Listing{URL: "https://secret.example/w?secret=1", Files: []source.Entry{{Path: "w", Key: private.Files[0].Key}}}
	s.pull(s.members[0], 2, signed, 1)
	summary, _ := s.survey(t)
	text, _ := json.Marshal(summary)
	for _, word := range []string{"secret", "shard", private.Commit} {
		if strings.Contains(string(text), word) {
			t.Errorf("%q is in %s", word, text)
		}
	}
	if len(summary.Releases) != 2 || len(summary.Releases[0].Stragglers)+len(summary.Releases[1].Stragglers) != 2 {
		t.Errorf("the releases are not all there: %s", text)
	}
}

func TestACancelledPullIsNoStraggler(t *testing.T) {
	s := newSite(1)
	s.members[0].End(s.now, s.pull(s.members[0], 1, release("org/a", 1, 1<<20), 1), nil)
	if summary, _ := s.survey(t); len(summary.Releases) > 0 {
		t.Errorf("got %+v", summary.Releases)
	}
}

func TestPullsOfOneReleaseAddUp(t *testing.T) {
	s, l := newSite(1), release("org/a", 2, 1<<20)
	for _, i := range []int{0, 1, 0} {
		e := s.members[0].Begin(s.now, 1, l, l.Files[i:i+1])
		e.Sealed(s.now, l.Files[i].Path)
		s.members[0].End(s.now, e, nil)
	}
	summary, _ := s.survey(t)
	if r := summary.Releases[0]; r.Held != 2<<20 || r.Levels[0] != wire.LevelDone {
		t.Errorf("got %+v", r)
	}
}

func TestStragglers(t *testing.T) {
	at := func(phase wire.Phase, seconds, held, rate int64, why string) wire.Machine {
		return wire.Machine{Progress: wire.Progress{Phase: phase, Elapsed: time.Duration(seconds) * time.Second, Held: held, Size: 1000, Rate: rate, Why: why}}
	}
	usual := at(wire.Working, 50, 500, 10, "")
	machines := append([]wire.Machine{
		at(wire.Working, 50, 100, 2, ""), at(wire.Working, 50, 990, 0, ""), at(wire.Silent, 50, 900, 0, ""),
		at(wire.Failed, 1, 999, 0, "no room"), at(wire.Working, 50, 500, 10, "no source"),
		at(wire.Working, 1, 0, 0, ""), at(wire.Working, 5, 50, 10, ""), at(wire.Done, 900, 1000, 0, ""),
	}, slices.Repeat([]wire.Machine{usual}, 8)...)
	if got, want := jobs.Stragglers(machines), []int{3, 2, 0, 4, 1}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAMeterFollowsItsCounter(t *testing.T) {
	var m jobs.Meter
	for _, r := range []struct{ second, count, want int64 }{{0, 5000, 0}, {1, 5100, 100}, {4, 5400, 100}, {15, 5400, 0}, {500, 9000, 0}} {
		if got := m.Read(time.Unix(r.second, 0), r.count); got < r.want-1 || got > r.want {
			t.Errorf("at %d s the rate is %d, want %d", r.second, got, r.want)
		}
	}
}

// busySite is 1,000 machines in the middle of a release of 150 GB.
func busySite() *site {
	s, l := newSite(1000), release("org/a", 30, 5e9)
	for i, m := range s.members {
		s.pull(m, 1, l, i%500)
	}
	return s
}

func TestALargeSiteStaysCheap(t *testing.T) {
	s := busySite()
	summary, size := s.survey(t)
	if t.Logf("%d bytes", size); len(summary.Releases) != 1 || size > 40<<10 || s.polls > 4*500 {
		t.Errorf("%d releases in %d bytes, after %d job polls in 4 s", len(summary.Releases), size, s.polls)
	}
}

func BenchmarkRound(b *testing.B) {
	s, viewer := busySite(), &link{purpose: wire.ForSite}
	s.survey(b)
	for b.Loop() { // Nobody answers, so only the coordinator's work is timed.
		s.now = s.now.Add(2 * time.Second)
		s.Receive(s.now, viewer, &wire.Survey{})
		s.Tick(s.now)
	}
}

func TestAnOrderListsEverySelectedMachineThatIsAway(t *testing.T) {
	s := newSite(5)
	done, forgotten, unselected, stranger := s.members[0], s.members[2], s.members[3], s.members[4]
	done.node.Jobs = []wire.Job{{ID: 1, Progress: wire.Progress{Phase: wire.Done}}}
	// A new coordinator has heard of all but one, and only the first two have joined it.
	stranger.described = wire.Description{}
	s.Board = jobs.NewBoard(jobs.Config{Name: "home", Tracker: s.tracker, Site: s})
	for _, m := range s.members[:2] {
		s.ReceiveStatus(m.addr, &m.node)
	}
	done.silent, forgotten.silent, unselected.silent, stranger.silent = true, true, true, true

	want := map[wire.Addr]wire.Phase{done.addr: wire.Silent, forgotten.addr: wire.Silent, stranger.addr: wire.Unknown}
	issuer := &link{purpose: wire.ForSite}
	for range 2 {
		s.Receive(s.now, issuer, &wire.Order{ID: 1, Selector: []string{"half=0"}})
		s.run(time.Second)
		got := map[wire.Addr]wire.Phase{}
		for _, m := range issuer.sent[len(issuer.sent)-1].(*wire.JobStatus).Machines {
			got[m.Addr] = m.Phase
		}
		if !maps.Equal(got, want) {
			t.Errorf("the phases are %v, not %v", got, want)
		}
		s.members = s.members[:4] // The stranger is given up for dead.
	}
}

func TestTheEndOfALargePrefetchWaitsForNoRound(t *testing.T) {
	s, issuer := newSite(3000), &link{purpose: wire.ForSite}
	s.Receive(s.now, issuer, &wire.Order{ID: 1})
	s.run(time.Second)
	issuer.take()
	finish := func(members []*member) {
		s.Receive(s.now, issuer, &wire.Order{ID: 1})
		for _, m := range members {
			m.node.Jobs = []wire.Job{{ID: 1, Progress: wire.Progress{Phase: wire.Done}}}
			s.ReceiveStatus(m.addr, &m.node)
		}
		s.run(time.Second)
	}
	if finish(s.members[1:]); s.polls != len(s.members) {
		t.Errorf("%d polls before the last machine has finished", s.polls)
	}
	if finish(s.members[:1]); len(issuer.sent) != 1 || s.polls != 2*len(s.members) {
		t.Fatalf("the end took %d statuses and %d polls in all", len(issuer.sent), s.polls)
	}
	machines := issuer.sent[0].(*wire.JobStatus).Machines
	if len(machines) != len(s.members) || slices.ContainsFunc(machines, func(m wire.Machine) bool { return m.Phase != wire.Done }) {
		t.Error("not every machine is done")
	}
}

func TestAMachineThatIsNotMissedIsListedForADay(t *testing.T) {
	s := newSite(1)
	for i, m := range []wire.MachineRecord{{}, {Spot: true, Sole: true, Keeps: 1}, {Spot: true}, {Drained: true}} {
		m.Addr, m.Absence, m.LeftAt = netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 1, 0, byte(i)}), 7400), wire.Away, s.now.Unix()
		s.left = append(s.left, m)
	}
	for after, want := range map[time.Duration]int{time.Hour: 5, 25 * time.Hour: 3} {
		asker := &link{purpose: wire.ForSite}
		s.Receive(s.now.Add(after), asker, &wire.MachineQuery{ID: 1})
		got := asker.sent[0].(*wire.MachineList).Machines
		if len(got) != want || !got[1].Gone || !got[1].Lasting || got[2].Lasting {
			t.Errorf("after %v, the list is %+v", after, got)
		}
	}
}
