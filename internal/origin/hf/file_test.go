package hf

import (
	"net/http"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
)

func TestTheResolversHeadersShowTheKindOfADigest(t *testing.T) {
	short, long := strings.Repeat("a", 40), strings.Repeat("b", 64)
	for _, c := range []struct {
		commit, header, digest string
		linked                 bool
		want                   source.Kind
	}{
		{short, "Etag", short, false, source.GitBlob},
		{short, "Etag", long, false, 0}, // It may be a Xet hash.
		{short, "X-Linked-Etag", long, false, source.SHA256},
		{long, "Etag", long, false, source.GitBlob256},
		{long, "X-Linked-Etag", long, false, source.GitBlob256},
		{long, "X-Linked-Etag", long, true, source.SHA256},
	} {
		header := http.Header{"X-Repo-Commit": {c.commit}, c.header: {`"` + c.digest + `"`}, "Content-Length": {"9"}}
		if c.linked {
			header.Set("X-Linked-Size", "9")
		}
		var said fileHeaders
		said.add(&http.Response{StatusCode: http.StatusOK, Header: header})
		if file, err := said.entry("file"); file.Key.Kind != c.want {
			t.Errorf("%+v: got %s, %v", c, file.Key, err)
		}
	}
}

func TestAXetHashNamesAFileOnlyIfTheResolverHasNoSHA256(t *testing.T) {
	xetHash := strings.Repeat("c", 64)
	for tag, want := range map[string]source.Kind{"": source.Xet, xetHash: source.Xet, strings.Repeat("b", 64): source.SHA256} {
		var said fileHeaders
		said.add(&http.Response{Header: http.Header{"X-Linked-Etag": {tag}, "X-Linked-Size": {"9"}, "X-Xet-Hash": {xetHash}}})
		if file, err := said.entry("file"); file.Key.Kind != want {
			t.Errorf("%q: got %s, %v", tag, file.Key, err)
		}
	}
}
