package web

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

// SecretServer has one file, as a registry, as an object store and for a presigned URL.
func SecretServer(t *testing.T, secret, name string, content []byte) (host string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, password, _ := r.BasicAuth()
		allowed := strings.Contains(password+r.Header.Get("Authorization")+r.URL.RawQuery, secret)
		switch {
		case !allowed && strings.HasPrefix(r.URL.Path, "/v2/"):
			w.Header().Set("WWW-Authenticate", `Basic realm="test"`)
			w.WriteHeader(http.StatusUnauthorized)
		case !allowed:
			http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
		case strings.Contains(r.URL.Path, "/manifests/"):
			_, _ = fmt.Fprint(w, ManifestOf(name, content))
		default:
			w.Header().Set("ETag", `"first"`)
			http.ServeContent(w, r, "", time.Unix(1e9, 0), bytes.NewReader(content))
		}
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// ManifestOf returns that of an artifact with one file.
func ManifestOf(name string, content []byte) string {
	return fmt.Sprintf(`{"schemaVersion": 2, "layers": [{"digest": "sha256:%x", "size": %d, "annotations": {"org.opencontainers.image.title": %q}}]}`,
		sha256.Sum256(content), len(content), name)
}
