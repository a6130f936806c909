package local

import (
	"context"
	"fmt"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

// Returner is a Node that gives users their own files back from an addition whose private base they may no longer read.
type Returner interface {
	OwnPart(id manifest.Hash, by inventory.Caller) (_ source.Listing, own map[source.Key]bool)
}

// resolveOrOwn is resolve, but answers a refusal with the caller's own addition, if it is one. Check must then pass the chosen files.
func (x *exchange) resolveOrOwn(ctx context.Context, target source.Target, token string, begun source.Key,
) (_ source.Listing, remembered bool, check func(chosen []source.Entry) error, _ error) {
	listing, remembered, refusal := x.resolve(ctx, target, token, begun)
	node, returns := x.node.(Returner)
	uid, err := x.user()
	forAnother := target.Confined && x.fromOperator()
	if refusal == nil || errcode.From(refusal).Passing() || target.ID.IsZero() || !returns || err != nil || forAnother {
		return listing, remembered, func([]source.Entry) error { return nil }, refusal
	}
	listing, own := node.OwnPart(target.ID, inventory.Caller{UID: uid, Operator: x.fromOperator()})
	if len(own) == 0 {
		return source.Listing{}, false, nil, refusal
	}
	return listing, false, func(chosen []source.Entry) error {
		for _, e := range chosen {
			if !own[e.Key] {
				return fmt.Errorf("%w; to get the files that were added beside that repository's, leave out those such as %q with --exclude", refusal, e.Path)
			}
		}
		return nil
	}, nil
}
