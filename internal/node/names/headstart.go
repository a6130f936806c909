package names

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// maxHeadStarts is how many lists of files a machine fetches at once for publishes that have yet to ask for a copy.
const maxHeadStarts = 8

// headStartLife is how long such a fetch goes on without progress.
const headStartLife = 10 * time.Second

// HeadStart has the files of a publish fetched by its second keeper as they are stored, while others are still being hashed. That
// only saves time, so nothing waits for it or minds its failure. It is safe for concurrent use.
type HeadStart struct {
	service *Service

	mu     sync.Mutex
	unsent []source.Entry
	keeper wire.Keeper // that has been sent the files so far, if any
}

// NewHeadStart returns the head start for a publish that is beginning.
func (s *Service) NewHeadStart() *HeadStart { return &HeadStart{service: s} }

// Add takes a file that has been stored, and is new.
func (h *HeadStart) Add(file source.Entry) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.unsent = append(h.unsent, file)
}

// Send passes on the files since the last call.
func (h *HeadStart) Send() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.unsent) == 0 {
		return
	}
	s, files := h.service, largestOf(h.unsent)
	h.unsent = nil
	s.spawn(func() {
		if keeper, found := h.choose(); found {
			_, _ = s.ask(s.ctx, peerOf(keeper), wire.NameRequest{HeadStart: files}, memberTimeout)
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

// largestOf returns the largest of some files, in the order in which a pull would take them.
func largestOf(files []source.Entry) []source.Entry {
	files = slices.SortedStableFunc(slices.Values(files), func(a, b source.Entry) int { return cmp.Compare(b.Key.Size, a.Key.Size) })
	files = files[:min(len(files), wire.MaxHeadStart)]
	slices.SortFunc(files, func(a, b source.Entry) int { return manifest.ComparePaths(a.Path, b.Path) })
	return files
}

// takeHeadStart gets some files as cache. It gives up once they stop coming, since their publish may have failed.
func (s *Service) takeHeadStart(files []source.Entry) {
	defer s.headStarts.Add(-1)
	if s.headStarts.Add(1) > maxHeadStarts {
		return
	}
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	stall, held := time.AfterFunc(headStartLife, cancel), map[source.Key]int64{}
	defer stall.Stop()
	if err := s.host.Cache(ctx, files, func(f status.File) {
		if f.Held > held[f.Key] {
			held[f.Key] = f.Held
			stall.Reset(headStartLife)
		}
	}); err != nil {
		s.cfg.Log.Debug("cannot get a head start on a publish", "error", err)
	}
}
