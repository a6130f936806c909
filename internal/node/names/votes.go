package names

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/names/registry"
	"github.com/kettle-swarm/kettle/internal/storage/published"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// votes is what a node knows of who may vote on names. Service.mu guards it.
type votes struct {
	self wire.Voter
	// electorates and their digests are by site.
	electorates map[string]wire.Electorate
	digests     map[string]uint64
	unsaved     bool
}

func newVotes(self wire.Addr, saved published.Votes) votes {
	v := votes{
		self:        wire.Voter{Addr: self, Run: rand.Uint32() | 1, Disk: cmp.Or(saved.Disk, rand.Uint32()|1)},
		electorates: map[string]wire.Electorate{}, digests: map[string]uint64{},
	}
	for _, e := range saved.Electorates {
		v.set(e)
	}
	v.unsaved = false
	return v
}

// of returns a site's electorate. The caller must not change its list.
func (v *votes) of(site string) wire.Electorate {
	e := v.electorates[site]
	e.Site = site
	return e
}

func (v *votes) set(e wire.Electorate) (changed bool) {
	digest := registry.DigestElectorate(e)
	if digest == v.digests[e.Site] {
		return false
	}
	v.electorates[e.Site], v.digests[e.Site] = e, digest
	v.unsaved = true
	return true
}

// describe adds the electorates of two sites, which may be the same, to a node's side of a round.
func (v *votes) describe(ours, theirs *wire.NameState, peerSite string) {
	sites := slices.Compact([]string{ours.Site, peerSite})
	ours.Sender = v.self
	for _, site := range sites {
		ours.Votes ^= v.digests[site]
	}
	if theirs != nil && theirs.Digest == ours.Digest && theirs.Votes != ours.Votes {
		for _, site := range sites {
			ours.Electorates = append(ours.Electorates, v.of(site))
		}
	}
}

// electorate returns that of this node's site.
func (s *Service) electorate() wire.Electorate {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.votes.of(s.cfg.Site)
}

// learnElectorateLocked merges an electorate. It reaches the disk a moment later, or with save.
func (s *Service) learnElectorateLocked(e wire.Electorate) {
	if s.votes.set(registry.MergeElectorates(s.votes.of(e.Site), e)) {
		signal(s.copies.wake)
	}
}

// takeVotesLocked returns the votes if they have yet to be saved, and otherwise nil.
func (s *Service) takeVotesLocked() *published.Votes {
	if !s.votes.unsaved {
		return nil
	}
	// A disk stands only for the last run that has voted with it. So its copies go their own ways once they are in use.
	disk, self := s.votes.self.Disk, s.votes.self
	if slices.ContainsFunc(s.votes.of(s.cfg.Site).Voters, func(v wire.Voter) bool { return v.Addr == self.Addr && v.Run == self.Run }) {
		disk = self.Run
	}
	return &published.Votes{Disk: disk, Electorates: slices.Collect(maps.Values(s.votes.electorates))}
}

// saveVotes writes what takeVotesLocked returned. A failure only leaves an older electorate on the disk, or none, and a
// node has no vote after a restart in any case.
func (s *Service) saveVotes(taken *published.Votes) {
	if taken == nil {
		return
	}
	if err := s.folder.SetVotes(*taken); err != nil {
		s.cfg.Log.Debug("cannot save who votes on published names", "error", err)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.votes.unsaved = len(taken.Electorates) != len(s.votes.digests) ||
		slices.ContainsFunc(taken.Electorates, func(e wire.Electorate) bool {
			return registry.DigestElectorate(e) != s.votes.digests[e.Site]
		})
}

// Leave gives up the node's vote, and hands that and the table to a member that stays. So a site can shrink in good
// order to any size. If nobody takes them in time, the node stops as one that has crashed. Call it before Run ends.
func (s *Service) Leave() {
	if !s.inUse() {
		return
	}
	s.giveNotice()
	ctx, cancel := context.WithTimeout(s.ctx, leaveTime)
	defer cancel()
	s.setLeft(true)
	s.mu.Lock()
	others := slices.DeleteFunc(slices.Clone(s.site.Roster), func(a wire.Addr) bool { return a == s.cfg.Self })
	s.mu.Unlock()

	var taken atomic.Bool
	var calls sync.WaitGroup
	ended := make(chan struct{}, len(others))
	for i, addr := range others {
		if i >= maxSample && !pause(ctx, retryPause, ended) { // A few are asked at a time, and more if they are slow.
			break
		}
		calls.Go(func() {
			reply, err := s.exchange(ctx, peer{addr: addr, site: s.cfg.Site}, wire.NameSync{Spread: true}, 0)
			// One that is leaving too may have handed over already.
			if err == nil && len(reply.Unanswered) == 0 && !reply.State.Sender.Left {
				taken.Store(true)
				cancel()
			}
			ended <- struct{}{}
		})
	}
	calls.Wait()
	s.setLeft(taken.Load())
}

// giveNotice has the registrar prepare for this node's leaving. The lost voter may be the registrar itself, so a node that
// had a majority a moment ago waits for the next.
func (s *Service) giveNotice() {
	s.mu.Lock()
	patience := leaveTime / 2
	if s.site.Majority || time.Since(s.lostMajority) < takeoverTime {
		patience = takeoverTime
	}
	s.mu.Unlock()
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	for {
		reply, err := s.refresh(ctx, wire.NameSync{Reach: wire.ReachSite, Leaving: true}, 0)
		if err == nil && len(reply.Unanswered) == 0 || patience < takeoverTime || !pause(ctx, retryPause, nil) {
			return
		}
	}
}

func (s *Service) setLeft(left bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.votes.self.Left = true
	s.votes.set(registry.SetLeft(s.votes.of(s.cfg.Site), s.votes.self, left))
}

// GiveUp is the operator's word that the site's missing machines are lost. If names have been waiting for them, the
// members that remain start a new electorate. Seeds among them are no longer taken for the start of a second site.
func (s *Service) GiveUp(ctx context.Context) {
	if !s.inUse() {
		return
	}
	ask := wire.NameSync{Reach: wire.ReachSite}
	var heard wire.NameReply
	// Each pause outlasts the last head count. A site that is only changing its coordinator must keep its electorate.
	for deadline, dissolved := time.Now().Add(2*callTimeout), false; time.Now().Before(deadline); {
		var err error
		if heard, err = s.refresh(ctx, ask, 0); err == nil && !slices.Contains(heard.Unanswered, s.cfg.Site) {
			break
		}
		if heard.Stuck && !dissolved {
			s.changeElectorate(registry.Dissolve)
			dissolved = true
		}
		if !pause(ctx, headCountLife, nil) {
			return
		}
	}
	// An electorate that the registrar makes meanwhile may undo this, or may be the first without those seeds.
	for deadline := time.Now().Add(callTimeout); len(heard.MissingSeeds) > 0 && time.Now().Before(deadline); {
		s.changeElectorate(func(e wire.Electorate) wire.Electorate { return registry.Lose(e, s.cfg.Seeds()) })
		if !pause(ctx, headCountLife, nil) {
			return
		}
		heard, _ = s.refresh(ctx, ask, 0)
	}
}

func (s *Service) changeElectorate(change func(wire.Electorate) wire.Electorate) {
	s.mu.Lock()
	s.learnElectorateLocked(change(s.votes.of(s.cfg.Site)))
	s.mu.Unlock()
	s.saveOrWarn()
}
