package names

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// NoteHoles records which of some files had holes on their publisher's disk, or may have had. It must precede their publish.
func (s *Service) NoteHoles(files []source.Entry, signs source.Shards) {
	if len(signs.Holes)+len(signs.Zeros) == 0 {
		return
	}
	keysOf := func(paths []string) (keys []source.Key) {
		sorted := slices.Sorted(slices.Values(paths))
		for _, e := range files {
			if _, found := slices.BinarySearch(sorted, e.Path); found {
				keys = append(keys, e.Key)
			}
		}
		return keys
	}
	s.replica.Learn(registry.HoleRecords(keysOf(signs.Holes), keysOf(signs.Zeros))...)
}

// Retire unpublishes all but the latest few tags of a name. The target's own tag stays in any case, and so does any that an alias or an order
// names. So do those that are more whole than the target, and those that a silent site has heard of, which the outcome's Caveat names.
func (s *Service) Retire(ctx context.Context, target source.Target, keep int, waiting func(reason string)) (Outcome, error) {
	r := &retirement{Service: s, target: target, keep: keep, waiting: waiting}
	outcome, err := s.end(ctx, waiting, r)
	if len(r.notes) > 0 {
		outcome.Caveat = strings.Join(r.notes, "; and ")
	}
	return outcome, err
}

// retirement is one call of Retire. It is an ending.
type retirement struct {
	*Service
	target  source.Target
	keep    int
	waiting func(reason string)
	// notes say why tags stay that were due.
	notes []string
}

func (r *retirement) choose(ctx context.Context, d doubt) (ids []registry.PublishID, _ error) {
	var live, due []wire.Binding
	r.read(func(t *registry.Table) {
		newest, old := t.Newest(r.target.Repo, r.keep)
		live = slices.Concat(newest, old)
		due = slices.DeleteFunc(old, func(b wire.Binding) bool { return b.Tag == r.target.Revision || t.Spared(b.Name, b.Tag) })
	})
	if len(due) == 0 {
		return nil, nil
	}
	spared, err := r.moreWhole(ctx, live, due)
	r.read(func(t *registry.Table) {
		var heard, tags []string
		for _, b := range due {
			if !spared[b.Tag] && t.MayBeAliased(b, d.unanswered) {
				heard, spared[b.Tag] = append(heard, b.Tag), true
			}
		}
		if len(heard) > 0 {
			r.notes = append(r.notes, fmt.Sprintf("--keep has spared %s, to which a site that does not answer may have moved an alias", someTags(heard)))
		}
		for _, b := range due {
			if !spared[b.Tag] {
				tags = append(tags, b.Tag)
			}
		}
		ids = t.Publishes(r.target.Repo, tags...)
	})
	return ids, err
}

// moreWhole returns the tags among those due that the new step must not retire. If it lacks weights that the step before it has, that
// is all of them. Otherwise steps that are alike retire each other, so that they fill no disk. Live has the latest first.
func (r *retirement) moreWhole(ctx context.Context, live, due []wire.Binding) (spared map[string]bool, _ error) {
	spared = map[string]bool{}
	// If the target has ended already, the latest tag is the one that will be left.
	place := max(slices.IndexFunc(live, func(b wire.Binding) bool { return b.Tag == r.target.Revision }), 0)
	files, err := r.filesOf(ctx, live[place], r.waiting)
	if errcode.Is(err, errcode.RevisionNotFound) { // It has ended just now, and so retires nothing.
		for _, b := range due {
			spared[b.Tag] = true
		}
		return spared, nil
	}
	own := r.wholenessOf(files)
	if err != nil || own.IsFull() {
		return spared, err
	}
	lacks := func(other wire.Binding) bool {
		files := r.search(ctx, wire.NameSearch{Sum: other.Sum, Reach: wire.ReachFleet}).Files
		return files == nil || own.Lacks(r.wholenessOf(files))
	}
	all := place+1 < len(live) && lacks(live[place+1])
	var tags []string
	for _, b := range due {
		if all || lacks(b) {
			tags, spared[b.Tag] = append(tags, b.Tag), true
		}
	}
	what, why := "has spared "+someTags(tags), "has no weights"
	if all {
		what = "has retired nothing"
	}
	switch {
	case own.Weights && own.Unfilled > 0:
		why = "has weights with holes, or that are empty, cut short or without their .metadata"
	case own.Weights && own.Zeroed > 0:
		why = "has weights with pages of zeros, which may never have been filled"
	case own.Weights:
		why = "has a config.json without its weights"
	}
	if len(tags) > 0 {
		r.notes = append(r.notes, fmt.Sprintf("--keep %s, since %s %s; check its save, and end older tags with `kettle unpublish` if it is right",
			what, live[place], why))
	}
	return spared, ctx.Err()
}

func (s *Service) wholenessOf(files []source.Entry) (w registry.Wholeness) {
	s.read(func(t *registry.Table) { w = t.WholenessOf(files) })
	return w
}

// someTags names the first few of some tags.
func someTags(tags []string) string {
	if more := len(tags) - maxSample; more > 0 {
		tags = append(tags[:maxSample:maxSample], fmt.Sprint(more, " more"))
	}
	return english.WordSeries(tags, "and")
}

func (*retirement) changes(tombstones []wire.Binding) []registry.Change {
	changes := registry.Commits(tombstones)
	for i := range changes {
		changes[i].Retires = true
	}
	return changes
}

// carryOut has the arbiter decide, and this site's voters save whatever another site has ended.
func (r *retirement) carryOut(ctx context.Context, d doubt, tombstones []wire.Binding) (silent []string, _ error) {
	var referred, stale bool
	for _, change := range r.changes(tombstones) {
		if err := retry(ctx, r.waiting, func() (err error) {
			if stale {
				if d, err = r.withMajority(ctx, r.waiting); err != nil {
					return err
				}
			}
			decided, err := r.decide(ctx, r.waiting, change, d.unanswered)
			referred, stale, silent = referred || decided.referred, err != nil, union(silent, decided.silent)
			return err
		}); err != nil {
			return nil, err
		}
	}
	if !referred {
		return silent, nil
	}
	d, err := r.withMajority(ctx, r.waiting)
	if err != nil {
		return nil, err
	}
	return r.otherSites(union(silent, d.unanswered)), r.commit(ctx, r.waiting, r.changes(r.endedOf(tombstones))...)
}
