package gc

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/kept"
)

// Pins returns the pinned releases. It does not wait for other work.
func (g *Collector) Pins() ([]inventory.Release, error) { return g.keptFor(inventory.Pinned) }

func (g *Collector) keptFor(reason inventory.Reason) (releases []inventory.Release, _ error) {
	entries, err := g.kept.Entries()
	for _, e := range entries {
		if e.Reason == reason {
			releases = append(releases, releaseOf(e))
		}
	}
	return releases, err
}

// releaseOf returns an entry's release, marked as kept.
func releaseOf(e kept.Entry) inventory.Release {
	r := e.Release
	r.Pinned = e.Reason == inventory.Pinned
	if e.Reason == inventory.Added {
		r.Additions = []inventory.Addition{e.Addition()}
	}
	return r
}

// listed is the catalog's listings of one release, and whether any of them is public.
type listed struct {
	copies []catalog.Copy
	public bool
}

// listingsOf returns those of each of some releases, among some items.
func (g *Collector) listingsOf(items iter.Seq[catalog.Item], releases ...inventory.Release) []listed {
	found := make([]listed, len(releases))
	for item := range items {
		// Files that were added are kept under their own title, also while they are published under others.
		titles := append(g.releasesOf(item), inventory.NewRelease(item.Listing, nil, item.ID))
		for i, r := range releases {
			if slices.ContainsFunc(titles, r.Same) {
				found[i] = listed{append(found[i].copies, item.Copy()), found[i].public || !item.Secret()}
			}
		}
	}
	return found
}

// pin pins the chosen releases, and fails if one of them could not be pulled from this node. Even that one is pinned, so
// that what is left of it stays, and the rest once it has been fetched.
func (c *chore) pin(ctx context.Context) (lacks error) {
	if err := c.MayKeep(); err != nil {
		return err
	}
	var pins []kept.Entry
	var files []source.Key
	for i, listings := range c.listingsOf(c.cfg.Catalog.All(), c.chosen...) {
		if r := c.chosen[i]; !r.Lost() {
			pins = append(pins, c.newPin(r, listings.copies))
			files = append(files, pins[len(pins)-1].Files...)
		}
	}
	for _, p := range pins {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err := c.saveOnDuty(ctx, files, func() error { return c.kept.Put(p) }); err != nil {
			return fmt.Errorf("cannot save the pin of %s: %w", p.Release.Name, err)
		}
		if lacking := c.lacking(p); lacking != "" && lacks == nil {
			lacks = errcode.New(errcode.Unavailable, "this node lacks %s of %s@%.12s, and has pinned only the rest; "+
				"fetch it with `kettle pull --force-download` and pin again, or `kettle unpin` that version",
				lacking, p.Release.Name, p.Release.Version)
		}
	}
	for i := range c.report.Releases {
		c.report.Releases[i].Pinned, c.report.Releases[i].Unpinned = true, 0
	}
	return cmp.Or(lacks, c.checkMain())
}

// checkMain fails if a name also means the commit that a plain pull has last given, and that has been evicted since.
func (c *chore) checkMain() error {
	for _, r := range c.snapshot.Releases {
		gone := len(r.Asked) > 0 && slices.Contains(r.Revisions, source.DefaultRevision) && !slices.ContainsFunc(c.chosen, r.Same)
		if gone && slices.ContainsFunc(c.request.Names, func(name string) bool { return source.SameRepo(name, r.Name) }) {
			return errcode.New(errcode.Unavailable, "this node no longer has %s@%.12s, and has pinned only its other versions; "+
				"fetch it with `kettle pull --force-download` and pin again, or name the version that you mean", r.Name, r.Version)
		}
	}
	return nil
}

// newPin returns the pin of a release as it is now. Of one that was pulled only in part, on purpose, it has the files that
// were asked for, and those that the store has anything of.
func (c *chore) newPin(r inventory.Release, listings []catalog.Copy) kept.Entry {
	p := kept.Entry{Reason: inventory.Pinned, Release: inventory.Release{Title: r.Title, ID: r.ID, Paths: r.Paths, Repeats: r.Repeats}}
	p.Release.Revisions = nil
	p.Listings = listings
	for _, old := range c.entriesOf(r) {
		if old.Reason == inventory.Pinned {
			p.Release.Private = old.Release.Private // A release that was pinned while it was public stays so.
		}
		if len(p.Listings) == 0 {
			p.Listings = old.Listings
		}
	}
	files := setOf(r.Wanted())
	for key := range r.Paths {
		if _, begun := c.snapshot.Files[key]; begun {
			files[key] = true
		}
	}
	p.Files = slices.SortedFunc(maps.Keys(files), source.Key.Compare)
	return p
}

// entriesOf returns the entries that keep some releases.
func (c *chore) entriesOf(releases ...inventory.Release) []kept.Entry {
	return slices.DeleteFunc(slices.Clone(c.entries), func(e kept.Entry) bool { return !slices.ContainsFunc(releases, e.Release.Same) })
}

// unpin ends the pins of the chosen releases, and reports just those.
func (c *chore) unpin() error {
	for _, e := range c.entriesOf(c.chosen...) {
		if e.Reason != inventory.Pinned {
			continue
		}
		if err := c.kept.Delete(e); err != nil {
			return fmt.Errorf("cannot remove the pin of %s: %w", e.Release.Name, err)
		}
	}
	c.report.Releases = slices.DeleteFunc(c.report.Releases, func(s inventory.Summary) bool { return !s.Pinned })
	for i := range c.report.Releases {
		c.report.Releases[i].Pinned, c.report.Releases[i].Unpinned = false, 0
	}
	return nil
}

// lacking names what a pin needs and the node does not have.
func (c *chore) lacking(p kept.Entry) string {
	listedElsewhere := func(r inventory.Release) bool { return r.Same(p.Release) && (r.Published || len(r.Additions) > 0) }
	if len(p.Listings) == 0 && !slices.ContainsFunc(c.chosen, listedElsewhere) {
		return "the list of files"
	}
	var missing []string
	for _, key := range p.Files {
		if key.Size > 0 && !c.snapshot.Files[key].Sealed {
			missing = append(missing, p.Release.Paths[key])
		}
	}
	slices.Sort(missing)
	const most = 3
	if len(missing) > most {
		return fmt.Sprintf("%s and %d more files", strings.Join(missing[:most], ", "), len(missing)-most)
	}
	return strings.Join(missing, ", ")
}
