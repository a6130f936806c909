package httpclient

import (
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// setOnly clears some variables, and then sets those in a text such as "A=b C=d".
func setOnly(t *testing.T, cleared, settings string) {
	for name := range strings.FieldsSeq(cleared + " " + strings.ToLower(cleared)) {
		t.Setenv(name, "")
		os.Unsetenv(name)
	}
	for setting := range strings.FieldsSeq(settings) {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
}

// Each answer is that of httpx.
func TestProxiesAreChosenAsInPython(t *testing.T) {
	for settings, want := range map[string]string{
		"HTTPS_PROXY=a:1":                                  "a:1",
		"HTTP_PROXY=a:1":                                   "",
		"ALL_PROXY=http://a:1":                             "a:1",
		"ALL_PROXY=a:1 HTTPS_PROXY=b:1":                    "b:1",
		"HTTPS_PROXY=a:1 https_proxy=b:1":                  "b:1",
		"HTTPS_PROXY=a:1 https_proxy=":                     "",
		"all_proxy=a:1 NO_PROXY=other,.invalid":            "",
		"all_proxy=a:1 NO_PROXY=https://hub.invalid":       "",
		"all_proxy=a:1 NO_PROXY=hub.invalid no_proxy=none": "a:1",
	} {
		setOnly(t, "HTTP_PROXY HTTPS_PROXY ALL_PROXY NO_PROXY", settings)
		if got := New(Config{}).Proxy(&url.URL{Scheme: "https", Host: "hub.invalid"}); got != want {
			t.Errorf("with %s the proxy is %q", settings, got)
		}
	}
}

func TestAMalformedProxyIsNoOutage(t *testing.T) {
	setOnly(t, "NO_PROXY", "https_proxy=http://me:se#cret@127.0.0.1:1")
	hub := &url.URL{Scheme: "https", Host: "hub.invalid"}
	_, err := New(Config{Hub: hub}).Send(t.Context(), Request{URL: hub})
	if !errcode.Is(err, errcode.Invalid) || strings.Contains(err.Error(), "cret") {
		t.Error(err)
	}
}

func TestAPrivateAuthorityIsTrustedOrItsFileIsBlamed(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	hub, _ := url.Parse(server.URL)
	t.Chdir(t.TempDir())
	os.WriteFile("ca.pem", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o644)
	os.WriteFile("ca.der", server.Certificate().Raw, 0o644)
	for settings, want := range map[string]string{
		"REQUESTS_CA_BUNDLE=ca.pem": "",
		"AWS_CA_BUNDLE=ca.pem":      "",
		"CURL_CA_BUNDLE=ca.pem":     "",
		"REQUESTS_CA_BUNDLE=typo":   "REQUESTS_CA_BUNDLE cannot be read",
		"CURL_CA_BUNDLE=ca.der":     "no certificate in PEM form",
	} {
		setOnly(t, "SSL_CERT_FILE REQUESTS_CA_BUNDLE CURL_CA_BUNDLE AWS_CA_BUNDLE", settings)
		resp, err := New(Config{Hub: hub}).Send(t.Context(), Request{URL: hub})
		if err == nil {
			resp.Body.Close()
		}
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("with %s: %v", settings, err)
		}
	}
}
