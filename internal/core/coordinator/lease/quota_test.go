package lease_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const spentToken, goodToken = 3, 5

var tooManyRequests = &errcode.Error{Kind: errcode.Throttled, Message: "the hub is limiting requests", RetryAfter: time.Hour}

func TestAThrottledTokenHoldsUpNobodyElse(t *testing.T) {
	s := newSite(21)
	s.refused = map[uint64]*errcode.Error{spentToken: tooManyRequests}
	late := s.members[0]
	for _, m := range s.members[1:] {
		m.credential = spentToken
		s.want(key, m)
	}
	s.pass(tick)
	s.asked = 0
	if s.pass(time.Minute); s.asked > 0 {
		t.Errorf("the token was used %d times during its pause", s.asked)
	}
	s.members[1].wantWaiting(t, "the hub is limiting requests (it asked for a pause of 1h0m0s")

	late.credential = goodToken
	s.want(key, late)
	s.pass(20 * time.Second)
	s.wantDone(t, late, pieces)
	s.wantDone(t, s.members[1], pieces)
}

func TestOneRepositorysPauseHoldsUpNoOtherThatListsTheFile(t *testing.T) {
	s := newSite(3)
	down := &errcode.Error{Kind: errcode.Unavailable, Message: "it is down", RetryAfter: time.Hour}
	s.refused = map[uint64]*errcode.Error{spentToken: down}
	first, same, other := s.members[0], s.members[1], s.members[2]
	first.credential, same.credential, other.credential = spentToken, goodToken, goodToken
	s.want(key, first)
	s.pass(tick)
	s.asked = 0
	s.want(key, same)
	if s.pass(time.Minute); s.asked > 0 {
		t.Errorf("the repository was asked %d times during its pause", s.asked)
	}

	other.wants[key] = wire.Want{Release: first.wants[key].Release + 1, Origin: true, Credential: goodToken}
	s.hold(other, key, 0, 0)
	s.pass(20 * time.Second)
	s.wantDone(t, other, pieces)
}

func TestAnOriginThatThrottlesEveryTokenIsNotTriedByAllAtOnce(t *testing.T) {
	s := newSite(600)
	s.failure = tooManyRequests
	for i, m := range s.members {
		m.credential = uint64(i + 1)
		m.cutOff = true // There is nothing to trade, and trying is slow.
		s.want(key, m)
	}
	if s.pass(time.Minute); s.asked > 100 {
		t.Errorf("%d requests in a minute", s.asked)
	}
}

func TestOneAuditorsTroubleDoesNotFailTheFile(t *testing.T) {
	for _, why := range []*errcode.Error{
		tooManyRequests,
		{Kind: errcode.Denied},
		{Kind: errcode.NoSpace},
		{Kind: errcode.Disk},
		{Kind: errcode.FileNotFound},
		{Kind: errcode.Unavailable},
	} {
		t.Run(string(why.Kind), func(t *testing.T) {
			s := newSite(2)
			s.refused = map[uint64]*errcode.Error{spentToken: why}
			first, second := s.members[0], s.members[1]
			first.credential = spentToken
			second.credential = goodToken
			for _, m := range s.members {
				m.wrong = true
				s.want(key, m)
				s.hold(m, key, 0, pieces)
			}
			s.pass(tick)
			if !second.wrong {
				t.Fatal("the member in trouble was not the first to audit")
			}
			for range 50 {
				if s.pass(tick); second.notice.Problem != nil {
					t.Fatalf("the other member's pull failed: %+v", second.notice.Problem)
				}
			}
			if second.wrong {
				t.Error("the other member was not given the audit")
			}
		})
	}
}

func TestMembersWhoseAuditsFailTakeTurns(t *testing.T) {
	s := newSite(3)
	for _, m := range s.members {
		m.hung = true
		s.Tracker.Update(m.Member, wire.Holding{Key: key, State: wire.Doubted, Want: wire.Want{Release: 1, Origin: true}})
	}
	s.Tracker.SetUplink(s.members[0].Member, wire.Uplink{Proven: true}) // so that it is the best fetcher, even after it has failed
	s.Tracker.SetUplink(s.members[2].Member, wire.Uplink{Slow: true})
	turns := make([]int, len(s.members))
	for range 60 {
		s.pass(time.Second)
		for i, m := range s.members {
			for _, l := range m.leases {
				turns[i]++
				s.Return(s.now, m.Member, wire.Return{ID: l.ID, Problem: &errcode.Error{Kind: errcode.Corrupt}})
			}
			m.leases = nil
		}
	}
	if slices.Min(turns) == 0 || slices.Max(turns) > slices.Min(turns)+1 {
		t.Errorf("the members had %v audits", turns)
	}
}
