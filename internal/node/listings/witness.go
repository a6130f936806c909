package listings

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A proof must not depend on the one machine that needs it: that may have no route to the hub, or the hub may be down.
// So an earlier delivery under the same repository counts, on any node, and a helper can ask for a public sample.

const (
	// witnessPause is the least time between two searches of the other nodes' listings by one pull.
	witnessPause = 5 * time.Second
	// maxSampling bounds the samples that a node fetches for others at once.
	maxSampling = 8
)

// sameSource reports whether what was delivered under one listing is proof for another.
func sameSource(a, b source.Listing) bool {
	return a.Repo == b.Repo && a.URL == b.URL && a.Realm == b.Realm && a.Private == b.Private
}

// deliveredHere reports whether this node has delivered a file under the pull's repository before, in any commit.
func (p *Permit) deliveredHere(key source.Key, root manifest.Hash) bool {
	if p.earlier == nil {
		p.earlier = map[source.Key]manifest.Hash{}
		for item := range p.service.gate.catalog.Named(p.listing.Target()) {
			for _, e := range item.Files {
				if !e.Root.IsZero() && sameSource(item.Listing, p.listing) {
					p.earlier[e.Key] = e.Root
				}
			}
		}
	}
	return p.earlier[key] == root
}

// deliveredElsewhere reports whether some node remembers delivering a file under the pull's commit.
func (p *Permit) deliveredElsewhere(ctx context.Context, key source.Key, root manifest.Hash) bool {
	if age(p.searched) < witnessPause {
		return false
	}
	defer func() { p.searched = time.Now() }()
	ctx, cancel := context.WithTimeout(ctx, PinSearchTime)
	defer cancel()
	q := p.service.question(p.listing.Target(), p.token)
	q.Saved = true
	saved, _, err := p.service.lookUp(ctx, q, "", func(string) {})
	if err != nil || !sameSource(saved, p.listing) {
		return false
	}
	for _, e := range saved.Files { // The pull's other files need no search of their own.
		if !e.Root.IsZero() {
			p.earlier[e.Key] = e.Root
		}
	}
	return p.earlier[key] == root
}

// SampleForOthers fetches the sample of a public file for a member that cannot, with no token. It runs on the loop.
func (s *Service) SampleForOthers(query *wire.ProofQuery) {
	sample, result := query.Sample, wire.ProofQuery{ID: query.ID, Owner: query.Owner, Key: query.Key, Outcome: wire.ProofAbandoned}
	if sample == nil || s.sampling == maxSampling {
		return
	}
	s.sampling++
	loc := source.Location{Repo: sample.Repo, Commit: sample.Commit, Entry: source.Entry{Path: sample.Path, Key: query.Key}}
	s.loop.Work(func() {
		err := errOtherBytes
		for range proofTries {
			if err = s.compareSample(s.loop.Context(), loc, "", sample); !errors.Is(err, errOtherBytes) {
				break
			}
		}
		missing := []errcode.Kind{errcode.FileNotFound, errcode.Corrupt, errcode.Changed}
		if err == nil {
			result.Outcome = wire.ProofPassed
		} else if errors.Is(err, errOtherBytes) || slices.Contains(missing, errcode.From(err).Kind) {
			result.Outcome = wire.ProofFailed
		}
		s.loop.Post(func() {
			s.sampling--
			s.core.Send(&result)
		})
	})
}
