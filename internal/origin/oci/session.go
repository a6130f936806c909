package oci

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"

	"oras.land/oras-go/v2/registry"
	"oras.land/oras-go/v2/registry/remote/auth"
	remote "oras.land/oras-go/v2/registry/remote/errcode"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// session is one caller's requests to one repository, with the bearer token that they have earned. It is safe for concurrent use.
type session struct {
	http             *httpclient.Client
	host, repository string
	login            auth.Credential
	bearers          auth.Cache
	// plain is set once a registry on loopback has turned out to have no TLS.
	plain atomic.Bool
}

func (c *Client) newSession(repo, token string) *session {
	host, repository := source.SplitOCI(repo)
	return &session{
		http: c.http, host: registry.Reference{Registry: host}.Host(), repository: repository,
		login: loginIn(token, repo), bearers: auth.NewSingleContextCache(),
	}
}

var errNotStored = errors.New("the registry's store lacks it")

func manifestPath(revision string) string { return "/manifests/" + source.Reference(revision) }

func blobPath(file source.Entry) string { return "/blobs/sha256:" + file.Key.Digest.String() }

// send returns the registry's answer about a path in the repository, unless that is a refusal.
func (s *session) send(ctx context.Context, r httpclient.Request, path string) (*http.Response, error) {
	plain := s.plain.Load()
	resp, err := s.sendBy(ctx, r, path, plain)
	if _, noTLS := errors.AsType[tls.RecordHeaderError](err); noTLS && !plain {
		if !strings.HasPrefix(source.RegistryServer(s.host), "http:") {
			return nil, r.Misconfigured("%s does not speak HTTPS, and a registry may use plain HTTP only on loopback; "+
				"give it a certificate, and name a private authority in the daemon's SSL_CERT_FILE", s.host)
		}
		if resp, err = s.sendBy(ctx, r, path, true); err == nil {
			s.plain.Store(true)
		}
	}
	switch {
	case err != nil:
		return nil, s.failed(ctx, r, err)
	case resp.StatusCode >= http.StatusMultipleChoices && resp.StatusCode != http.StatusRequestedRangeNotSatisfiable:
		return nil, s.refused(r, resp)
	}
	return resp, nil
}

func (s *session) sendBy(ctx context.Context, r httpclient.Request, path string, plain bool) (*http.Response, error) {
	scheme := "https://"
	if plain {
		scheme = "http://"
	}
	request, err := http.NewRequestWithContext(ctx, r.Method, scheme+s.host+"/v2/"+s.repository+path, nil)
	if err != nil {
		return nil, err
	}
	if r.Range != "" {
		request.Header.Set("Range", r.Range)
	} else if strings.HasPrefix(path, manifestPath("")) {
		request.Header.Set("Accept", manifestTypes)
	}
	hops := &lastAnswer{RoundTripper: s.http.Standard(r).Transport}
	client := auth.Client{Client: &http.Client{Transport: hops}, Cache: s.bearers, Credential: auth.StaticCredential(s.host, s.login)}
	resp, err := client.Do(request)
	if service, answered := errors.AsType[*remote.ErrorResponse](err); answered && hops.header != nil && httpclient.IsTrouble(service.StatusCode) {
		return nil, r.Refused(&http.Response{StatusCode: service.StatusCode, Header: hops.header, Request: &http.Request{URL: service.URL}})
	}
	return resp, err
}

// lastAnswer keeps the headers of the latest response to one request's hops. The library's error about a token service has no Retry-After.
type lastAnswer struct {
	http.RoundTripper
	header http.Header
}

func (l *lastAnswer) RoundTrip(hop *http.Request) (*http.Response, error) {
	resp, err := l.RoundTripper.RoundTrip(hop)
	if err == nil {
		l.header = resp.Header
	}
	return resp, err
}

// lacks reports whether the registry says that it has no such version.
func (s *session) lacks(ctx context.Context, r httpclient.Request, revision string) bool {
	r.Method, r.Range = http.MethodHead, ""
	resp, err := s.send(ctx, r, manifestPath(revision))
	if err == nil {
		httpclient.Discard(resp)
	}
	return errcode.Is(err, errcode.RevisionNotFound)
}

// left reports whether a response is from another server, to which the registry has redirected.
func (s *session) left(resp *http.Response) bool {
	return strings.TrimSuffix(resp.Request.URL.Host, ":443") != s.host
}

// failed explains why a request got no answer from the registry. It quotes no error of the library's, which may hold a signed link.
func (s *session) failed(ctx context.Context, r httpclient.Request, err error) error {
	why, classified := errors.AsType[*errcode.Error](err)
	service, answered := errors.AsType[*remote.ErrorResponse](err) // by the token service
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case classified:
		return why
	case errors.Is(err, auth.ErrBasicCredentialNotFound):
		return s.denied(r, false)
	case !answered:
		return r.Garbled("a challenge, a token or a redirect that cannot be used")
	}
	switch status := service.StatusCode; status {
	case http.StatusUnauthorized, http.StatusBadRequest, http.StatusForbidden, http.StatusNotFound:
		why := s.denied(r, status == http.StatusUnauthorized || status == http.StatusBadRequest) // The second is OAuth's way.
		why.MayBeLocal = len(service.Errors) == 0
		return why
	}
	return r.Refused(&http.Response{StatusCode: service.StatusCode, Request: &http.Request{URL: service.URL}})
}

// refused explains and closes a response that is no success.
func (s *session) refused(r httpclient.Request, resp *http.Response) error {
	said, status := string(httpclient.ReadFailure(resp)), resp.StatusCode
	switch {
	case s.left(resp) && status == http.StatusNotFound:
		why := r.Garbled("a fresh link to something that its store does not have")
		why.Cause = errNotStored
		return why
	case s.left(resp) && httpclient.IsLinkRefused(status): // The registry has just let the caller in.
		return r.Garbled("a fresh link that is refused with status %d", status)
	case status == http.StatusUnauthorized, status == http.StatusForbidden:
		_, _, basic := resp.Request.BasicAuth()
		why := s.denied(r, basic && status == http.StatusUnauthorized)
		why.MayBeLocal = resp.Header.Get("Www-Authenticate") == ""
		return why
	case status == http.StatusNotFound && strings.Contains(said, remote.ErrorCodeNameUnknown):
		return r.Fail(errcode.RepoNotFound, "%s shows no such repository; check the name, and if it is private use `docker login`", s.host)
	case status == http.StatusNotFound:
		why := r.Fail(errcode.RevisionNotFound, "%s has no such repository, tag or digest; check the name", s.host)
		why.MayBeLocal = !strings.Contains(said, "_UNKNOWN")
		return why
	}
	r.Missing = errcode.RevisionNotFound
	return r.Refused(resp)
}

// denied reports a refusal of the login itself, or else of what it has asked for.
func (s *session) denied(r httpclient.Request, ofLogin bool) *errcode.Error {
	if s.login == auth.EmptyCredential {
		return r.Fail(errcode.Denied, "%s wants a login, or has no such repository; check the name, and use `docker login` or `oras login`", s.host)
	}
	why := r.Fail(errcode.Denied, "%s does not let this login read it, or has no such repository; check the name, and log in again", s.host)
	why.BadToken, why.Gated = ofLogin, !ofLogin
	return why
}
