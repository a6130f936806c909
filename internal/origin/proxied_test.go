package origin

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/tests/knownissue"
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
	var bug error
	if _, err := fetchURL(t, behindProxy(t, http.StatusOK, portalPage), "http://origin.invalid/download.php"); err == nil {
		bug = errors.New("the page would be given to the whole site")
	}
	knownissue.Expect(t, bug)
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
