package source

// Repository returns what a hub's listing has in common with the same repository's listings under a former or a later name: the
// hub's identifier, or for want of that the commit. It is zero for other origins, which have no redirects between names.
func (l Listing) Repository() Owner {
	switch {
	case l.Origin() != HubOrigin:
		return Owner{}
	case l.Identified():
		return OwnerOf("repository " + l.Realm)
	default:
		return OwnerOf("commit " + l.Commit)
	}
}

// Identified reports whether the listing's Realm is the hub's identifier of its repository.
func (l Listing) Identified() bool { return l.Origin() == HubOrigin && l.Realm != "" && !l.Unproven() }
