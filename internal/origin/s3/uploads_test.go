package s3

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestAPrefixThatKeepsGrowingOnTwoPagesCanBePulled(t *testing.T) {
	s := &store{pageSize: 4, objects: map[string]string{}}
	for i := range 5 {
		s.objects[fmt.Sprint("run/m", i)] = "1"
	}
	s.after = func(r *http.Request) {
		if n := len(s.objects); r.Method == http.MethodGet && r.FormValue("continuation-token") == "" {
			s.objects[fmt.Sprint("run/a", n)], s.objects[fmt.Sprint("run/z", n)] = "1", "1"
		}
	}
	_, err := s.lookUp(t, "s3://b/run/")
	if err != nil && !errors.Is(err, source.ErrUnsettled) {
		t.Fatal(err)
	}
	knownissue.Expect(t, err)
}

func TestAPrefixIsAwaitedWhileAnUploadInPartsIsUnderWay(t *testing.T) {
	for name, c := range map[string]struct {
		key   string
		age   time.Duration
		waits bool
	}{
		"a replacement":      {"run/2", time.Minute, true},
		"a new shard":        {"run/3", 20 * time.Minute, true},
		"overtaken by a try": {"run/2", 20 * time.Minute, false},
		"abandoned":          {"run/3", 2 * time.Hour, false},
		"left out":           {"run/.cache/huggingface/a", time.Minute, false},
		"elsewhere":          {"other/2", time.Minute, false},
	} {
		s := &store{pageSize: 1000, objects: map[string]string{"run/1": "new", "run/2": "old"}}
		s.uploads = map[string]time.Time{c.key: time.Now().Add(-c.age)}
		if _, err := s.lookUp(t, "s3://b/run/"); c.waits && !errors.Is(err, source.ErrUnsettled) || !c.waits && err != nil {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAnUploadOfTheSameSecondAsItsObjectIsALeftover(t *testing.T) {
	written := time.Unix(1e9, 0)
	coming := uploads{"leftover": written.Add(time.Second / 2), "next": written.Add(time.Second)}
	if got := coming.unfit(map[string]object{"leftover": {written: written}, "next": {written: written}}); len(got) != 1 || got[0].Path != "next" {
		t.Errorf("it waits for %v", got)
	}
}

func TestAGatewayThatDropsTheQuestionAboutUploadsGivesItsPrefix(t *testing.T) {
	s := &store{pageSize: 1000, objects: map[string]string{"run/1": "new"}, failUploads: hangUp}
	if files, err := s.lookUp(t, "s3://b/run/"); len(files) != 1 {
		t.Errorf("got %v, %v", files, err)
	}
}

func hangUp(http.ResponseWriter) { panic(http.ErrAbortHandler) }

func TestAStoreThatIsBackForTheListGivesNoHalfOfAnUpload(t *testing.T) {
	for name, fail := range map[string]func(http.ResponseWriter){
		"no answer":      hangUp,
		"a proxy's 502":  func(w http.ResponseWriter) { w.WriteHeader(http.StatusBadGateway) },
		"half an answer": func(w http.ResponseWriter) { fmt.Fprint(w, "<ListMultipartUploadsResult>") },
	} {
		s := &store{pageSize: 1000, objects: map[string]string{"run/1": "new"}, failUploads: fail}
		s.uploads = map[string]time.Time{"run/2": time.Now()}
		s.after = func(*http.Request) { s.failUploads = nil }
		if files, err := s.lookUp(t, "s3://b/run/"); !errors.Is(err, source.ErrUnsettled) {
			t.Errorf("%s: got %v, %v", name, files, err)
		}
	}
}

func TestAStoreThatFailsToTellOfUploadsIsNotTakenToHaveNone(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		status            int
		code              string
		toldBefore, waits bool
	}{
		"throttled":             {503, "SlowDown", false, true},
		"failing now":           {500, "InternalError", true, true},
		"a gateway that cannot": {500, "InternalError", false, false},
		"a key that is no XML":  {200, "&#x1;", true, false},
		"no such call":          {501, "NotImplemented", false, false},
		"no longer allowed":     {403, "AccessDenied", true, false},
	} {
		s := &store{pageSize: 1000, objects: map[string]string{"run/1": "new"}, uploads: map[string]time.Time{"run/2": time.Now()}}
		var failing atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !failing.Load() || !r.URL.Query().Has("uploads") {
				s.ServeHTTP(w, r)
				return
			}
			w.WriteHeader(c.status)
			fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", c.code)
		}))
		t.Cleanup(server.Close)
		client := newClient(t)
		lookUp := func() *errcode.Error {
			_, err := client.Lookup(t.Context(), source.Target{URL: "s3://b/run/"}, tokenOf(account{Endpoint: server.URL}), nil)
			return errcode.From(err)
		}
		if c.toldBefore && lookUp() != nil {
			t.Fatalf("%s: the first lookup failed", name)
		}
		failing.Store(true)
		if why := lookUp(); (why != nil) != c.waits || c.waits && (!why.Passing() || !why.Exhausted) { // Memory must not stand in.
			t.Errorf("%s: got %v", name, why)
		}
	}
}

func TestAnUploadInPartsHoldsUpEveryNameOfItsObject(t *testing.T) {
	for url, c := range map[string]struct {
		key   string
		waits bool
	}{
		"s3://b/run/1":   {"run/1", true},
		"s3://b/run/new": {"run/new", true},
		"s3://b/next/":   {"next/1", true},
		"s3://b/next":    {"next/1", true},
		"s3://b/run/2":   {"run/2.tmp", false},
	} {
		s := &store{pageSize: 1000, objects: map[string]string{"run/1": "old", "run/2": "old"}, uploads: map[string]time.Time{c.key: time.Now()}}
		if _, err := s.lookUp(t, url); c.waits && !errors.Is(err, source.ErrUnsettled) || !c.waits && err != nil {
			t.Errorf("%s, while %s is being uploaded: got %v", url, c.key, err)
		}
	}
}
