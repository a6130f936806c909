package names

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

var (
	errUnpublished    = errors.New("the release has been unpublished")
	errOnlySpotVoters = errcode.New(errcode.Unavailable, "only spot machines are left to keep the fleet's names and orders; "+
		"start another lasting machine, or restart this daemon with --spot if the fleet is to have none")
)

// Drain returns once no published release is known to depend on this node, with those that it has handed over. AwaitKeepers must follow.
// From the call until one with undo, and across restarts, the node takes on no release and lets no other node give one up on its word.
func (s *Service) Drain(ctx context.Context, undo bool, waiting func(reason string)) (outcome Outcome, _ error) {
	if undo {
		return outcome, s.copies.setDrained(false)
	}
	if _, err := s.catchUp(ctx, waiting); err != nil { // A node without peers must not be marked.
		return outcome, err
	}
	if err := s.copies.setDrained(true); err != nil {
		return outcome, err
	}
	if err := s.copies.lapse(ctx, true, waiting); err != nil { // Publishes that are under way then turn to another node.
		return outcome, err
	}
	d, err := s.catchUp(ctx, waiting) // It passes on any binding that only this node has heard of.
	if err != nil {
		return outcome, err
	}
	for _, b := range s.startingWith("") {
		if d.heardAll() && s.isStranded(registry.Key(b)) {
			continue
		}
		switch needed, err := s.handOverShares(ctx, b, waiting); {
		case errors.Is(err, errUnpublished):
		case err != nil:
			return outcome, err
		case needed:
			outcome.Bindings = append(outcome.Bindings, b)
		}
	}
	if s.replica.Status().Founded { // Otherwise this machine is on no register.
		d, err = s.awaitRelief(ctx, waiting)
	}
	outcome.Unanswered = d.unanswered
	return outcome, cmp.Or(err, ctx.Err())
}

// handOverShares hands over what may depend on this node of a release, and reports whether there was any.
func (s *Service) handOverShares(ctx context.Context, b wire.Binding, waiting func(reason string)) (handed bool, _ error) {
	for _, share := range s.liveShares(b) {
		needed, err := s.mayNeed(ctx, share, waiting)
		if needed {
			handed, err = true, s.handOver(ctx, share, waiting)
		}
		if now, _ := s.binding(registry.Key(b)); errors.Is(err, errUnpublished) && now.Live() { // It is still published with other shares.
			continue
		}
		if err != nil {
			return handed, err
		}
	}
	return handed, nil
}

// Drained reports whether the node is being retired.
func (s *Service) Drained() bool { return s.copies.checkUndrained() != nil }

// awaitRelief returns once other machines have this node's vote, and the fleet does not count on its disk. Spot machines may take the
// vote, so that their site can go on, but the table must then be on a lasting machine elsewhere.
func (s *Service) awaitRelief(ctx context.Context, waiting func(reason string)) (doubt, error) {
	last, err := s.replica.Retire(ctx, waiting)
	if err == nil {
		err = retry(ctx, waiting, func() error {
			switch {
			case !last && (s.cfg.Spot || s.replica.Status().Lasting):
				return nil
			case !last && len(s.cfg.Remotes()) == 0:
				return errOnlySpotVoters
			}
			return s.saveInAnotherSite(ctx)
		})
	}
	if err != nil {
		return doubt{}, err
	}
	return s.catchUp(ctx, waiting)
}

// saveInAnotherSite is for the last lasting machine of a site, once it is drained. It has a machine that stays save the table, unless the
// fleet has no other site. That one passes it on to the rest.
func (s *Service) saveInAnotherSite(ctx context.Context) error {
	sites := slices.Sorted(maps.Keys(s.cfg.Remotes()))
	if len(sites) == 0 {
		return nil
	}
	var saved atomic.Bool
	var asking sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, site := range sites {
		for _, heir := range s.calls.Contacts(ctx, site) {
			asking.Go(func() {
				if s.saveOn(ctx, heir) {
					saved.Store(true)
					cancel()
				}
			})
		}
	}
	if asking.Wait(); saved.Load() {
		return nil
	}
	return errcode.New(errcode.Unavailable, "this is the last lasting machine of site %s, and no other site (%s) has saved its names and orders "+
		"on a lasting machine that is not drained; start or upgrade one, mend the link or see `kettle status` there, "+
		"or restart this daemon without `remote` if no site is to stay",
		s.cfg.Site, strings.Join(sites, ", "))
}

// saveOn reports whether a machine that stays has saved all that the table has now. In a founded site it must be in touch with the voters.
func (s *Service) saveOn(ctx context.Context, heir call.Peer) bool {
	ctx, cancel := call.WithPatience(ctx, siteTimeout)
	defer cancel()
	reply, err := s.exchange(ctx, heir, wire.NameSync{}) // Records that reach it by a poll could otherwise follow the save.
	if err == nil {
		reply, err = s.exchange(ctx, heir, wire.NameSync{Agree: reply.Founded, Save: true})
	}
	return err == nil && reply.Heir
}

// whilePublished returns a recruiter's test that ends its work if a binding is unpublished.
func (s *Service) whilePublished(key uint64) func() (bool, error) {
	return func() (bool, error) {
		if now, _ := s.binding(key); !now.Live() {
			return false, errUnpublished
		}
		return true, nil
	}
}

// mayNeed reports whether a release may depend on this node. One that the node has only pulled does, until two keepers have
// hashed their copies: both may have lost the same piece unseen. So does one of which it has a part, if there is a keeper
// that could use that.
func (s *Service) mayNeed(ctx context.Context, b wire.Binding, waiting func(reason string)) (bool, error) {
	switch {
	case s.copies.has(registry.CopyKey(b)), s.cached(b):
		return true, nil
	case !s.hasAny(filesOfShare(b, s.localFiles(b.Sum))):
		return false, nil
	}
	placed, err := s.place(ctx, wire.PlaceCopy{Key: registry.CopyKey(b), Beside: s.asKeeper()}, waiting)
	return len(placed.Keepers) > 0, err
}

// hasAny reports whether the store has any of some files that is not empty.
func (s *Service) hasAny(files []source.Entry) bool {
	return slices.ContainsFunc(files, func(e source.Entry) bool { return e.Key.Size > 0 && s.host.Has([]source.Entry{e}) })
}

// handOver gets two other nodes to keep a release and hash it, and then gives up this node's copy.
func (s *Service) handOver(ctx context.Context, b wire.Binding, waiting func(reason string)) error {
	key := registry.CopyKey(b)
	r := s.newRecruiter(b, s.localFiles(b.Sum), waiting)
	r.handsOver = true
	if err := r.recruit(ctx, registry.Copies, s.whilePublished(key)); err != nil {
		return err
	}
	s.copies.giveUp(key, func(*keptCopy) bool { return s.copies.drained })
	if s.copies.has(key) {
		return errcode.New(errcode.Invalid, "the drain was undone meanwhile")
	}
	return nil
}

func (c *copies) setDrained(drained bool) error {
	c.promising.Lock()
	defer c.promising.Unlock()
	if err := c.service.folder.SetDrained(drained); err != nil {
		return err
	}
	c.service.replica.SetDrained(drained)
	defer c.service.host.KeptChanged()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.drained = drained
	clear(c.refused)
	return nil
}

func (c *copies) has(key uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.byKey[key] != nil
}
