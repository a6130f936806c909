package gc

import (
	"context"
	"maps"
	"slices"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/kept"
)

// Manage lists, removes, pins or verifies stored files. Users who are not operators may only list them, without the
// names of private ones, end their own holds, and remove their own additions.
func (g *Collector) Manage(ctx context.Context, r inventory.Request, caller inventory.Caller) (inventory.Report, error) {
	if !caller.Operator && !slices.Contains([]inventory.Action{inventory.List, inventory.Unhold, inventory.Remove}, r.Action) {
		return inventory.Report{}, errcode.New(errcode.Denied, "only root and the daemon's own user may run `kettle %s`; try sudo", r.Action)
	}
	c := newChore(g, r)
	defer g.verifying.Delete(c)
	if r.Action != inventory.List {
		_ = g.cfg.Store.RetryPacks() // Warnings say what still cannot be read.
	}
	err := g.onDuty(ctx, func() error {
		if err := c.takeSnapshot(caller); err != nil {
			return err
		}
		if caller.Confirm != nil {
			if err := caller.Confirm(); err != nil {
				return err
			}
		}
		return c.act(ctx)
	})
	if err == nil && r.Action == inventory.Pin {
		err = c.securePins(ctx)
	}
	if r.Action == inventory.Pin || g.atRisk.Load() && r.Action != inventory.List {
		offer(g.keptChanged, struct{}{})
	}
	if err == nil && r.Action == inventory.Verify { // It takes long, and must not hold up eviction.
		err = c.verify(ctx)
		g.mendPacks(ctx)
	}
	if err == nil {
		err = g.onDuty(ctx, c.divideSpace)
	}
	if err == nil {
		c.report.Usage, err = g.Usage()
	}
	return c.report, err
}

// Usage says how full the store is.
func (g *Collector) Usage() (u inventory.Usage, err error) {
	u.Quota = g.quota.Load()
	u.Files, u.Bytes = g.cfg.Store.Size()
	u.Free, err = g.cfg.Store.Free()
	return u, err
}

// chore is one call of Manage. It belongs to the caller's goroutine.
type chore struct {
	*Collector
	request inventory.Request
	report  inventory.Report

	snapshot inventory.Snapshot
	entries  []kept.Entry
	chosen   []inventory.Release
	counted  map[fate]bool
	// removed has the files that were removed since a verification began. It is guarded by duty.
	removed map[source.Key]bool
}

func newChore(g *Collector, r inventory.Request) *chore {
	c := &chore{Collector: g, request: r, counted: map[fate]bool{}}
	c.report.Spared = map[inventory.Reason]inventory.Count{}
	return c
}

// keptReleases returns the published releases, and those of the chore's entries and holds.
func (c *chore) keptReleases(published []inventory.Release) (releases []inventory.Release) {
	for _, r := range published {
		r.Asked = r.Wanted()
		releases = append(releases, r)
	}
	for _, e := range c.entries {
		r := releaseOf(e)
		for _, listing := range e.Listings {
			r.Asked = append(r.Asked, source.Keys(listing.Chosen())...)
		}
		releases = append(releases, r)
	}
	for _, h := range c.snapshot.Holds {
		releases = append(releases, h.Release)
	}
	return releases
}

func (c *chore) takeSnapshot(caller inventory.Caller) (err error) {
	// A pull that has just ended may not have saved its listing yet.
	if err := c.host.AwaitListings(); err != nil {
		return err
	}
	if c.entries, err = c.kept.Entries(); err != nil {
		return err
	}
	files, err := c.surveyWith(c.entries)
	if err != nil {
		return err
	}
	c.snapshot.Caller = caller
	c.snapshot.Holds = c.holds.List()
	c.snapshot.Deliveries = c.deliveries.current(files)
	if c.snapshot.SetFiles(files); c.request.OnlySpace && c.request.Action == inventory.List {
		return nil
	}
	for item := range c.cfg.Catalog.All() {
		hidden := !c.snapshot.Caller.Operator && c.cfg.Closed != nil && c.cfg.Closed(item) // The operator may still pin it as public.
		for _, r := range c.releasesOf(item) {
			r.Private = r.Private || hidden
			c.snapshot.Add(r)
		}
	}
	published, err := c.published()
	if err != nil {
		return err
	}
	for _, r := range c.keptReleases(published) {
		c.snapshot.Add(r)
	}
	c.snapshot.FindTwins()
	c.snapshot.FindRemnants()
	if c.cfg.Meaning != nil {
		c.snapshot.Meanings = map[string]inventory.Meaning{}
		for _, name := range c.request.Names {
			c.snapshot.Meanings[name] = c.cfg.Meaning(name)
		}
	}
	if c.request.Action == inventory.Remove && !caller.Operator {
		c.chosen, err = c.snapshot.SelectAdditions(c.request.Names)
	} else {
		c.chosen, err = c.snapshot.Select(c.request.Names, caller.Operator)
	}
	if errcode.Is(err, errcode.FileNotFound) {
		if c.report.InDoubt = c.snapshot.InDoubt(c.request.Names); slices.Contains(c.report.InDoubt, c.request.Action) {
			err = inventory.Unidentified("this node", c.request.Names...)
		}
	}
	for name, m := range c.snapshot.Meanings {
		if err == nil && m.Part && c.request.Action != inventory.List { // It would act on other files than that, or on more.
			err = errcode.New(errcode.Invalid, "%s means only some files, and `kettle %s` is for whole releases; `kettle ls` names those",
				name, c.request.Action)
		}
	}
	c.report.Releases, c.report.Meant = c.snapshot.Summarise(c.chosen), c.snapshot.Meant(c.chosen, c.request.Names)
	c.report.Synonyms = c.snapshot.Synonyms(c.chosen, c.request.Names)
	return err
}

func (c *chore) act(ctx context.Context) error {
	switch action := c.request.Action; {
	case action == inventory.List:
		return nil
	case action == inventory.Verify:
		c.removed = map[source.Key]bool{}
		c.verifying.Store(c, nil)
		return nil
	case action == inventory.Collect:
		return c.freeing(ctx, c.collect)
	case action == inventory.Remove && len(c.request.Names) > 0:
		return c.freeing(ctx, c.removeChosen)
	case action == inventory.Pin && len(c.request.Names) > 0:
		return c.pin(ctx)
	case action == inventory.Unpin && len(c.request.Names) > 0:
		return c.unpin()
	case action == inventory.Unhold && len(c.request.Names) > 0:
		return c.unhold()
	default:
		return errcode.New(errcode.Invalid, "the daemon does not understand this %q; run the same kettle as the daemon", action)
	}
}

// freeing does an action that removes files, and gives back the room that they had in packs. Room that stays taken is not reported as freed.
func (c *chore) freeing(ctx context.Context, remove func(context.Context) error) error {
	before := c.cfg.Store.Unfreed()
	err := remove(ctx)
	if !c.request.DryRun {
		c.repack(ctx, false)
		c.cfg.Store.KeepBallast()
		c.report.Freed = max(c.report.Freed-max(c.cfg.Store.Unfreed()-before, 0), 0)
	}
	return err
}

// divideSpace looks at the store again if the action may have changed it.
func (c *chore) divideSpace() (err error) {
	files := slices.Collect(maps.Values(c.snapshot.Files))
	if c.request.Action != inventory.List {
		files, err = c.survey()
	}
	if err == nil {
		c.report.Space = c.divide(files)
	}
	return err
}

// unhold makes the time of the caller's holds run out, or of everyone's for an operator. It reports just the
// releases that were held.
func (c *chore) unhold() error {
	caller, held := c.snapshot.Caller, c.snapshot.HeldOf(c.chosen)
	for _, h := range c.snapshot.Holds {
		if slices.ContainsFunc(c.chosen, h.Release.Same) && (caller.Operator || h.UID == caller.UID) {
			if err := c.holds.EndTime(h.ID); err != nil {
				return err
			}
		}
	}
	c.snapshot.Holds = c.holds.List()
	c.chosen = slices.DeleteFunc(c.chosen, func(r inventory.Release) bool { return !slices.ContainsFunc(held, r.Same) })
	c.report.Releases = c.snapshot.Summarise(c.chosen)
	for _, h := range c.snapshot.Holds {
		if len(h.Release.Paths) == 0 {
			c.report.LostHolds++
		}
	}
	return nil
}

// filesOf returns the stored files of some releases, in key order.
func (c *chore) filesOf(releases []inventory.Release) (files []inventory.File) {
	for _, key := range slices.SortedFunc(maps.Keys(inventory.Keys(releases)), source.Key.Compare) {
		if f, ok := c.snapshot.Files[key]; ok {
			files = append(files, f)
		}
	}
	return files
}

func (c *chore) done(f inventory.File) {
	if c.first(f, "") {
		c.report.Done = c.report.Done.Plus(f.Key.Size)
	}
}

func (c *chore) spare(f inventory.File, why inventory.Reason) {
	if c.first(f, why) {
		c.report.Spared[why] = c.report.Spared[why].Plus(f.Key.Size)
	}
}

// first reports whether no twin of a file has been counted with the same outcome yet, so that shared content is counted
// once.
func (c *chore) first(f inventory.File, spared inventory.Reason) bool {
	again := c.counted[fate{f.ID, spared}]
	c.counted[fate{f.ID, spared}] = !f.ID.IsZero()
	return !again
}

// fate is the outcome for some content: the reason why it was not removed, or none if it was.
type fate struct {
	id     manifest.Hash
	spared inventory.Reason
}
