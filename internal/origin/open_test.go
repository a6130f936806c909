package origin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

func serveContent(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("ETag", `"v1"`)
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(content))
}

func TestAnswersToARange(t *testing.T) {
	const tag, span, size, kind = "ETag", "Content-Range", "Content-Length", "Content-Type"
	const v1, v2, asked = `"v1"`, `"v2"`, "bytes 10-19/100"
	part, all := string(content[10:20]), string(content)
	for name, test := range map[string]struct {
		handler http.HandlerFunc
		whole   bool
		want    errcode.Kind
	}{
		"right":               {handler: answer(206, part, tag, v1, span, asked, size, "10")},
		"right, chunked":      {handler: answer(206, part, tag, v1, span, "bytes 10-19/*")},
		"whole, as asked":     {handler: answer(200, all, tag, v1, size, "100"), whole: true},
		"whole, chunked":      {handler: answer(200, all, tag, v1), whole: true},
		"whole, unasked":      {handler: answer(200, all, tag, v1, size, "100"), want: errcode.Unranged},
		"whole, short":        {handler: answer(200, part, tag, v1), whole: true, want: errcode.Unavailable},
		"range sent as 200":   {handler: answer(200, part, tag, v1, size, "10"), want: errcode.Unavailable},
		"another offset":      {handler: answer(206, part, tag, v1, span, "bytes 0-9/100"), want: errcode.Unavailable},
		"another length":      {handler: answer(206, part, tag, v1, span, "bytes 10-14/100"), want: errcode.Unavailable},
		"no Content-Range":    {handler: answer(206, part, tag, v1), want: errcode.Unavailable},
		"short":               {handler: answer(206, part[:9], tag, v1, span, asked), want: errcode.Unavailable},
		"cut":                 {handler: answer(206, part[:9], tag, v1, span, asked, size, "10"), want: errcode.Unavailable},
		"long":                {handler: answer(206, all, tag, v1, span, asked), want: errcode.Unavailable},
		"compressed":          {handler: answer(206, part, tag, v1, span, asked, "Content-Encoding", "gzip"), want: errcode.Unavailable},
		"no ETag":             {handler: answer(206, part, span, asked), want: errcode.Unavailable},
		"weakened ETag":       {handler: answer(206, part, tag, "W/"+v1, span, asked), want: errcode.Unavailable},
		"new ETag":            {handler: answer(206, part, tag, v2, span, asked), want: errcode.Changed},
		"new ETag, whole":     {handler: answer(200, all, tag, v2), whole: true, want: errcode.Changed},
		"new size":            {handler: answer(206, part, tag, v1, span, "bytes 10-19/101"), want: errcode.Changed},
		"shrunk":              {handler: answer(416, ""), want: errcode.Changed},
		"page with an ETag":   {handler: answer(200, "<html>", tag, v2, kind, "text/html", size, "6"), want: errcode.Unavailable},
		"page of equal size":  {handler: answer(200, all, kind, "text/html", size, "100"), whole: true, want: errcode.Unavailable},
		"no content":          {handler: answer(204, ""), want: errcode.Unavailable},
		"forbidden":           {handler: answer(403, secret, "X-Error-Message", secret), want: errcode.Denied},
		"redirect loop":       {handler: answer(302, "", "Location", "/a?"+secret), want: errcode.Unavailable},
		"redirect to a file":  {handler: answer(302, "", "Location", "file:///etc/passwd"), want: errcode.Unavailable},
		"malformed redirect":  {handler: answer(302, "", "Location", "http://a b/?"+secret), want: errcode.Unavailable},
		"redirect to nothing": {handler: answer(302, "", "Location", "http://127.0.0.1:1/?"+secret), want: errcode.Unavailable},
		"echo":                {handler: echo, want: errcode.Unavailable},
	} {
		t.Run(name, func(t *testing.T) {
			server := serve(t, test.handler)
			offset, length := int64(10), int64(10)
			if test.whole {
				offset, length = 0, 100
			}
			got, err := read(t.Context(), newClient(t, server), locate(source.URL, server), token, offset, length)
			wantKind(t, err, test.want)
			if err == nil && !bytes.Equal(got, content[offset:offset+length]) {
				t.Errorf("got %q", got)
			}
		})
	}
}

// echo answers with the request's secrets in place of a status line.
func echo(w http.ResponseWriter, r *http.Request) {
	conn, _, _ := w.(http.Hijacker).Hijack()
	defer conn.Close()
	fmt.Fprintf(conn, "%s,%s\r\n\r\n", r.RequestURI, token)
}

func TestAURLThatHasChangedSendsNoBytes(t *testing.T) {
	server := serve(t, func(w http.ResponseWriter, r *http.Request) {
		answer := httptest.NewRecorder()
		answer.Header().Set("ETag", `"v2"`)
		http.ServeContent(answer, r, "", time.Time{}, bytes.NewReader(content))
		if sent := answer.Body.Len(); sent > 0 {
			t.Errorf("the server was asked for %d bytes of the new version", sent)
		}
		w.Header().Set("ETag", `"v2"`)
		w.WriteHeader(answer.Code)
	})
	_, err := read(t.Context(), newClient(t, server), locate(source.URL, server), "", 10, 10)
	wantKind(t, err, errcode.Changed)
}

func TestOpenRefusesWhatCannotBeRead(t *testing.T) {
	c := newClient(t, serve(t, func(http.ResponseWriter, *http.Request) { t.Error("the hub was asked") }))
	loc := locate(source.SHA256, "")
	for _, span := range [][2]int64{{-1, 1}, {0, -1}, {0, 101}, {101, 0}, {1, 1<<63 - 1}} {
		_, err := c.Open(t.Context(), loc, "", span[0], span[1])
		wantKind(t, err, errcode.Invalid)
	}
	_, err := c.Open(t.Context(), source.Location{Entry: loc.Entry}, "", 0, 1)
	wantKind(t, err, errcode.FileNotFound)
}

func TestTokenReachesOnlyTheHub(t *testing.T) {
	var hub string
	cdn := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization")+r.Header.Get("Referer") != "" {
			t.Errorf("another port got %v", r.Header)
		}
		http.Redirect(w, r, hub+"/bounced", http.StatusFound)
	})
	hub = serve(t, func(w http.ResponseWriter, r *http.Request) {
		if has := r.Header.Get("Authorization") == "Bearer "+token; has == (r.URL.Path == "/bounced") {
			t.Errorf("token sent to %s: %v", r.URL.Path, has)
		}
		switch r.URL.Path {
		case "/bounced":
			serveContent(w, r)
		case "/api/resolve-cache":
			http.Redirect(w, r, cdn, http.StatusFound)
		default:
			http.Redirect(w, r, "/api/resolve-cache", http.StatusTemporaryRedirect)
		}
	})
	c := newClient(t, hub)
	listed := lookup(t, c, source.Target{URL: cdn + "/model.bin"}).Files[0]
	for _, kind := range []source.Kind{source.SHA256, source.GitBlob, source.URL} {
		loc := locate(kind, cdn)
		loc.Via = listed.Via
		_, err := read(t.Context(), c, loc, token, 1, 10)
		must(t, err)
	}
}

func TestRefusedLinkIsRenewedOnlyOnce(t *testing.T) {
	const query = "Policy=a%7eb~&z=1&a=" + secret
	var resolves atomic.Int32
	cdn := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.RawQuery != query {
			t.Errorf("the query became %q", r.URL.RawQuery)
		}
		w.WriteHeader(http.StatusForbidden)
	})
	c := newClient(t, serve(t, func(w http.ResponseWriter, r *http.Request) {
		resolves.Add(1)
		answer(302, "", "Location", cdn+"/blob?"+query)(w, r)
	}))
	_, err := c.Open(t.Context(), locate(source.SHA256, ""), token, 0, 1)
	wantKind(t, err, errcode.Unavailable)
	if n := resolves.Load(); n != 2 {
		t.Errorf("resolved %d times", n)
	}
}

func TestResolveMustDescribeTheListedFile(t *testing.T) {
	cdn := serve(t, serveContent)
	for header, value := range map[string]string{"X-Linked-Size": "101", "X-Linked-Etag": fmt.Sprintf(`"%064d"`, 1)} {
		c := newClient(t, serve(t, answer(302, "", "Location", cdn, header, value)))
		_, err := c.Open(t.Context(), locate(source.SHA256, ""), "", 0, 1)
		wantKind(t, err, errcode.Changed)
	}
}

func TestHubThatServesFilesItself(t *testing.T) {
	for kind, want := range map[source.Kind]int32{source.GitBlob: 3, source.SHA256: 4} {
		var requests atomic.Int32
		var peer atomic.Value
		c := newClient(t, serve(t, func(w http.ResponseWriter, r *http.Request) {
			requests.Add(1)
			if last := peer.Swap(r.RemoteAddr); last != nil && last != r.RemoteAddr {
				t.Error("the connection was not reused")
			}
			if r.Method == http.MethodGet && r.Header.Get("Range") == "" {
				t.Error("the whole file was asked for")
			}
			serveContent(w, r)
		}))
		for offset := range int64(3) {
			_, err := read(t.Context(), c, locate(kind, ""), token, offset, 10)
			must(t, err)
		}
		if got := requests.Load(); got != want {
			t.Errorf("three ranges of kind %d took %d requests, want %d", kind, got, want)
		}
	}
}

func TestCancelEndsAStalledBody(t *testing.T) {
	server := serve(t, func(w http.ResponseWriter, r *http.Request) {
		answer(206, "", "Content-Range", "bytes 0-9/100")(w, r)
		<-r.Context().Done()
	})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	body, err := newClient(t, server).Open(ctx, locate(source.GitBlob, ""), "", 0, 10)
	must(t, err)
	defer body.Close()
	cancel()
	if _, err := io.ReadAll(body); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestStalledRefusalStillAnswers(t *testing.T) {
	server := serve(t, func(w http.ResponseWriter, r *http.Request) {
		answer(429, "", "Content-Length", "10", "RateLimit", `"resolvers";r=0;t=42`)(w, r)
		<-r.Context().Done()
	})
	_, err := newClient(t, server).Open(t.Context(), locate(source.GitBlob, ""), "", 0, 10)
	wantKind(t, err, errcode.Throttled)
	if pause := errcode.From(err).RetryAfter; pause != 42*time.Second {
		t.Errorf("RetryAfter = %v", pause)
	}
}
