package origin

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

func TestHubWithoutHEAD(t *testing.T) {
	for name, file := range map[string]http.HandlerFunc{
		"direct":     serveContent,
		"redirected": answer(http.StatusFound, "", "Location", serve(t, serveContent)),
	} {
		for _, refusal := range []int{http.StatusMethodNotAllowed, http.StatusNotImplemented} {
			t.Run(fmt.Sprint(name, refusal), func(t *testing.T) {
				server := serve(t, func(w http.ResponseWriter, r *http.Request) {
					switch {
					case strings.HasPrefix(r.URL.Path, "/api/"):
						answer(200, `{"sha":"`+commit+`","gated":"auto"}`)(w, r)
					case r.Method == http.MethodHead:
						w.WriteHeader(refusal)
					case r.Header.Get("Authorization") == "":
						w.WriteHeader(http.StatusForbidden)
					default:
						file(w, r)
					}
				})
				c, loc := newClient(t, server), locate(source.SHA256, server)
				got, err := read(t.Context(), c, loc, token, 10, 10)
				if must(t, err); !bytes.Equal(got, content[10:20]) {
					t.Errorf("read %q", got)
				}

				// A refusal of the method must not pass for a proof of access.
				known := source.Listing{Repo: loc.Repo, Commit: loc.Commit, Files: []source.Entry{loc.Entry}}
				_, err = c.Lookup(t.Context(), repo, "", &known)
				wantKind(t, err, errcode.Denied)
			})
		}
	}
}
