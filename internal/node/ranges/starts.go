package ranges

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/manifest/sha256x"
	"github.com/kettle-swarm/kettle/internal/source"
)

// startsIndex stands for a file's starts among the sets that a holder has hashed.
const startsIndex = -1

// starts returns the state of a stored file's SHA-256 before each piece. The store needs those only to save time, and so seals a file
// whose ledger lacks some.
func (s *Service) starts(key source.Key) ([]manifest.Hash, error) {
	starts, err := s.cfg.Store.PeekStarts(key)
	if err != nil || !slices.Contains(starts, manifest.Hash{}) {
		return starts, err
	}
	complete := func() ([]manifest.Hash, error) { return starts, s.completeStarts(key, starts) }
	return s.hashed.start(pieceName{key: key, index: startsIndex}, complete).await(s.ctx)
}

// completeStarts works out each missing start from the piece before it.
func (s *Service) completeStarts(key source.Key, starts []manifest.Hash) error {
	file, err := s.cfg.Store.Excerpt(key)
	if err != nil {
		return err
	}
	defer file.Close()
	starts[0] = manifest.Hash(sha256x.Initial())
	for piece := range len(starts) - 1 {
		if err := s.ctx.Err(); err != nil {
			return err
		} else if !starts[piece+1].IsZero() {
			continue
		}
		link := manifest.NewLinker(file.Layout, sha256x.State(starts[piece]))
		if _, err := file.Copy(link, file.Layout.Offset(piece), file.Layout.Offset(piece+1)); err != nil {
			s.check(key, piece)
			return err
		}
		starts[piece+1] = manifest.Hash(link.End(piece))
	}
	return nil
}
