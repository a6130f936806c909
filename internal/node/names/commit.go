package names

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// propose has the site's voters decide a change. After an error that may pass, it may take effect all the same.
//
// It waits for as long as they have a leader. Another request would be another entry, which slow disks would save no sooner.
func (s *Service) propose(ctx context.Context, waiting func(reason string), change registry.Change) (wire.Binding, error) {
	var answer []byte
	var err error
	var asking sync.WaitGroup
	ctx, end := context.WithCancel(ctx)
	asking.Go(func() {
		defer end()
		answer, err = s.replica.Propose(ctx, change.Subject(), change.Encode())
	})
	for pause(ctx, siteTimeout, nil) && s.replica.Status().Leader.IsValid() {
		waiting("the voters of site " + s.cfg.Site + " have yet to save the change; " + cmp.Or(s.trouble(), "their disks may be slow or full"))
	}
	end()
	if asking.Wait(); err != nil {
		return wire.Binding{}, s.errNoMajority()
	}
	return registry.ReadVerdict(answer)
}

// commit returns once a quorum of the site's voters have some changes on their disks. The changes must need no decision.
func (s *Service) commit(ctx context.Context, waiting func(reason string), changes ...registry.Change) error {
	for _, change := range changes {
		if err := retry(ctx, waiting, func() error {
			_, err := s.propose(ctx, waiting, change)
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// commitEverywhere is commit, and then asks the same of every other site. One counts as having answered only once its voters
// have saved all the changes, since a table in memory would not outlast a power cut.
func (s *Service) commitEverywhere(ctx context.Context, waiting func(reason string), changes ...registry.Change) (doubt, error) {
	if err := s.commit(ctx, waiting, changes...); err != nil {
		return doubt{}, err
	}
	return s.commitElsewhere(ctx, waiting, changes...)
}

// commitElsewhere is the second half of commitEverywhere.
func (s *Service) commitElsewhere(ctx context.Context, waiting func(reason string), changes ...registry.Change) (doubt, error) {
	d, err := s.catchUp(ctx, waiting)
	d.unanswered = s.otherSites(d.unanswered)
	for i := 0; err == nil && i < len(changes); i++ {
		relay := wire.NameChange{Command: changes[i].Encode(), Relay: true, Except: d.unanswered}
		reply, err := call.Coordinator(ctx, s.calls, &relay)
		for site := range s.cfg.Remotes() {
			if err != nil {
				reply.Unanswered = append(reply.Unanswered, site)
			}
		}
		d.unanswered = union(d.unanswered, reply.Unanswered)
	}
	return d, err
}

// saveIfAlone is saveElsewhere, unless another site has saved the change. The sites that have answered a drained node may be drained too.
func (s *Service) saveIfAlone(ctx context.Context, d doubt, waiting func(reason string)) error {
	if len(d.unanswered) < len(s.cfg.Remotes()) && !s.Drained() {
		return nil
	}
	return retry(ctx, waiting, func() error { return s.saveElsewhere(ctx) })
}

// serveChange answers a [wire.NameChange]. A member passes it on, since only the coordinator knows whether the voters have room.
func (s *Service) serveChange(ctx context.Context, _ wire.Link, request *wire.NameChange) (wire.ChangeReply, error) {
	return viaCoordinator(ctx, s, func(c *coordinator) (reply wire.ChangeReply, _ error) {
		change, err := registry.ReadChange(request.Command)
		switch {
		case err != nil:
		case request.Relay:
			reply.Unanswered = c.relay(ctx, *request)
		case !request.Refer && change.Lapse == nil && s.replica.Status().Full: // What room is left is for this site's own changes.
			err = s.errFull()
		case request.Refer, request.Decide:
			return c.arbitrate(ctx, *request, change)
		default:
			err = s.commit(ctx, func(string) {}, change)
		}
		return reply, err
	}, passOn(s, request))
}

// relay has the other sites commit a change, and returns those that have not.
func (c *coordinator) relay(ctx context.Context, request wire.NameChange) (unanswered []string) {
	sites := slices.DeleteFunc(c.siteNames(), func(site string) bool { return slices.Contains(request.Except, site) })
	_, unanswered = call.Sites(ctx, c.calls, sites, &wire.NameChange{Command: request.Command})
	return unanswered
}

// otherSites leaves this node's own out of a list.
func (s *Service) otherSites(sites []string) []string {
	return slices.DeleteFunc(sites, func(site string) bool { return site == s.cfg.Site })
}

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}
