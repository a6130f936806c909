package gc

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/evict"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

// Manage lists, removes, pins or verifies stored files. Users who are not operators may only list them,
// without the names of private ones, and end their own holds.
func (g *Collector) Manage(ctx context.Context, r inventory.Request, caller inventory.Caller) (inventory.Report, error) {
	if !caller.Operator && r.Action != inventory.List && r.Action != inventory.Unhold {
		return inventory.Report{}, errcode.New(errcode.Denied, "only root and the daemon's own user may run `kettle %s`; try sudo", r.Action)
	}
	c := &chore{Collector: g, request: r, counted: map[fate]bool{}}
	c.report.Spared = map[inventory.Reason]inventory.Count{}
	defer g.verifying.Delete(c)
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
	if r.Action == inventory.Pin || r.Action == inventory.Unpin {
		offer(g.pinsChanged, struct{}{})
	}
	if err == nil && r.Action == inventory.Verify { // It takes long, and must not hold up eviction.
		err = c.verify(ctx)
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
	pinned   []pin
	chosen   []inventory.Release
	counted  map[fate]bool
	// removed has the files that were removed since a verification began. It is guarded by duty.
	removed map[source.Key]bool
}

// forced reports whether the operator has named the files to remove. Neighbours cannot keep those on
// the disk: they can get the pieces elsewhere, and in a busy site one of them is always reading.
func (c *chore) forced() bool { return c.request.Action == inventory.Remove }

func (c *chore) takeSnapshot(caller inventory.Caller) (err error) {
	// A pull that has just ended may not have saved its listing yet.
	if err := c.host.AwaitListings(); err != nil {
		return err
	}
	if c.pinned, err = c.readPins(); err != nil {
		return err
	}
	files, traded, err := c.surveyWith(releasesIn(c.pinned))
	if err != nil {
		return err
	}
	c.snapshot.Caller = caller
	c.snapshot.Holds = c.holds.List()
	c.snapshot.Deliveries = c.deliveries.current(files)
	c.snapshot.Files = map[source.Key]inventory.File{}
	for _, f := range files {
		if c.forced() && traded[f.Key] {
			f.InUse = false
		}
		c.snapshot.Files[f.Key] = inventory.File{File: f}
	}
	for _, r := range c.cfg.Store.Inventory() {
		if f, ok := c.snapshot.Files[r.Key]; ok {
			f.ID, f.Sealed = r.ID, r.Sealed
			c.snapshot.Files[r.Key] = f
		}
	}
	for item := range c.cfg.Catalog.All() {
		for _, r := range c.releasesOf(item) {
			c.snapshot.Add(r)
		}
	}
	kept, err := c.published()
	if err != nil {
		return err
	}
	for _, r := range kept {
		c.snapshot.Add(r)
	}
	for _, pin := range c.pinned {
		c.snapshot.Add(pin.Release)
	}
	for _, h := range c.snapshot.Holds {
		c.snapshot.Add(h.Release)
	}
	c.snapshot.FindTwins()
	if c.cfg.Meaning != nil {
		c.snapshot.Meanings = map[string]inventory.Meaning{}
		for _, name := range c.request.Names {
			c.snapshot.Meanings[name] = c.cfg.Meaning(name)
		}
	}
	c.chosen, err = c.snapshot.Select(c.request.Names, caller.Operator)
	for name, m := range c.snapshot.Meanings {
		if err == nil && m.Part && c.request.Action != inventory.List { // It would act on other files than that, or on more.
			err = errcode.New(errcode.Invalid, "%s means only some files, and `kettle %s` is for whole releases; `kettle ls` names those",
				name, c.request.Action)
		}
	}
	c.report.Releases = c.snapshot.Summarise(c.chosen)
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
		return c.collect(ctx)
	case action == inventory.Remove && len(c.request.Names) > 0:
		return c.removeChosen(ctx)
	case action == inventory.Pin && len(c.request.Names) > 0:
		return c.pin()
	case action == inventory.Unpin && len(c.request.Names) > 0:
		return c.savePins(nil, false)
	case action == inventory.Unhold && len(c.request.Names) > 0:
		return c.unhold()
	default:
		return errcode.New(errcode.Invalid, "the daemon does not understand this %q; run the same kettle as the daemon", action)
	}
}

// divideSpace looks at the store again if the action may have changed it.
func (c *chore) divideSpace() (err error) {
	var files []evict.File
	if c.request.Action == inventory.List {
		for _, f := range c.snapshot.Files {
			files = append(files, f.File)
		}
	} else {
		var pins []pin
		if pins, err = c.readPins(); err == nil {
			files, _, err = c.surveyWith(releasesIn(pins))
		}
	}
	c.report.Space = inventory.DivideSpace(files, c.holds.List(), c.snapshot.Deliveries)
	return err
}

// unhold makes the time of the caller's holds run out, or of everyone's for an operator.
func (c *chore) unhold() error {
	caller := c.snapshot.Caller
	for _, h := range c.snapshot.Holds {
		if slices.ContainsFunc(c.chosen, h.Release.Same) && (caller.Operator || h.UID == caller.UID) {
			if err := c.holds.EndTime(h.ID); err != nil {
				return err
			}
		}
	}
	c.snapshot.Holds = c.holds.List()
	c.report.Releases = c.snapshot.Summarise(c.chosen)
	for _, h := range c.snapshot.Holds {
		if len(h.Release.Paths) == 0 {
			c.report.LostHolds++
		}
	}
	return nil
}

func (c *chore) removeChosen(ctx context.Context) error {
	for _, r := range c.chosen {
		if r.Published {
			return errcode.New(errcode.Invalid, "%s@%s is published, and this machine keeps one of its two copies; "+
				"only `kettle unpublish` removes it", r.Name, strings.Join(r.Revisions, ","))
		}
		if !slices.ContainsFunc(c.request.Names, func(name string) bool { return c.snapshot.Names(r, name) }) {
			return errcode.New(errcode.Invalid, "that means only some files of %s@%.12s; name that to remove them all", r.Name, r.Version)
		}
		if r.Pinned {
			return errcode.New(errcode.Invalid, "%s@%.12s is pinned; `kettle unpin` it first", r.Name, r.Version)
		}
	}
	shared := c.snapshot.Others(c.chosen)
	for _, f := range c.filesOf(c.chosen) {
		if shared[f.Key] {
			c.spare(f.File, inventory.Shared)
		} else if err := c.remove(ctx, f.File); err != nil {
			return err
		}
	}
	// A release that could not be removed keeps its name, for a second try.
	if c.report.Spared[inventory.InUse].Files+c.report.Spared[inventory.OnHold].Files > 0 {
		return nil
	}
	return c.forget(func(r inventory.Release) bool { return slices.ContainsFunc(c.chosen, r.Same) })
}

// collect removes abandoned downloads and old files, then whatever is over the
// limits, then the listings of which nothing is left.
func (c *chore) collect(ctx context.Context) error {
	need, err := c.shortage()
	if err != nil {
		return err
	}
	var rest []evict.File
	for _, f := range c.filesOf(c.chosen) {
		old := c.request.UnusedFor > 0 && time.Since(f.Used) > c.request.UnusedFor
		if !old && (f.Sealed || c.cfg.Store.MayBeWhole(f.Key)) {
			rest = append(rest, f.File)
		} else if err := c.remove(ctx, f.File); err != nil {
			return err
		}
	}
	need = evict.Room{Quota: need.Quota - c.report.Done.Bytes, Disk: need.Disk - c.report.Freed}
	excess, err := c.choose(ctx, rest, need)
	if err != nil {
		return err
	}
	for _, f := range excess {
		if err := c.remove(ctx, f); err != nil {
			return err
		}
	}
	c.report.Releases = nil
	return c.forget(func(r inventory.Release) bool {
		i := slices.IndexFunc(c.snapshot.Releases, r.Same) // A listing saved meanwhile is not there.
		return i >= 0 && !c.snapshot.Releases[i].Pinned && !c.snapshot.Has(r)
	})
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

func (c *chore) remove(ctx context.Context, f evict.File) (err error) {
	if f.Published {
		c.spare(f, inventory.Published)
		return nil
	}
	if f.Pinned {
		c.spare(f, inventory.Pinned)
		return nil
	}
	if c.holds.Has(f.Key) {
		c.spare(f, inventory.OnHold)
		return nil
	}
	removed := !f.InUse
	if !c.request.DryRun {
		if removed, err = c.removeFile(ctx, f.Key, c.forced()); err != nil {
			return err
		}
	}
	if !removed {
		c.spare(f, inventory.InUse)
		return nil
	}
	if !c.request.DryRun {
		c.cfg.Log.Info("removed a file", "key", f.Key, "command", c.request.Action)
	}
	c.done(f)
	c.report.Freed += f.Frees
	delete(c.snapshot.Files, f.Key)
	return nil
}

func (c *chore) done(f evict.File) {
	if c.first(f, "") {
		c.report.Done = c.report.Done.Plus(f.Key.Size)
	}
}

func (c *chore) spare(f evict.File, why inventory.Reason) {
	if c.first(f, why) {
		c.report.Spared[why] = c.report.Spared[why].Plus(f.Key.Size)
	}
}

// first reports whether no twin of a file has been counted with the same outcome yet, so that shared content is counted
// once.
func (c *chore) first(f evict.File, spared inventory.Reason) bool {
	again := c.counted[fate{f.ID, spared}]
	c.counted[fate{f.ID, spared}] = !f.ID.IsZero()
	return !again
}

// fate is the outcome for some content: the reason why it was not removed, or none if it was.
type fate struct {
	id     manifest.Hash
	spared inventory.Reason
}

func (c *chore) forget(match func(inventory.Release) bool) error {
	if c.request.DryRun {
		return nil
	}
	for item := range c.cfg.Catalog.All() {
		if !slices.ContainsFunc(c.releasesOf(item), func(r inventory.Release) bool { return !match(r) }) {
			if err := c.cfg.Catalog.Forget(item); err != nil {
				return err
			}
		}
	}
	return nil
}
