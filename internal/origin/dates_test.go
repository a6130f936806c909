package origin

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpfile"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestAServerThatMissedARewriteGivesNoByte(t *testing.T) {
	t.Parallel()
	for _, heedsDates := range []bool{true, false} {
		var requests, rewrites atomic.Int64
		target := source.Target{URL: serve(t, func(w http.ResponseWriter, r *http.Request) {
			if w.Header().Set("ETag", `"v1"`); !heedsDates {
				r.Header.Del("If-Modified-Since")
			}
			if requests.Add(1)%2 == 0 {
				serveDated(w, r, time.Unix(1e9+60+rewrites.Load(), 0))
			} else {
				http.ServeContent(w, r, "", time.Unix(1e9, 0), bytes.NewReader(make([]byte, len(content))))
			}
		}) + "/m.bin"}
		l := lookup(t, newClient(t, ""), target)
		if requests.Add(1); lookup(t, newClient(t, ""), target).Files[0].Key != l.Files[0].Key {
			t.Error("the key depends on which server answers first")
		}
		reader, loc := newClient(t, ""), l.Locate(l.Files[0])
		for offset := int64(0); offset < 100; offset += 10 {
			if got, err := read(t.Context(), reader, loc, "", offset, 10); err != nil || !bytes.Equal(got, content[offset:offset+10]) {
				t.Fatalf("at %d: got %q, %v", offset, got, err)
			}
		}
		for _, moved := range []int64{1, -30} { // A rewrite may also set an earlier date.
			rewrites.Store(moved)
			_, err := read(t.Context(), reader, loc, "", 10, 10)
			wantKind(t, err, errcode.Changed)
		}
	}
}

func TestALookupHeedsTheDateThatAnotherMachineHasMet(t *testing.T) {
	var date atomic.Int64
	target := source.Target{URL: serve(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"v1"`)
		serveDated(w, r, time.Unix(1e9+date.Load(), 0))
	}) + "/m.bin"}
	asker := newClient(t, "")
	l := lookup(t, asker, target)
	date.Store(60)
	_, err := read(t.Context(), newClient(t, ""), l.Locate(l.Files[0]), "", 10, 10)
	asker.Files.NotePull(l, err)
	if rewritten := lookup(t, asker, target); rewritten.Files[0].Key == l.Files[0].Key {
		t.Error("a file that was simply rewritten has its old key")
	}
	date.Store(0)
	if _, err := asker.Lookup(t.Context(), target, "", nil); !errors.Is(err, httpfile.ErrUnversioned) {
		t.Errorf("the pull would fail in the same way again: %v", err)
	}
}

// pullWithDates tries a URL as often as a pull does. Each function gives a method's date, from the server's clock.
func pullWithDates(t *testing.T, etag string, head, get func(now int64) int64) error {
	var clock atomic.Int64
	url := serve(t, func(w http.ResponseWriter, r *http.Request) {
		now := 2e9 + clock.Add(1)
		w.Header().Set("ETag", etag)
		w.Header().Set("Date", time.Unix(now, 0).UTC().Format(http.TimeFormat))
		serveDated(w, r, time.Unix(map[bool]func(int64) int64{true: head, false: get}[r.Method == http.MethodHead](now), 0))
	}) + "/m.bin"
	c := newClient(t, "")
	got, err := fetchURL(t, c, url)
	for restarts := 0; restarts < 3 && errcode.Is(err, errcode.Changed); restarts++ {
		got, err = fetchURL(t, c, url)
	}
	if err == nil && !bytes.Equal(got, content) {
		t.Errorf("got %q", got)
	}
	return err
}

func fixedDate(date int64) func(int64) int64 { return func(int64) int64 { return date } }

func presentDate(now int64) int64 { return now }

func TestAFileThatIsDatedLaterThanItsHEADComes(t *testing.T) {
	t.Parallel()
	for _, etag := range []string{`"v1"`, `W/"v1"`} {
		for name, get := range map[string]func(int64) int64{"a minute later": fixedDate(1e9 + 60), "now": presentDate} {
			t.Run(etag+name, func(t *testing.T) {
				t.Parallel()
				must(t, pullWithDates(t, etag, fixedDate(1e9), get))
			})
		}
	}
}

// A cache that keeps an old version, and passes every HEAD on, gives the same answers.
func TestAFileThatIsDatedEarlierThanItsHEADComes(t *testing.T) {
	t.Parallel()
	var bug error
	for _, head := range []func(int64) int64{fixedDate(1e9 + 60), presentDate} {
		if err := pullWithDates(t, `"v1"`, head, fixedDate(1e9)); err != nil {
			wantKind(t, err, errcode.Invalid) // and no download without end
			bug = err
		}
	}
	knownissue.Expect(t, bug)
}

func TestAnObjectThatIsAlwaysDatedNowComesWithoutAChecksum(t *testing.T) {
	t.Parallel()
	var second atomic.Int64
	token := signedIn(serve(t, func(w http.ResponseWriter, r *http.Request) {
		now := time.Unix(1e9+second.Add(1), 0).UTC()
		if r.URL.Path == "/bucket/" {
			fmt.Fprintf(w, `<ListBucketResult><Contents><Key>run/a</Key><ETag>"v1"</ETag><LastModified>%s</LastModified></Contents></ListBucketResult>`,
				now.Format(time.RFC3339))
			return
		}
		w.Header().Set("ETag", `"v1"`)
		w.Header().Set("Date", now.Format(http.TimeFormat))
		serveDated(w, r, now)
	}))
	var bug error
	for _, address := range []string{"s3://bucket/run/a", "s3://bucket/run/"} {
		if _, err := newClient(t, "http://hub.invalid").Lookup(t.Context(), source.Target{URL: address}, token, nil); err != nil {
			if wantKind(t, err, errcode.Invalid); !strings.Contains(err.Error(), source.DatedNow) {
				t.Errorf("the cause is not named: %v", err)
			}
			bug = err
		}
	}
	knownissue.Expect(t, bug)
}

func TestTheObjectsOfAFreshPrefixShareOnePause(t *testing.T) {
	t.Parallel()
	const objects = 300
	var mu sync.Mutex
	heads := map[string]int{}
	token := signedIn(serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/bucket/" {
			fmt.Fprint(w, "<ListBucketResult>")
			for i := range objects {
				fmt.Fprintf(w, `<Contents><Key>run/%d</Key><ETag>"v1"</ETag></Contents>`, i)
			}
			fmt.Fprint(w, "</ListBucketResult>")
			return
		}
		mu.Lock()
		defer mu.Unlock()
		if heads[r.URL.Path]++; heads[r.URL.Path] == 2 && len(heads) < objects {
			t.Errorf("%s has had its pause, and only %d objects have been asked about", r.URL.Path, len(heads))
		}
		w.Header().Set("ETag", `"v1"`)
		w.Header().Set("Date", time.Unix(1e9, 0).UTC().Format(http.TimeFormat))
		serveDated(w, r, time.Unix(1e9, 0))
	}))
	l, err := newClient(t, "http://hub.invalid").Lookup(t.Context(), source.Target{URL: "s3://bucket/run/"}, token, nil)
	must(t, err)
	for _, e := range l.Files {
		if count := heads["/bucket/run/"+e.Path]; count != 2 {
			t.Errorf("%s was asked about %d times", e.Path, count)
		}
	}
	if len(l.Files) != objects {
		t.Errorf("got %d files", len(l.Files))
	}
}
