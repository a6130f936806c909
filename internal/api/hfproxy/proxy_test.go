package hfproxy

import (
	"net/http"
	"strings"
	"testing"
)

func TestTheNextPageStaysBehindAProxysTLS(t *testing.T) {
	w := newWorld(t)
	w.answer("/api/models", http.StatusOK, "Link: <"+w.front.URL+`/api/models?cursor=2>; rel="next"`)
	for header, scheme := range map[string]string{
		"X-Forwarded-Proto: https": "https", "X-Forwarded-Proto: HTTPS, http": "https", `Forwarded: for=10.0.0.1;proto="https"`: "https",
		"X-Forwarded-Proto: http": "http", "Forwarded: host=https.example;proto=http": "http", "Accept: */*": "http",
	} {
		if link := w.do("GET /api/models", header).Header.Get("Link"); !strings.HasPrefix(link, "<"+scheme+"://") {
			t.Errorf("with %s, the link is %s", header, link)
		}
	}
}

func TestAProxyOnTheSameMachineMakesNoCallerLocal(t *testing.T) {
	w := newWorld(t)
	w.answer("/api/repos/create", http.StatusOK)
	w.mirror.writesFrom = nil // as by default
	for _, header := range []string{"X-Forwarded-For: 192.0.2.1", "Accept: */*"} {
		w.expectRefusal(w.do("POST /api/repos/create", goodToken, header), http.StatusForbidden, "")
	}
}
