package hfproxy

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
)

func TestAJobsRefsNameTheCommitThatItHolds(t *testing.T) {
	t.Parallel()
	held, newest := strings.Repeat("a", 40), strings.Repeat("b", 40)
	for _, c := range []struct {
		path, agent, token string
		private            bool
		hubStatus          int
		want               []string
	}{
		{"refs", "llama-cpp/1", "", false, 200, []string{held}},
		{"refs", "python", "", false, 200, []string{held, `"dev"`}},
		{"refs", "python", "", false, 503, []string{held}},
		{"refs", "python", "", false, 404, []string{held}},
		{"refs", "llama-cpp/1", "good", true, 503, []string{held}},
		{"refs", "llama-cpp/1", "other", true, 200, []string{held}},
		{"refs", "llama-cpp/1", "", true, 401, nil},
		{"commits/main", "python", "", false, 200, []string{"commits/" + held}},
		{"commits/refs%2Fheads%2Fmain", "python", "", false, 200, []string{"commits/" + held}},
	} {
		hub := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if w.WriteHeader(c.hubStatus); !strings.HasSuffix(r.URL.Path, "/refs") {
				fmt.Fprint(w, r.URL.Path)
			} else if c.hubStatus == http.StatusOK {
				fmt.Fprintf(w, `{"branches":[{"name":"main","targetCommit":%q},{"name":"dev","targetCommit":"c"}],"tags":[]}`, newest)
			}
		}))
		defer hub.Close()
		release := Release{
			Listing: source.Listing{Repo: "org/model", Commit: held, Private: c.private}, Revisions: []string{held, "main", "HEAD"}, Token: "good",
		}
		job, err := NewJob([]Release{release}, hub.URL, nil, "", func(context.Context, string) error { return nil })
		if err != nil {
			t.Fatal(err)
		}
		r, w := httptest.NewRequest(http.MethodGet, "/api/models/org/model/"+c.path, nil), httptest.NewRecorder()
		r.Header = http.Header{"User-Agent": {c.agent}, "Authorization": {"Bearer " + c.token}}
		job.ServeHTTP(w, r)
		body := w.Body.String()
		wrong := strings.Contains(body, newest) || c.want == nil && strings.Contains(body, held)
		for _, text := range c.want {
			wrong = wrong || !strings.Contains(body, text)
		}
		if wrong {
			t.Errorf("%+v: got %d, %s", c, w.Code, body)
		}
	}
}
