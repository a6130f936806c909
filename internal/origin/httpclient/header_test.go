package httpclient

import (
	"net/http"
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
		if got, _ := NextLink(http.Header{"Link": {header}}); got != want {
			t.Errorf("NextLink(%s) = %q, want %q", header, got, want)
		}
	}
}

func FuzzHeaders(f *testing.F) {
	for _, seed := range []string{"bytes 0-0/1", "bytes 5-4/*", `"api";r=0;t=5`, `</a>; rel="next"`} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		h := http.Header{"Link": {text}, "Ratelimit": {text}, "Retry-After": {text}}
		NextLink(h)
		if pause := retryAfter(h); pause < 0 || pause > maxPause {
			t.Errorf("a pause of %v", pause)
		}
		if r, ok := ParseContentRange(text); ok && (r.offset < 0 || r.length < 1 || r.Size >= 0 && r.offset+r.length > r.Size) {
			t.Errorf("accepted %+v", r)
		}
	})
}
