package names

import (
	"context"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A tag is bound only once a second copy has been made. Machines that will want it need not wait for that: the publisher tells the
// fleet what is coming, and they fetch the files as cache meanwhile. Nothing depends on it, and no name leads to those files yet.

// minUpcoming is the least size of a release that is announced. A smaller one is copied in about the time that this takes.
const minUpcoming = 32 << 20

// foretell tells the fleet of a proposal, in the background. This node offers its list of files until end is called.
func (s *Service) foretell(proposal wire.Binding, files []source.Entry) (end func()) {
	if sizeOf(files) < minUpcoming {
		return func() {}
	}
	s.offered.Store(proposal.Sum, files)
	upcoming := registry.Upcoming{Binding: proposal, Publisher: s.cfg.Self, Site: s.cfg.Site}
	s.read(func(t *registry.Table) {
		upcoming.Generation = registry.NextGeneration(t.LastUpcoming(proposal.Name).Generation, time.Now())
	})
	s.spawn(func() { _, _ = s.propose(s.ctx, proposal.String(), registry.Change{Upcoming: &upcoming}) })
	return func() { s.offered.Delete(proposal.Sum) }
}

// UpcomingFiles returns the files of an announced proposal, or nil if its publish is no longer under way.
func (s *Service) UpcomingFiles(ctx context.Context, proposal wire.Binding) []source.Entry {
	return s.search(ctx, wire.NameSearch{Sum: proposal.Sum, Reach: wire.ReachFleet}, 0).Files
}

func sizeOf(files []source.Entry) (size int64) {
	for _, e := range files {
		size += e.Key.Size
	}
	return size
}
