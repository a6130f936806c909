package origin

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

const portalPage = "<!doctype html><html><body>Please sign in to the proxy</body></html>"

// behindProxy returns a client whose proxy answers everything in one way.
func behindProxy(t *testing.T, status int, body string) *Client {
	t.Setenv("http_proxy", serve(t, answer(status, body, "Content-Type", "text/html")))
	t.Setenv("no_proxy", "other.invalid")
	return newClient(t, "http://hub.invalid")
}

func TestAProxysPageIsNoTextFile(t *testing.T) {
	for _, path := range []string{"/files/17/download", "/vocab.txt", "/chat_template.jinja"} {
		_, err := fetchURL(t, behindProxy(t, http.StatusOK, portalPage), "http://origin.invalid"+path)
		wantKind(t, err, errcode.Unavailable)
		_, err = fetchURL(t, behindProxy(t, http.StatusOK, "a text whose type was guessed"), "http://origin.invalid"+path)
		must(t, err)
	}
}

func TestAProxysPageIsNotTakenForThatOfAScript(t *testing.T) {
	for _, page := range []string{portalPage, "<h1>Blocked</h1>", "Your request was denied.<br>Call the help desk."} {
		for name, want := range map[string]errcode.Kind{"download.php": errcode.Unavailable, "README.md": errcode.Unavailable, "index.html": errcode.Invalid} {
			unnamedProxy := serve(t, answer(http.StatusOK, page, "Content-Type", "text/html"))
			_, err := fetchURL(t, newClient(t, "http://hub.invalid"), unnamedProxy+"/"+name)
			wantKind(t, err, want)
		}
	}
}

func TestAProxysPageIsNoObject(t *testing.T) {
	proxy := serve(t, answer(http.StatusOK, portalPage, "Content-Type", "text/html", "ETag", `"5f-44"`, "Content-Length", fmt.Sprint(len(portalPage))))
	_, err := newClient(t, "http://hub.invalid").Lookup(t.Context(), source.Target{URL: "s3://models/model.bin"}, `{"endpoint": "`+proxy+`"}`, nil)
	wantKind(t, err, errcode.Invalid)
}

func TestAPageComesIfADigestOrAChecksumVouchesForIt(t *testing.T) {
	sum, digest := md5.Sum([]byte(portalPage)), sha256.Sum256([]byte(portalPage))
	checked := serve(t, answer(http.StatusOK, portalPage, "Content-Type", "text/html", "Content-MD5", base64.StdEncoding.EncodeToString(sum[:])))
	plain := serve(t, answer(http.StatusOK, portalPage, "Content-Type", "text/html"))
	for _, url := range []string{checked + "/index.html", source.Target{URL: plain + "/index.html"}.Stating(digest).URL} {
		if got, err := fetchURL(t, newClient(t, "http://hub.invalid"), url); err != nil || string(got) != portalPage {
			t.Errorf("%s gives %q, %v", url, got, err)
		}
	}
}

func TestTheStartOfACutPageIsNotKept(t *testing.T) {
	server := serve(t, answer(http.StatusPartialContent, "<!do", "ETag", `"v1"`, "Content-Range", "bytes 0-99/100", "Content-Length", "100"))
	_, err := newClient(t, "http://hub.invalid").Open(t.Context(), locate(source.URL, server), "", 0, 100)
	wantKind(t, err, errcode.Unavailable)
}

func TestARefusalThatAProxyCouldGiveDecidesNothingForOthers(t *testing.T) {
	for _, status := range []int{http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound} {
		service := serve(t, answer(status, portalPage))
		registry := serve(t, answer(http.StatusUnauthorized, "", "Www-Authenticate", `Bearer realm="`+service+`"`))
		for token, target := range map[string]source.Target{
			"":                                {Repo: "oci://" + strings.TrimPrefix(registry, "http://") + "/lab/model"},
			`{"endpoint": "` + service + `"}`: {URL: "s3://models/step/"},
		} {
			if _, err := newClient(t, "http://hub.invalid").Lookup(t.Context(), target, token, nil); err == nil || !errcode.From(err).MayBeLocal {
				t.Errorf("status %d for %s is taken for the origin's word: %v", status, target, err)
			}
		}
	}
}
