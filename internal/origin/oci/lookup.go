package oci

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jellydator/ttlcache/v3"
	spec "github.com/opencontainers/image-spec/specs-go/v1"
	"oras.land/oras-go/v2/registry/remote/auth"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

const (
	manifestTypes = spec.MediaTypeImageManifest + ", " + spec.MediaTypeImageIndex + ", " +
		"application/vnd.docker.distribution.manifest.v2+json, application/vnd.docker.distribution.manifest.list.v2+json"
	// maxManifestSize is what the specification asks every registry to take. It holds about 15,000 layers.
	maxManifestSize = 4 << 20
)

// artifact is what one manifest says.
type artifact struct {
	commit string
	files  []source.Entry
	unfit  []source.Unfit
}

// document is a manifest, or an index of manifests.
type document struct {
	spec.Manifest
	Manifests []spec.Descriptor `json:"manifests"`

	commit string
	header http.Header
}

// Lookup implements origin.Origin. Each has a new session: a bearer token outlasts the access for which it was given, so
// only a new one is a new yes.
func (c *Client) Lookup(ctx context.Context, target source.Target, token string, _ *source.Listing) (source.Listing, error) {
	r, err := c.newRequest(target.Repo, target.Confined)
	if err != nil {
		return source.Listing{}, err
	}
	target = source.Target{Repo: target.Repo, Revision: cmp.Or(target.Revision, source.LatestTag)}
	r.Subject = target.String()
	s, began := c.newSession(target.Repo, token), time.Now()
	found, header, err := c.find(ctx, s, r, target)
	if err != nil {
		return source.Listing{}, err
	}
	listing := source.Listing{
		Repo: target.Repo, Commit: found.commit, Files: slices.Clone(found.files), Unfit: found.unfit,
		Taken: httpclient.OriginTime(header, began), CheckedEarly: true,
	}
	// A gated repository shows its manifests to callers who may not read its weights.
	largest := slices.MaxFunc(found.files, func(a, b source.Entry) int { return cmp.Compare(a.Key.Size, b.Key.Size) })
	// With no login the listing is public, which opens no private file. So a HEAD will do, and costs the origin no byte.
	if s.login != auth.EmptyCredential || !s.describes(ctx, r, largest) {
		if err := s.prove(ctx, r, largest); err != nil {
			return source.Listing{}, err
		}
	}
	if s.login != auth.EmptyCredential {
		public := httpclient.Probe(ctx, func() error { return c.proveAnonymously(ctx, s, r, target, largest) })
		listing.Private, listing.Unsure = public != httpclient.Yes, public == httpclient.Unknown
	}
	c.sessions.Set(holdingOf(target.Repo, token), s, reuseFor)
	return listing, ctx.Err()
}

// find returns what a target means now. Some registries count each GET of a manifest against a quota, but no HEAD.
func (c *Client) find(ctx context.Context, s *session, r httpclient.Request, target source.Target) (artifact, http.Header, error) {
	if last := c.artifacts.Get(target); last != nil {
		header, err := s.head(ctx, r, manifestPath(target.Revision))
		if err == nil && header.Get("Docker-Content-Digest") == source.Reference(last.Value().commit) {
			return last.Value(), header, nil
		} else if settles(err) {
			return artifact{}, nil, err
		}
	}
	top, err := s.read(ctx, r, target.Revision)
	chosen := top
	if err == nil && len(top.Manifests) > 0 {
		chosen, err = s.readOnly(ctx, r, top.Manifests)
	}
	if err != nil {
		return artifact{}, nil, err
	}
	found := artifact{commit: top.commit}
	if found.files, found.unfit, err = layOut(r, chosen.Manifest); err != nil {
		return artifact{}, nil, err
	}
	c.artifacts.Set(target, found, ttlcache.NoTTL)
	c.artifacts.Set(source.Target{Repo: target.Repo, Revision: found.commit}, found, ttlcache.NoTTL)
	return found, top.header, nil
}

// settles reports whether a GET would fail as a HEAD has. A 404 needs its body, and some registries have no HEAD.
func settles(err error) bool {
	return err != nil && (errcode.From(err).Passing() || errcode.Is(err, errcode.Denied))
}

// proveAnonymously returns nil if a caller with no login may have a manifest and a file that a session has just read.
func (c *Client) proveAnonymously(ctx context.Context, s *session, r httpclient.Request, target source.Target, file source.Entry) error {
	anonymous := c.newSession(target.Repo, "")
	anonymous.plain.Store(s.plain.Load())
	if _, _, err := c.find(ctx, anonymous, r, target); err != nil {
		return err
	}
	return anonymous.prove(ctx, r, file)
}

func (s *session) describes(ctx context.Context, r httpclient.Request, file source.Entry) bool {
	header, err := s.head(ctx, r, blobPath(file))
	return err == nil && header.Get("Content-Length") == strconv.FormatInt(file.Key.Size, 10)
}

// prove returns nil if the session may read a file. That takes a byte of it, since a login that may only push is answered a HEAD.
func (s *session) prove(ctx context.Context, r httpclient.Request, file source.Entry) error {
	if file.Key.Size == 0 {
		_, err := s.head(ctx, r, blobPath(file))
		return err
	}
	r = r.ForRange(0, 1)
	resp, err := s.send(ctx, r, blobPath(file))
	if errcode.Is(err, errcode.RevisionNotFound) {
		return r.Fail(errcode.RevisionNotFound, "the registry has its manifest, but not the layer %.100q; push it again", file.Path)
	} else if err != nil {
		return err
	}
	return r.Prove(resp, file, resp.Request.Response != nil)
}

func (s *session) head(ctx context.Context, r httpclient.Request, path string) (http.Header, error) {
	r.Method = http.MethodHead
	resp, err := s.send(ctx, r, path)
	if err != nil {
		return nil, err
	}
	httpclient.Discard(resp)
	return resp.Header, nil
}

// read returns a manifest or an index, which has the digest that was asked for or that the registry states.
func (s *session) read(ctx context.Context, r httpclient.Request, revision string) (d document, _ error) {
	resp, err := s.send(ctx, r, manifestPath(revision))
	if err != nil {
		return d, err
	}
	body := httpclient.Steady(r.Body(resp, httpclient.UnknownLength))
	defer body.Close()
	text, err := io.ReadAll(io.LimitReader(httpclient.ReportProgress(ctx, body), maxManifestSize+1))
	d.commit, d.header = manifest.Hash(sha256.Sum256(text)).String(), resp.Header
	stated, states := strings.CutPrefix(resp.Header.Get("Docker-Content-Digest"), "sha256:")
	switch {
	case err != nil:
		return d, err
	case len(text) > maxManifestSize:
		return d, r.Fail(errcode.Invalid, "its manifest is over %d MiB; split the artifact", maxManifestSize>>20)
	case json.Unmarshal(text, &d) != nil || d.SchemaVersion == 0:
		return d, r.Garbled("something other than a manifest")
	case d.SchemaVersion != 2:
		return d, unusable(r, "its manifest has schema version %d", d.SchemaVersion)
	case source.IsCommit(revision) && d.commit != revision, states && d.commit != stated:
		return d, r.Garbled("a manifest that does not have its digest")
	}
	titleOllamaLayers(&d.Manifest, text)
	return d, nil
}

// readOnly returns the one manifest of an index, not counting those that attest to it.
func (s *session) readOnly(ctx context.Context, r httpclient.Request, index []spec.Descriptor) (document, error) {
	var digests []string
	for _, m := range index {
		if digest, ok := sha256Of(m); ok && m.Annotations["vnd.docker.reference.type"] == "" {
			digests = append(digests, digest.String())
		}
	}
	if digests = slices.Compact(digests); len(digests) != 1 {
		const few = 4
		return document{}, r.Fail(errcode.Invalid, "it is an index of %d manifests; name one by its digest, such as @sha256:%s",
			len(digests), strings.Join(digests[:min(len(digests), few)], " or @sha256:"))
	}
	return s.read(ctx, r, digests[0])
}
