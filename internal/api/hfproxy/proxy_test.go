package hfproxy

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/tests/knownissue"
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
	var bug error
	if w.do("POST /api/repos/create", goodToken, "X-Forwarded-For: 192.0.2.1").StatusCode != http.StatusForbidden {
		bug = errors.New("another machine's write was relayed")
	}
	knownissue.Expect(t, bug)
}
