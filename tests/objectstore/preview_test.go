package objectstore

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestADryRunFindsASmallObjectThatHasNoDigest(t *testing.T) {
	c := cluster.New(t, 0)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := "same"
		if r.FormValue("list-type") != "" {
			body = "<ListBucketResult><Contents><Key>run/a</Key></Contents></ListBucketResult>"
		}
		w.Header().Set("ETag", `"v1"`)
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(body))
	}))
	defer server.Close()
	me, to := c.Me().With("AWS_ENDPOINT_URL="+server.URL, "AWS_EC2_METADATA_DISABLED=true", "HF_ENDPOINT="+c.Hub.URL(cluster.Site)), t.TempDir()
	me.Run(0, "kettle", "pull", "s3://b/run/", "--to", to)
	for content, want := range map[string]string{"same": `"present":true`, "else": `"present":false`} {
		c.Must(os.WriteFile(filepath.Join(to, "a"), []byte(content), 0o644))
		if r := me.Run(0, "kettle", "pull", "s3://b/run/", "--to", to, "--dry-run", "--json"); !strings.Contains(r.Stdout, want) {
			t.Errorf("with %q in the file: %s", content, r.Stdout)
		}
	}
}
