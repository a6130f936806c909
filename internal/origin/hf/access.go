package hf

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"path"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// A listing may be open to more callers than its files are. This file has the hub show that it serves those.

// maxSubstitutes bounds the files that are tried in place of one that the hub says it lacks, or beside one that may be open to all.
const maxSubstitutes = 24

// judgeAccess sets who may read a listing's files, and fails if token's holder is not among them.
func (c *Client) judgeAccess(ctx context.Context, listing *source.Listing, rev revision, token string) error {
	gated := rev.Disabled || rev.Gated != nil && rev.Gated != false
	switch {
	case gated:
		// Anyone may list a repository that is gated, or that the hub has taken down.
		listing.Private = true
	case rev.Private != nil:
		if listing.Private = *rev.Private; !listing.Private {
			c.judgeLogin(ctx, listing, token)
		}
		listing.Guarded = listing.Private && listing.Showcase() // There is no gate, so the listing itself is the proof.
		return nil
	case token != "": // It is a mirror that does not say.
		var proven bool
		verdict := httpclient.Probe(ctx, func() (err error) {
			if proven, err = c.proveAccess(ctx, *listing, ""); proven {
				closed := *listing
				if c.judgeLogin(ctx, &closed, token); closed.Private { // That proof may have been a HEAD which passes anyone.
					proven, err = c.proveAccess(ctx, closed, "")
				}
			}
			if proven {
				proven, err = c.proveShowcase(ctx, *listing, "", false)
			}
			return err
		})
		if proven {
			return nil
		}
		listing.Private, listing.Unsure = true, verdict == httpclient.Unknown
	}
	proven, err := c.proveAccess(ctx, *listing, token)
	listing.Guarded = proven && token != "" && listing.Private && listing.Showcase() && c.letsIn(ctx, listing.Repo, token)
	if proven && !listing.Guarded {
		proven, err = c.proveShowcase(ctx, *listing, token, gated)
	}
	if err == nil && !proven {
		listing.Private, listing.Realm = true, source.UnprovenRealm(token)
	}
	return err
}

// proveShowcase follows proveAccess. In a commit of only cards and pictures any file may be open, and any other closed, so none speaks
// for the rest. The hub must then serve each. If there are too many, a gated commit is unproven, and for another a sample will do.
func (c *Client) proveShowcase(ctx context.Context, listing source.Listing, token string, gated bool) (proven bool, _ error) {
	if !listing.Showcase() {
		return true, nil
	}
	files := slices.DeleteFunc(slices.Clone(listing.Files), func(e source.Entry) bool { return e.Key.Size == 0 })
	if gated && len(files) > maxSubstitutes {
		return false, nil
	}
	for _, e := range sampleOf(files) {
		if err := c.proveFile(ctx, listing, e, token); errcode.Is(err, errcode.FileNotFound) {
			return false, nil // It may be hiding that file.
		} else if err != nil {
			return false, err
		}
		httpclient.Progress(ctx)
	}
	return true, nil
}

// sampleOf returns up to maxSubstitutes of some files, evenly spread.
func sampleOf(files []source.Entry) []source.Entry {
	if len(files) <= maxSubstitutes {
		return files
	}
	sample := make([]source.Entry, maxSubstitutes)
	for i := range sample {
		sample[i] = files[i*(len(files)-1)/(maxSubstitutes-1)]
	}
	return sample
}

// letsIn reports whether the hub's own check of access passes a token, and refuses a caller with none. That it refuses such a caller
// the files would show only that they need a login. A mirror need not have the check.
func (c *Client) letsIn(ctx context.Context, repo, token string) bool {
	kind, name := source.SplitRepo(repo)
	address, err := c.hubURL([]string{"api", kind}, strings.Split(name, "/"), []string{"auth-check"})
	check := func(token string) httpclient.Verdict {
		r := httpclient.Request{URL: address, Token: token, Subject: repo, Missing: errcode.RepoNotFound}
		resp, err := c.http.Send(ctx, r)
		if err != nil {
			return httpclient.Unknown
		}
		httpclient.Discard(resp)
		switch {
		case resp.StatusCode != http.StatusOK:
			return httpclient.VerdictOf(r.Refused(resp))
		case httpclient.IsHTML(resp.Header) || path.Base(resp.Request.URL.Path) != "auth-check": // It is some other page, such as a login.
			return httpclient.No
		}
		return httpclient.Yes
	}
	return err == nil && check(token) == httpclient.Yes && check("") == httpclient.No
}

// proveAccess has the hub agree to serve the largest file. A gated repository leaves its card open to all, and that may be the
// largest, so it first asks for the file that is least likely to be open. With no error and no proof, the hub serves only lesser files.
func (c *Client) proveAccess(ctx context.Context, listing source.Listing, token string) (proven bool, _ error) {
	files := slices.DeleteFunc(slices.Clone(listing.Files), func(e source.Entry) bool { return e.Key.Size == 0 })
	if len(files) == 0 {
		return true, nil
	}
	bySize := func(a, b source.Entry) int { return cmp.Compare(a.Key.Size, b.Key.Size) }
	slices.SortStableFunc(files, func(a, b source.Entry) int { return cmp.Or(a.Openness()-b.Openness(), bySize(b, a)) })
	guarded, largest := files[0], slices.MaxFunc(files, bySize)
	err := c.proveFile(ctx, listing, guarded, token)
	if errcode.Is(err, errcode.FileNotFound) {
		return c.proveWithout(ctx, listing, guarded, files, token)
	} else if err != nil || largest == guarded {
		return err == nil, err
	}
	if err = c.proveFile(ctx, listing, largest, token); errcode.Is(err, errcode.FileNotFound) {
		return speaksFor(guarded, largest), nil
	}
	return err == nil, err
}

// proveWithout is proveAccess once the hub has said that it lacks a file. A mirror may really lack one, which keeps nobody from the
// others, or may hide all that way from a caller without access.
func (c *Client) proveWithout(ctx context.Context, listing source.Listing, missing source.Entry, files []source.Entry, token string,
) (proven bool, _ error) {
	others := slices.DeleteFunc(slices.Clone(files), func(e source.Entry) bool { return e == missing || e.Openness() > max(missing.Openness(), 1) })
	if len(others) > maxSubstitutes { // A sample cannot show that it serves none, so then even the card counts as a lesser file.
		others = slices.Compact(slices.Concat(sampleOf(others), files[len(files)-1:]))
	}
	for _, e := range others {
		if err := c.proveFile(ctx, listing, e, token); !errcode.Is(err, errcode.FileNotFound) {
			return err == nil && speaksFor(e, missing), err
		}
		httpclient.Progress(ctx)
	}
	why := httpclient.Request{Subject: listing.Repo}.Fail(errcode.Denied, "the hub lists its files, but does not serve them (status 404); "+
		"set HF_TOKEN to a token that may read them, or check the mirror")
	why.MayBeLocal = true
	return false, why
}

// speaksFor reports whether a hub that serves one file can be taken not to hide another.
func speaksFor(served, other source.Entry) bool {
	const lesser = 100 // Such a file may be the settings of a run.
	alike := isLinked(served.Key.Kind) || !isLinked(other.Key.Kind) && path.Ext(served.Path) == path.Ext(other.Path)
	if served.Openness() != other.Openness() && max(served.Openness(), other.Openness()) > 1 { // One is a card or a picture.
		return served.Openness() < other.Openness()
	}
	return alike && served.Key.Size >= other.Key.Size/lesser
}

// proveFile returns nil if the hub gives a token a file's digest, size or first byte. A cached link would prove only that the token used to work.
func (c *Client) proveFile(ctx context.Context, listing source.Listing, e source.Entry, token string) error {
	loc := listing.Locate(e)
	r, err := c.fileRequest(loc, token)
	if err != nil {
		return err
	}
	to, err := c.resolveBy(ctx, r, loc.Key, http.MethodHead)
	if err == nil && to.described && c.headCounts(ctx, r, listing, e, to) || err != nil && !mayLackHEAD(err) && !errors.Is(err, errUndescribed) {
		return err
	}
	r = r.ForRange(0, 1)
	resp, err := c.http.Send(ctx, r)
	if err != nil {
		return err
	}
	if !c.http.OnHub(resp.Request.URL) {
		r.Token = "" // It was not sent there, so no refusal is of the token itself.
	}
	return r.Prove(resp, loc.Entry, resp.Request.URL != r.URL)
}

// headCounts reports whether a HEAD that has described a file shows that a GET would work, which behind a gateway it need not.
// It tries to find out with no byte of the file. A link to another host is access in itself, and a card is often open to all.
func (c *Client) headCounts(ctx context.Context, r httpclient.Request, listing source.Listing, e source.Entry, to *link) bool {
	if !listing.Private || e.Openness() > 1 || !c.http.OnHub(to.url) {
		return true
	}
	if !to.direct { // If anyone gets that redirect, the check may be at its end.
		anonymous := r
		anonymous.Token = ""
		if _, err := c.resolveBy(ctx, anonymous, e.Key, http.MethodHead); httpclient.VerdictOf(err) != httpclient.No {
			return false
		}
	}
	r = r.ForRange(0, 1)
	r.Header = http.Header{"If-None-Match": {"*"}} // A server checks access first. No redirect is followed.
	resp, err := c.http.Send(ctx, r)
	if err != nil {
		return false
	}
	httpclient.Discard(resp)
	switch resp.StatusCode {
	case http.StatusNotModified, http.StatusPartialContent:
		return true
	default:
		return (resp.StatusCode == http.StatusOK || httpclient.IsRedirect(resp)) && states(resp, e.Key)
	}
}
