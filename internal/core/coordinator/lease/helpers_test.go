package lease_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/lease"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

const tick = 100 * time.Millisecond

// site is a table with model members. In each tick they finish their leases and
// share what they hold, unless a test says otherwise.
type site struct {
	*lease.Table
	lease.Situation
	lease.Config
	now     time.Time
	members []*member
	// sent is the pieces that the origin has sent, by file; asked counts its requests.
	sent    map[source.Key]int
	asked   int
	revoked int
	// imported is the pieces that other sites have sent.
	imported int
	// failure is how the origin fails, if it does.
	failure *errcode.Error
	// refused is how it answers some tokens, by credential.
	refused map[uint64]*errcode.Error
	// crawls says that it stalls all through what it does send.
	crawls bool
	// stalls, if set, says which imports never end.
	stalls func(*wire.Lease) bool
	// code, if set, adds what coding did to the return of each import.
	code func(*member, *wire.Lease, *wire.Return)
}

type member struct {
	*availability.Member
	held   map[source.Key]*bitset.BitSet
	wants  map[source.Key]wire.Want
	leases []*wire.Lease
	notice wire.Notice
	failed *errcode.Error // the first problem of any notice
	// credential is its token, for the files that it comes to want.
	credential uint64
	elsewhere  bool // its origin is not the hub
	// wrong says that the file it has put together does not match its digest.
	wrong bool
	// receipt is kept for all files together.
	receipt int64
	// A hung member works no leases, and a cut-off one trades no pieces.
	hung, cutOff bool
	// A paused member sends no report when it is asked for one.
	paused bool
	// dismissed is set once it has been told to stop helping.
	dismissed bool
}

func newSite(members int) *site { return configure(lease.Config{Site: "a"}, members) }

func configure(cfg lease.Config, members int) *site {
	s := &site{now: time.Unix(1e9, 0), sent: map[source.Key]int{}}
	cfg.Tracker, cfg.Rand, cfg.Send = availability.New(), rand.New(rand.NewPCG(1, 2)), s.deliver
	cfg.GiveUpAfter = 10 * time.Minute
	cfg.Hub = new(uplink.Contact)
	s.Table, s.Config = lease.New(cfg), cfg
	for n := range members {
		m := &member{Member: s.Tracker.Member(wiretest.Addr(n)), held: map[source.Key]*bitset.BitSet{}, wants: map[source.Key]wire.Want{}}
		s.Tracker.SetPresent(m.Member, true)
		s.members = append(s.members, m)
	}
	return s
}

func (s *site) deliver(to wire.Addr, msg wire.Message) {
	m := s.members[slices.IndexFunc(s.members, func(m *member) bool { return m.Addr == to })]
	switch msg := msg.(type) {
	case *wire.Lease:
		m.leases, m.receipt = append(m.leases, msg), max(m.receipt, msg.Spent)
		s.asked++
	case *wire.Revoke:
		s.revoked++
	case *wire.Help:
		m.dismissed = msg.End
	case *wire.Notice:
		m.notice, m.failed = *msg, cmp.Or(m.failed, msg.Problem)
	}
}

// want has members want a file, which is a release of its own.
func (s *site) want(key source.Key, members ...*member) {
	for _, m := range members {
		m.wants[key] = wire.Want{
			Release: uint64(key.Digest[0]), Origin: true, Credential: m.credential, Elsewhere: m.elsewhere,
		}
		s.hold(m, key, 0, 0)
	}
}

func (s *site) hold(m *member, key source.Key, first, end int) {
	if m.held[key] == nil {
		m.held[key] = wiretest.Run(key, 0, 0)
	}
	m.held[key].InPlaceUnion(wiretest.Run(key, first, end))
	h := wire.Holding{Key: key, State: wire.Partial, Held: wire.Pack(m.held[key]), Want: m.wants[key], Spent: m.receipt}
	if m.held[key].All() {
		s.Tracker.Update(m.Member, h) // It has just had the last piece. A file that is only stored would go to the index.
		h.State = wire.Sealed
		if m.wrong {
			h.State = wire.Doubted
		}
	}
	s.Tracker.Update(m.Member, h)
}

func (s *site) silence(m *member) {
	m.hung, m.cutOff = true, true
	s.Tracker.SetPresent(m.Member, false)
	s.Lapse(s.now, m.Member)
}

func (s *site) markDead(m *member) {
	s.MarkDead(m.Member)
	s.Tracker.MarkDead(m.Member)
}

func (s *site) plan() {
	s.Plan(s.now, s.Situation)
	s.dispatch()
}

func (s *site) dispatch() {
	s.UnheardFetchers(s.now, func(asked *availability.Member) {
		if !s.members[slices.IndexFunc(s.members, func(m *member) bool { return m.Member == asked })].paused {
			asked.Reported = s.now
		}
	})
	_, round := s.Drafts()
	s.Dispatch(s.now, round)
}

func (s *site) pass(d time.Duration) {
	for range d / tick {
		s.plan()
		s.now = s.now.Add(tick)
		for _, m := range s.members {
			for ; len(m.leases) > 0 && !m.hung; m.leases = m.leases[1:] {
				s.work(m, m.leases[0])
			}
		}
		s.trade()
	}
}

func (s *site) work(m *member, l *wire.Lease) {
	if l.Site != "" && s.stalls != nil && s.stalls(l) {
		return
	}
	ret := wire.Return{ID: l.ID, Elapsed: tick}
	switch {
	case l.Site != "":
		s.imported += l.Count
	case s.failure != nil:
		ret.Problem = s.failure
	case s.refused[m.credential] != nil:
		ret.Problem = s.refused[m.credential]
	case l.Audit:
		m.wrong = false
	default:
		s.sent[l.Key] += l.Count
		ret.Crawled = s.crawls
	}
	if ret.Problem == nil {
		ret.Bytes = l.Bytes()
		s.hold(m, l.Key, l.First, l.First+l.Count)
	}
	if l.Site != "" && s.code != nil {
		s.code(m, l, &ret)
	}
	ret.Credential = m.credential
	s.Return(s.now, m.Member, ret)
}

func (s *site) trade() {
	for _, to := range s.members {
		for _, key := range s.Tracker.Keys() {
			if to.cutOff || !to.wants[key].Any() {
				continue
			}
			for _, from := range s.members {
				if !from.cutOff && from.held[key] != nil {
					to.held[key].InPlaceUnion(from.held[key])
				}
			}
			s.hold(to, key, 0, 0)
		}
	}
}
