package source

import (
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
)

// publicHubs are the host names of the public hub. A link copied from a browser has one of them even where the nodes
// use a mirror.
var publicHubs = []string{"huggingface.co", "www.huggingface.co", "hf.co"}

// Address is what a user typed: a target, and what else the text says about the files that are wanted.
type Address struct {
	Target
	// Path, if set, is the one file or folder of the repository that is wanted.
	Path string
	// SHA256, if set, is the digest that a URL states for its file.
	SHA256 manifest.Hash
	// Presigned is the whole URL, if it has a signature. It is a secret, and serves as the caller's token.
	Presigned string
	// Ambiguous is set when a URL was read as a repository's page, but may be a plain file on the hub's server.
	Ambiguous bool
	// ShortID is set if the text was the start of an identifier, which only a node can complete. The target is then a
	// repository of that name, which hf://NAME still reaches.
	ShortID string
}

// ParseAddress reads everything that ParseTarget does, and hf://REPO[@REV][/PATH]. Only the node knows which server
// is the hub, so an HTTP URL stays a URL until [Address.OnHub] has seen it.
func ParseAddress(text string) (Address, error) {
	if scheme, rest, ok := strings.Cut(text, "://"); ok && strings.EqualFold(scheme, "hf") {
		return parseHF(rest)
	}
	target, err := ParseTarget(text)
	if short := strings.ToLower(text); IsShortID(short) {
		return Address{Target: target, ShortID: short}, err
	}
	if err != nil || target.Origin() != HTTPOrigin {
		return Address{Target: target}, err
	}
	_, fragment, _ := strings.Cut(text, "#")
	address := Address{Target: target}
	if whole, _ := NormalizeURL(text); whole != target.URL {
		address.Presigned = whole
	}
	address.SHA256, err = statedDigest(target.URL, fragment)
	return address, err
}

// parseHF reads what follows hf://, as huggingface_hub's file system does.
func parseHF(text string) (Address, error) {
	if first, _, _ := strings.Cut(strings.Trim(text, "/"), "/"); first == bucketKind {
		return Address{}, errBucket("hf://" + text)
	}
	kind, parts := cutKind(strings.Split(strings.Trim(text, "/"), "/"))
	length := min(2, len(parts))
	if strings.Contains(parts[0], "@") {
		length = 1
	}
	name, revision, pinned := strings.Cut(strings.Join(parts[:length], "/"), "@")
	rest := parts[length:]
	if !pinned {
		revision = DefaultRevision
	}
	revision, rest = cutRevision(append([]string{unescape(revision)}, rest...))
	address, ok := inRepo(kind+name, revision, rest)
	if !ok {
		return Address{}, errcode.New(errcode.Invalid,
			"%q is not a place on the hub: give hf://[datasets/]ORG/NAME[@REV][/PATH]", "hf://"+text)
	}
	return address, nil
}

// OnHub reads a URL of the given hub, or of the public hub that it mirrors, as a repository, a revision and a path.
// Files that are named this way are held to the hub's digests. Any other address is returned as it is.
func (a Address) OnHub(hub string) Address {
	parts, public := hubPath(a.URL, hub)
	if len(parts) == 0 {
		return a
	}
	repo, revision, rest, page := cutHubPath(parts)
	found, ok := inRepo(repo, revision, rest)
	// A server that runs a hub may also have plain files, whose URLs look like a repository's page.
	ambiguous := page && !public
	if !ok || ambiguous && IsDataFile(repo) {
		return a
	}
	found.SHA256 = a.SHA256
	found.Ambiguous = ambiguous
	return found
}

// HubOwners returns the organisations that a URL of the hub may be about, or none if the URL is elsewhere. In a part of
// the hub's API that is not about repositories, that may be any segment but the last.
func HubOwners(address, hub string) (owners []string) {
	address, _ = NormalizeURL(address) // A malformed address is not the hub's.
	parts, _ := hubPath(address, hub)
	if u, err := url.Parse(address); err == nil && len(parts) > 0 {
		owners = u.Query()["author"]
	}
	// Some servers unescape a path before they split it, and skip the empty segments.
	parts = strings.Split(path.Clean("/" + strings.ReplaceAll(strings.Join(parts, "/"), `\`, "/"))[1:], "/")
	skip := func(words ...string) bool {
		found := len(parts) > 1 && slices.Contains(words, strings.ToLower(parts[0]))
		if found {
			parts = parts[1:]
		}
		return found
	}
	api := !skip("v2") && skip("api")
	skip("resolve-cache")
	if ofRepo := skip(modelKind, "buckets") || skip(repoKinds...) || !api; ofRepo {
		parts = parts[:min(2, len(parts))]
	}
	return append(owners, parts[:len(parts)-1]...)
}

// hubPath returns the unescaped segments that follow the hub's address in a normalised URL, or none if the URL is
// elsewhere. The scheme does not count, since the request will go to the hub's own address in any case.
func hubPath(address, hub string) (parts []string, public bool) {
	address, _, _ = strings.Cut(address, "?")
	_, address, _ = strings.Cut(address, "://")
	hub, _ = NormalizeURL(hub) // A malformed hub matches nothing.
	_, hub, _ = strings.Cut(hub, "://")
	for _, base := range append([]string{strings.TrimRight(hub, "/")}, publicHubs...) {
		if rest, ok := strings.CutPrefix(address, base+"/"); ok {
			for part := range strings.SplitSeq(strings.TrimRight(rest, "/"), "/") {
				parts = append(parts, unescape(part))
			}
			return parts, slices.Contains(publicHubs, base)
		}
	}
	return nil, false
}

// cutHubPath splits REPO/VERB/REVISION[/PATH]. A path with no verb is taken for a repository's own page.
func cutHubPath(parts []string) (repo, revision string, rest []string, page bool) {
	kind, parts := cutKind(parts)
	for _, length := range []int{2, 1} { // The oldest repositories have no organisation.
		if len(parts) > length+1 && slices.Contains([]string{"resolve", "blob", "tree", "commit"}, parts[length]) {
			revision, rest = cutRevision(parts[length+1:])
			return kind + strings.Join(parts[:length], "/"), revision, rest, false
		}
	}
	return kind + strings.Join(parts, "/"), DefaultRevision, nil, true
}

// cutKind splits off the segment that says what kind of repository follows, as the prefix of its name.
func cutKind(parts []string) (prefix string, rest []string) {
	switch {
	case len(parts) > 1 && slices.Contains(repoKinds, parts[0]):
		return parts[0] + "/", parts[1:]
	case len(parts) > 1 && parts[0] == modelKind:
		return "", parts[1:]
	}
	return "", parts
}

// cutRevision splits REVISION[/PATH]. The slashes in a revision are escaped, except in those like refs/pr/1.
func cutRevision(parts []string) (revision string, rest []string) {
	if len(parts) >= 3 && parts[0] == "refs" {
		return strings.Join(parts[:3], "/"), parts[3:]
	}
	return parts[0], parts[1:]
}

func inRepo(repo, revision string, rest []string) (address Address, valid bool) {
	address = Address{Target: Target{Repo: repo, Revision: revision}, Path: strings.Join(rest, "/")}
	return address, validRepo(repo) && validRevision(revision) &&
		(len(rest) == 0 || manifest.CheckPath(address.Path) == nil)
}

// unescape leaves text that is not validly escaped as it is.
func unescape(text string) string {
	if plain, err := url.PathUnescape(text); err == nil {
		return plain
	}
	return text
}

var digestInPath = regexp.MustCompile(`/sha256(?:[-:/]|%3a)([0-9a-f]{64})$`)

// StatedDigest returns the SHA-256 that a URL gives for its file, or zero if it gives no valid one.
func StatedDigest(address string) manifest.Hash {
	address, fragment, _ := strings.Cut(address, "#")
	digest, err := statedDigest(address, fragment)
	if err != nil {
		return manifest.Hash{}
	}
	return digest
}

// Stating returns the target of an HTTP URL with a digest for its file, which may be zero. The digest is part of the
// URL, so that one caller's mistake is neither shared with those who state none, nor remembered for them.
func (t Target) Stating(digest manifest.Hash) Target {
	if t.Origin() == HTTPOrigin && !digest.IsZero() && StatedDigest(t.URL) != digest {
		t.URL += "#sha256=" + digest.String()
	}
	return t
}

// statedDigest returns the SHA-256 that a URL gives for its file, or zero. Registries put it at the end of the path,
// and anyone can add #sha256=HEX. A digest earlier in the path names something else, such as a manifest.
func statedDigest(address, fragment string) (manifest.Hash, error) {
	if text, ok := strings.CutPrefix(strings.ToLower(fragment), "sha256="); ok {
		digest, err := manifest.ParseHash(text)
		if err != nil || digest.IsZero() {
			return digest, errcode.New(errcode.Invalid, "#sha256= must be followed by a digest of 64 hexadecimal digits")
		}
		return digest, nil
	}
	address, _, _ = strings.Cut(address, "?")
	if match := digestInPath.FindStringSubmatch(strings.ToLower(address)); match != nil {
		return manifest.ParseHash(match[1])
	}
	return manifest.Hash{}, nil
}

// IsDataFile reports whether a name is plainly that of weights or other data, and so not of a web page.
func IsDataFile(name string) bool {
	switch strings.ToLower(path.Ext(name)) {
	case ".safetensors", ".gguf", ".bin", ".pt", ".pth", ".ckpt", ".onnx", ".h5", ".npz", ".npy",
		".parquet", ".json", ".tar", ".tgz", ".gz", ".xz", ".zst", ".zip":
		return true
	}
	return false
}
