package source

import "strings"

// OriginKind says what kind of server a target, a listing or a location is on. Each has an implementation in package
// origin. The kind follows from the name, so it is neither stored nor sent.
type OriginKind uint8

// The kinds of origin.
const (
	// NoOrigin is for what only peers can supply: an identifier, or files that were added.
	NoOrigin OriginKind = iota
	// HubOrigin is the node's hub, which has repositories and commits.
	HubOrigin
	// HTTPOrigin is any HTTP server, which has one file at a URL.
	HTTPOrigin
	// S3Origin is an object store, which has one object or a folder of them at an s3:// URL.
	S3Origin
)

func originOf(repo, url string) OriginKind {
	switch {
	case repo != "":
		return HubOrigin
	case strings.HasPrefix(url, s3Scheme):
		return S3Origin
	case url != "":
		return HTTPOrigin
	default:
		return NoOrigin
	}
}

// Origin returns the kind of server that can look the target up.
func (t Target) Origin() OriginKind { return originOf(t.Repo, t.URL) }

// Origin returns the kind of server that gave the listing.
func (l Listing) Origin() OriginKind { return originOf(l.Repo, l.URL) }

// Origin returns the kind of server that listed the file.
func (l Location) Origin() OriginKind {
	if l.Link != "" {
		return HubOrigin
	}
	return originOf(l.Repo, l.URL)
}
