package api

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestGuard(t *testing.T) {
	g := guard{next: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), names: []string{"kettle.internal"}}
	for _, c := range []struct {
		name, host, header, value string
		want                      int
	}{
		{"a program", "127.0.0.1:7480", "", "", 200},
		{"by IPv6", "[::1]:7480", "", "", 200},
		{"by name", "LocalHost:7480", "", "", 200},
		{"by an allowed name", "kettle.internal", "", "", 200},
		{"Node's fetch", "localhost", "Sec-Fetch-Mode", "cors", 200},
		{"the address bar", "localhost", "Sec-Fetch-Site", "none", 200},
		{"our own page", "localhost", "Sec-Fetch-Site", "same-origin", 200},
		{"our own page, elsewhere", "10.0.0.5:7480", "Referer", "http://10.0.0.5:7480/", 200},
		{"DNS rebinding", "evil.example:7480", "Sec-Fetch-Site", "same-origin", 403},
		{"a lookalike", "localhost.evil.example", "", "", 403},
		{"an image on a page", "localhost", "Sec-Fetch-Site", "cross-site", 403},
		{"a page on another port", "localhost", "Sec-Fetch-Site", "same-site", 403},
		{"a script", "10.0.0.5:7480", "Origin", "http://evil.example", 403},
		{"a sandboxed script", "10.0.0.5:7480", "Origin", "null", 403},
		{"a link", "10.0.0.5:7480", "Referer", "http://evil.example/", 403},
	} {
		r, w := httptest.NewRequest(http.MethodGet, "http://"+c.host+"/", nil), httptest.NewRecorder()
		r.Header.Set(c.header, c.value)
		if g.ServeHTTP(w, r); w.Code != c.want {
			t.Errorf("%s: got %d, want %d", c.name, w.Code, c.want)
		}
	}
}
