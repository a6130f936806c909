package source

import (
	"net/netip"
	"regexp"
	"strings"
	"sync"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
)

// In a registry, a target's Repo is oci://HOST/REPOSITORY. Its commits are the SHA-256 digests of manifests, and its tags are
// like branches.

const (
	ociScheme = "oci://"
	tagPrefix = "refs/tags/"
	// maxRepositoryLength is what registries allow for a host and a repository together.
	maxRepositoryLength = 255
)

// The syntax of the OCI distribution specification.
var (
	repositorySyntax = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^[a-z0-9]+(([._/]|__|-+)[a-z0-9]+)*$`) })
	tagSyntax        = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^\w[\w.-]{0,127}$`) })
)

// parseOCI reads HOST/REPOSITORY[:TAG][@sha256:DIGEST]. It also reads HOST/REPOSITORY@REVISION, as `kettle ls` prints it.
func parseOCI(text string) (Target, error) {
	host, rest, _ := strings.Cut(text, "/")
	if strings.Contains(host, "@") {
		// The message leaves the text out, because it may hold a secret.
		return Target{}, errcode.New(errcode.Invalid, "an oci:// address may not hold a user name or password; use `docker login` or `oras login`")
	}
	host, err := normalizeAuthority(host, defaultPorts["https"])
	if err != nil {
		return Target{}, errcode.New(errcode.Invalid, "an oci:// address is oci://HOST/REPOSITORY[:TAG], and %w", err)
	}
	rest, pin, pinned := strings.Cut(rest, "@")
	repository, tag, tagged := strings.Cut(rest, ":")
	digest, err := manifest.ParseHash(strings.TrimPrefix(pin, "sha256:"))
	switch {
	case pinned && !tagged && err != nil && !strings.Contains(pin, ":"):
		tag, pinned = strings.TrimPrefix(pin, tagPrefix), false
	case !tagged:
		tag = LatestTag
	}

	var rule string
	target := Target{Repo: ociScheme + host + "/" + repository, Revision: tag}
	switch {
	case !repositorySyntax().MatchString(repository) || len(host)+len(repository) >= maxRepositoryLength:
		rule = "a repository's name is lower-case letters and digits, separated by one of / . _ -"
	case !tagSyntax().MatchString(tag):
		rule = "a tag is up to 128 letters, digits, dots, dashes and underscores"
	case pinned && err != nil:
		rule = "a digest is sha256: and 64 lower-case hexadecimal digits"
	case pinned:
		target.Revision = digest.String()
	case IsCommit(tag) || tag == "HEAD": // Builds are often tagged with the git commit that they came from.
		target.Revision = tagPrefix + tag
	}
	if rule != "" {
		return Target{}, errcode.New(errcode.Invalid, "%q is not oci://HOST/REPOSITORY[:TAG] or @sha256:DIGEST; %s", ociScheme+text, rule)
	}
	return target, nil
}

// Reference returns a revision as a registry spells it.
func Reference(revision string) string {
	if IsCommit(revision) {
		return "sha256:" + revision
	}
	return strings.TrimPrefix(revision, tagPrefix)
}

func spellOCI(repo, revision string) string {
	if IsCommit(revision) {
		return repo + "@" + Reference(revision)
	}
	return repo + ":" + Reference(revision)
}

// SplitOCI returns the host of an oci:// name, with any port, and the repository that follows it.
func SplitOCI(repo string) (host, repository string) {
	host, repository, _ = strings.Cut(strings.TrimPrefix(repo, ociScheme), "/")
	return host, repository
}

// RegistryServer returns the URL by which a registry is allowed. Only one on loopback may speak plain HTTP.
func RegistryServer(host string) string {
	name := host
	if i := strings.LastIndexByte(host, ':'); i > strings.LastIndexByte(host, ']') {
		name = host[:i]
	}
	if ip, _ := netip.ParseAddr(strings.Trim(name, "[]")); ip.IsLoopback() || name == "localhost" {
		return "http://" + host
	}
	return "https://" + host
}

// RegistryTokenPrefix begins every token for a repository's registry, so that no other server is ever sent it.
func RegistryTokenPrefix(repo string) string {
	host, _ := SplitOCI(repo)
	return ociScheme + host + " "
}
