package names

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// Machines with empty disks see the same at a first start as when the rest of their site is out of reach. So they may start
// a second site, and confirm a publish there. Three rules keep either site from denying what the other knows:
//
//   - An electorate starts only with most of the seeds.
//   - A site that lacks most of its seeds does not take its table for complete.
//   - Nor does one that has only its own word for being the whole site.

// doubtFirstStart says why members that know of no electorate should not start one, or nothing if they may.
func (r *registrar) doubtFirstStart(heard []wire.Voter, sites []*poller) (trouble string) {
	const doubt = "this site may be larger than it seems, and does not answer for published names yet; "
	if r.askOtherSites(sites) {
		return ""
	}
	if len(heard) == 1 && r.cfg.BootstrapExpect != 1 {
		return doubt + "start another machine, or set --bootstrap-expect 1 if this is the only one"
	}
	if missing := r.missingMember(len(heard)); missing != "" { // The others' disks may be from before it voted.
		return fmt.Sprintf(doubt+"bring back %s, or run `%s` if that has no names to tell of", missing, giveUpCommand)
	}
	if r.knowsNames() { // Names without an electorate are an older build's.
		return ""
	}
	if seed := r.awaitedSeed(heard); seed.IsValid() {
		return fmt.Sprintf(doubt+"start its seed %s, or run `%s` if that has no names to tell of", seed, giveUpCommand)
	}
	return ""
}

// missingMember names a machine that is not polled, and has not left in good order. It is empty if there is none.
// A goodbye that may be from a snapshot counts only while the site is as large as the operator expects.
func (s *Service) missingMember(present int) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, machine := range s.site.Away.List() {
		unsure := machine.Vanished || machine.Doubtful && present < s.cfg.BootstrapExpect
		if unsure && !machine.Retired && !slices.Contains(s.site.Roster, machine.Addr) {
			return machine.Addr.String()
		}
	}
	if s.site.Voteless > 0 {
		return "the machine that `kettle nodes` shows as silent"
	}
	return ""
}

// mayKnowMore returns the machines that are away, and may have come back and voted without any present disk knowing of it. With
// all, that may be any. Otherwise it is those that only a restored data folder has as away.
func (s *Service) mayKnowMore(all bool) (addrs []wire.Addr) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, machine := range s.site.Away.List() {
		if machine.Restored || all && !machine.Retired {
			addrs = append(addrs, machine.Addr)
		}
	}
	return addrs
}

// unlistedMachine names what shows that the site may have a machine which is neither here nor away. It is empty if nothing does.
func (r *registrar) unlistedMachine(e wire.Electorate, heard []wire.Voter) string {
	seeds := slices.DeleteFunc(without(r.cfg.Seeds(), heard), func(seed wire.Addr) bool { return slices.Contains(e.Lost, seed) })
	silent, refusing := r.askSeeds(seeds, memberTimeout)
	if missing := slices.Concat(silent, refusing); len(missing) > 0 {
		return "its seed " + missing[0].String()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if size := max(r.site.Peak, r.cfg.BootstrapExpect); len(heard) < size {
		return fmt.Sprintf("the rest of the %d machines that it has had", size)
	}
	return ""
}

// sizeIsKnown reports whether the operator has ruled out that a few machines with empty disks pass for the site.
func (s *Service) sizeIsKnown() bool { return s.cfg.BootstrapExpect >= max(len(s.cfg.Seeds()), 1) }

// awaitedSeed returns a seed that must answer before an electorate starts. Most must, and so must any that is silent,
// unless the site's size is known. One that refuses connections counts as not started yet.
func (r *registrar) awaitedSeed(heard []wire.Voter) wire.Addr {
	seeds := r.cfg.Seeds()
	silent, refusing := r.askSeeds(without(seeds, heard), memberTimeout)
	missing := slices.Concat(silent, refusing)
	if len(missing) > 0 && 2*len(missing) >= len(seeds) || len(silent) > 0 && !r.sizeIsKnown() {
		return missing[0]
	}
	return wire.Addr{}
}

// missingSeed returns a seed that does not answer, if enough machines are missing to have started a second site.
func (c *rollCall) missingSeed() wire.Addr {
	all, lost := c.cfg.Seeds(), c.electorate().Lost
	seeds := slices.DeleteFunc(slices.Clone(all), func(seed wire.Addr) bool { return slices.Contains(lost, seed) })
	c.mu.Lock()
	peak := max(c.site.Peak, len(c.line))
	c.mu.Unlock()
	few := func(missing []wire.Addr, answers int) bool {
		return 2*len(missing) <= len(all) || peak-answers < c.cfg.BootstrapExpect
	}
	tooFew := func(missing []wire.Addr) bool { return few(missing, len(c.heard)) }
	// A seed that failed a moment ago is not waited for again, or every lookup and every step of a publish would be slow.
	failing, strangers := c.sortSeeds(seeds)
	c.until(func() bool { // Nor is any member whose answer cannot matter.
		unheard := without(seeds, c.heard)
		hopeless := slices.DeleteFunc(slices.Clone(unheard), func(seed wire.Addr) bool {
			return c.pending[seed] && !slices.Contains(failing, seed)
		})
		return tooFew(unheard) || !few(hopeless, len(c.heard)+len(c.pending))
	})
	missing := without(seeds, c.heard)
	if !tooFew(missing) && len(strangers) > 0 && tooFew(without(failing, c.heard)) {
		silent, refusing := c.askSeeds(strangers, retryPatience)
		missing = slices.DeleteFunc(missing, func(seed wire.Addr) bool {
			return slices.Contains(strangers, seed) && !slices.Contains(silent, seed) && !slices.Contains(refusing, seed)
		})
		c.pollers.Lock()
		c.silentSeeds, c.askedSeeds = silent, time.Now()
		c.pollers.Unlock()
	}
	if tooFew(missing) {
		return wire.Addr{}
	}
	return missing[0]
}

// sortSeeds returns the seeds that have just failed to answer, and the others that are not polled. One of those may be
// another address of a member.
func (r *registrar) sortSeeds(seeds []wire.Addr) (failing, strangers []wire.Addr) {
	r.pollers.Lock()
	defer r.pollers.Unlock()
	for _, seed := range seeds {
		switch p := r.members[seed]; {
		case p != nil && errors.Is(p.err, errSilent) && !errors.Is(p.err, errEnded),
			p == nil && slices.Contains(r.silentSeeds, seed) && time.Since(r.askedSeeds) < pollPause:
			failing = append(failing, seed)
		case p == nil && seed != r.cfg.Self:
			strangers = append(strangers, seed)
		}
	}
	return failing, strangers
}

func without(seeds []wire.Addr, heard []wire.Voter) []wire.Addr {
	return slices.DeleteFunc(slices.Clone(seeds), func(seed wire.Addr) bool {
		return slices.ContainsFunc(heard, func(v wire.Voter) bool { return v.Addr == seed })
	})
}

// askSeeds lets some seeds tell what they know, and returns those that do not.
func (r *registrar) askSeeds(seeds []wire.Addr, patience time.Duration) (silent, refusing []wire.Addr) {
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	errs := make([]error, len(seeds))
	var calls sync.WaitGroup
	for i, seed := range seeds {
		calls.Go(func() {
			_, errs[i] = r.exchange(ctx, peer{addr: seed, site: r.cfg.Site, anyNode: true}, wire.NameSync{}, 0)
		})
	}
	calls.Wait()
	for i, err := range errs {
		if errors.Is(err, errEnded) {
			refusing = append(refusing, seeds[i])
		} else if err != nil {
			silent = append(silent, seeds[i])
		}
	}
	return silent, refusing
}

// askOtherSites lets them tell of an electorate that this site has had. It reports whether any site has been heard.
func (r *registrar) askOtherSites(sites []*poller) bool {
	ctx, cancel := context.WithTimeout(r.ctx, memberTimeout)
	defer cancel()
	var heard atomic.Bool
	var calls sync.WaitGroup
	for _, p := range sites {
		calls.Go(func() {
			var err error
			for range 2 { // The first reply names the site's coordinator, which is the one that deals with other sites.
				_, err = r.callSite(ctx, p, func(ctx context.Context, to peer) (*wire.NameReply, error) {
					return r.exchange(ctx, to, wire.NameSync{}, 0)
				})
			}
			heard.CompareAndSwap(false, err == nil)
		})
	}
	calls.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	for site := range r.votes.electorates {
		heard.CompareAndSwap(false, site != r.cfg.Site)
	}
	return heard.Load()
}

// doubt is why a table that has just been refreshed may still lack something.
type doubt struct {
	// unanswered are the sites that did not answer, or whose seeds did not.
	unanswered []string
	quorate    bool // Only seeds did not.
	// caveat is set if there may be a second site under one name, and says how to rule that out.
	caveat string
}

func (s *Service) doubtAfter(heard wire.NameReply) doubt {
	d := doubt{unanswered: slices.Clone(heard.Unanswered), quorate: len(heard.Unanswered) == 0}
	for _, seed := range heard.MissingSeeds {
		if !slices.Contains(d.unanswered, seed.Site) {
			d.unanswered = append(d.unanswered, seed.Site)
			d.caveat = fmt.Sprintf("most seeds of site %s are missing, and may have started it anew with empty disks; "+
				"bring back %s, or run `%s` in that site if they are lost for good", seed.Site, seed.Addr, giveUpCommand)
		}
	}
	slices.Sort(d.unanswered)
	// Another site would remember the rest of this one.
	vouched := len(s.cfg.Remotes()) > 0 || s.sizeIsKnown() || s.cfg.BootstrapExpect > 0 && s.knowsNames()
	if len(d.unanswered) == 0 && !vouched {
		d.caveat = "until you set --bootstrap-expect, this site cannot rule out that it is a part of a larger one that knows more"
	}
	return d
}
