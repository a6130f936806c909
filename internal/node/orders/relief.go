package orders

import (
	"context"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// An origin may have replaced what is ordered by identifier, or never had it. So a drained machine answers for its copy until one that stays has vouched for another.
// A machine is marked as drained before it asks, and vouches for nothing from then on, so two never relieve each other.

// vouchPause spaces the questions to a machine that is hashing its copy.
const vouchPause = 100 * time.Millisecond

// AnswersFor returns the releases of which this machine's ordered copy may be the last. It fails while a record cannot be read,
// since that may list another. It does no I/O.
func (s *Service) AnswersFor() (releases []inventory.Release, _ error) {
	drained := s.host.Drained()
	for _, record := range s.copies.where(s.copies.mayBeLast) {
		if !drained || !record.Relieved {
			releases = append(releases, record.release())
		}
	}
	return releases, s.Unread()
}

func (c *copies) mayBeLast(id uint64, k *orderedCopy) bool {
	return k.byIdentifier() && c.kept.State(id).Protected
}

// SeekRelief asks the site's other machines to vouch for those releases. This one must be drained.
func (s *Service) SeekRelief(ctx context.Context, waiting func(reason string)) error {
	for id, record := range s.copies.where(s.copies.mayBeLast) {
		reply, _, err := s.fleet.CallOrders(ctx, s.cfg.Self.Addr, wire.OrderCall{Reach: wire.ReachSite, Holders: record.Order})
		relieved := false
		for _, holder := range reply.Holders {
			if !relieved && holder != s.cfg.Self.Addr {
				waiting(holder.String() + " is checking its copy of an ordered release")
				relieved = s.askToVouch(ctx, holder, id)
			}
		}
		s.copies.guard.Lock()
		if k := s.copies.byID[id]; k != nil {
			k.Relieved, k.outdated = relieved, true
			signal(s.copies.wake)
		}
		s.copies.guard.Unlock()
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// EndRelief forgets who has vouched. Those machines may have gone by the next drain.
func (s *Service) EndRelief() {
	s.copies.guard.Lock()
	defer s.copies.guard.Unlock()
	for _, k := range s.copies.byID {
		k.Relieved, k.outdated = false, k.outdated || k.Relieved
	}
	signal(s.copies.wake)
}

func (s *Service) askToVouch(ctx context.Context, holder wire.Addr, id uint64) bool {
	for began := time.Now(); ; {
		reply, _, err := s.fleet.CallOrders(ctx, holder, wire.OrderCall{Vouch: id, Waited: time.Since(began)})
		if err != nil || !reply.Pending || loop.Sleep(ctx, vouchPause) != nil {
			return err == nil && reply.Vouched
		}
	}
}

// vouch answers [wire.OrderCall.Vouch].
func (c *copies) vouch(id uint64, waited time.Duration) (reply wire.OrderReply) {
	if c.host.Drained() || !c.kept.State(id).Whole || !c.records.Saved(id) {
		return reply
	}
	if waited < vouchPause { // A hash that began now would seem too old if a later call took longer on its way than this one.
		return wire.OrderReply{Pending: true}
	}
	verified := c.kept.Check(id, time.Now().Add(-waited))
	return wire.OrderReply{Pending: !verified, Vouched: verified}
}
