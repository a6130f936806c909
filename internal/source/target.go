package source

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
)

// DefaultRevision is the revision of a target that names none.
const DefaultRevision = "main"

// maxNameLength is the hub's limit on an organisation's or repository's name.
const maxNameLength = 96

const targetForms = "[datasets/]ORG/NAME[@REV], an http(s) URL, s3://BUCKET/PREFIX, oci://HOST/REPOSITORY[:TAG] or a 64-digit identifier"

// Target is what a user asks for. Exactly one of Repo, URL and ID is set.
type Target struct {
	Repo     string        `json:"repo,omitempty"`
	Revision string        `json:"revision,omitempty"` // set with Repo
	URL      string        `json:"url,omitempty"`
	ID       manifest.Hash `json:"id,omitzero"`
	// Confined is set by the node on anything but the hub that an ordinary user asks
	// for, or that a caller sends with it set. Requests on its behalf go only to the origins that the operator allows.
	Confined bool `json:"confined,omitempty"`
	// Glance is set on a URL of which only a name and a size are wanted, so that it is not downloaded to learn its key.
	Glance bool `json:"glance,omitempty"`
}

// ParseTarget reads [datasets/][ORG/]NAME[@REV], an HTTP or HTTPS URL, s3://BUCKET/PREFIX, oci://HOST/REPOSITORY[:TAG],
// or an identifier. Spellings of one target give equal values, and a presigned URL loses its signature. Its errors are of kind
// errcode.Invalid.
func ParseTarget(text string) (Target, error) {
	if scheme, rest, ok := strings.Cut(text, "://"); ok {
		if kind := kindByScheme(strings.ToLower(scheme) + "://"); kind != NoOrigin {
			return originKinds[kind].parse(rest)
		} else if _, known := defaultPorts[strings.ToLower(scheme)]; !known { // The rest may hold a secret.
			return Target{}, errcode.New(errcode.Invalid, "Kettle cannot read %.40q addresses: give %s", scheme+"://", targetForms)
		}
		url, err := NormalizeURL(text)
		url, _ = cutSignature(url)
		return Target{URL: url}, err
	}
	if id, err := manifest.ParseHash(strings.ToLower(text)); err == nil {
		if id.IsZero() {
			return Target{}, errcode.New(errcode.Invalid, "%s is not the identifier of anything", text)
		}
		return Target{ID: id}, nil
	}
	if strings.HasPrefix(text, bucketKind+"/") {
		return Target{}, errBucket(text)
	}
	repo, revision, pinned := strings.Cut(text, "@")
	if name, variant, ok := strings.Cut(repo, ":"); ok && validRepo(name) { // as llama.cpp and Ollama spell a choice of files
		return Target{}, errcode.New(errcode.Invalid, "%q is not a target: for that quantization give %s --include %q, and for a revision %q",
			text, name, "*"+variant+"*", name+"@"+variant)
	} else if !validRepo(repo) {
		return Target{}, errcode.New(errcode.Invalid, "%q is not a target: give %s", text, targetForms)
	}
	if !pinned {
		revision = DefaultRevision
	}
	if !validRevision(revision) {
		return Target{}, errcode.New(errcode.Invalid, "%q has no valid revision: give a branch, tag or commit after @", text)
	}
	return Target{Repo: repo, Revision: revision}, nil
}

// String returns the target as ParseTarget reads it.
func (t Target) String() string {
	switch {
	case t.Origin() == RegistryOrigin:
		return spellOCI(t.Repo, cmp.Or(t.Revision, LatestTag))
	case t.Repo != "":
		return t.Repo + "@" + cmp.Or(t.Revision, DefaultRevision)
	case t.URL != "":
		return t.URL
	default:
		return t.ID.String()
	}
}

// A repository's name starts with its kind, as its URL on the hub does, unless it is a model.
const modelKind = "models"

var repoKinds = []string{"datasets", "kernels", "spaces"}

// bucketKind begins the names of the hub's storage buckets, so no organisation has that name.
const bucketKind = "buckets"

func errBucket(text string) error {
	return errcode.New(errcode.Invalid, "%q is a storage bucket of the hub, which Kettle cannot read by that address; "+
		"use s3:// with the hub's S3 gateway, or download it with `hf buckets` and offer it with `kettle add`", text)
}

// SplitRepo returns a repository's kind as the hub's API spells it, such as "models" or "datasets", and the rest of
// its name.
func SplitRepo(repo string) (kind, name string) {
	if kind, name, ok := strings.Cut(repo, "/"); ok && slices.Contains(repoKinds, kind) {
		return kind, name
	}
	return modelKind, repo
}

// validRepo also keeps a name from escaping the URL or folder it is put in.
func validRepo(repo string) bool {
	_, repo = SplitRepo(repo)
	org, name, hasOrg := strings.Cut(repo, "/")
	return validName(org) && (!hasOrg || validName(name) && org != bucketKind)
}

func validName(name string) bool {
	return name != "" && len(name) <= maxNameLength && consistsOf(name, alphanumerics+"._-") &&
		name[0] != '.' && name[0] != '-' && !strings.Contains(name, "..")
}

// validRevision follows git's rules for the name of a reference.
func validRevision(revision string) bool {
	for part := range strings.SplitSeq(revision, "/") {
		if part == "" || part[0] == '.' {
			return false
		}
	}
	return utf8.ValidString(revision) && !strings.Contains(revision, "..") &&
		!strings.ContainsAny(revision, ` ~^:?*[\`) && !strings.ContainsFunc(revision, isControl)
}
