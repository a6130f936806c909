package origin_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/origin"
	"github.com/kettle-swarm/kettle/internal/source"
)

func TestAStoreIsProbedInItsRegionAndAProxyDoesNotAnswerForIt(t *testing.T) {
	const child = "KETTLE_TEST_PROXY"
	if os.Getenv(child) == "" { // A process reads its proxy's address only once.
		again := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), child+"=1")
		if out, err := again.CombinedOutput(); err != nil {
			t.Errorf("%v\n%s", err, out)
		}
		return
	}
	hosts := make(chan string, 16)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		hosts <- r.Host
		if strings.HasPrefix(r.Host, "allowed.") {
			w.Header().Set("X-Amz-Request-Id", "1")
		}
		w.WriteHeader(http.StatusForbidden)
	}))
	defer proxy.Close()
	for _, name := range []string{"HTTP_PROXY", "HTTPS_PROXY"} {
		t.Setenv(name, proxy.URL)
	}
	t.Setenv("NO_PROXY", "none.example")
	client, err := origin.New(origin.Config{})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	for _, c := range []struct {
		bucket, token, host string
		works               bool
	}{
		{"models", `{"region":"eu-west-1"}`, "models.s3.eu-west-1.amazonaws.com:443", false},
		{"our.models", `{"region":"eu-west-1"}`, "s3.eu-west-1.amazonaws.com:443", false},
		{"models", `{"endpoint":"http://allowed.example"}`, "allowed.example", true},
		{"models", `{"endpoint":"http://blocked.example"}`, "blocked.example", false},
	} {
		_, works := client.ProbeStore(t.Context(), client.StoreOf(source.Target{URL: "s3://" + c.bucket + "/p"}, c.token), false)
		if len(hosts) != 1 {
			t.Fatalf("%+v: the proxy got %d requests", c, len(hosts))
		}
		if host := <-hosts; host != c.host || works != c.works {
			t.Errorf("%+v: %s was asked, and that it works is %t", c, host, works)
		}
	}
}
