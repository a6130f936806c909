package kubernetes

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
)

func TestAVolumeFromARegistryUsesThePodsPullSecret(t *testing.T) {
	const content = "weights"
	registry := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch _, password, _ := r.BasicAuth(); {
		case password != "s3cret":
			w.Header().Set("WWW-Authenticate", `Basic realm="test"`)
			w.WriteHeader(http.StatusUnauthorized)
		case strings.Contains(r.URL.Path, "/blobs/"):
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader(content))
		default:
			fmt.Fprintf(w, `{"schemaVersion": 2, "layers": [{"mediaType": "application/vnd.ollama.image.model", "digest": "sha256:%x", "size": %d}]}`,
				sha256.Sum256([]byte(content)), len(content))
		}
	}))
	t.Cleanup(registry.Close)
	host := registry.Listener.Addr().String()
	k, n := newMachine(t)
	n.Restart("--allow-origin", "oci://"+host)
	r := k.request("pod", "oci://"+host+"/lab/model:v1")
	r.Secrets = map[string]string{".dockerconfigjson": `{"auths": {"` + host + `": {"username": "ann", "password": "s3cret"}}}`}
	k.publish(r, codes.OK)
	if got, err := os.ReadFile(filepath.Join(r.TargetPath, "model.gguf")); string(got) != content {
		t.Errorf("the volume has %q, %v", got, err)
	}
	k.publish(k.request("other", "oci://"+host+"/lab/model:v1"), codes.PermissionDenied)
}
