package origin

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/origin/httpfile"
	"github.com/kettle-swarm/kettle/internal/source"
)

// fetchURL gets a URL as a node does: by its key if it has one, and else with one download.
func fetchURL(t *testing.T, c *Client, url string) ([]byte, error) {
	target := source.Target{URL: url}
	l, err := c.Lookup(t.Context(), target, "", nil)
	if unversioned, ok := errors.AsType[httpfile.UnversionedError](err); ok {
		body, err := c.Files.Download(t.Context(), target, "", unversioned)
		if err != nil {
			return nil, err
		}
		defer body.Close()
		return io.ReadAll(body)
	} else if err != nil {
		return nil, err
	}
	return read(t.Context(), c, l.Locate(l.Files[0]), "", 0, l.Files[0].Key.Size)
}

func TestAStaticPageIsNotTakenForTheFile(t *testing.T) {
	t.Parallel()
	server := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/private/") {
			http.Redirect(w, r, "/login.html", http.StatusFound)
			return
		}
		w.Header().Set("Content-Type", "text/html")
		serveContent(w, r)
	})
	for path, want := range map[string]errcode.Kind{
		"/private/model.safetensors": errcode.Unavailable, "/private/weights": errcode.Unavailable,
		"/model.safetensors": errcode.Unavailable, "/notes": "", "/private/index.html": "",
	} {
		t.Run(path, func(t *testing.T) {
			_, err := fetchURL(t, newClient(t, ""), server+path)
			wantKind(t, err, want)
		})
	}
	_, err := read(t.Context(), newClient(t, ""), locate(source.URL, server), "", 10, 10)
	wantKind(t, err, errcode.Unavailable)
}

func TestADownloadReportsItsProgress(t *testing.T) {
	var reports atomic.Int32
	ctx := httpclient.WithProgress(t.Context(), func() { reports.Add(1) })
	body, err := newClient(t, "").Files.Download(ctx, source.Target{URL: serve(t, answer(200, "data"))}, "", httpfile.UnversionedError{})
	must(t, err)
	defer body.Close()
	if _, err := io.ReadAll(body); err != nil || reports.Load() == 0 {
		t.Errorf("got %d reports, and %v", reports.Load(), err)
	}
}

// redirector sends /latest.bin to a place, and gives every file the same ETag.
func redirector(t *testing.T, place func() string) string {
	return serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/latest.bin" {
			http.Redirect(w, r, place(), http.StatusFound)
		} else {
			w.Header().Set("ETag", `"`+digitsMD5+`"`) // It looks unique, but may be a hash of the size and time.
			http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(content))
		}
	}) + "/latest.bin"
}

func TestARedirectThatMovesIsAnotherVersion(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"/v%d/model.bin?token=%d", "/get?design=%[1]d"} {
		var version, signature atomic.Int32
		c := newClient(t, "")
		target := source.Target{URL: redirector(t, func() string { return fmt.Sprintf(pattern, version.Load(), signature.Add(1)) })}
		old := lookup(t, c, target)
		_, err := read(t.Context(), c, old.Locate(old.Files[0]), "", 10, 10)
		must(t, err)

		version.Add(1)
		_, err = read(t.Context(), c, old.Locate(old.Files[0]), "", 20, 10)
		wantKind(t, err, errcode.Changed)
		if lookup(t, c, target).Files[0].Key == old.Files[0].Key {
			t.Errorf("%s: two files have one key", pattern)
		}
	}
}

func TestAFileThatIsRolledBackKeepsItsETag(t *testing.T) {
	var version atomic.Int32
	c := newClient(t, "")
	target := source.Target{URL: serve(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", fmt.Sprintf(`"%d"`, version.Load()))
		serveDated(w, r, time.Unix(1e9, 0))
	}) + "/m.bin"}
	old := lookup(t, c, target)
	version.Store(1)
	_, err := read(t.Context(), c, old.Locate(old.Files[0]), "", 10, 10)
	wantKind(t, err, errcode.Changed)
	version.Store(0)
	if lookup(t, c, target).Files[0].Key != old.Files[0].Key {
		t.Error("the same version has another key")
	}
}

func TestServersWithAnETagEachGiveTheirFileWhole(t *testing.T) {
	var requests atomic.Int32
	var read atomic.Bool
	c := newClient(t, "")
	url := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if asked := r.Header.Get("Range"); asked == "" && !read.Load() {
			requests.Add(1) // The first read must meet the server that the lookup did not.
		} else if asked != "bytes=0-0" {
			read.Store(true)
		}
		w.Header().Set("ETag", fmt.Sprintf(`"%d"`, requests.Add(1)%2))
		serveDated(w, r, time.Unix(1e9, 0))
	}) + "/m.bin"
	_, err := fetchURL(t, c, url)
	wantKind(t, err, errcode.Changed)
	_, err = fetchURL(t, c, url) // The pull starts over.
	must(t, err)
}

func TestARedirectThatKeepsMovingIsDownloadedWhole(t *testing.T) {
	t.Parallel()
	for _, lasting := range []int32{1, 3} { // requests, of which a lookup makes three
		var requests atomic.Int32
		c := newClient(t, "")
		url := redirector(t, func() string { return fmt.Sprintf("/%d/model.bin", (requests.Add(1)-1)/lasting) })
		var got []byte
		err := error(errcode.New(errcode.Changed, "not begun"))
		for tries := 0; tries < 3 && errcode.Is(err, errcode.Changed); tries++ {
			requests.Add((3 - requests.Load()%3) % 3)
			got, err = fetchURL(t, c, url)
		}
		if err != nil || !bytes.Equal(got, content) {
			t.Errorf("got %q, %v", got, err)
		}
	}
}

func TestAFileThatIsOverwrittenOnItsWayIsRefused(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]errcode.Kind{
		"ETag": errcode.Changed, "weak ETag": errcode.Unavailable, "Last-Modified": errcode.Unavailable,
	} {
		var saved atomic.Bool
		written := time.Now().Add(-time.Hour)
		url := serve(t, func(w http.ResponseWriter, r *http.Request) {
			tag, modified := `"old"`, written
			if saved.Load() {
				tag, modified = `"new"`, time.Now()
			}
			if name == "ETag" {
				w.Header().Set("ETag", tag)
			} else if name == "weak ETag" {
				w.Header().Set("ETag", "W/"+tag)
				modified = time.Time{}
			}
			if r.Method == http.MethodGet && r.Header.Get("Range") != httpclient.FirstByte {
				saved.Store(true)
			}
			http.ServeContent(w, r, "", modified, bytes.NewReader(content))
		}) + "/model.bin"
		_, err := fetchURL(t, newClient(t, ""), url)
		wantKind(t, err, want)
		if why := errcode.From(err); why != nil && why.Passing() && !why.Exhausted {
			t.Errorf("%s: it passes for an outage, in which the old file would be used", name)
		}
		_, err = fetchURL(t, newClient(t, ""), url)
		must(t, err)
	}
}

func TestAnswersToAWholePull(t *testing.T) {
	t.Parallel()
	const size, tag = "Content-Length", "ETag"
	all := string(content)
	byMethod := func(head, get http.HandlerFunc) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			map[bool]http.HandlerFunc{true: head, false: get}[r.Method == http.MethodHead](w, r)
		}
	}
	losing := func(header string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) { serveContent(lossyProxy{w, header}, r) }
	}
	for name, c := range map[string]struct {
		handler http.HandlerFunc
		want    errcode.Kind
	}{
		"sized only by HEAD":        {byMethod(answer(200, "", size, "100"), answer(200, all)), ""},
		"short of that size":        {byMethod(answer(200, "", size, "100"), answer(200, all[:50])), errcode.Unavailable},
		"cut behind a buffer":       {byMethod(answer(200, "", size, "100"), answer(200, all[:50], size, "50")), errcode.Unavailable},
		"ranges with status 200":    {losing("Nothing"), ""},
		"and without Content-Range": {losing("Content-Range"), ""},
		"no HEAD":                   {byMethod(answer(405, ""), serveContent), ""},
		"a wrong checksum":          {answer(200, all, "Content-MD5", digitsMD5InB64), errcode.Corrupt},
		"always compressed":         {answer(200, all, tag, `"v1"`, "Content-Encoding", "gzip"), errcode.Invalid},
	} {
		t.Run(name, func(t *testing.T) {
			got, err := fetchURL(t, newClient(t, ""), serve(t, c.handler)+"/model.bin")
			if wantKind(t, err, c.want); err == nil && !bytes.Equal(got, content) {
				t.Errorf("got %q", got)
			}
		})
	}
}

// lossyProxy passes a response on with status 200, and without one header.
type lossyProxy struct {
	http.ResponseWriter
	header string
}

func (p lossyProxy) WriteHeader(status int) {
	if p.Header().Del(p.header); status == http.StatusPartialContent {
		status = http.StatusOK
	}
	p.ResponseWriter.WriteHeader(status)
}

func TestAShortenedRangeGivesWhatItHas(t *testing.T) {
	server := serve(t, answer(206, string(content[10:15]), "ETag", `"v1"`, "Content-Range", "bytes 10-14/100"))
	got, err := read(t.Context(), newClient(t, ""), locate(source.URL, server), "", 10, 10)
	if wantKind(t, err, errcode.Unavailable); !bytes.Equal(got[:5], content[10:15]) {
		t.Errorf("got %q", got)
	}
}

func TestAURLWithADigestThatHasGrownHasChanged(t *testing.T) {
	for _, handler := range []http.HandlerFunc{serveContent, answer(200, string(content), "Content-Length", "100")} {
		key := source.Key{Kind: source.SHA256, Digest: [32]byte{1}, Size: 60}
		url := source.Target{URL: serve(t, handler) + "/model.bin"}.Stating(key.Digest).URL
		_, err := read(t.Context(), newClient(t, ""), source.Location{URL: url, Entry: source.Entry{Key: key}}, "", 0, 60)
		wantKind(t, err, errcode.Changed)
	}
}

func TestAPageIsKnownByItsFirstBytes(t *testing.T) {
	t.Parallel()
	for _, page := range []string{"<!DOCTYPE html><p>Sign in", "\ufeff\n<?xml version=\"1.0\"?>\n<html lang=en>", "<!-- a -->\n<html>"} {
		for _, tag := range []string{`"v1"`, ""} {
			server := serve(t, func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("ETag", tag)
				w.Header().Set("Content-Type", "application/octet-stream")
				http.ServeContent(w, r, "", time.Time{}, strings.NewReader(page))
			})
			for name, want := range map[string]errcode.Kind{"model.nemo": errcode.Unavailable, "index.html": errcode.Invalid, "README.md": errcode.Unavailable} {
				_, err := fetchURL(t, newClient(t, ""), server+"/"+name)
				wantKind(t, err, want)
			}
		}
	}
}

func TestAFileThatIsStillGrowingIsRefused(t *testing.T) {
	var size atomic.Int32
	server := serve(t, func(w http.ResponseWriter, r *http.Request) {
		answer(200, string(content[:size.Add(10)]), "Content-Length", fmt.Sprint(size.Load()),
			"Last-Modified", time.Now().UTC().Format(http.TimeFormat))(w, r)
	})
	_, err := fetchURL(t, newClient(t, ""), server+"/model.bin")
	wantKind(t, err, errcode.Unavailable)
}

func TestContentThatIsMadeForEachResponseStillComes(t *testing.T) {
	t.Parallel()
	var responses atomic.Int32
	server := serve(t, func(w http.ResponseWriter, r *http.Request) {
		answer(200, "data", "ETag", fmt.Sprintf(`W/"%d"`, responses.Add(1)), "Last-Modified", time.Now().UTC().Format(http.TimeFormat))(w, r)
	})
	_, err := fetchURL(t, newClient(t, ""), server+"/model.bin")
	must(t, err)
}
