package source

import (
	"cmp"
	"strings"
)

// OriginKind says what kind of server a target, a listing or a location is on. Each has an implementation in package
// origin. The kind follows from the name, so it is neither stored nor sent.
//
// Other packages ask what a kind can do. They name one only for what is its alone, such as the hub's cache or a URL's signature.
type OriginKind uint8

// The kinds of origin.
const (
	// NoOrigin is for what only peers can supply: an identifier, or files that were added.
	NoOrigin OriginKind = iota
	// HubOrigin is the node's hub. Every node knows its address, so any can ask it for others.
	HubOrigin
	// HTTPOrigin is any HTTP server, which has one file at a URL.
	HTTPOrigin
	// S3Origin is an object store, which has one object or a folder of them at an s3:// URL.
	S3Origin
	// RegistryOrigin is an OCI registry, which has artifacts in a repository at an oci:// address.
	RegistryOrigin
)

// originKinds describes each kind. The methods below say what the fields mean.
var originKinds = [...]struct {
	// scheme begins its names, and parse reads the rest of one. The hub's names and plain URLs have neither.
	scheme string
	parse  func(rest string) (Target, error)

	digests, revisions, prefixes, accessRules, hubToken bool
}{
	NoOrigin:       {digests: true, hubToken: true},
	HubOrigin:      {digests: true, revisions: true, accessRules: true, hubToken: true},
	HTTPOrigin:     {},
	S3Origin:       {scheme: s3Scheme, parse: parseS3, prefixes: true, accessRules: true},
	RegistryOrigin: {scheme: ociScheme, parse: parseOCI, digests: true, revisions: true, accessRules: true},
}

// HasDigests reports whether every file is listed with a digest of its content.
func (k OriginKind) HasDigests() bool { return originKinds[k].digests }

// HasRevisions reports whether a name is a repository, whose commits never change, and whose branches or tags each name one.
// Such a target has a Repo, and any other a URL.
func (k OriginKind) HasRevisions() bool { return originKinds[k].revisions }

// HasPrefixes reports whether a name stands for whatever is under it now, with or without a final slash. Its files
// change one at a time, and no earlier version can be asked for.
func (k OriginKind) HasPrefixes() bool { return originKinds[k].prefixes }

// HasVersions reports whether machines can agree on one version of a name, and notice the next.
func (k OriginKind) HasVersions() bool { return k.HasRevisions() || k.HasPrefixes() }

// HasAccessRules reports whether the origin knows its callers, and may take their access away at any time.
func (k OriginKind) HasAccessRules() bool { return originKinds[k].accessRules }

// TakesHubToken reports whether the caller's credential is its token for the hub. An identifier may turn out to need that.
func (k OriginKind) TakesHubToken() bool { return originKinds[k].hubToken }

// kindByScheme returns the kind whose scheme begins a name, or NoOrigin.
func kindByScheme(name string) OriginKind {
	for kind := range originKinds {
		if scheme := originKinds[kind].scheme; scheme != "" && strings.HasPrefix(name, scheme) {
			return OriginKind(kind)
		}
	}
	return NoOrigin
}

func originOf(repo, url string) OriginKind {
	switch {
	case repo != "":
		return cmp.Or(kindByScheme(repo), HubOrigin)
	case url != "":
		return cmp.Or(kindByScheme(url), HTTPOrigin)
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

// OwnToken returns a caller's token if it is for the target's origin, and otherwise nothing. One origin can lead to another,
// as an identifier or a shared file does, and must not be sent the other's secret.
func (t Target) OwnToken(token string) string {
	own := !strings.HasPrefix(token, ociScheme)
	switch t.Origin() {
	case HTTPOrigin:
		own = IsPresigned(t.URL, token)
	case RegistryOrigin:
		own = strings.HasPrefix(token, RegistryTokenPrefix(t.Repo))
	default:
	}
	if !own {
		return ""
	}
	return token
}
