package convert

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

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
// to format 3 guessed, and the conversion to format 4 went by the times of files. What either left as cache is kept now.

func keepPinsAndAdditions(f Folder) error {
	items, err := readCatalog(f)
	if err != nil {
		return err
	}
	table := openKept(f)
	made, err := table.Entries()
	if err != nil {
		return err
	}
	entries, err := earlierEntries(f, items, made)
	if err != nil {
		return err
	}
	for _, e := range entries {
		var had []source.Key // by a conversion after which the earlier release has run again
		for _, m := range made {
			if m.Reason == e.Reason && m.Release.Same(e.Release) {
				had = union(had, m.Files)
			}
		}
		if e.Files = union(had, e.Files); len(e.Files) > len(had) {
			if err := table.Put(e); err != nil {
				return err
			}
		}
	}
	return nil
}

func openCatalog(f Folder) (*catalog.Catalog, error) {
	return catalog.Open(f.FS, filepath.Join(f.Data, "catalog"))
}

func openKept(f Folder) *kept.Table {
	return kept.Open(kept.Config{FS: f.FS, Data: f.Data, Stored: f.Store.Keys, Changed: func([]catalog.Copy) {}})
}

func union(a, b []source.Key) []source.Key {
	return slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(a, b)), source.Key.Compare))
}

// readCatalog returns every listing. It fails if one cannot be read, since that may be an addition's.
func readCatalog(f Folder) ([]catalog.Item, error) {
	listings, err := openCatalog(f)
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
	private, err := privateAdditions(f, items, slices.Concat(made, listed))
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
	isLate := addedLate(f)
	for _, item := range items {
		stored := slices.DeleteFunc(source.Keys(item.Files), func(key source.Key) bool { return !f.Store.Has(key) })
		if !item.Added() || len(stored) == 0 || isLate(item, stored) {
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

// addedLate returns a test of whether an addition is known to be later than the folder's format 2. If this machine had made such an
// addition, it would have an entry already.
//
// The format file was written at the last conversion, or when the folder was made. A copy without times only makes that seem
// later, and leaves the date inside a listing alone. A listing's date moves if the same files are added again, so the dates of
// the largest file and of its mark must agree. A pull may move the file's date, and never moves the mark's. A mark that is older
// than the listing shows that the file was here before that listing was made.
func addedLate(f Folder) func(catalog.Item, []source.Key) bool {
	raised, err := f.FS.Stat(filepath.Join(f.Data, "store", "format"))
	marks := sync.OnceValue(func() map[string]time.Time { return markDates(f) })
	return func(item catalog.Item, stored []source.Key) bool {
		if f.Store.ConvertFrom() < 3 || err != nil || !item.Taken.After(raised.Modified) {
			return false
		}
		largest := slices.MaxFunc(stored, func(a, b source.Key) int { return cmp.Compare(a.Size, b.Size) })
		if marked, found := marks()[largest.String()]; found && marked.Before(item.Taken) {
			return false
		}
		file, err := f.FS.Stat(f.Store.Path(largest))
		unfinished := errors.Is(err, fs.ErrNotExist)
		return unfinished || file.Modified.Add(vfs.Backdate).After(raised.Modified)
	}
}

// markDates returns the date of each file's mark, public or private, by the file's key. A mark that cannot be read counts as none.
func markDates(f Folder) map[string]time.Time {
	dates := map[string]time.Time{}
	marks, _ := os.ReadDir(filepath.Join(f.Data, "marks"))
	for _, mark := range marks {
		if info, err := mark.Info(); err == nil {
			key, _, _ := strings.Cut(mark.Name(), ".")
			dates[key] = info.ModTime()
		}
	}
	return dates
}

// pulledLate returns which of some files came after the folder's format 4, by [addedLate] and the earliest listing of each.
func pulledLate(f Folder, items []catalog.Item, files []source.Key) map[source.Key]bool {
	first := map[source.Key]*catalog.Item{}
	for _, key := range files {
		first[key] = nil
	}
	for i, item := range items {
		for _, e := range item.Files {
			if earliest, asked := first[e.Key]; asked && (earliest == nil || item.Taken.Before(earliest.Taken)) {
				first[e.Key] = &items[i]
			}
		}
	}
	late, isLate := map[source.Key]bool{}, addedLate(f)
	for key, item := range first {
		late[key] = f.Store.ConvertFrom() > 3 && item != nil && isLate(*item, []source.Key{key})
	}
	return late
}

// privateAdditions keeps the files of every `add --private` as one addition, unless some other has them. They had no listing, only
// a line in the log of what is private. A machine that pulled them from the adder has that line too, so what is known to have been
// pulled under format 4 stays cache.
func privateAdditions(f Folder, items []catalog.Item, others []kept.Entry) ([]kept.Entry, error) {
	log, err := accessLines(f)
	if err != nil {
		return nil, err
	}
	accounted := map[source.Key]bool{}
	for _, e := range others {
		for _, key := range e.Files {
			accounted[key] = accounted[key] || e.Reason == inventory.Added
		}
	}
	owner := sha256.Sum256([]byte("(added)"))
	var files source.Listing
	for _, line := range log {
		rest, added := strings.CutPrefix(line, fmt.Sprintf("private %x ", owner[:16]))
		name, _, _ := strings.Cut(strings.TrimSpace(rest), " ")
		if key, err := source.ParseKey(name); added && err == nil && key.Kind == source.SHA256 && f.Store.Has(key) && !accounted[key] {
			files.Files, accounted[key] = append(files.Files, source.Entry{Path: key.String(), Key: key}), true
		}
	}
	late := pulledLate(f, items, source.Keys(files.Files))
	if files.Files = slices.DeleteFunc(files.Files, func(e source.Entry) bool { return late[e.Key] }); len(files.Files) == 0 {
		return nil, nil
	}
	r := inventory.NewRelease(files, nil, files.Sum())
	r.Name, r.Private = inventory.PrivateAdditions, true
	return []kept.Entry{{Reason: inventory.Added, UID: os.Geteuid(), Release: r, Files: source.Keys(files.Files)}}, nil
}
