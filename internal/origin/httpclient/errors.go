package httpclient

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"syscall"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// Fail returns an error about the request's subject.
func (r Request) Fail(kind errcode.Kind, format string, args ...any) *errcode.Error {
	problem := errcode.New(kind, "%s: "+format, append([]any{r.Subject}, args...)...)
	problem.Subject = r.Subject
	return problem
}

// Misconfigured reports a problem with this machine's own way to the origin. Waiting would not help, so it is not an
// outage. Nor is it errcode.Denied, which would be taken for the hub's word on what the caller may read.
func (r Request) Misconfigured(format string, args ...any) *errcode.Error {
	err := r.Fail(errcode.Invalid, format, args...)
	err.Local = true
	return err
}

// Unsettled marks the failure of a lookup whose origin has answered, but is being written to. What was listed before is then
// known to be out of date.
func Unsettled(why *errcode.Error) *errcode.Error {
	why.Exhausted = true
	return why
}

// Garbled reports an answer that cannot be what was asked for.
func (r Request) Garbled(format string, args ...any) *errcode.Error {
	return r.Fail(errcode.Unavailable, "the origin sent %s; if this lasts, check the origin and any proxy before it",
		fmt.Sprintf(format, args...))
}

// Changed reports that a file is no longer the one that was listed.
func (r Request) Changed() *errcode.Error {
	return r.Fail(errcode.Changed, "the origin now serves different content; pull again to get the new version")
}

// unreachable explains why a hop got no response.
func (r Request) unreachable(ctx context.Context, at *url.URL, err error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if tunnel, ok := errors.AsType[tunnelError](err); ok && tunnel.refusal() {
		return r.proxyRefused(at, tunnel)
	}
	if errors.Is(err, errProxySetting) {
		return r.Misconfigured("cannot reach %s: %v", at.Host, err)
	}
	_, unknown := errors.AsType[x509.UnknownAuthorityError](err)
	_, misnamed := errors.AsType[x509.HostnameError](err)
	if unknown || misnamed {
		return r.Misconfigured("cannot trust %s (%s); %s", at.Host, r.scrub(at, err), trustAdvice())
	}
	if exhausted(err) {
		why := r.Fail(errcode.Unavailable, "this machine cannot make a request to %s now (%s); "+
			"look for a program that holds many of the daemon's connections, or raise its limits", at.Host, r.scrub(at, err))
		why.Exhausted = true
		return why
	}
	why := r.Fail(errcode.Unavailable, "no answer from %s (%s); check the address, the network and any proxy",
		at.Host, r.scrub(at, err))
	if notTLS, ok := errors.AsType[tls.RecordHeaderError](err); ok { // Other causes may quote a secret.
		why.Cause = notTLS
	}
	return why
}

// exhausted reports whether a request failed for want of something on this machine. The resolver keeps only the text of
// its errors.
func exhausted(err error) bool {
	lookup, _ := errors.AsType[*net.DNSError](err)
	lacks := []syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS, syscall.EADDRNOTAVAIL, syscall.EADDRINUSE}
	return slices.ContainsFunc(lacks, func(lack syscall.Errno) bool {
		return errors.Is(err, lack) || lookup != nil && strings.Contains(lookup.Err, lack.Error())
	})
}

// scrub returns an error's text without secrets. The transport quotes malformed
// responses, which may echo the request.
func (r Request) scrub(at *url.URL, err error) string {
	text := err.Error()
	for _, secret := range []string{r.Token, r.Secret, at.RawQuery} {
		if secret != "" {
			text = strings.ReplaceAll(text, secret, "…")
		}
	}
	return fmt.Sprintf("%.200s", text)
}

// Refused explains a response whose status is not the expected one. It never
// quotes the server, whose words may hold anything.
func (r Request) Refused(resp *http.Response) *errcode.Error {
	status, host := resp.StatusCode, resp.Request.URL.Host
	switch {
	case status == http.StatusTooManyRequests:
		err := r.Fail(errcode.Throttled, "%s is limiting requests; wait, or use a token with a higher quota", host)
		err.RetryAfter = max(retryAfter(resp.Header), minPause)
		return err
	case status < 400 || status >= 500 || status == http.StatusRequestTimeout || status == http.StatusTooEarly:
		err := r.Garbled("status %d %s", status, http.StatusText(status))
		err.RetryAfter, err.Answered = retryAfter(resp.Header), true
		return err
	}

	if r.Presigned && status == http.StatusBadRequest {
		return r.denied(host, status) // This is how stores say that the credentials behind a signature have expired.
	}
	switch resp.Header.Get("X-Error-Code") {
	case "RepoNotFound":
		return r.notFound(errcode.RepoNotFound)
	case "RevisionNotFound":
		return r.notFound(errcode.RevisionNotFound)
	case "EntryNotFound":
		return r.notFound(errcode.FileNotFound)
	case "GatedRepo":
		return r.Gated()
	}

	err := r.Fail(errcode.Invalid, "%s rejected the request with status %d %s; check the name and the address",
		host, status, http.StatusText(status))
	switch status {
	case http.StatusNotFound, http.StatusGone:
		err = r.notFound(r.Missing)
	case http.StatusUnauthorized, http.StatusForbidden, http.StatusUnavailableForLegalReasons:
		err = r.denied(host, status)
	case http.StatusPaymentRequired:
		err = r.Fail(errcode.Denied, "%s says that this account has used up its egress allowance (status 402); raise it there, "+
			"use another token, or wait for it to be renewed", host)
		err.OverAllowance = true
	case http.StatusProxyAuthRequired:
		return r.Misconfigured("the proxy wants credentials; add them to the daemon's HTTP_PROXY and HTTPS_PROXY")
	}
	err.MayBeLocal = true
	return err
}

// NoSuchFile is in the message about a file that its origin lacks.
const NoSuchFile = "the origin has no such file"

func (r Request) notFound(kind errcode.Kind) *errcode.Error {
	switch kind {
	case errcode.RepoNotFound:
		return r.Fail(kind, "the hub shows no such repository; check the name, and if it is private "+
			"set HF_TOKEN to a token that may read it")
	case errcode.RevisionNotFound:
		return r.Fail(kind, "the repository has no such revision; check the branch, tag or commit")
	default:
		return r.Fail(errcode.FileNotFound, NoSuchFile+"; check the name")
	}
}

// Gated reports a repository whose terms the caller has not accepted.
func (r Request) Gated() *errcode.Error {
	err := r.Fail(errcode.Denied,
		"the repository is gated; accept its terms on the hub, and set HF_TOKEN to that account's token")
	err.Gated = true
	return err
}

func (r Request) denied(host string, status int) *errcode.Error {
	advice := "check that HF_TOKEN holds a valid token that may read it"
	if r.Presigned {
		advice = "the signature is wrong or has expired, so pull again with a new URL; what has arrived is kept"
	} else if r.Bare {
		advice = "check that the link is public and has not expired"
	}
	err := r.Fail(errcode.Denied, "%s denies access (status %d); %s", host, status, advice)
	err.BadToken = status == http.StatusUnauthorized && r.Token != "" && !r.Bare
	err.Status = status
	return err
}

// Forbidden explains that a confined target may not lead to a URL's server.
func Forbidden(address string) *errcode.Error {
	if u, err := url.Parse(address); err == nil {
		address = u.Scheme + "://" + u.Host
	}
	return errcode.New(errcode.Denied, "only root and the daemon's own user may have it fetch from %s; "+
		"an operator can let everyone with `kettle serve --allow-origin %[1]s`", address)
}
