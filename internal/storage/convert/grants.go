package convert

import (
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/access"
)

// endUncheckedGrants ends the grants that may open more than the hub has allowed.
//
// A gated repository may show its cards and pictures to any login. If the hub gave the repository an identifier, format 3 saved
// such a pull as a grant for the whole repository. Format 4 kept those grants, and copied them between machines. They look like
// any reader's, so a grant survives only if a listing here shows that it is of another kind.
func endUncheckedGrants(f Folder) error {
	listings, err := openCatalog(f)
	if err != nil {
		return err
	}
	sound := map[source.Owner]bool{}
	for item := range listings.All() { // A listing that cannot be read spares no grant.
		wholeRepository := item.Realm != "" && (item.Nested() || item.Origin() == source.HubOrigin && !item.Showcase())
		if !wholeRepository {
			sound[item.Scope()] = true
		}
	}
	cfg := access.Config{FS: f.FS, Data: f.Data, Stored: f.Store.Has, Remembers: listings.Any}
	for _, r := range f.Store.Inventory() {
		cfg.Files = append(cfg.Files, r.Key)
	}
	ledger, err := access.Open(cfg)
	if err != nil {
		return err
	}
	return ledger.EndGrants(func(scope source.Owner) bool { return !sound[scope] })
}
