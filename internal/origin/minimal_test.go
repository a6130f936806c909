package origin

import (
	"bytes"
	"encoding/json"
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
				listing := source.Listing{Repo: loc.Repo, Commit: loc.Commit, Files: []source.Entry{loc.Entry}}
				wantKind(t, c.proveAccess(t.Context(), listing, ""), errcode.Denied)
			})
		}
	}
}

func TestSpellingsOfAnLFSEntry(t *testing.T) {
	digest := strings.Repeat("0a", 32)
	for _, lfs := range []string{`{"oid":"%s"}`, `{"oid":"sha256:%s","size":9}`, `{"sha256":"%s","size":9}`} {
		var listed treeEntry
		must(t, json.Unmarshal(fmt.Appendf(nil, `{"type":"file","path":"a","size":9,"lfs":`+lfs+`}`, digest), &listed))
		file, err := listed.entry()
		if err != nil || file.Key.Kind != source.SHA256 || file.Key.Digest.String() != digest || file.Key.Size != 9 {
			t.Errorf("%s: got %+v, %v", lfs, file, err)
		}
	}
}
