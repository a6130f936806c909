package convert

import (
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/origin/httpfile"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/storage/kept"
)

// Formats 1 to 3 saved the file of a URL as public even if the URL's query was a secret, and format 4 kept those records.
// Each such listing and file becomes private here. The next lookup of the URL opens both again if the query is no secret.

// mayHideSecret reports whether a listing's URL has a query that nothing has shown to be harmless.
func mayHideSecret(l source.Listing) bool {
	_, query, _ := strings.Cut(l.URL, "?")
	return l.Origin() == source.HTTPOrigin && l.HasQuery() && !l.OpenQuery && !httpfile.IsPlainQuery(query)
}

// closeSecretQueries closes the listings in the catalog, the copies of those listings in pins, and their files.
func closeSecretQueries(f Folder) error {
	listings, err := openCatalog(f)
	if err != nil {
		return err
	}
	items := slices.Collect(listings.All())
	if err := checkRead(listings); err != nil {
		return err
	}
	table := openKept(f)
	entries, err := table.Entries()
	if err != nil {
		return err
	}
	var all []source.Listing
	for _, item := range items {
		all = append(all, item.Listing)
	}
	for _, e := range entries {
		for _, copied := range e.Listings {
			all = append(all, copied.Listing)
		}
	}
	if !slices.ContainsFunc(all, mayHideSecret) {
		return nil
	}
	ledger, err := access.Open(access.Config{
		FS: f.FS, Data: f.Data, Files: f.Store.Keys(), Stored: f.Store.MayHave, PacksOf: f.Store.PacksOf, Remembers: listings.Any,
	})
	if err != nil {
		return err
	}
	if err := closeSecretFiles(f, ledger, all); err != nil {
		return err
	}
	for _, item := range items {
		if mayHideSecret(item.Listing) && !item.Private {
			if err := listings.MakePrivate(item); err != nil {
				return err
			}
		}
	}
	return closeKeptListings(table, entries)
}

// closeSecretFiles gives each public file of a secret URL to that URL, under every key of its content. Content stays public if
// some other public listing has delivered it. A listing that is private already counts too: a later lookup made it so, and
// left its file open.
func closeSecretFiles(f Folder, ledger *access.Ledger, listings []source.Listing) error {
	delivered := map[manifest.Hash]bool{} // by root
	for _, l := range listings {
		if !l.Private && !mayHideSecret(l) {
			for _, e := range l.Files {
				delivered[e.Root] = !e.Root.IsZero()
			}
		}
	}
	exposed, served := map[access.Owner][]source.Key{}, map[access.Owner][]source.Key{}
	for _, l := range listings {
		if !mayHideSecret(l) {
			continue
		}
		for _, e := range l.Files {
			stored, _ := f.Store.Record(e.Key)
			keys := slices.DeleteFunc(f.Store.Alike(e.Key), func(key source.Key) bool {
				return !f.Store.Has(key) || len(ledger.Owners(key)) > 0 || delivered[stored.Root]
			})
			exposed[l.PrivateOwner()] = append(exposed[l.PrivateOwner()], keys...)
			if stored.Sealed && e.Root == stored.Root {
				served[l.PrivateOwner()] = append(served[l.PrivateOwner()], keys...)
			}
		}
	}
	for owner, keys := range exposed {
		if err := ledger.Close(keys, owner); err != nil {
			return err
		}
		if err := ledger.Belong(served[owner], owner); err != nil { // So the URL's next pull costs no copy.
			return err
		}
	}
	return nil
}

func closeKeptListings(table *kept.Table, entries []kept.Entry) error {
	for _, e := range entries {
		var changed bool
		e.Listings = slices.Clone(e.Listings)
		for i, copied := range e.Listings {
			if mayHideSecret(copied.Listing) && !copied.Listing.Private {
				e.Listings[i].Listing.Private, changed = true, true
			}
		}
		if changed {
			if err := table.Put(e); err != nil {
				return err
			}
		}
	}
	return nil
}
