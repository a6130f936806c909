package names

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// recruiters are those of one publish: one for each share, or one for the whole.
type recruiters []*recruiter

// newRecruiters returns the recruiters for some shares of one publish. Files are those of the whole release, or nil.
func (s *Service) newRecruiters(shares []wire.Binding, files []source.Entry, waiting func(reason string)) (rs recruiters) {
	var saying sync.Mutex
	say := func(reason string) {
		saying.Lock()
		defer saying.Unlock()
		waiting(reason)
	}
	if shares[0].Share > 0 {
		files = wire.ShareOrder(files) // It is sorted once, and not for each share.
	}
	for _, share := range shares {
		r := s.newRecruiter(share, files, say)
		r.mayKeep = share.Share > 0 // For the whole, this machine's own copy is counted apart.
		rs = append(rs, r)
		r.trials, r.longLists = rs[0].trials, rs[0].longLists
	}
	return rs
}

// recruit is [recruiter.recruit] for all shares at once. Those that are done go on asking their keepers until the last is, or their
// proposals would lapse. Ready may be called by several at once.
func (rs recruiters) recruit(ctx context.Context, publish wire.Binding, count int, ready func() (bool, error)) error {
	group, ctx := errgroup.WithContext(ctx)
	var done atomic.Int64
	allDone := make(chan struct{})
	for _, r := range rs {
		r.binding = asShare(publish, r.binding)
		r.reconsider(count)
		group.Go(func() error {
			if err := r.recruit(ctx, count, ready); err != nil {
				return err
			}
			if done.Add(1) == int64(len(rs)) {
				close(allDone)
			}
			for {
				select {
				case <-allDone:
					return nil
				case <-ctx.Done():
					return ctx.Err()
				case <-time.After(beatPause / 2):
				}
				if err := r.recruit(ctx, count, ready); err != nil {
					return err
				}
			}
		})
	}
	return group.Wait()
}

// asShare returns a publish as the same share of it that another value is.
func asShare(publish, share wire.Binding) wire.Binding {
	publish.Share = share.Share
	return publish
}

// round returns when the earliest of their last rounds began.
func (rs recruiters) round() time.Time {
	return slices.MinFunc(rs, func(a, b *recruiter) int { return a.round.Compare(b.round) }).round
}

// chosen returns the nodes that are being asked, each once.
func (rs recruiters) chosen() (nodes []wire.Keeper) {
	for _, r := range rs {
		nodes = withNodes(nodes, r.chosen...)
	}
	return nodes
}

func withNodes(nodes []wire.Keeper, more ...wire.Keeper) []wire.Keeper {
	for _, node := range more {
		if !hasNode(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// filesOfShare returns those of a release's files that the keepers of a binding or a share must have.
func filesOfShare(b wire.Binding, files []source.Entry) []source.Entry {
	return b.Division.FilesOf(b.Share, files)
}

// liveShares is [registry.Table.LiveShares].
func (s *Service) liveShares(b wire.Binding) (shares []wire.Binding) {
	s.read(func(t *registry.Table) { shares = t.LiveShares(registry.Key(b)) })
	return shares
}

// chooseDivision returns that of a new publish. One that is published already stays as it is, so that the same copies do for both.
func (s *Service) chooseDivision(proposal wire.Binding, suggested wire.Division) wire.Division {
	if shares := s.liveShares(proposal); len(shares) > 0 {
		return slices.MaxFunc(shares, func(a, b wire.Binding) int { return cmp.Compare(a.Division, b.Division) }).Division
	}
	return suggested
}
