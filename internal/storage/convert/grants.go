package convert

import (
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/access"
)

// forgetCredentials ends every grant to a token or a password, and removes the fingerprints that are not known to be of hub tokens.
//
// No such grant can be checked. Format 3 saved a pull of a gated repository's pictures as a grant for the whole repository. Up to
// format 4, a copy of a history got a grant for the original's files, and a short password had a fingerprint that anybody can test
// guesses against. Every node of the fleet ends its grants, so the refusals that overruled those grants can go too.
func forgetCredentials(f Folder) error {
	listings, err := openCatalog(f)
	if err != nil {
		return err
	}
	onHub := map[access.Owner]bool{} // A token that has pulled one of these by name may still pull it by identifier.
	for item := range listings.All() {
		for _, commit := range item.Commits() {
			if commit.Origin() == source.HubOrigin {
				name := access.Everyone(commit)
				onHub[name.Name], onHub[access.Showcases(name).Name] = true, true
			}
		}
	}
	ledger, err := access.Open(access.Config{
		FS: f.FS, Data: f.Data, Files: f.Store.Keys(), Stored: f.Store.MayHave, PacksOf: f.Store.PacksOf, Remembers: listings.Any,
	})
	if err != nil {
		return err
	}
	return ledger.ForgetCredentials(onHub)
}
