package origin

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpfile"
	"github.com/kettle-swarm/kettle/internal/source"
)

const signature = "?X-Amz-Credential=me&X-Amz-Signature=" + secret

// gatewayFile is what a gateway has under run/ at one moment. Etag and date may be zero.
type gatewayFile struct {
	data []byte
	etag string
	date time.Time
}

// serveGateway serves one file of a bucket, by its URL and through the S3 API.
func serveGateway(t *testing.T, name string, file func() gatewayFile) string {
	return serve(t, func(w http.ResponseWriter, r *http.Request) {
		f := file()
		w.Header().Set("X-Amz-Request-Id", "1")
		switch {
		case r.URL.Query().Has("uploads"):
			fmt.Fprint(w, "<ListMultipartUploadsResult/>")
		case r.URL.Query().Has("list-type"):
			fmt.Fprintf(w, "<ListBucketResult><Contents><Key>run/%s</Key><ETag>%s</ETag><Size>%d</Size></Contents></ListBucketResult>",
				name, f.etag, len(f.data))
		case r.Method == http.MethodHead && r.URL.Query().Has("X-Amz-Signature"):
			w.WriteHeader(http.StatusForbidden)
		default:
			if w.Header().Set("Content-Type", "application/octet-stream"); f.etag != "" {
				w.Header().Set("ETag", f.etag)
			}
			http.ServeContent(w, r, "", f.date, bytes.NewReader(f.data))
		}
	})
}

var ways = []string{"object", "prefix", "URL", "presigned URL"}

// fetchBy gets the file of serveGateway in one of the ways, as one try of a pull does. It reads the first bytes by themselves.
func fetchBy(t *testing.T, way, server, name string) ([]byte, error) {
	target, token := source.Target{URL: server + "/bucket/run/" + name}, ""
	switch way {
	case "object":
		target.URL, token = "s3://bucket/run/"+name, signedIn(server)
	case "prefix":
		target.URL, token = "s3://bucket/run/", signedIn(server)
	case "presigned URL":
		token = target.URL + signature
	}
	c := newClient(t, "http://hub.invalid")
	l, err := c.Lookup(t.Context(), target, token, nil)
	if unversioned, ok := errors.AsType[httpfile.UnversionedError](err); ok {
		body, err := c.Files.Download(t.Context(), target, token, unversioned)
		if err != nil {
			return nil, err
		}
		defer body.Close()
		return io.ReadAll(body)
	} else if err = cmp.Or(err, l.Refuse(source.Filter{})); err != nil {
		return nil, err
	}
	loc := l.Locate(l.Files[0])
	first := min(loc.Key.Size, 2000)
	start, err := read(t.Context(), c, loc, token, 0, first)
	if err != nil {
		return nil, err
	}
	rest, err := read(t.Context(), c, loc, token, first, loc.Key.Size-first)
	return append(start, rest...), err
}

var etagsOf = map[string]func(data []byte) string{
	"an MD5":      func(data []byte) string { return fmt.Sprintf(`"%x"`, md5.Sum(data)) },
	"a constant":  func([]byte) string { return `"v1"` },
	"zeros":       func([]byte) string { return placeholder },
	"no ETag":     func([]byte) string { return "" },
	"a weak ETag": func(data []byte) string { return fmt.Sprintf(`W/"%d"`, len(data)) },
}

// atOnce runs checks that mostly wait, however few cores there are.
type atOnce struct{ sync.WaitGroup }

func (a *atOnce) run(t *testing.T, name string, check func(t *testing.T)) {
	a.Go(func() { t.Run(name, check) })
}

// growing returns the bytes of a file to which a writer adds one every 400 ms, and the time of the last write.
func growing() func() ([]byte, time.Time) {
	const step = 400 * time.Millisecond
	began := sync.OnceValue(time.Now)
	return func() ([]byte, time.Time) {
		written := time.Since(began()).Truncate(step)
		return make([]byte, 100+written/step), began().Add(written)
	}
}

func TestAFileThatGrowsIsNeverDelivered(t *testing.T) {
	t.Parallel()
	var checks atOnce
	defer checks.Wait()
	for clock, dateOf := range map[string]func(written time.Time) time.Time{
		"a right clock":      func(written time.Time) time.Time { return written },
		"a clock ahead":      func(written time.Time) time.Time { return written.Add(time.Hour) },
		"a clock behind":     func(written time.Time) time.Time { return written.Add(-time.Minute) },
		"a clock far behind": func(written time.Time) time.Time { return written.Add(-time.Hour) },
		"a fixed old date":   func(time.Time) time.Time { return time.Unix(1e9, 0) },
		"a fixed date":       func(time.Time) time.Time { return time.Unix(4e9, 0) },
		"no date":            func(time.Time) time.Time { return time.Time{} },
	} {
		for tag, etagOf := range etagsOf {
			for _, way := range ways {
				checks.run(t, fmt.Sprint(way, " with ", clock, " and ", tag), func(t *testing.T) {
					state := growing()
					got, err := fetchBy(t, way, serveGateway(t, "m.bin", func() gatewayFile {
						data, written := state()
						return gatewayFile{data, etagOf(data), dateOf(written)}
					}), "m.bin")
					if err == nil || !errcode.From(err).Exhausted {
						t.Errorf("got %d bytes, %v", len(got), err)
					}
				})
			}
		}
	}
}

func TestAFileThatIsFilledAtItsFullSizeUnderAnOldDateIsNeverDelivered(t *testing.T) {
	t.Parallel()
	var checks atOnce
	defer checks.Wait()
	for _, way := range ways {
		checks.run(t, way, func(t *testing.T) {
			state := growing()
			got, err := fetchBy(t, way, serveGateway(t, "m.bin", func() gatewayFile {
				soFar, written := state()
				data := make([]byte, 10_000)
				copy(data, bytes.Repeat([]byte{1}, len(soFar)))
				return gatewayFile{data, etagsOf["an MD5"](data), written.Add(-time.Hour)}
			}), "m.bin")
			if err == nil {
				t.Errorf("got %d bytes", len(got))
			}
		})
	}
}

func TestAnObjectThatGrowsBetweenListsIsAwaitedWhateverItsDate(t *testing.T) {
	t.Parallel()
	var requests atomic.Int64
	server := serveGateway(t, "m.bin", func() gatewayFile {
		data := make([]byte, 100+requests.Add(1))
		return gatewayFile{data, etagsOf["an MD5"](data), time.Unix(1e9, 0)}
	})
	l, err := newClient(t, "").Lookup(t.Context(), source.Target{URL: "s3://bucket/run/"}, signedIn(server), nil)
	if err = cmp.Or(err, l.Refuse(source.Filter{})); !errors.Is(err, source.ErrUnsettled) {
		t.Errorf("got %+v, %v", l.Files, err)
	}
}

func TestAFileThatStandsStillComesWhateverItsDate(t *testing.T) {
	t.Parallel()
	var checks atOnce
	defer checks.Wait()
	for _, date := range []time.Time{time.Now(), time.Now().Add(-time.Minute), time.Unix(4e9, 0), {}} {
		for tag, etagOf := range etagsOf {
			for _, way := range ways {
				if etag := etagOf(content); !strings.Contains(way, "URL") && (!source.StrongETag(etag) || etag == placeholder && date.IsZero()) {
					continue // Such an object is refused.
				}
				checks.run(t, fmt.Sprint(way, " with ", tag), func(t *testing.T) {
					server := serveGateway(t, "m.bin", func() gatewayFile { return gatewayFile{content, etagOf(content), date} })
					if got, err := fetchBy(t, way, server, "m.bin"); err != nil || !bytes.Equal(got, content) {
						t.Errorf("dated %v: got %q, %v", date, got, err)
					}
				})
			}
		}
	}
}

func TestAVersionThatHasSettledIsNotWaitedForAgain(t *testing.T) {
	t.Parallel()
	var requests atomic.Int64
	token := signedIn(serveGateway(t, "m.bin", func() gatewayFile {
		requests.Add(1)
		return gatewayFile{data: content, etag: `"v1"`}
	}))
	c := newClient(t, "")
	for _, want := range []int64{3, 2} { // the question about uploads, and the looks
		_, err := c.Lookup(t.Context(), source.Target{URL: "s3://bucket/run/m.bin"}, token, nil)
		if got := requests.Swap(0); err != nil || got != want {
			t.Errorf("%d requests, want %d (%v)", got, want, err)
		}
	}
}

// tensorFile returns a safetensors file whose header has some length.
func tensorFile(headerLength int) []byte {
	header := fmt.Sprintf("%-*s", headerLength, `{"w":{"dtype":"U8","shape":[5000],"data_offsets":[0,5000]}}`)
	return append(append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header...), make([]byte, 5000)...)
}

func TestWeightsWithNoDigestAreNeitherTextNorCut(t *testing.T) {
	t.Parallel()
	var checks atOnce
	defer checks.Wait()
	short, long := tensorFile(80), tensorFile(3000)
	for name, c := range map[string]struct {
		data  []byte
		sound bool
	}{
		"whole":                       {short, true},
		"whole, with a long header":   {long, true},
		"whole, and like UTF-16":      {tensorFile(0xfeff), true},
		"of no known format":          {bytes.Repeat([]byte{0xff, 0}, 100), true},
		"cut in its data":             {short[:len(short)-1], false},
		"cut, with a long header":     {long[:len(long)-1], false},
		"cut in its header":           {long[:2500], false},
		"cut in its length":           {long[:5], false},
		"empty":                       {nil, false},
		"a notice":                    {[]byte("This download has been blocked.\n"), false},
		"a pointer to the large file": {[]byte("version https://git-lfs.github.com/spec/v1\noid sha256:00\nsize 9\n"), false},
	} {
		for _, way := range ways {
			for _, tag := range []string{"an MD5", "a constant", "no ETag"} {
				if tag == "no ETag" && !strings.Contains(way, "URL") {
					continue
				}
				checks.run(t, fmt.Sprint(name, way, tag), func(t *testing.T) {
					server := serveGateway(t, "m.safetensors", func() gatewayFile { return gatewayFile{c.data, etagsOf[tag](c.data), time.Unix(1e9, 0)} })
					if got, err := fetchBy(t, way, server, "m.safetensors"); (err == nil) != c.sound || c.sound && !bytes.Equal(got, c.data) {
						t.Errorf("a file that is %s, as a %s with %s: got %d bytes, %v", name, way, tag, len(got), err)
					}
				})
			}
		}
	}
}

func TestAPlainNoticeIsNoDataFile(t *testing.T) {
	const notice = "This download has been blocked.\n"
	for name, want := range map[string]errcode.Kind{
		"m.gguf": errcode.Unavailable, "m.bin": errcode.Unavailable, "config.json": errcode.Unavailable, "notes.txt": "",
	} {
		server := serve(t, answer(200, notice, "Content-Type", "text/plain", "Last-Modified", longAgo))
		_, err := fetchURL(t, newClient(t, ""), server+"/"+name)
		wantKind(t, err, want)
	}
}

func TestAMirrorThatLagsGivesNoFileOnceTheOtherHasAnswered(t *testing.T) {
	t.Parallel()
	var checks atOnce
	defer checks.Wait()
	for name, c := range map[string]struct {
		etags            [2]string
		ranges, heedsIMS bool
	}{
		"one ETag":              {[2]string{`"kept"`, `"kept"`}, true, true},
		"one ETag, whole":       {[2]string{`"kept"`, `"kept"`}, false, false},
		"an ETag each":          {[2]string{`"old"`, `"new"`}, true, true},
		"an ETag each, whole":   {[2]string{`"old"`, `"new"`}, false, true},
		"weak ETags":            {[2]string{`W/"old"`, `W/"new"`}, true, true},
		"no ETags":              {ranges: true},
		"no ETags and no range": {},
	} {
		for _, period := range []int64{2, 3} { // The new mirror answers one request in so many.
			for first := range period {
				var requests atomic.Int64
				var heardNew atomic.Bool
				url := serve(t, func(w http.ResponseWriter, r *http.Request) {
					mirror, data := 0, make([]byte, len(content))
					if (requests.Add(1)+first)%period == 0 {
						mirror, data = 1, content
						heardNew.Store(true)
					}
					if c.etags[mirror] != "" {
						w.Header().Set("ETag", c.etags[mirror])
					}
					if !c.heedsIMS {
						r.Header.Del("If-Modified-Since")
					}
					date := time.Unix(1e9+3600*int64(mirror), 0)
					if c.ranges {
						http.ServeContent(w, r, "", date, bytes.NewReader(data))
					} else {
						answer(200, string(data), "Content-Length", "100", "Last-Modified", date.UTC().Format(http.TimeFormat))(w, r)
					}
				}) + "/m.bin"
				checks.run(t, fmt.Sprint(name, first, period), func(t *testing.T) {
					client := newClient(t, "")
					got, err := fetchURL(t, client, url)
					for tries := 1; tries < 4 && err != nil; tries++ {
						got, err = fetchURL(t, client, url)
					}
					if err != nil || heardNew.Load() && !bytes.Equal(got, content) {
						t.Errorf("with %s, and turn %d of %d: got %.5q, %v", name, first, period, got, err)
					}
				})
			}
		}
	}
}

func TestAQueryIsNoSecretOnlyIfAGETWorksWithoutIt(t *testing.T) {
	t.Parallel()
	for _, refused := range []bool{true, false} {
		server := serve(t, func(w http.ResponseWriter, r *http.Request) {
			if refused && r.URL.RawQuery == "" && r.Method == http.MethodGet {
				w.WriteHeader(http.StatusForbidden)
				return
			}
			w.Header().Set("ETag", `"v1"`)
			serveDated(w, r, time.Unix(1e9, 0))
		})
		if l := lookup(t, newClient(t, ""), source.Target{URL: server + "/a.bin?ticket=" + secret}); l.Private != refused {
			t.Errorf("a GET without the query is refused: %t, and the file is private: %t", refused, l.Private)
		}
	}
}

func TestAFileThatIsDatedNowByAnotherClockComesIfItsBytesStandStill(t *testing.T) {
	t.Parallel()
	var checks atOnce
	defer checks.Wait()
	for _, skew := range []time.Duration{30 * time.Second, time.Hour, -30 * time.Second} {
		for _, etag := range []string{"", `"v1"`} {
			for want, data := range map[errcode.Kind]func(now time.Time) []byte{
				"": func(time.Time) []byte { return content }, errcode.Unavailable: func(now time.Time) []byte { return fmt.Append(nil, now.Unix()) },
			} {
				checks.run(t, fmt.Sprint(skew, etag, want), func(t *testing.T) {
					_, err := fetchURL(t, newClient(t, ""), serve(t, func(w http.ResponseWriter, r *http.Request) {
						now := time.Now()
						maps.Copy(w.Header(), http.Header{"Date": {now.UTC().Format(http.TimeFormat)}, "Etag": {etag}})
						http.ServeContent(w, r, "", now.Add(skew), bytes.NewReader(data(now)))
					})+"/m.bin")
					wantKind(t, err, want)
				})
			}
		}
	}
}

func TestTheNewestOfManyMirrorsGivesItsFileOnce(t *testing.T) {
	t.Parallel()
	const mirrors = 8
	var requests, downloads atomic.Int64
	url := serve(t, func(w http.ResponseWriter, r *http.Request) {
		mirror := requests.Add(1) % mirrors
		if downloads.Load() > 0 { // The connection that is kept leads to one that lags.
			mirror = 0
		} else if isDownload(r) && mirror == mirrors-1 {
			downloads.Add(1)
		}
		w.Header().Set("ETag", `"v1"`)
		serveDated(w, r, time.Unix(1e9+7*mirror, 0))
	}) + "/m.bin"
	if got, err := fetchURL(t, newClient(t, ""), url); err != nil || !bytes.Equal(got, content) || downloads.Load() != 1 {
		t.Errorf("after %d downloads, got %q, %v", downloads.Load(), got, err)
	}
}

func TestAMirrorThatIsBeingFilledIsNotPassedOnAnOlderOnesWord(t *testing.T) {
	t.Parallel()
	var requests atomic.Int64
	var downloaded atomic.Bool
	state := growing()
	url := serve(t, func(w http.ResponseWriter, r *http.Request) {
		data, written := state()
		if lags := requests.Add(1)%2 == 0; downloaded.Load() || lags {
			data, written = make([]byte, 1000), time.Unix(1e9, 0)
		} else {
			downloaded.Store(isDownload(r))
		}
		w.Header().Set("Content-Type", "application/octet-stream")
		http.ServeContent(w, r, "", written.Add(-3*time.Second), bytes.NewReader(data))
	}) + "/m.bin"
	if got, err := fetchURL(t, newClient(t, ""), url); !downloaded.Load() || err == nil && len(got) != 1000 {
		t.Errorf("got %d bytes, %v; that the newer mirror sent its file is %v", len(got), err, downloaded.Load())
	}
}
