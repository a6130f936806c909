package hub

import (
	"encoding/json"
	"fmt"
	"math"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/lab/history"
)

// barePrefix is the folder under which bare files are served.
const barePrefix = "bare"

// An exchange is one request and its response.
type exchange struct {
	hub  *Hub
	site *site
	w    http.ResponseWriter
	r    *http.Request
	// path is that of the file which the request is about, if there is one.
	path   string
	record *history.Response
}

// A handler is what routing makes of a request.
type handler struct {
	class history.Class
	serve func()
}

// route picks the handler of a request to the hub itself.
func (x *exchange) route() handler {
	parts := splitPath(x.r.URL)
	if rest, ok := cutPrefix(parts, "api", "models"); ok {
		return handler{history.API, func() { x.serveAPI(rest) }}
	}
	if len(parts) > 2 && parts[0] == "api" && isKind(parts[1]) {
		return handler{history.API, func() { x.serveAPI(parts[1:]) }}
	}
	if rest, ok := cutPrefix(parts, "api", "resolve-cache", "models"); ok {
		if name, rest := x.cutRepo(rest); len(rest) > 1 {
			x.path = strings.Join(rest[1:], "/")
			return handler{history.CDN, func() { x.servePlain(name, rest[0]) }}
		}
	}
	if name, rest := x.cutRepo(parts); len(rest) > 2 && rest[0] == "resolve" {
		x.path = strings.Join(rest[2:], "/")
		return handler{history.Resolve, func() { x.serveResolve(name, rest[1]) }}
	}
	if rest, ok := cutPrefix(parts, barePrefix); ok {
		x.path = strings.Join(rest, "/")
		return handler{history.Bare, x.serveBare}
	}
	return handler{history.API, func() { x.fail(http.StatusNotFound, "", "Sorry, we can't find the page you are looking for.") }}
}

// run logs a request and serves it, unless a fault or the quota comes first.
func (x *exchange) run(h handler) {
	client, _, _ := net.SplitHostPort(x.r.RemoteAddr)
	x.record = x.hub.ledger.begin(history.Response{
		Site: x.site.Name, Client: client, Class: h.class, Method: x.r.Method, Path: x.r.URL.Path,
	})
	defer x.amend(func(*history.Response) {})

	if !sleepUntil(x.r.Context(), time.Now().Add(x.site.Latency)) {
		return
	}
	if x.spoil(Outage) != nil {
		panic(http.ErrAbortHandler)
	}
	if x.spoil(ServerError) != nil {
		statuses := []int{503, 500, 502, 504}
		x.fail(statuses[x.hub.Counters(x.site.Name).Requests[h.class]%len(statuses)], "", "Internal Error - We're working hard to fix this as soon as possible!")
		return
	}
	if f := x.spoil(Throttle); f != nil {
		x.throttle(h.class, time.Until(f.until))
		return
	}
	if wait := x.site.quotas.spend(x.site.Quota, h.class, x.token()); wait > 0 {
		x.throttle(h.class, wait)
		return
	}
	h.serve()
}

func (x *exchange) amend(change func(*history.Response)) { x.hub.ledger.amend(x.record, change) }

// spoil returns a fault of the given kind if one hits this response, and logs it.
func (x *exchange) spoil(kind FaultKind, conditions ...func(Fault) bool) *activeFault {
	f := x.site.faults.hit(kind, x.path, conditions...)
	if f != nil {
		x.amend(func(r *history.Response) { r.Spoiled = string(kind) })
	}
	return f
}

// throttle refuses a request. Like the real hub, it sends no Retry-After where
// there is a quota to describe.
func (x *exchange) throttle(class history.Class, wait time.Duration) {
	seconds := max(1, int(math.Ceil(wait.Seconds())))
	if name, limit := x.site.Quota.bucket(class); name != "" {
		x.set("RateLimit", fmt.Sprintf("%q;r=0;t=%d", name, seconds))
		x.set("RateLimit-Policy", fmt.Sprintf(`"fixed window";%q;q=%d;w=%.0f`, name, limit, x.site.Quota.window().Seconds()))
	} else {
		x.set("Retry-After", strconv.Itoa(seconds))
	}
	x.fail(http.StatusTooManyRequests, "", "You have exceeded our rate limits. Please retry later.")
}

func (x *exchange) token() string {
	token, _ := strings.CutPrefix(x.r.Header.Get("Authorization"), "Bearer ")
	return token
}

func (x *exchange) set(header, value string) { x.w.Header().Set(header, value) }

func (x *exchange) status(status int) {
	x.amend(func(r *history.Response) { r.Status = status })
	x.w.WriteHeader(status)
}

// reply sends a short body. A caller that has left needs no more than that.
func (x *exchange) reply(status int, contentType string, body []byte) {
	x.set("Content-Type", contentType)
	x.set("Content-Length", strconv.Itoa(len(body)))
	x.status(status)
	_, _ = x.w.Write(body)
}

func (x *exchange) replyJSON(status int, value any) {
	body, err := json.Marshal(value)
	if err != nil {
		panic(err) // the hub's own types always encode
	}
	x.reply(status, "application/json; charset=utf-8", body)
}

// fail sends an error in the hub's form. The code may be empty.
func (x *exchange) fail(status int, code, message string) {
	if code != "" {
		x.set("X-Error-Code", code)
	}
	x.set("X-Error-Message", message)
	x.replyJSON(status, map[string]string{"error": message})
}

// cutRepo takes a repository's name, of one element or two, off a path.
func (x *exchange) cutRepo(parts []string) (name string, rest []string) {
	n := min(2, len(parts))
	if len(parts) > 2 && isKind(parts[0]) {
		n = 3
	}
	if n == 2 && x.hub.repos[parts[0]+"/"+parts[1]] == nil &&
		(x.hub.repos[parts[0]] != nil || slices.Contains([]string{"resolve", "revision", "tree", "paths-info"}, parts[1])) {
		n = 1
	}
	return strings.Join(parts[:n], "/"), parts[n:]
}

// isKind reports whether a word starts the names of repositories that are not models.
func isKind(word string) bool { return word == "datasets" || word == "kernels" }

// splitPath splits before it unescapes, because a revision may hold a slash.
func splitPath(u *url.URL) []string {
	parts := strings.Split(strings.Trim(u.EscapedPath(), "/"), "/")
	for i, part := range parts {
		parts[i], _ = url.PathUnescape(part) // EscapedPath is always valid
	}
	return parts
}

func cutPrefix(parts []string, prefix ...string) ([]string, bool) {
	if len(parts) <= len(prefix) || !slices.Equal(parts[:len(prefix)], prefix) {
		return nil, false
	}
	return parts[len(prefix):], true
}

func escapePath(path string) string { return (&url.URL{Path: path}).EscapedPath() }
