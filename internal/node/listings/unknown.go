package listings

import (
	"context"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// unknownPatience is how long an identifier that nobody knows waits for the machines that do not answer. In a large fleet
// there always are some, and a mistyped identifier must end.
const unknownPatience = 2 * time.Minute

// awayPatience takes its place if those have all left the site. It is for one that has just been started again.
const awayPatience = 4 * time.Second

// findID returns some node's listing for an identifier. Stranger is as in wire.Memory.
func (s *Service) findID(ctx context.Context, target source.Target, token string, waiting func(reason string),
) (_ source.Listing, stranger bool, _ error) {
	answer, err := s.ask(ctx, s.question(target, token), token, freshness{since: time.Now()}, waiting)
	if err != nil {
		return source.Listing{}, false, err
	}
	if why := answer.Problem; why != nil && why.Inconclusive {
		return source.Listing{}, false, errcode.New(errcode.Unavailable, "%s", why.Message)
	}
	r, err := s.resolutionIn(answer)
	return r.Listing, answer.Stranger, err
}

// nobodyKnows takes an answer with Unknown set, and makes it the asker's last once that has gone on for too long.
func (a *asker) nobodyKnows(answer wire.Answer) {
	patience := unknownPatience
	if answer.Problem.Inconclusive {
		patience = awayPatience
	}
	if answer.Asked = time.Now(); a.unknownSince.IsZero() {
		a.unknownSince = answer.Asked
	} else if time.Since(a.unknownSince) >= patience {
		a.give(&answer)
	}
}
