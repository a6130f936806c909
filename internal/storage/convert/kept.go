package convert

import (
	"cmp"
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
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Formats 1 and 2 had all pins in one file, and treated additions as cache. Both become entries of the table of what is
// kept. An addition that is only a link to its original gets a copy of its own once the node runs, as a pin does.
//
// Those formats do not show whether a machine made an addition or pulled it, so all that may be one is kept. The conversion
// to format 3 guessed, and what it left as cache is kept now if it is still there.

func keepPinsAndAdditions(f Folder) error {
	table, missing, err := missingEntries(f)
	for i := 0; i < len(missing) && err == nil; i++ {
		err = table.Put(missing[i])
	}
	return err
}

// missingEntries returns the table, and what it lacks.
func missingEntries(f Folder) (_ *kept.Table, missing []kept.Entry, _ error) {
	items, err := readCatalog(f)
	if err != nil {
		return nil, nil, err
	}
	table := kept.Open(kept.Config{FS: f.FS, Data: f.Data, Stored: f.Store.Keys, Changed: func([]catalog.Copy) {}})
	made, err := table.Entries()
	if err != nil {
		return nil, nil, err
	}
	entries, err := earlierEntries(f, items, made)
	if err != nil {
		return nil, nil, err
	}
	for _, e := range entries {
		var had []source.Key // by a conversion after which the earlier release has run again
		for _, m := range made {
			if m.Reason == e.Reason && m.Release.Same(e.Release) {
				had = union(had, m.Files)
			}
		}
		if e.Files = union(had, e.Files); len(e.Files) > len(had) {
			missing = append(missing, e)
		}
	}
	return table, missing, nil
}

func union(a, b []source.Key) []source.Key {
	return slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(a, b)), source.Key.Compare))
}

// readCatalog returns every listing. It fails if one cannot be read, since that may be an addition's.
func readCatalog(f Folder) ([]catalog.Item, error) {
	listings, err := catalog.Open(filepath.Join(f.Data, "catalog"))
	if err != nil {
		return nil, err
	}
	items := slices.Collect(listings.All())
	return items, checkRead(listings)
}

// checkRead fails if a search of the catalog may have missed a listing.
func checkRead(listings *catalog.Catalog) error {
	if listings.Failures() > 0 {
		return errors.New("some of the files in its catalog cannot be read")
	}
	return nil
}

// earlierEntries returns what the earlier records call for, given the entries that there are already.
func earlierEntries(f Folder, items []catalog.Item, made []kept.Entry) ([]kept.Entry, error) {
	pins, err := earlierPins(f, items)
	if err != nil {
		return nil, err
	}
	listed := listedAdditions(f, items)
	private, err := privateAdditions(f, slices.Concat(made, listed))
	return slices.Concat(pins, listed, private), err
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
		entries = append(entries, e)
	}
	return entries, nil
}

// listedAdditions keeps what is left of each addition. Nothing says who made it, so it is the operator's.
func listedAdditions(f Folder, items []catalog.Item) (entries []kept.Entry) {
	isEarly := storedEarly(f)
	for _, item := range items {
		stored := slices.DeleteFunc(source.Keys(item.Files), func(key source.Key) bool { return !f.Store.Has(key) })
		if !item.Added() || len(stored) == 0 || !isEarly(slices.MaxFunc(stored, func(a, b source.Key) int { return cmp.Compare(a.Size, b.Size) })) {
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

// storedEarly returns a test of whether a file may have been stored under format 1 or 2. The format file of format 3 was written
// as the folder was made or converted.
func storedEarly(f Folder) func(source.Key) bool {
	raised, err := f.FS.Stat(filepath.Join(f.Data, "store", "format"))
	if f.Store.ConvertFrom() < 3 || err != nil {
		return func(source.Key) bool { return true }
	}
	return func(key source.Key) bool {
		stored, err := f.FS.Stat(f.Store.Path(key))
		return !errors.Is(err, fs.ErrNotExist) && !stored.Modified.Add(vfs.Backdate).After(raised.Modified)
	}
}

// privateAdditions keeps the files of every `add --private` as one addition, unless some other has them. They had no listing, only
// a line in the log of what is private.
func privateAdditions(f Folder, others []kept.Entry) ([]kept.Entry, error) {
	log, err := os.ReadFile(filepath.Join(f.Data, "access"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	accounted, isEarly := map[source.Key]bool{}, storedEarly(f)
	for _, e := range others {
		for _, key := range e.Files {
			accounted[key] = accounted[key] || e.Reason == inventory.Added
		}
	}
	owner := sha256.Sum256([]byte("(added)"))
	var files source.Listing
	for _, line := range regexp.MustCompile(fmt.Sprintf(`(?m)^private %x (sha256-\S+)`, owner[:16])).FindAllSubmatch(log, -1) {
		if key, err := source.ParseKey(string(line[1])); err == nil && f.Store.Has(key) && !accounted[key] && isEarly(key) {
			files.Files, accounted[key] = append(files.Files, source.Entry{Path: key.String(), Key: key}), true
		}
	}
	if len(files.Files) == 0 {
		return nil, nil
	}
	r := inventory.NewRelease(files, nil, files.Sum())
	r.Name, r.Private = inventory.PrivateAdditions, true
	return []kept.Entry{{Reason: inventory.Added, UID: os.Geteuid(), Release: r, Files: source.Keys(files.Files)}}, nil
}
