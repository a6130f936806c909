package hfproxy

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/api"
	"github.com/kettle-swarm/kettle/internal/node/listings"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// maxEdited bounds the answers of the hub that are read into memory to be changed. A page of a tree is far smaller.
const maxEdited = 32 << 20

var (
	errNoXet = refusal{
		status:  http.StatusNotFound,
		message: "Kettle gives out no Xet tokens, with which downloads would bypass the swarm; set HF_HUB_DISABLE_XET=1",
	}
	errHubSilent = refusal{
		status:  http.StatusBadGateway,
		message: "only the hub can answer this, and the node cannot reach it; check the daemon's network and HTTPS_PROXY",
	}
	errDots = refusal{status: http.StatusBadRequest, message: `Kettle relays no path that has ".." in it`}

	// errHubFailing is an answer of the hub that says only that it cannot answer now.
	errHubFailing = errors.New("the hub is failing")

	// linkPattern matches one link of a Link header: its target, and then its parameters.
	linkPattern = regexp.MustCompile(`<([^>]*)>([^<]*)`)
)

// newTransport returns the transport for relayed requests. It honours HTTPS_PROXY, and sets no limit on the wait for an
// answer: a large commit takes the hub minutes, and clients have limits of their own.
func newTransport() *http.Transport {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.DisableCompression = true
	transport.Proxy, transport.TLSClientConfig = httpclient.Proxies(), httpclient.TLS()
	return transport
}

// relay passes the request to the hub, and the answer back. Both bodies are streamed. The request goes nowhere else, and
// carries no token but the caller's. A redirect is the client's to follow.
//
// Each hook sees the answer first, and may change it. If relay returns an error, nothing has been sent to the client.
func (x *exchange) relay(p place, hooks ...func(*http.Response) error) error {
	// Some servers unescape a path before they resolve its dots, and some take a backslash for a slash. A relayed path
	// must not lead out of the hub on any of them.
	isSeparator := func(r rune) bool { return r == '/' || r == '\\' }
	if slices.Contains(strings.FieldsFunc(x.r.URL.Path, isSeparator), "..") {
		return errDots
	}
	if err := x.check(x.r.Context(), x.hub.String()+x.r.URL.RequestURI()); err != nil {
		return err
	}
	listsFiles := p.api && (p.verb == "tree" || p.verb == "paths-info")
	if listsFiles && x.node != nil {
		hooks = append(hooks, func(resp *http.Response) error { return x.noteRelayed(p, resp) })
	}
	if listsFiles && !x.isKettle() {
		hooks = append(hooks, removeXetHashes)
	}

	var failure error
	proxy := httputil.ReverseProxy{
		Transport: x.transport,
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(x.hub)
			// A browser's cookies for this address belong to other programs on the machine.
			for _, name := range []string{"Cookie", "Connection", "Upgrade"} {
				r.Out.Header.Del(name)
			}
			if len(hooks) > 0 {
				r.Out.Header.Del("Accept-Encoding") // A hook may have to read the body.
			}
		},
		ModifyResponse: func(resp *http.Response) error {
			for _, hook := range hooks {
				if err := hook(resp); err != nil {
					return err
				}
			}
			x.adaptHeaders(p, resp)
			x.noteRefusal(p, resp)
			return nil
		},
		ErrorHandler: func(_ http.ResponseWriter, _ *http.Request, err error) { failure = err },
		ErrorLog:     log.New(io.Discard, "", 0), // A body that is cut short cuts the client's connection.
	}
	proxy.ServeHTTP(x.w, x.r)
	if own, refused := errors.AsType[refusal](failure); refused {
		return own
	} else if failure != nil {
		return errors.Join(errHubSilent, failure)
	}
	return nil
}

// tryRelay relays a read for which the mirror has an answer of its own to fall back on. It reports false, having sent
// nothing, if the hub is failing, is out of quota, or is slow to begin.
func (x *exchange) tryRelay(p place, hooks ...func(*http.Response) error) bool {
	body, err := x.readBody()
	if err != nil {
		return false
	}
	original := x.r
	ctx, cancel := context.WithCancel(original.Context())
	defer cancel()
	patience := time.AfterFunc(x.timing.detail, cancel)
	defer patience.Stop()
	x.r = original.WithContext(ctx)
	x.r.Body = io.NopCloser(bytes.NewReader(body)) // The original's is left for the fallback.
	defer func() { x.r = original }()
	answered := func(resp *http.Response) error {
		patience.Stop()
		if resp.StatusCode == http.StatusTooManyRequests || resp.StatusCode >= http.StatusInternalServerError {
			return errHubFailing
		}
		return nil
	}
	return x.relay(p, slices.Insert(hooks, 0, answered)...) == nil
}

// noteRefusal has the node look a repository up if the hub has just refused to show some of it. Otherwise the fleet would
// not hear that the caller has lost access, and an outage would let it back in.
func (x *exchange) noteRefusal(p place, resp *http.Response) {
	if parts := segments(x.r.URL); len(parts) > 3 && parts[0] == "v2" { // This is the hub's container registry.
		p = place{repo: parts[1] + "/" + parts[2], verb: parts[3]}
	}
	code := resp.Header.Get("X-Error-Code")
	refused := resp.StatusCode == http.StatusUnauthorized || resp.StatusCode == http.StatusForbidden ||
		resp.StatusCode == http.StatusNotFound && (code == "" || code == "RepoNotFound")
	if !refused || x.node == nil || !reads(x.r.Method) || p.verb == "" || p.asksListing(x.r.Method) && !x.isUnlistable(p.repo) {
		return
	}
	if target, err := parseTarget(p.repo, source.DefaultRevision); err == nil {
		q := question{target: target, token: x.token(), afterRefusal: true}
		sh, leave := x.listings.joinAs(api.Caller(x.r.Context()), q, x.lookAgain(q))
		defer leave(listings.AccessLife) // The work ends by itself.
		select {
		case <-sh.ready:
		case <-x.r.Context().Done():
		case <-time.After(x.timing.detail):
		}
	}
}

// lookAgain returns the work of having the site ask the hub anew: at once, and again for the refusals of the next few seconds.
func (m *Mirror) lookAgain(q question) work[answer] {
	return func(ctx context.Context, offer func(answer)) error {
		look := func() {
			timed, cancel := context.WithTimeout(ctx, m.timing.lookup)
			defer cancel()
			began := time.Now()
			// The first answer may be one that the site had already. It never gives a member the same one twice.
			listing, remembered, err := m.node.Resolve(timed, q.target, q.token, func(string) {})
			if err == nil && !remembered && listing.Asked.Before(began) {
				_, _, _ = m.node.Resolve(timed, q.target, q.token, func(string) {})
			}
		}
		look()
		err := hold(ctx, offer, answer{}, m.timing.branch)
		if ctx.Err() == nil {
			look()
		}
		return err
	}
}

// adaptHeaders makes the hub's answer fit to come from this address.
func (x *exchange) adaptHeaders(p place, resp *http.Response) {
	h := resp.Header
	h.Del("Set-Cookie")
	h.Set("Content-Security-Policy", "sandbox") // A page of the hub must not run as one of ours.

	if to, err := resp.Location(); err == nil {
		if path, ok := x.pathOnHub(to); ok {
			h.Set("Location", path)
		}
	}
	if links := h.Values("Link"); len(links) > 0 {
		h.Del("Link")
		for _, link := range linkPattern.FindAllStringSubmatch(strings.Join(links, ","), -1) {
			x.addLink(p, h, link[1], strings.TrimRight(link[2], ", "))
		}
	}
	if p.repo != "" && !x.isKettle() { // A bucket can be read only through Xet, and is not swarmed.
		h.Del("X-Xet-Hash")
		h.Del("X-Xet-Refresh-Route")
	}

	// The hub gives a bare 401 for a repository that the caller cannot see. Python takes that for a missing repository,
	// but only if the address starts with https://.
	if resp.StatusCode == http.StatusUnauthorized && p.repo != "" && h.Get("X-Error-Code") == "" &&
		h.Get("X-Error-Message") != invalidToken {
		h.Set("X-Error-Code", "RepoNotFound")
	}
}

// addLink adds one link of the hub's answer to h. Clients follow the link to the next page as it is, token and all, so
// that must lead back here. Only its query is kept, since many mirrors pass on the link of the hub behind them.
func (x *exchange) addLink(p place, h http.Header, target, parameters string) {
	if p.repo != "" && strings.Contains(parameters, "xet-") {
		return
	}
	if to, err := url.Parse(target); err == nil && strings.Contains(parameters, "next") {
		path, ok := x.pathOnHub(to)
		if !ok {
			path = x.r.URL.EscapedPath() + "?" + to.RawQuery
		}
		target = x.ownURL() + path
	}
	h.Add("Link", "<"+target+">"+parameters)
}

// pathOnHub returns the path and query by which a URL of the hub is reached through the mirror.
func (x *exchange) pathOnHub(u *url.URL) (string, bool) {
	path, below := strings.CutPrefix(u.RequestURI(), x.hub.EscapedPath()+"/")
	onHub := u.Scheme == x.hub.Scheme && strings.EqualFold(u.Host, x.hub.Host)
	return "/" + path, onHub && below && !strings.HasPrefix(path, "/")
}

// removeXetHashes takes from a list of files the hashes with which Python would download them from the hub's Xet store.
func removeXetHashes(resp *http.Response) error {
	return editBody(resp, func(body []byte) ([]byte, error) {
		var items []map[string]json.RawMessage
		if err := json.Unmarshal(body, &items); err != nil {
			return nil, err
		}
		for _, item := range items {
			delete(item, "xetHash")
		}
		return json.Marshal(items)
	})
}

// editBody changes the body of a successful answer.
func editBody(resp *http.Response, edit func([]byte) ([]byte, error)) error {
	if resp.StatusCode != http.StatusOK || resp.Request.Method == http.MethodHead {
		return nil
	}
	body, err := io.ReadAll(http.MaxBytesReader(nil, resp.Body, maxEdited))
	if err = cmp.Or(err, resp.Body.Close()); err != nil {
		return err
	}
	if body, err = edit(body); err != nil {
		return err
	}
	resp.Body = io.NopCloser(bytes.NewReader(body))
	resp.ContentLength = int64(len(body))
	resp.Header.Set("Content-Length", strconv.Itoa(len(body)))
	resp.Header.Del("ETag")
	return nil
}
