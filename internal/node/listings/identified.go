package listings

import (
	"context"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

// resolveID turns an identifier into files. A published release comes first, since anybody may read that. While its keepers
// do not answer, the same content from anywhere else will do.
func (s *Service) resolveID(ctx context.Context, target source.Target, token string, waiting func(reason string),
) (resolution, error) {
	either, end := context.WithCancel(ctx)
	var other resolution
	var found bool
	var searching sync.WaitGroup
	search := sync.OnceFunc(func() {
		searching.Go(func() {
			var err error
			if other, err = s.searchID(either, target, token, func(string) {}); err == nil {
				found = true
				end()
			}
		})
	})
	files, err := s.names.Identified(either, target.ID, func(reason string) {
		search()
		waiting(reason)
	})
	end()
	switch searching.Wait(); {
	case files == nil && found:
		return other, nil
	case files != nil || err != nil:
		return resolution{Listing: source.Listing{Files: files, Taken: time.Now()}}, err
	}
	return s.searchID(ctx, target, token, waiting)
}
