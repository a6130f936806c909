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

// withoutQuery returns whether a URL's file is public although the URL has a query. It is not if the server refuses a
// request without that. A server may also deny that the file exists, or fail, but so does one whose query only names the
// file. That counts only if the query looks like a secret.
func (c *Client) withoutQuery(ctx context.Context, r httpclient.Request) httpclient.Verdict {
	suspect := slices.ContainsFunc(strings.Split(r.URL.RawQuery, "&"), func(parameter string) bool {
		return signing().MatchString(parameter) || secretName().MatchString(parameter)
	})
	bare := *r.URL
	bare.RawQuery = ""
	r.Method, r.URL = http.MethodHead, &bare
	return httpclient.Probe(ctx, func() error {
		resp, err := c.sendInSeries(ctx, r)
		if err != nil {
			return err
		}
		httpclient.Discard(resp)
		if err = checkPage(r, resp); resp.StatusCode != http.StatusOK {
			err = r.Refused(resp)
		}
		if suspect || errcode.Is(err, errcode.Denied) {
			return err
		}
		return nil
	})
}
