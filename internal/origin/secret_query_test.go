package origin

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

func TestAURLThatNeedsASecretInItsQueryIsPrivate(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		query   string
		without int
		private bool
	}{
		{"ticket=" + secret, http.StatusForbidden, true},
		{"x=" + secret, http.StatusUnauthorized, true},
		{"token=" + secret, http.StatusNotFound, true},
		{"api_key=" + secret, http.StatusInternalServerError, true},
		{"token=unused", http.StatusOK, false},
		{"download=true", http.StatusOK, false},
		{"id=7", http.StatusNotFound, false},
		{"id=7", http.StatusInternalServerError, false},
		{"raw=true&v=2", http.StatusNotFound, false},
		{"id=7291", http.StatusNotFound, true},
		{"id=729&v=184", http.StatusNotFound, true},
		{"pin=7", http.StatusNotFound, true},
		{"raw=true&" + secret, http.StatusNotFound, true},
	} {
		server := serve(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.RawQuery == "" && c.without != http.StatusOK {
				w.WriteHeader(c.without)
				return
			}
			w.Header().Set("ETag", `"v1"`)
			serveDated(w, r, time.Unix(1e9, 0))
		})
		if lookup(t, newClient(t, "http://hub.invalid"), source.Target{URL: server + "/a.bin?" + c.query}).Private != c.private {
			t.Errorf("with %s, and status %d without it, private should be %t", c.query, c.without, c.private)
		}
	}
}

func TestEveryWayToRefuseAMissingSecretMakesItsFilePrivate(t *testing.T) {
	t.Parallel()
	status := func(of func(*http.Request) bool, so, otherwise int) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			w.WriteHeader(map[bool]int{true: so, false: otherwise}[of(r)])
		}
	}
	isHead := func(r *http.Request) bool { return r.Method == http.MethodHead }
	hasID := func(r *http.Request) bool { return r.FormValue("id") != "" }
	for name, c := range map[string]struct {
		without http.HandlerFunc
		private bool
	}{
		"only a GET is refused":  {status(isHead, 405, 403), true},
		"a GET finds nothing":    {status(isHead, 405, 404), true},
		"the id is judged first": {status(hasID, 403, 400), true},
		"both name the file":     {status(hasID, 404, 400), true},
		"a login":                {http.RedirectHandler("/login", http.StatusFound).ServeHTTP, true},
		"the server hangs up":    {func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }, true},
	} {
		query := "id=7&code=" + secret
		server := serve(t, func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Path == "/login":
				w.Header().Set("Content-Type", "text/html")
			case r.URL.RawQuery != query:
				c.without(w, r)
			default:
				w.Header().Set("ETag", `"v1"`)
				serveDated(w, r, time.Unix(1e9, 0))
			}
		})
		if l := lookup(t, newClient(t, "http://hub.invalid"), source.Target{URL: server + "/a.bin?" + query}); l.Private != c.private || l.Unsure {
			t.Errorf("%s: private %t, unsure %t", name, l.Private, l.Unsure)
		}
	}
}

func TestAServerThatIsBusyWithoutItsParametersIsWaitedForOnce(t *testing.T) {
	t.Parallel()
	ctx, stop := context.WithCancelCause(t.Context())
	defer stop(nil)
	var asked atomic.Int64
	server := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.RawQuery == "a=1&b=2" {
			w.Header().Set("ETag", `"v1"`)
			serveDated(w, r, time.Unix(1e9, 0))
			return
		}
		if r.URL.RawQuery != "" && asked.Add(1) > 2 {
			stop(errors.New("the wait begins again for a parameter"))
		}
		w.WriteHeader(http.StatusServiceUnavailable)
	})
	if _, err := newClient(t, "http://hub.invalid").Lookup(ctx, source.Target{URL: server + "/a.bin?a=1&b=2"}, "", nil); err != nil && ctx.Err() == nil {
		t.Fatal(err)
	}
	if err := context.Cause(ctx); err != nil {
		t.Error(err)
	}
}
