package origin

import (
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

func TestAProxysRefusalIsNotAnOutage(t *testing.T) {
	for status, want := range map[int]errcode.Kind{
		302: errcode.Invalid, 403: errcode.Invalid, 405: errcode.Invalid, 407: errcode.Invalid, 501: errcode.Invalid,
		429: errcode.Unavailable, 502: errcode.Unavailable, 503: errcode.Unavailable,
	} {
		proxy, err := url.Parse(serve(t, answer(status, "")))
		must(t, err)
		proxy.User = url.UserPassword("me", secret)
		c := newClient(t, "https://hub.invalid")
		c.transport.Proxy = http.ProxyURL(proxy)
		_, err = c.Lookup(t.Context(), repo, token, nil)
		wantKind(t, err, want)
		if !strings.Contains(err.Error(), "the proxy "+proxy.Host) {
			t.Errorf("the error for status %d does not name the proxy: %v", status, err)
		}
	}
}
