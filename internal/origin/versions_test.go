package origin

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpfile"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

const placeholder = `"00000000000000000000000000000000-1"`

// bothWays calls do for one object of a server, by its URL and by s3://.
func bothWays(t *testing.T, handler func() http.HandlerFunc, do func(t *testing.T, target source.Target, token string)) {
	t.Parallel()
	for _, scheme := range []string{"http", "s3"} {
		t.Run(scheme, func(t *testing.T) {
			if server := serve(t, handler()); scheme == "s3" {
				do(t, source.Target{URL: "s3://bucket/a.bin"}, fmt.Sprintf(`{"endpoint":%q}`, server))
			} else {
				do(t, source.Target{URL: server + "/bucket/a.bin"}, "")
			}
		})
	}
}

func TestAFileThatIsStillBeingWrittenGetsNoKey(t *testing.T) {
	bothWays(t, func() http.HandlerFunc {
		var second atomic.Int64
		return func(w http.ResponseWriter, r *http.Request) {
			now := time.Unix(1e9+second.Add(1), 0).UTC()
			if w.Header().Set("ETag", fmt.Sprintf(`"%x-64"`, now.Unix())); r.Header.Get("X-Amz-Checksum-Mode") != "" {
				w.Header().Set("ETag", placeholder)
			}
			w.Header().Set("Date", now.Format(http.TimeFormat))
			http.ServeContent(w, r, "", now, bytes.NewReader(content))
		}
	}, func(t *testing.T, target source.Target, token string) {
		t.Parallel()
		if l, err := newClient(t, "http://hub.invalid").Lookup(t.Context(), target, token, nil); err == nil || !errcode.From(err).Exhausted {
			t.Errorf("got %v, %v", l.Files, err)
		}
	})
}

func TestAnETagNamesAVersionOnlyWithItsDate(t *testing.T) {
	for _, etag := range []string{placeholder, `"default-1"`} {
		t.Run(etag, func(t *testing.T) { saveUnderOneETag(t, etag) })
	}
}

func saveUnderOneETag(t *testing.T, etag string) {
	var saves atomic.Int64
	var saveAfterRead atomic.Bool
	bothWays(t, func() http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			saved := time.Unix(1e9+saves.Load(), 0)
			if saveAfterRead.Swap(false) {
				saves.Add(1)
			}
			w.Header().Set("ETag", etag)
			http.ServeContent(w, r, "", saved, bytes.NewReader(content))
		}
	}, func(t *testing.T, target source.Target, token string) {
		c := newClient(t, "http://hub.invalid")
		locate := func() source.Location {
			l, err := c.Lookup(t.Context(), target, token, nil)
			must(t, err)
			return l.Locate(l.Files[0])
		}
		old := locate()
		for i, want := range []errcode.Kind{"", errcode.Changed, errcode.Changed} { // before, during and after a save
			saveAfterRead.Store(i == 1)
			_, err := read(t.Context(), c, old, token, 10, 10)
			wantKind(t, err, want)
		}
		if locate().Key == old.Key {
			t.Error("the new version has the old one's key")
		}
	})
}

func TestAPlaceholderETagWithoutADateNamesNoVersion(t *testing.T) {
	bothWays(t, func() http.HandlerFunc { return answer(200, "123456789", "ETag", placeholder, "Content-Length", "9") },
		func(t *testing.T, target source.Target, token string) {
			_, err := newClient(t, "http://hub.invalid").Lookup(t.Context(), target, token, nil)
			wantKind(t, err, errcode.Invalid)
		})
}

func TestAChecksumThatComesOnlyWithTheWholeFileIsUsed(t *testing.T) {
	t.Parallel()
	for _, rangedHEAD := range []bool{false, true} {
		server := serve(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodHead && !rangedHEAD {
				r.Header.Del("Range")
			}
			if w.Header().Set("ETag", `"v1"`); r.Header.Get("Range") == "" {
				w.Header().Set("Content-MD5", digitsMD5InB64)
			}
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader("123456789"))
		})
		wantDigitsChecked(t, lookup(t, newClient(t, "http://hub.invalid"), source.Target{URL: server + "/a.bin"}))
	}
}

func TestAnUploadInOnePartIsHeldToItsETag(t *testing.T) {
	bothWays(t, func() http.HandlerFunc {
		return answer(200, "", "ETag", `"5927c5d64d94a5786f90003aa26d0159-1"`, "Content-Length", "9", "X-Amz-Request-Id", "1", "X-Amz-Mp-Parts-Count", "1")
	}, func(t *testing.T, target source.Target, token string) {
		l, err := newClient(t, "http://hub.invalid").Lookup(t.Context(), target, token, nil)
		must(t, err)
		wantDigitsChecked(t, l)
	})
}

func wantDigitsChecked(t *testing.T, l source.Listing) {
	t.Helper()
	key := l.Files[0].Key
	if key.Kind != source.Checked {
		t.Fatalf("the key is %s", key)
	}
	checker := key.Checksum().Checker()
	if fmt.Fprint(checker, "123456789"); !checker.Matches() {
		t.Errorf("the file does not match %s", key)
	}
}

func TestAMirrorThatIgnoresRecursiveGivesEveryFolder(t *testing.T) {
	folder := func(path string) string { return `{"type":"directory","path":"` + path + `"}` }
	mux, tree := http.NewServeMux(), "/api/models/org/model/tree/"+commit
	mux.Handle("/api/models/org/model/revision/main", answer(200, `{"sha":"`+commit+`","private":false,"siblings":[]}`))
	mux.Handle(tree, answer(200, page(plainFile("a", 1), folder("d"))))
	mux.Handle(tree+"/d", answer(200, page(folder("d/e"), folder("d/empty"))))
	mux.Handle(tree+"/d/e", answer(200, page(plainFile("d/e/b", 1))))
	mux.Handle(tree+"/d/empty", answer(200, page()))
	if l := lookup(t, newClient(t, serve(t, mux.ServeHTTP)), repo); len(l.Files) != 2 {
		t.Errorf("the files are %v", l.Files)
	}
}

func TestALinkToAFailingHostIsNotKept(t *testing.T) {
	for name, failure := range map[string]http.HandlerFunc{
		"503": answer(503, ""), "429": answer(429, ""), "a page": answer(200, "<html>", "Content-Type", "text/html"),
		"a cut body": answer(206, "0", "Content-Range", "bytes 0-9/100", "Content-Length", "10"),
	} {
		for _, registry := range []bool{false, true} {
			var broken atomic.Bool
			sound, failing := serve(t, serveContent), serve(t, func(w http.ResponseWriter, r *http.Request) {
				map[bool]http.HandlerFunc{false: serveContent, true: failure}[broken.Load()](w, r)
			})
			server := serve(t, func(w http.ResponseWriter, r *http.Request) {
				http.Redirect(w, r, map[bool]string{false: failing, true: sound}[broken.Load()], http.StatusTemporaryRedirect)
			})
			c, loc := newClient(t, server), locate(source.SHA256, "")
			if registry {
				loc.Repo = strings.Replace(server, "http:", "oci:", 1) + "/team/model"
			}
			_, err := read(t.Context(), c, loc, "", 0, 10)
			must(t, err)
			broken.Store(true)
			_, _ = read(t.Context(), c, loc, "", 0, 10)
			if _, err := read(t.Context(), c, loc, "", 0, 10); err != nil {
				t.Errorf("after %s from the first host of %s: %v", name, loc.Repo, err)
			}
		}
	}
}

func TestAChecksumOfPlainlyUnevenPartsIsUsed(t *testing.T) {
	var gone atomic.Bool
	bothWays(t, func() http.HandlerFunc {
		gone.Store(false)
		return func(w http.ResponseWriter, r *http.Request) {
			if gone.Load() {
				t.Error("the store was asked again, although the listing has the sizes")
			}
			size := map[string]string{"": "9", "1": "4", "2": "5"}[r.FormValue("partNumber")]
			answer(200, "", "ETag", `"d8399932ce6023ac3365f50fbbcde132-2"`, "Content-Length", size, "X-Amz-Request-Id", "1", "X-Amz-Mp-Parts-Count", "2")(w, r)
		}
	}, func(t *testing.T, target source.Target, token string) {
		l, err := newClient(t, "http://hub.invalid").Lookup(t.Context(), target, token, nil)
		must(t, err)
		gone.Store(true)
		sizes, err := newClient(t, "http://hub.invalid").PartSizes(t.Context(), l.Locate(l.Files[0]), token)
		if must(t, err); !l.Files[0].Key.InParts() {
			t.Fatalf("any bytes would pass for %s", l.Files[0].Key)
		}
		for data, want := range map[string]bool{"123456789": true, "123456788": false} {
			checker := l.Files[0].Key.Checksum().Checker(sizes...)
			if fmt.Fprint(checker, data); checker.Matches() != want {
				t.Errorf("%q in parts of %v: a match is wanted: %t", data, sizes, want)
			}
		}
	})
}

// datedNow serves a file whose date is that of each answer, a second after the last.
func datedNow(t *testing.T, etag, text func(second int64) string) source.Target {
	var seconds atomic.Int64
	return source.Target{URL: serve(t, func(w http.ResponseWriter, r *http.Request) {
		now := time.Unix(1e9+seconds.Add(1), 0).UTC()
		w.Header().Set("ETag", etag(now.Unix()))
		w.Header().Set("Date", now.Format(http.TimeFormat))
		http.ServeContent(w, r, "", now, strings.NewReader(text(now.Unix())))
	}) + "/a.bin"}
}

func everySecond(text string) func(int64) string { return func(int64) string { return text } }

func quotedSecond(second int64) string { return fmt.Sprintf(`"%x"`, second) }

func TestAPlaceholderThatIsBeingRewrittenIsAwaitedThoughItsBytesStandStill(t *testing.T) {
	t.Parallel()
	target := datedNow(t, everySecond(placeholder), everySecond("new, the same in both, old"))
	_, err := fetchURL(t, newClient(t, ""), target.URL)
	wantKind(t, err, errcode.Unavailable)
}

func TestAFileWithOnlyAMovingDateComesIfItsBytesStandStill(t *testing.T) {
	t.Parallel()
	for want, text := range map[errcode.Kind]func(int64) string{"": everySecond("weights"), errcode.Unavailable: quotedSecond} {
		t.Run(string(want), func(t *testing.T) {
			t.Parallel()
			got, err := fetchURL(t, newClient(t, ""), datedNow(t, everySecond(""), text).URL)
			if wantKind(t, err, want); err == nil && string(got) != "weights" {
				t.Errorf("got %q", got)
			}
		})
	}
}

func TestALinkForOneDownloadGivesItsFileThoughItIsDatedNow(t *testing.T) {
	t.Parallel()
	var seconds atomic.Int64
	var spent atomic.Bool
	server := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && r.Header.Get("Range") == "" && spent.Swap(true) {
			w.WriteHeader(http.StatusGone)
			return
		}
		now := time.Unix(1e9+seconds.Add(1), 0).UTC()
		w.Header().Set("Date", now.Format(http.TimeFormat))
		http.ServeContent(w, r, "", now, strings.NewReader("weights"))
	})
	got, err := fetchURL(t, newClient(t, ""), server+"/a.bin")
	if err == nil && string(got) != "weights" {
		t.Errorf("got %q", got)
	}
	knownissue.Expect(t, err)
}

// Its answers differ from those of the server above only in the bytes of the one download.
func TestALinkForOneDownloadGivesNoFileThatIsBeingWritten(t *testing.T) {
	t.Parallel()
	var seconds atomic.Int64
	var spent atomic.Bool
	server := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && r.Header.Get("Range") == "" && spent.Swap(true) {
			w.WriteHeader(http.StatusGone)
			return
		}
		written := int(seconds.Add(1))
		now := time.Unix(1e9+int64(written), 0).UTC()
		w.Header().Set("Date", now.Format(http.TimeFormat))
		http.ServeContent(w, r, "", now, strings.NewReader(strings.Repeat("n", written)+strings.Repeat("o", 1000-written)))
	})
	if got, err := fetchURL(t, newClient(t, ""), server+"/a.bin"); err == nil {
		t.Errorf("got %.20q", got)
	}
}

func TestAHalfWrittenFileThatThenGoesIsNotDelivered(t *testing.T) {
	t.Parallel()
	var seconds, reads atomic.Int64
	server := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && r.Header.Get("Range") == "" {
			reads.Add(1)
		}
		if reads.Load() > 1 {
			w.WriteHeader(http.StatusNotFound)
			return
		}
		now := time.Unix(1e9+seconds.Add(1), 0).UTC()
		w.Header().Set("Date", now.Format(http.TimeFormat))
		http.ServeContent(w, r, "", now, strings.NewReader("NEW old"))
	})
	if got, err := fetchURL(t, newClient(t, ""), server+"/a.bin"); err == nil {
		t.Errorf("got %q", got)
	}
}

func TestAFileWhoseETagIsMadeOfThePresentComes(t *testing.T) {
	t.Parallel()
	_, bug := newClient(t, "http://hub.invalid").Lookup(t.Context(), datedNow(t, quotedSecond, everySecond("weights")), "", nil)
	if errors.Is(bug, httpfile.ErrUnversioned) {
		bug = nil
	} else if bug != nil && !strings.Contains(bug.Error(), "#sha256=") {
		t.Errorf("no way out is named: %v", bug)
	}
	knownissue.Expect(t, bug)
}

func TestAFolderThatAMirrorDeniesIsEmptyOnlyIfTheCommitSaysSo(t *testing.T) {
	for siblings, want := range map[string]errcode.Kind{
		`{"rfilename":"a"}`: "", `{"rfilename":"a"},{"rfilename":"d/b"}`: errcode.Unavailable, "": errcode.Invalid,
	} {
		mux, tree := http.NewServeMux(), "/api/models/org/model/tree/"+commit
		mux.Handle("/api/models/org/model/revision/main", answer(200, `{"sha":"`+commit+`","private":false,"siblings":[`+siblings+`]}`))
		mux.Handle(tree, answer(200, page(plainFile("a", 1), `{"type":"directory","path":"d"}`)))
		mux.Handle(tree+"/d", answer(404, "", "X-Error-Code", "EntryNotFound"))
		_, err := newClient(t, serve(t, mux.ServeHTTP)).Lookup(t.Context(), repo, "", nil)
		wantKind(t, err, want)
	}
}

func TestAChecksumTellsVersionsOfAPlaceholderApart(t *testing.T) {
	t.Parallel()
	for header, rest := range map[string]string{"X-Amz-Checksum-Crc32": "AAAAA==", "X-Amz-Checksum-Sha256": strings.Repeat("A", 42) + "="} {
		version := func(checksum string) string {
			server := serve(t, answer(200, "", "ETag", placeholder, "Content-Length", "9", header, checksum, "X-Amz-Checksum-Type", "FULL_OBJECT"))
			l, err := newClient(t, "http://hub.invalid").Lookup(t.Context(), source.Target{URL: "s3://bucket/a.bin"}, fmt.Sprintf(`{"endpoint":%q}`, server), nil)
			must(t, err)
			return l.ObjectsSum().String()
		}
		first, elsewhere, other := version("B"+rest), version("B"+rest), version("C"+rest)
		if first != elsewhere || first == other {
			t.Errorf("by %s, the version is %s, at another address %s, and with other bytes %s", header, first, elsewhere, other)
		}
	}
}

func TestAFileThatIsRewrittenUnderItsOldMD5IsAnotherVersion(t *testing.T) {
	var saves atomic.Int64
	bothWays(t, func() http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("ETag", `"`+digitsMD5+`"`)
			w.Header().Set("X-Amz-Request-Id", "1")
			serveDated(w, r, time.Unix(1e9+saves.Load(), 0))
		}
	}, func(t *testing.T, target source.Target, token string) {
		c := newClient(t, "http://hub.invalid")
		old, err := c.Lookup(t.Context(), target, token, nil)
		must(t, err)
		saves.Add(1)
		now, err := c.Lookup(t.Context(), target, token, &old)
		if must(t, err); now.Files[0].Key == old.Files[0].Key || now.ObjectsSum() == old.ObjectsSum() || !now.Files[0].ChecksumIsETag() {
			t.Errorf("%+v has become %+v", old.Files[0], now.Files[0])
		}
	})
}

func TestASteadyETagUnderAMovingDateComesIfItsBytesStandStill(t *testing.T) {
	t.Parallel()
	for want, text := range map[errcode.Kind]func(int64) string{"": everySecond("weights"), errcode.Unavailable: quotedSecond} {
		t.Run(string(want), func(t *testing.T) {
			t.Parallel()
			_, err := fetchURL(t, newClient(t, ""), datedNow(t, everySecond(`"v1"`), text).URL)
			wantKind(t, err, want)
		})
	}
}

func TestServersWithADateEachGiveTheirFileWhole(t *testing.T) {
	t.Parallel()
	url := serve(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"v1"`)
		if isDownload(r) { // Reads meet another server than lookups do.
			serveDated(w, r, time.Unix(1e9+60, 0))
		} else {
			serveDated(w, r, time.Unix(1e9+map[bool]int64{true: 60}[r.Header.Get("Range") == ""], 0))
		}
	}) + "/m.bin"
	if got, err := fetchURL(t, newClient(t, ""), url); err != nil || !bytes.Equal(got, content) {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestARefusedIfMatchIsAChangeOnlyIfTheVersionDiffers(t *testing.T) {
	var version atomic.Int32
	bothWays(t, func() http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("If-Match") != "" {
				w.WriteHeader(http.StatusPreconditionFailed)
				return
			}
			w.Header().Set("ETag", fmt.Sprintf(`"%d"`, version.Load()))
			serveDated(w, r, time.Unix(1e9, 0))
		}
	}, func(t *testing.T, target source.Target, token string) {
		c := newClient(t, "http://hub.invalid")
		l, err := c.Lookup(t.Context(), target, token, nil)
		must(t, err)
		if got, err := read(t.Context(), c, l.Locate(l.Files[0]), token, 10, 10); err != nil || !bytes.Equal(got, content[10:20]) {
			t.Errorf("got %q, %v", got, err)
		}
		version.Add(1)
		_, err = read(t.Context(), c, l.Locate(l.Files[0]), token, 10, 10)
		wantKind(t, err, errcode.Changed)
	})
}

func TestAnObjectThatIsRewrittenUnderItsOldSHA256IsAnotherVersion(t *testing.T) {
	var saves atomic.Int64
	store := serve(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"v1"`)
		w.Header().Set("X-Amz-Checksum-Sha256", digitsSHA256)
		serveDated(w, r, time.Unix(1e9+saves.Load(), 0))
	})
	key := func() source.Key {
		l, err := newClient(t, "http://hub.invalid").Lookup(t.Context(), source.Target{URL: "s3://bucket/a.bin"}, signedIn(store), nil)
		must(t, err)
		return l.Files[0].Key
	}
	old := key()
	if saves.Add(1); key() == old || !old.HasDigest() {
		t.Errorf("%s has become %s", old, key())
	}
}

func TestAFileWhoseHEADAlwaysHasAnotherDateIsRefusedForGood(t *testing.T) {
	url := serve(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `W/"v1"`)
		serveDated(w, r, time.Unix(1e9+map[bool]int64{true: 60}[r.Method == http.MethodHead || r.Header.Get("Range") != ""], 0))
	})
	_, err := fetchURL(t, newClient(t, ""), url+"/m.bin")
	wantKind(t, err, errcode.Invalid)
}

func TestAnObjectThatIsAlwaysDatedNowComesByItsChecksum(t *testing.T) {
	t.Parallel()
	var second atomic.Int64
	token := signedIn(serve(t, func(w http.ResponseWriter, r *http.Request) {
		now := time.Unix(1e9+second.Add(1), 0).UTC()
		w.Header().Set("ETag", `"`+digitsMD5+`"`)
		w.Header().Set("Date", now.Format(http.TimeFormat))
		http.ServeContent(w, r, "", now, strings.NewReader("123456789"))
	}))
	c, target := newClient(t, "http://hub.invalid"), source.Target{URL: "s3://bucket/a.bin"}
	l, err := c.Lookup(t.Context(), target, token, nil)
	must(t, err)
	if got, err := read(t.Context(), c, l.Locate(l.Files[0]), token, 0, 9); err != nil || string(got) != "123456789" || !l.Files[0].ChecksumIsETag() {
		t.Errorf("%+v gives %q, %v", l.Files[0], got, err)
	}
	later, err := c.Lookup(t.Context(), target, token, &l)
	if must(t, err); later.Files[0].Key == l.Files[0].Key {
		t.Error("a stored copy would be delivered, although the date has moved")
	}
}

func TestServersThatTakeTurnsWithTheirDatesGiveTheirFileAtTheThirdTry(t *testing.T) {
	t.Parallel()
	var listed, read atomic.Int64
	url := serve(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"v1"`)
		date := map[bool]*atomic.Int64{false: &listed, true: &read}[isDownload(r) && r.Header.Get("Range") != ""]
		serveDated(w, r, time.Unix(1e9+60*date.Load(), 0))
	}) + "/m.bin"
	c := newClient(t, "")
	for try := range int64(2) { // Each lookup meets the server that the last read met, and each read meets the other.
		listed.Store(try)
		read.Store(1 - try)
		_, err := fetchURL(t, c, url)
		wantKind(t, err, errcode.Changed)
	}
	listed.Store(0)
	read.Store(1)
	if got, err := fetchURL(t, c, url); err != nil || !bytes.Equal(got, content) {
		t.Errorf("got %q, %v", got, err)
	}
}
