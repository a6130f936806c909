package names

import (
	"context"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file has what package drafts needs to know of a release whose identifier is not known yet.

// LikelyKeepers returns the other machines of this site that a publish of so many bytes would ask to keep them. It waits for nobody for long.
func (s *Service) LikelyKeepers(ctx context.Context, target source.Target, part source.Part, size int64) (keepers []wire.Addr) {
	b := wire.Binding{Name: target.Repo, Tag: target.Revision}
	if part.Count > 0 {
		if b.Share = registry.ShareOf(part); !registry.IsDivided(size*int64(part.Count), part.Count) { // The parts may be about equal.
			return nil
		}
	}
	query := s.newPlacement(b, size)
	query.Hints.Second = !s.cfg.Spot
	for wanted := 1; len(keepers) < wanted; {
		placed, err := call.Coordinator(ctx, s.calls, new(query))
		if err != nil || len(placed.Candidates) == 0 {
			break
		}
		best := placed.Candidates[0]
		if best.Site != s.cfg.Site || best.Addr == s.cfg.Self {
			break
		}
		if len(keepers) == 0 && s.cfg.Spot && !placed.Lasting {
			wanted = registry.Copies
		}
		keepers, query.Beside, query.Hints.Second = append(keepers, best.Addr), best, true
	}
	return keepers
}

// newPlacement returns the question of where this machine should have the second copy of a release made.
func (s *Service) newPlacement(b wire.Binding, size int64) wire.PlaceCopy {
	query := wire.PlaceCopy{Key: registry.CopyKey(b), Beside: s.asKeeper(), Except: []wire.Addr{s.cfg.Self}}
	query.Hints = wire.PlaceHints{Size: size, Slow: s.paces.slowMachines()}
	if b.Share > 0 {
		query.Hints.Share, query.Hints.Name = b.Share, b.Name
	} else if latest, found := s.latest(b.Name); found {
		query.Hints.Previous = registry.Key(latest)
	}
	return query
}

func (s *Service) latest(name string) (b wire.Binding, found bool) {
	s.read(func(t *registry.Table) {
		if live := t.Live(name); len(live) > 0 {
			b, found = live[0], true
		}
	})
	return b, found
}

// LatestFiles returns the files of a name's latest tag, which are none if it has no tag. Known is false if this machine lacks their list.
func (s *Service) LatestFiles(name string) (files []source.Entry, known bool) {
	latest, found := s.latest(name)
	if !found {
		return nil, true
	}
	files = s.localFiles(latest.Sum)
	return files, files != nil
}

// SiteSize returns the number of members. It does not block.
func (s *Service) SiteSize() int { return s.observed().Size }
