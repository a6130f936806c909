package names

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A publish stores its files, has them copied to a second keeper, and binds its tag; then the machines that follow its name
// fetch it. Previews let these steps overlap. They only save time, so nothing waits for one or minds its loss.

// HeadStart passes on the files of a publish as they are stored, while others are still being hashed. It is safe for concurrent use.
type HeadStart struct {
	service *Service
	target  source.Target

	mu     sync.Mutex
	unsent []source.Entry
	keeper wire.Keeper // that has been sent the files so far, if any
}

// NewHeadStart returns the head start for a publish that is beginning.
func (s *Service) NewHeadStart(target source.Target) *HeadStart {
	return &HeadStart{service: s, target: target}
}

// Add takes a file that has been stored, and is new.
func (h *HeadStart) Add(file source.Entry) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.unsent = append(h.unsent, file)
}

// Send has the files since the last call fetched by the followers of the name, and by the machine that is to be the second keeper.
func (h *HeadStart) Send() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.unsent) == 0 {
		return
	}
	s, forKeeper := h.service, previewOf(h.target.Repo, h.unsent)
	s.preview(h.target.Repo, h.unsent)
	forKeeper.ForKeeper, h.unsent = true, nil
	s.spawn(func() {
		if keeper, found := h.choose(); found {
			_, _ = s.ask(s.ctx, peerOf(keeper), wire.NameRequest{Orders: &wire.OrderCall{Preview: forKeeper}}, memberTimeout)
		}
	})
}

// choose returns the same machine each time, once the coordinator has named one.
func (h *HeadStart) choose() (_ wire.Keeper, found bool) {
	if keeper, found := h.chosen(); found {
		return keeper, true
	}
	s := h.service
	query := wire.PlaceCopy{Key: rand.Uint64(), Beside: s.asKeeper(), Except: []wire.Addr{s.cfg.Self}}
	placed, _ := s.askCoordinator(s.ctx, wire.NameRequest{Place: &query})
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, candidate := range placed.Candidates {
		if !h.keeper.Addr.IsValid() && candidate.Addr != s.cfg.Self {
			h.keeper = candidate
		}
	}
	return h.keeper, h.keeper.Addr.IsValid()
}

// chosen returns the machine that has been sent files, if any. H may be nil.
func (h *HeadStart) chosen() (_ wire.Keeper, found bool) {
	if h == nil {
		return wire.Keeper{}, false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.keeper, h.keeper.Addr.IsValid()
}

// preview has the machines that follow a name start on some files.
func (s *Service) preview(name string, files []source.Entry) {
	var followed bool
	s.read(func(t *registry.Table) {
		followed = slices.ContainsFunc(t.Orders(), func(o registry.Order) bool { return o.Follows(name) })
	})
	if followed {
		call := wire.OrderCall{Reach: wire.ReachFleet, Preview: previewOf(name, files)}
		s.spawn(func() { _, _, _ = s.CallOrders(s.ctx, s.cfg.Self, call) })
	}
}

// previewOf lists the largest of some files, in the order in which a pull would take them.
func previewOf(name string, files []source.Entry) *wire.Preview {
	largest := slices.SortedStableFunc(slices.Values(files), func(a, b source.Entry) int { return cmp.Compare(b.Key.Size, a.Key.Size) })
	p := &wire.Preview{Name: name, Files: largest[:min(len(largest), wire.MaxPreviewed)]}
	slices.SortFunc(p.Files, func(a, b source.Entry) int { return manifest.ComparePaths(a.Path, b.Path) })
	return p
}
