package convert

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/kept"
	"github.com/kettle-swarm/kettle/internal/storage/record"
)

// Formats 1 and 2 had all pins in one file, and treated additions as cache. Both become entries of the table of what is
// kept. An addition that is only a link to its original gets a copy of its own once the node runs, as a pin does.

func keepPinsAndAdditions(f Folder) error {
	items, err := readCatalog(f)
	if err != nil {
		return err
	}
	table := kept.Open(kept.Config{FS: f.FS, Data: f.Data, Stored: f.Store.Keys, Changed: func([]catalog.Copy) {}})
	made, err := table.Entries()
	if err != nil {
		return err
	}
	entries, err := earlierEntries(f, items)
	if err != nil {
		return err
	}
	for _, e := range entries {
		if slices.ContainsFunc(made, func(m kept.Entry) bool { return m.Reason == e.Reason && m.Release.Same(e.Release) }) {
			continue
		}
		if err := table.Put(e); err != nil {
			return err
		}
	}
	return pinsFile(f).Remove()
}

// readCatalog returns every listing. It fails if one cannot be read, since that may be an addition's.
func readCatalog(f Folder) ([]catalog.Item, error) {
	listings, err := catalog.Open(filepath.Join(f.Data, "catalog"))
	if err != nil {
		return nil, err
	}
	items := slices.Collect(listings.All())
	if listings.Failures() > 0 {
		return nil, errors.New("some of the files in its catalog cannot be read")
	}
	return items, nil
}

func earlierEntries(f Folder, items []catalog.Item) ([]kept.Entry, error) {
	pins, err := earlierPins(f, items)
	if err != nil {
		return nil, err
	}
	private, err := privateAdditions(f, items)
	return slices.Concat(pins, listedAdditions(f, items), private), err
}

// earlierPin has listings only in format 2.
type earlierPin struct {
	inventory.Release
	Listings []catalog.Copy `json:"listings"`
}

func pinsFile(f Folder) record.File[[]earlierPin] {
	return record.Twice[[]earlierPin](f.FS, filepath.Join(f.Data, "pins"))
}

// earlierPins gives each pin the files that it protected or needed: those that are stored, and those that were asked for.
func earlierPins(f Folder, items []catalog.Item) (entries []kept.Entry, _ error) {
	pins, err := pinsFile(f).Load()
	if errors.Is(err, record.ErrDamaged) {
		return []kept.Entry{kept.StandIn(f.Store.Keys())}, nil
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, p := range pins {
		e := kept.Entry{Reason: inventory.Pinned, Release: p.Release, Listings: p.Listings}
		for _, item := range items {
			publishedAs := item.Origin() == source.NoOrigin && !p.ID.IsZero() && item.ID == p.ID
			if len(p.Listings) == 0 && (publishedAs || p.Same(inventory.NewRelease(item.Listing, nil, item.ID))) {
				e.Listings = append(e.Listings, item.Copy())
			}
		}
		for _, l := range e.Listings {
			p.Asked = append(p.Asked, source.Keys(l.Chosen())...)
		}
		e.Files = p.Wanted()
		for key := range p.Paths {
			if f.Store.Has(key) {
				e.Files = append(e.Files, key)
			}
		}
		slices.SortFunc(e.Files, source.Key.Compare)
		e.Files = slices.Compact(e.Files)
		entries = append(entries, e)
	}
	return entries, nil
}

// listedAdditions keeps what is left of each addition. Nothing says who made it, so it is the operator's.
func listedAdditions(f Folder, items []catalog.Item) (entries []kept.Entry) {
	for _, item := range items {
		stored := slices.DeleteFunc(source.Keys(item.Files), func(key source.Key) bool { return !f.Store.Has(key) })
		if !item.Added() || len(stored) == 0 || wasPulled(f, item, stored) {
			continue
		}
		r := inventory.NewRelease(item.Listing, nil, item.ID)
		i := slices.IndexFunc(entries, func(e kept.Entry) bool { return e.Release.Same(r) })
		if i < 0 {
			i, entries = len(entries), append(entries, kept.Entry{Reason: inventory.Added, UID: os.Geteuid(), Release: r, Files: stored})
		}
		entries[i].Listings = append(entries[i].Listings, item.Copy())
	}
	return entries
}

// wasPulled reports whether this machine only has a copy of another machine's addition. Their listings are alike, so it
// takes two signs of a pull, and anything doubtful is kept:
//
//   - `add` stored each small file under its name in git too, and a pull did not;
//   - `add` dated each file a little before it stored it, so that the first is usually older than the listing.
func wasPulled(f Folder, item catalog.Item, stored []source.Key) bool {
	const maxGitBlob = 64 << 20
	var anySmall bool
	for _, key := range stored {
		info, err := f.FS.Stat(filepath.Join(f.Data, "store", "content", key.String()+".sealed"))
		if err == nil && info.Modified.Before(item.Taken) {
			return false
		}
		if err == nil && slices.ContainsFunc(f.Store.Twins(key), func(twin source.Key) bool { return twin.Kind == source.GitBlob }) {
			return false
		}
		anySmall = anySmall || err == nil && key.Size <= maxGitBlob
	}
	return anySmall
}

// privateAdditions keeps the files of every `add --private` as one addition. They had no listing, only a line in the log of
// what is private. A machine that pulled them from the adder has that line too, but also the listing by which it did.
func privateAdditions(f Folder, items []catalog.Item) ([]kept.Entry, error) {
	log, err := os.ReadFile(filepath.Join(f.Data, "access"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	accounted := map[source.Key]bool{}
	for _, item := range items {
		for _, e := range item.Copy().Chosen() {
			accounted[e.Key] = accounted[e.Key] || item.Added() || item.Origin() != source.NoOrigin
		}
	}
	owner := sha256.Sum256([]byte("(added)"))
	var files source.Listing
	for _, line := range regexp.MustCompile(fmt.Sprintf(`(?m)^private %x (sha256-\S+)`, owner[:16])).FindAllSubmatch(log, -1) {
		if key, err := source.ParseKey(string(line[1])); err == nil && f.Store.Has(key) && !accounted[key] {
			files.Files, accounted[key] = append(files.Files, source.Entry{Path: key.String(), Key: key}), true
		}
	}
	if len(files.Files) == 0 {
		return nil, nil
	}
	r := inventory.NewRelease(files, nil, files.Sum())
	r.Name, r.Private = "private-additions", true
	return []kept.Entry{{Reason: inventory.Added, UID: os.Geteuid(), Release: r, Files: source.Keys(files.Files)}}, nil
}
