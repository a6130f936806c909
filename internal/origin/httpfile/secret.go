package httpfile

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"sync"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// likeness is what a response says to tell its file from the server's others. It is empty if that is too little.
type likeness string

func likenessOf(r httpclient.Request, resp *http.Response) likeness {
	size, err := probedSize(r, resp)
	version := resp.Header.Get("ETag")
	if version == "" || source.IsPlaceholder(version) {
		if version = resp.Header.Get("Last-Modified"); httpclient.DatedNow(resp.Header) { // The server may date everything now.
			return ""
		}
	}
	if err != nil || size == httpclient.UnknownLength || version == "" {
		return ""
	}
	return likeness(fmt.Sprintln(size, version))
}

// plainQuery matches the queries that have no room for a secret: a few usual names, each with a flag or a small number.
var plainQuery = sync.OnceValue(func() *regexp.Regexp {
	const flag = `(raw|dl|download|inline)(=(true|false|yes|0|1))?`
	return regexp.MustCompile(`^(` + flag + `&)*((id|v|version|rev)=\d{1,3}|` + flag + `)(&` + flag + `)*$`)
})

// IsPlainQuery reports whether anyone could guess a query, so that it is no secret whatever the server says.
func IsPlainQuery(query string) bool { return plainQuery().MatchString(query) }

// withoutQuery returns whether a URL's file is public although the URL has a query. Nothing tells a parameter that names a
// file from one that is a secret, so it is only if the server offers that very file without any, or if anyone could guess the query.
func (c *Client) withoutQuery(ctx context.Context, r httpclient.Request, file likeness) httpclient.Verdict {
	if IsPlainQuery(r.URL.RawQuery) {
		return httpclient.Yes
	} else if file == "" {
		return httpclient.No
	}
	for range 2 {
		offered, err := c.askWith(ctx, r, "", file)
		switch {
		case offered == file:
			return httpclient.Yes
		case unanswered(err) && c.offers(ctx, r): // Some servers refuse by hanging up, and then do so again.
		case httpclient.VerdictOf(err) == httpclient.Unknown, ctx.Err() != nil:
			return httpclient.Unknown
		default:
			return httpclient.No
		}
	}
	return httpclient.No
}

func (c *Client) offers(ctx context.Context, r httpclient.Request) bool {
	_, err := c.askWith(ctx, r, r.URL.RawQuery, "any")
	return err == nil
}

func unanswered(err error) bool {
	why := errcode.From(err)
	return why != nil && why.Kind == errcode.Unavailable && !why.Answered
}

// askWith returns what the server offers under some query. A server may check its links only on a GET, so a HEAD can only show that it does
// not offer the wanted file. That spares a server which ignores Range from sending another.
func (c *Client) askWith(ctx context.Context, r httpclient.Request, query string, wanted likeness) (likeness, error) {
	other := *r.URL
	other.RawQuery = query
	r.Method, r.URL = http.MethodHead, &other
	resp, err := c.sendAside(ctx, r)
	if err == nil && (resp.StatusCode == http.StatusMethodNotAllowed || resp.StatusCode == http.StatusNotImplemented ||
		resp.StatusCode == http.StatusOK && likenessOf(r, resp) == "" || likenessOf(r, resp) == wanted) {
		httpclient.Discard(resp)
		r.Method, r.Range = http.MethodGet, httpclient.FirstByte
		resp, err = c.sendAside(ctx, r)
	}
	if err != nil {
		return "", err
	}
	httpclient.Discard(resp)
	_, err = probedSize(r, resp)
	return likenessOf(r, resp), err
}

// sendAside is sendInSeries for a request that may be about another file, after the server has answered.
func (c *Client) sendAside(ctx context.Context, r httpclient.Request) (*http.Response, error) {
	return c.sendWhile(ctx, r, isBusy)
}
