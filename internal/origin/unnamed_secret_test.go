package origin

import (
	"bytes"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/origin/httpfile"
	"github.com/kettle-swarm/kettle/internal/source"
)

func TestASecretWithAPlainNameBehindA404MakesItsFilePrivate(t *testing.T) {
	server := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.RawQuery != "x="+secret {
			http.NotFound(w, r)
			return
		}
		w.Header().Set("ETag", `"v1"`)
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(content))
	})
	if !lookup(t, newClient(t, "http://hub.invalid"), source.Target{URL: server + "/a.bin?x=" + secret}).Private {
		t.Error("the file counts as public")
	}
}

func TestAURLWithAQueryIsPublicOnlyIfTheSameFileComesWithout(t *testing.T) {
	t.Parallel()
	type file struct {
		etag     string
		modified time.Time
		size     int
	}
	old, now := time.Unix(1e9, 0), time.Unix(2e9, 0)
	for name, c := range map[string]struct {
		with, without file
		private       bool
	}{
		"a strong ETag":        {file{etag: `"a"`, size: 9}, file{etag: `"a"`, size: 9}, false},
		"a weak ETag":          {file{etag: `W/"a"`, size: 9}, file{etag: `W/"a"`, size: 9}, false},
		"only a date":          {file{modified: old, size: 9}, file{modified: old, size: 9}, false},
		"another file":         {file{etag: `"a"`, size: 9}, file{etag: `"b"`, size: 9}, true},
		"an error in words":    {file{modified: old, size: 9}, file{modified: old, size: 5}, true},
		"nothing but the size": {file{size: 9}, file{size: 9}, true},
		"a date that is now":   {file{modified: now, size: 9}, file{modified: now, size: 9}, true},
	} {
		for _, oddity := range []string{"none", "no HEAD", "a bare HEAD", "no Range", "a redirect"} {
			server := serve(t, func(w http.ResponseWriter, r *http.Request) {
				switch {
				case oddity == "no HEAD" && r.Method == http.MethodHead:
					w.WriteHeader(http.StatusMethodNotAllowed)
					return
				case oddity == "a bare HEAD" && r.Method == http.MethodHead:
					return
				case oddity == "a redirect" && r.URL.Path == "/a.bin":
					http.Redirect(w, r, "/b.bin?"+r.URL.RawQuery, http.StatusFound)
					return
				case oddity == "no Range":
					r.Header.Del("Range")
				}
				f := map[bool]file{true: c.without, false: c.with}[r.URL.RawQuery == ""]
				w.Header().Set("ETag", f.etag)
				w.Header().Set("Date", now.UTC().Format(http.TimeFormat))
				http.ServeContent(w, r, "", f.modified, bytes.NewReader(content[:f.size]))
			})
			l, err := newClient(t, "http://hub.invalid").Lookup(t.Context(), source.Target{URL: server + "/a.bin?x=1"}, "", nil)
			if err != nil && !errors.Is(err, httpfile.ErrUnversioned) || l.Private != c.private || l.Unsure {
				t.Errorf("%s, with %s: private %t, unsure %t: %v", name, oddity, l.Private, l.Unsure, err)
			}
		}
	}
}
