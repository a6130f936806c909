package listings

import (
	"context"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// unknownPatience is how long an identifier that nobody knows waits for the machines that do not answer. In a large fleet
// there always are some, and a mistyped identifier must end.
const unknownPatience = 2 * time.Minute

// findID returns some node's listing for an identifier. Stranger is as in wire.Memory.
func (s *Service) findID(ctx context.Context, target source.Target, token string, waiting func(reason string),
) (_ source.Listing, stranger bool, _ error) {
	listing, err := awaitKnown(ctx, waiting, func(ctx context.Context, waiting func(string)) (source.Listing, error) {
		answer, err := s.ask(ctx, s.question(target, token), token, freshness{since: time.Now()}, waiting)
		if err != nil {
			return source.Listing{}, err
		}
		if why := answer.Problem; why != nil && why.Inconclusive {
			return source.Listing{}, errcode.New(errcode.Unavailable, "%s", why.Message)
		}
		stranger = answer.Stranger
		return s.listingIn(answer)
	})
	return listing, stranger, err
}

// awaitKnown runs a lookup, and ends it with a temporary failure once nobody who answers has known for too long.
func awaitKnown(ctx context.Context, waiting func(string), lookUp func(context.Context, func(string)) (source.Listing, error),
) (source.Listing, error) {
	search, end := context.WithCancel(ctx)
	defer end()
	var said string
	var limit *time.Timer
	listing, err := lookUp(search, func(reason string) {
		if strings.HasPrefix(reason, wire.NobodyKnows) {
			if said = reason; limit == nil {
				limit = time.AfterFunc(unknownPatience, end)
			}
		}
		waiting(reason)
	})
	if limit != nil && !limit.Stop() && err != nil && ctx.Err() == nil {
		err = errcode.New(errcode.Unavailable, "%s", said)
	}
	return listing, err
}
