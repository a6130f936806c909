package names

import (
	"context"

	"github.com/kettle-swarm/kettle/internal/source"
)

// Refresh brings the table up to date as a pull of a name does, and so waits for nobody for long. It returns the sites that did not
// answer, which may include this one, and any other reason why the name's tags may be behind.
func (s *Service) Refresh(ctx context.Context, name string) (unanswered []string, caveat string) {
	_, d, _ := s.lookUp(ctx, source.Target{Repo: name, Revision: source.LatestTag}) // The name need not have a tag.
	return d.unanswered, d.caveat
}
