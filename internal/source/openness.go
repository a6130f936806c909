package source

import (
	"path"
	"slices"
	"strings"
)

// Openness ranks a file by how likely a hub is to show it to callers whom it has not let in.
func (e Entry) Openness() int {
	name := strings.ToLower(e.Path)
	starts := func(prefix string) bool { return strings.HasPrefix(path.Base(name), prefix) }
	switch {
	case slices.ContainsFunc([]string{"readme", "licen", "notice", "use_policy"}, starts):
		return 3
	case strings.HasPrefix(name, "."), slices.Contains([]string{".md", ".pdf", ".png", ".jpg", ".jpeg", ".gif", ".svg", ".webp", ".mp4"}, path.Ext(name)):
		return 2
	case IsDataFile(name):
		return 0
	}
	return 1
}

// openness is that of the listing's best guarded file. It tells apart only those that a gate may leave open.
func (l Listing) openness() int {
	least := 4
	for _, e := range l.Files {
		if e.Key.Size > 0 && e.Path != ".gitattributes" {
			if least = min(least, e.Openness()); least <= 1 {
				return 1
			}
		}
	}
	return least
}

// Showcase reports whether a hub's commit has only cards and pictures. A gated repository may serve those to callers whom it has not let in.
func (l Listing) Showcase() bool { return l.Origin() == HubOrigin && l.openness() > 1 }

// MayBeOpen reports whether the hub may give a private listing, and its files, to callers whom it has not let in.
func (l Listing) MayBeOpen() bool { return l.Private && !l.Guarded && l.Showcase() }

// SpeaksFor reports whether a caller whom the origin lets read this commit may read another of the same repository.
func (l Listing) SpeaksFor(other Listing) bool {
	return !l.MayBeOpen() || l.openness() <= other.openness()
}
