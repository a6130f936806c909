package names

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A machine may have the last copy of a release without knowing: under other paths, or with no list of the files. A tag has only a hash
// of that list. So a drain does not pass while a release has no keeper, unless the machine is seen to have none of its files.

// unkept returns the keys of the live releases and shares of which no keeper has a whole copy. It leaves out those that may be kept
// in a site which this one does not hear.
func (c *coordinator) unkept() (keys []uint64) {
	index, silent, remotes := registry.NewCopyIndex(c.keepers()), c.silentSites(), c.cfg.Remotes()
	unheard := func(site string) bool {
		_, polled := remotes[site]
		return site != c.cfg.Site && (!polled || slices.Contains(silent, site))
	}
	c.read(func(t *registry.Table) {
		for key, b := range t.All() {
			homes := t.Homes(key)
			if !b.Live() || b.Tentative || slices.ContainsFunc(homes, unheard) || len(homes) == 0 && len(silent) > 0 {
				continue
			}
			for _, share := range t.LiveShares(key) {
				if len(index.Having(registry.CopyKey(share), wire.CopyWhole)) == 0 {
					keys = append(keys, registry.CopyKey(share))
				}
			}
		}
	})
	slices.Sort(keys)
	return keys
}

// AwaitKeepers ends a drain. It returns once each release that has no keeper now has one, has ended, or is known not to depend
// on this node. It adds those that it hands over to the outcome.
func (s *Service) AwaitKeepers(ctx context.Context, outcome *Outcome, waiting func(reason string)) error {
	var awaited []uint64
	for first := true; ; first = false {
		var reply wire.KeeperList
		if err := retry(ctx, waiting, func() (err error) {
			reply, err = call.Coordinator(ctx, s.calls, &wire.FindKeepers{Unkept: true})
			return err
		}); err != nil {
			return err
		}
		// The keepers of later tags may only have yet to report.
		keys := slices.DeleteFunc(reply.Unkept, func(key uint64) bool { _, found := slices.BinarySearch(awaited, key); return !first && !found })
		awaited = nil
		for i, key := range keys {
			if !first && awaited != nil { // Each costs a search of the fleet, and one is reason enough to wait.
				awaited = append(awaited, keys[i:]...)
				break
			}
			switch settled, err := s.settleUnkept(ctx, key, outcome, waiting); {
			case err != nil:
				return err
			case !settled:
				awaited = append(awaited, key)
			}
		}
		if awaited == nil {
			return nil
		}
		b, _ := s.binding(awaited[0])
		if waiting(describeUnkept(b)); !pause(ctx, beatPause, nil) {
			return ctx.Err()
		}
	}
}

// settleUnkept hands over whatever the node has of a release without a keeper. It reports false if nobody has the list of its files.
func (s *Service) settleUnkept(ctx context.Context, key uint64, outcome *Outcome, waiting func(reason string)) (settled bool, _ error) {
	b, bound := s.binding(key)
	if !bound || !b.Live() || s.host.Empty() {
		return true, nil
	}
	files := s.search(ctx, wire.NameSearch{Sum: b.Sum, Reach: wire.ReachFleet}).Files
	if files == nil || !s.hasAny(filesOfShare(b, files)) {
		return files != nil, nil
	}
	// Other machines may have the rest, as the ranks do of a share that mixes their files.
	err := s.handOver(ctx, b, func(reason string) { waiting(reason + "; " + describeUnkept(b)) })
	if errors.Is(err, errUnpublished) {
		return true, nil
	}
	if err == nil && !slices.ContainsFunc(outcome.Bindings, func(other wire.Binding) bool { return registry.Key(other) == registry.Key(b) }) {
		b.Share = 0
		outcome.Bindings = append(outcome.Bindings, b)
	}
	return true, err
}

func describeUnkept(b wire.Binding) string {
	return fmt.Sprintf("%s has no keeper that answers, and this machine may have the last copy of its files; bring a keeper back, "+
		"publish the same files again, or unpublish it if it is lost for good", b)
}
