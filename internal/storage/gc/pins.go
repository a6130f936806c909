package gc

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

// lostPins is the name of the pin that stands for those of a damaged record. It has every file that was stored, so that
// none is evicted before the operator has pinned again all that should be.
const lostPins = "lost-pins"

// Pins returns the pinned releases. It does not wait for other work.
func (g *Collector) Pins() ([]inventory.Release, error) {
	pins, err := g.pins.read()
	return releasesIn(pins), err
}

func releasesIn(pins []pin) (releases []inventory.Release) {
	for _, p := range pins {
		releases = append(releases, p.Release)
	}
	return releases
}

// Warnings says what is wrong with the pins. It does not wait for the disk.
func (g *Collector) Warnings() []string {
	if trouble := g.pins.trouble.Load(); trouble != nil {
		return []string{trouble.Message}
	}
	if set := g.pins.known.Load(); set != nil && slices.ContainsFunc(set.pins, func(p pin) bool { return p.Name == lostPins }) {
		return []string{"the record of pins was damaged, so all that was stored then is kept; " +
			"pin again what was pinned, and then run `kettle unpin " + lostPins + "`"}
	}
	if g.pinsAtRisk.Load() {
		return []string{"saving over a delivered or added file would destroy a pinned one, which the node has failed to copy; " +
			"`kettle pin` says which and why"}
	}
	return nil
}

// tendPins restores the record of pins on the disk, and gives their listings to the pins of older builds.
func (g *Collector) tendPins(ctx context.Context) error {
	pins, err := g.pins.read()
	g.pins.mend()
	if err != nil || g.pinsTended || !slices.ContainsFunc(pins, func(p pin) bool { return len(p.Listings) == 0 }) {
		return err
	}
	return g.onDuty(ctx, func() error {
		pins, err := g.pins.read()
		if err != nil {
			return err
		}
		pins = slices.Clone(pins)
		g.copyListings(pins)
		err = g.pins.write(pins)
		g.pinsTended = err == nil
		return err
	})
}

// copyListings gives pins the catalog's listings of their releases. A pin keeps its own if the catalog has none.
func (g *Collector) copyListings(pins []pin) {
	found := make([][]catalog.Copy, len(pins))
	for item := range g.cfg.Catalog.All() {
		// Files that were added are pinned under their own title, also while they are published under others.
		titles := append(g.releasesOf(item), inventory.NewRelease(item.Listing, nil, item.ID))
		for i, p := range pins {
			if slices.ContainsFunc(titles, p.Same) {
				found[i] = append(found[i], item.Copy())
			}
		}
	}
	for i := range pins {
		if found[i] != nil {
			pins[i].Listings = found[i]
		}
	}
}

// readPins returns the pins for a chore. While their record is damaged, the actions that remove nothing see lostPins.
func (c *chore) readPins() ([]pin, error) {
	pins, err := c.pins.read()
	if !errors.Is(err, errPinsDamaged) || c.request.Action == inventory.Remove || c.request.Action == inventory.Collect {
		return pins, err
	}
	lost := inventory.Release{Title: inventory.Title{Name: lostPins}, Paths: map[source.Key]string{}, Pinned: true}
	for _, r := range c.cfg.Store.Inventory() {
		lost.Paths[r.Key] = ""
	}
	return []pin{{Release: lost}}, nil
}

// pin pins the chosen releases, and fails if one of them could not be pulled from this node. Even that one is pinned, so
// that what is left of it stays, and the rest once it has been fetched.
func (c *chore) pin() error {
	var pins []pin
	for _, r := range c.chosen {
		p := pin{Release: r}
		if i := slices.IndexFunc(c.pinned, func(old pin) bool { return old.Same(r) }); i >= 0 {
			p.Private = c.pinned[i].Private // A release that was pinned while it was public stays so.
			p.Listings = c.pinned[i].Listings
		}
		p.Pinned, p.Revisions = true, nil
		pins = append(pins, p)
	}
	c.copyListings(pins)
	if err := c.savePins(pins, true); err != nil {
		return err
	}
	for _, p := range pins {
		if lacking := c.lacking(p); lacking != "" {
			return errcode.New(errcode.Unavailable, "this node lacks %s of %s@%.12s, and has pinned only the rest; "+
				"fetch it with `kettle pull --force-download` and pin again, or `kettle unpin` that version", lacking, p.Name, p.Version)
		}
	}
	return nil
}

// savePins replaces the pins of the chosen releases with the given ones.
func (c *chore) savePins(pins []pin, pinned bool) error {
	others := slices.DeleteFunc(slices.Clone(c.pinned), func(p pin) bool { return slices.ContainsFunc(c.chosen, p.Same) })
	for i := range c.report.Releases {
		c.report.Releases[i].Pinned = pinned
	}
	return c.pins.write(append(others, pins...))
}

// needs returns the files that a pin needs. A release that was pulled only in part, on purpose, needs just those that
// were asked for and, if withBegun is set, those that the store has anything of.
func (c *chore) needs(p pin, withBegun bool) map[source.Key]bool {
	chosen := map[source.Key]bool{}
	for _, listing := range p.Listings {
		for _, e := range listing.Chosen() {
			chosen[e.Key] = true
		}
	}
	needed := map[source.Key]bool{}
	for key := range p.Paths {
		if _, begun := c.snapshot.Files[key]; key.Size > 0 && p.Name != lostPins && (begun && withBegun || chosen[key] || len(chosen) == 0) {
			needed[key] = true
		}
	}
	return needed
}

// lacking names what a pin needs and the node does not have.
func (c *chore) lacking(p pin) string {
	if p.Name == lostPins {
		return ""
	}
	if len(p.Listings) == 0 && !p.Published {
		return "the list of files"
	}
	var missing []string
	for key := range c.needs(p, true) {
		if !c.snapshot.Files[key].Sealed {
			missing = append(missing, p.Paths[key])
		}
	}
	slices.Sort(missing)
	const most = 3
	if len(missing) > most {
		return fmt.Sprintf("%s and %d more files", strings.Join(missing[:most], ", "), len(missing)-most)
	}
	return strings.Join(missing, ", ")
}
