package origin

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Every secret in these tests holds this word, and no error may.
const (
	secret = "s3cret"
	token  = "hf_" + secret
)

var (
	commit  = strings.Repeat("c", 40)
	content = bytes.Repeat([]byte("0123456789"), 10)
	repo    = source.Target{Repo: "org/model", Revision: "main"}
)

func newClient(t *testing.T, hub string) *Client {
	t.Helper()
	c, err := New(Config{Hub: hub})
	must(t, err)
	t.Cleanup(c.Close)
	return c
}

// serve starts a server and returns its URL.
func serve(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

// answer returns a handler that sends a status, a body and pairs of headers. A
// body has a Content-Length only if the headers give one.
func answer(status int, body string, headers ...string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/octet-stream")
		for i := 0; i < len(headers); i += 2 {
			w.Header().Set(headers[i], headers[i+1])
		}
		w.WriteHeader(status)
		w.(http.Flusher).Flush()
		_, _ = io.WriteString(w, body)
	}
}

// locate returns the location of content, under a key of the given kind.
func locate(kind source.Kind, server string) source.Location {
	entry := source.Entry{Path: "model.bin", Key: source.Key{Kind: kind, Size: int64(len(content))}}
	if kind == source.URL {
		entry.ETag = `"v1"`
		return source.Location{URL: server + "/model.bin?signature=" + secret, Entry: entry}
	}
	return source.Location{Repo: repo.Repo, Commit: commit, Entry: entry}
}

// read takes exactly length bytes, as a fetcher does, without waiting for EOF.
func read(ctx context.Context, c *Client, loc source.Location, token string, offset, length int64) ([]byte, error) {
	body, err := c.Open(ctx, loc, token, offset, length)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	data := make([]byte, length)
	_, err = io.ReadFull(body, data)
	return data, err
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// wantKind checks that err is a problem of the kind, or nil for the empty kind.
func wantKind(t *testing.T, err error, kind errcode.Kind) {
	t.Helper()
	if kind == "" {
		must(t, err)
		return
	}
	if got, ok := errors.AsType[*errcode.Error](err); !ok || got.Kind != kind {
		t.Fatalf("got %#v, want a problem of kind %s", err, kind)
	}
	if strings.Contains(err.Error(), secret) {
		t.Fatalf("the error shows a secret: %v", err)
	}
}

// longAgo is the date of a file that needs no second look.
const longAgo = "Sun, 09 Sep 2001 01:46:40 GMT"
