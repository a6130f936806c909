package httpclient

import (
	"cmp"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"

	"golang.org/x/net/http/httpproxy"
)

// This file reads the variables for proxies and certificates as the hub's Python client does, which is not quite as Go does.

var errProxySetting = errors.New("the proxy's variable, such as HTTPS_PROXY, is not a valid URL; in a password, write % as %25, # as %23 and / as %2F")

var bundleVariables = []string{"SSL_CERT_FILE", "REQUESTS_CA_BUNDLE", "CURL_CA_BUNDLE", "AWS_CA_BUNDLE"}

// Proxies returns the Proxy of an http.Transport.
func Proxies() func(*http.Request) (*url.URL, error) {
	config := proxyConfig()
	proxyFor := config.ProxyFunc()
	return func(r *http.Request) (*url.URL, error) {
		proxy, err := proxyFor(r.URL)
		if proxy != nil && strings.HasPrefix(proxy.Path, "//") { // It took a malformed URL for a bare host, and added a scheme.
			return nil, errProxySetting
		}
		return proxy, err
	}
}

func proxyConfig() httpproxy.Config {
	all := proxyVariable("all_proxy")
	return httpproxy.Config{
		HTTPProxy: readable(cmp.Or(proxyVariable("http_proxy"), all)), HTTPSProxy: readable(cmp.Or(proxyVariable("https_proxy"), all)),
		NoProxy: strings.NewReplacer("http://", "", "https://", "").Replace(proxyVariable("no_proxy")),
	}
}

// Environment is equal for processes that use the same proxies and trust the same authorities. It is a digest, since a proxy may have a password.
func Environment() string {
	config := proxyConfig()
	settings := []string{config.HTTPProxy, config.HTTPSProxy, os.Getenv("SSL_CERT_DIR")}
	for _, name := range bundleVariables {
		settings = append(settings, os.Getenv(name))
	}
	for host := range strings.SplitSeq(config.NoProxy, ",") {
		// Loopback is never proxied, and `kettle run` adds it for its job.
		if host != "" && host != "127.0.0.1" && config.HTTPProxy+config.HTTPSProxy != "" {
			settings = append(settings, host)
		}
	}
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q", settings)))
}

// readable replaces a proxy that the library would silently do without by one that fails as malformed.
func readable(proxy string) string {
	if _, err := url.Parse(proxy); err != nil {
		if _, err := url.Parse("http://" + proxy); err != nil {
			return "http://malformed//"
		}
	}
	return proxy
}

// proxyVariable prefers a name in lower case, even if that variable is empty.
func proxyVariable(name string) string {
	if value, set := os.LookupEnv(name); set {
		return value
	}
	return os.Getenv(strings.ToUpper(name))
}

// TLS returns the TLSClientConfig of an http.Transport. Go itself reads SSL_CERT_FILE and SSL_CERT_DIR.
func TLS() *tls.Config {
	// If a bundle that matters cannot be read, trustAdvice says so.
	hubs, _ := os.ReadFile(cmp.Or(os.Getenv("REQUESTS_CA_BUNDLE"), os.Getenv("CURL_CA_BUNDLE")))
	stores, _ := os.ReadFile(os.Getenv("AWS_CA_BUNDLE"))
	if len(hubs)+len(stores) == 0 {
		return nil
	}
	roots, err := x509.SystemCertPool()
	if err != nil {
		roots = x509.NewCertPool()
	}
	roots.AppendCertsFromPEM(hubs)
	roots.AppendCertsFromPEM(stores)
	return &tls.Config{RootCAs: roots}
}

// trustAdvice says what to do about a certificate from an unknown authority.
func trustAdvice() string {
	for _, name := range bundleVariables {
		switch bundle, err := os.ReadFile(os.Getenv(name)); {
		case os.Getenv(name) == "":
		case err != nil:
			return fmt.Sprintf("%s cannot be read: %v", name, err)
		case !x509.NewCertPool().AppendCertsFromPEM(bundle):
			return name + " names a file with no certificate in PEM form"
		}
	}
	// Python brings its own list, so a container may have no other.
	if roots, err := x509.SystemCertPool(); err != nil || roots.Equal(x509.NewCertPool()) {
		return "this machine trusts no authority at all; install ca-certificates, or set SSL_CERT_FILE"
	}
	return "check the address, or name a private authority's certificate in SSL_CERT_FILE"
}
