package origin

import (
	"net/http"
	"net/url"
	"testing"
	"time"
)

func TestRetryAfter(t *testing.T) {
	for _, test := range []struct {
		header http.Header
		want   time.Duration
	}{
		{http.Header{}, 0},
		{http.Header{"Retry-After": {"7"}}, 7 * time.Second},
		{http.Header{"Retry-After": {"-7"}}, 0},
		{http.Header{"Retry-After": {"99999999999999999999999"}}, maxPause},
		{http.Header{"Retry-After": {"Mon, 01 Jan 2001 00:01:00 GMT"}, "Date": {"Mon, 01 Jan 2001 00:00:00 GMT"}}, time.Minute},
		{http.Header{"Ratelimit": {`"api";r=12;t=200, "resolvers";r=0;t=9`}, "Retry-After": {"3"}}, 9 * time.Second},
	} {
		if got := retryAfter(test.header); got != test.want {
			t.Errorf("retryAfter(%v) = %v, want %v", test.header, got, test.want)
		}
	}
}

func TestNextLink(t *testing.T) {
	for header, want := range map[string]string{
		`<http://h/a?c=1,2;3>; rel="next"`:           "http://h/a?c=1,2;3",
		`</x>; rel="xet-auth", </b>;rel=next, </c>`:  "/b",
		`</b>; title="next"; REL="last next"; a="b"`: "/b",
		`</b>; rel="prev"`:                           "",
	} {
		if got, _ := nextLink(http.Header{"Link": {header}}); got != want {
			t.Errorf("nextLink(%s) = %q, want %q", header, got, want)
		}
	}
}

func TestLinkLifeIsByTheSignersClock(t *testing.T) {
	for query, want := range map[string]time.Duration{
		"Expires=1100":       90 * time.Second,
		"Expires=900":        0,
		"X-Amz-Expires=10":   9 * time.Second,
		"Expires=9999999999": 54 * time.Minute,
		"":                   54 * time.Minute,
	} {
		if got := linkLife(&url.URL{RawQuery: query}, time.Unix(1000, 0)); got != want {
			t.Errorf("linkLife(%q) = %v, want %v", query, got, want)
		}
	}
}

func FuzzHeaders(f *testing.F) {
	for _, seed := range []string{"bytes 0-0/1", "bytes 5-4/*", `"api";r=0;t=5`, `</a>; rel="next"`, "Expires=-1"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		h := http.Header{"Link": {text}, "Ratelimit": {text}, "Retry-After": {text}}
		nextLink(h)
		if pause := retryAfter(h); pause < 0 || pause > maxPause {
			t.Errorf("a pause of %v", pause)
		}
		if life := linkLife(&url.URL{RawQuery: text}, time.Unix(1e9, 0)); life < 0 || life > maxLinkLife {
			t.Errorf("a life of %v", life)
		}
		if r, ok := parseContentRange(text); ok && (r.offset < 0 || r.length < 1 || r.size >= 0 && r.offset+r.length > r.size) {
			t.Errorf("accepted %+v", r)
		}
	})
}
