package httpclient

import (
	"errors"
	"net/http"
	"net/url"
	"testing"
)

func TestAProxyThatCannotBeReadIsNotDoneWithout(t *testing.T) {
	t.Setenv("no_proxy", "")
	t.Setenv("http_proxy", "http://me:100%@proxy.invalid:3128")
	if proxy, err := Proxies()(&http.Request{URL: &url.URL{Scheme: "http", Host: "hub.invalid"}}); !errors.Is(err, errProxySetting) {
		t.Errorf("got %v, %v", proxy, err)
	}
}
