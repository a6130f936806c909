package httpfile

import (
	"context"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
)

// secretName matches the parameters that may be secrets, beside those that signing does.
var secretName = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?i)^[^=]*(key|secret|ticket|passw|credential)[^=]*=`)
})

// mostOmitted bounds the parameters that are left out one by one.
const mostOmitted = 8

// withoutQuery returns whether a URL's file is public although the URL has a query. It is not if the server refuses a
// request without that, or without one of its parameters. A server may also deny that the file exists, or fail, but so does one
// whose query only names the file. That counts only if the query looks like a secret.
func (c *Client) withoutQuery(ctx context.Context, r httpclient.Request) httpclient.Verdict {
	parameters := strings.Split(r.URL.RawQuery, "&")
	if slices.ContainsFunc(parameters, func(p string) bool { return signing().MatchString(p) || secretName().MatchString(p) }) {
		return httpclient.Probe(ctx, func() error { return c.askWith(ctx, r, "") })
	}
	queries := []string{""}
	for i := 0; len(parameters) > 1 && i < min(len(parameters), mostOmitted); i++ {
		queries = append(queries, strings.Join(slices.Concat(parameters[:i], parameters[i+1:]), "&"))
	}
	for _, query := range queries {
		err := c.askWith(ctx, r, query)
		if unanswered(err) { // That is the query's doing only if it happens again, between answers to the whole URL.
			if c.askWith(ctx, r, r.URL.RawQuery) != nil {
				return httpclient.Unknown
			}
			if err = c.askWith(ctx, r, query); unanswered(err) {
				if c.askWith(ctx, r, r.URL.RawQuery) != nil {
					return httpclient.Unknown
				}
				return httpclient.No // Some servers refuse by hanging up.
			}
		}
		if errcode.Is(err, errcode.Denied) || err == nil && query == "" {
			return httpclient.Probe(ctx, func() error { return err })
		}
	}
	return httpclient.Yes
}

func unanswered(err error) bool {
	why := errcode.From(err)
	return why != nil && why.Kind == errcode.Unavailable && !why.Answered
}

// askWith returns nil if the server offers a file under another query. A redirect to a web page is how servers send a caller
// to log in, and so a refusal.
func (c *Client) askWith(ctx context.Context, r httpclient.Request, query string) error {
	other := *r.URL
	other.RawQuery = query
	r.Method, r.URL = http.MethodHead, &other
	resp, err := c.sendInSeries(ctx, r)
	if err == nil && (resp.StatusCode == http.StatusMethodNotAllowed || resp.StatusCode == http.StatusNotImplemented) {
		httpclient.Discard(resp)
		r.Method, r.Range = http.MethodGet, httpclient.FirstByte
		resp, err = c.sendInSeries(ctx, r)
	}
	if err != nil {
		return err
	}
	httpclient.Discard(resp)
	switch {
	case resp.StatusCode != http.StatusOK && resp.StatusCode != http.StatusPartialContent:
		return r.Refused(resp)
	case httpclient.IsHTML(resp.Header) && misled(r, resp):
		return r.Fail(errcode.Denied, "the server sends this caller to a web page")
	}
	if why := errcode.From(checkPage(r, resp)); why != nil {
		why.Answered = true
		return why
	}
	return nil
}
