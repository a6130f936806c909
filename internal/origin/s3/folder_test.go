package s3

import (
	"cmp"
	"crypto/md5"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

// store is a bucket. An object's content may be followed by |TYPE.
type store struct {
	sync.Mutex
	objects  map[string]string
	pageSize int
	// uploads has when each unfinished one began, by its key.
	uploads map[string]time.Time
	// failUploads, if set, answers when it is asked for them.
	failUploads func(http.ResponseWriter)
	// after, if set, is called after each request, and may write.
	after func(r *http.Request)
	// written is the date of every object, from the first request on.
	written time.Time
}

func etagOf(content string) string { return fmt.Sprintf(`"%x"`, md5.Sum([]byte(content))) }

func (s *store) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.Lock()
	defer s.Unlock()
	if r.URL.Query().Has("uploads") {
		if s.failUploads != nil {
			s.failUploads(w)
			return
		}
		fmt.Fprint(w, "<ListMultipartUploadsResult>")
		for key, began := range s.uploads {
			fmt.Fprintf(w, "<Upload><Key>%s</Key><Initiated>%s</Initiated></Upload>", key, began.Format(time.RFC3339))
		}
		fmt.Fprint(w, "</ListMultipartUploadsResult>")
		return
	}
	s.written = cmp.Or(s.written, time.Now().Add(-10*time.Minute))
	w.Header().Set("Last-Modified", s.written.UTC().Format(http.TimeFormat))
	if s.after != nil {
		defer s.after(r)
	}
	if r.Method == http.MethodHead {
		object, ok := s.objects[strings.TrimPrefix(r.URL.Path, "/b/")]
		content, kind, _ := strings.Cut(object, "|")
		maps.Copy(w.Header(), http.Header{"Etag": {etagOf(content)}, "Content-Length": {fmt.Sprint(len(content))}, "Content-Type": {kind}})
		if !ok {
			w.WriteHeader(http.StatusNotFound)
		}
		return
	}
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(s.objects)), func(key string) bool {
		return !strings.HasPrefix(key, r.FormValue("prefix")) || key <= r.FormValue("continuation-token")
	})
	fmt.Fprint(w, "<ListBucketResult>")
	if len(keys) > s.pageSize {
		keys = keys[:s.pageSize]
		fmt.Fprintf(w, "<IsTruncated>true</IsTruncated><NextContinuationToken>%s</NextContinuationToken>", keys[len(keys)-1])
	}
	for _, key := range keys {
		content, _, _ := strings.Cut(s.objects[key], "|")
		fmt.Fprintf(w, "<Contents><Key>%s</Key><ETag>%s</ETag></Contents>", key, etagOf(content))
	}
	fmt.Fprint(w, "</ListBucketResult>")
}

// lookUp returns the ETags of a target's files, by their paths.
func (s *store) lookUp(t *testing.T, url string) (map[string]string, error) {
	server := httptest.NewServer(s)
	defer server.Close()
	l, err := newClient(t).Lookup(t.Context(), source.Target{URL: url}, tokenOf(account{Endpoint: server.URL}), nil)
	etags := map[string]string{}
	for _, e := range l.Files {
		etags[e.Path] = e.ETag
	}
	return etags, cmp.Or(err, l.Refuse(source.Filter{}))
}

func TestAnObjectThatStandsForAFolderIsNoFile(t *testing.T) {
	s := &store{pageSize: 1000, objects: map[string]string{
		"m": "", "m/": "", "m_$folder$": "", "m/a": "1", "m/empty": "", "m/sub": "", "m/sub/": "", "m/sub_$folder$": "", "m/sub/b": "2",
		"m/bare": "|application/x-directory; charset=UTF-8", "m/cloud": "|httpd/unix-directory",
		"old": "{E40327BF-517A-46e8-A6C3-AF51BC263F59}", "old/c": "3", "both": "4", "both/d": "5",
	}}
	for key, want := range map[string]string{
		"m": "a empty sub/b", "m/": "a empty sub/b", "m/sub": "b", "m/empty": "empty", "m/bare": "", "old": "c", "both": "both", "both/": "d",
	} {
		files, err := s.lookUp(t, "s3://b/"+key)
		if got := strings.Join(slices.Sorted(maps.Keys(files)), " "); got != want || errcode.Is(err, errcode.FileNotFound) != (want == "") {
			t.Errorf("%s has %q (%v), want %q", key, got, err, want)
		}
	}
}

func TestALookupGivesAFolderThatOnceWas(t *testing.T) {
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := &store{pageSize: []int{2, 1000}[seed%2], objects: map[string]string{}}
		var states []map[string]string
		write := func() {
			s.objects[fmt.Sprint("run/", random.IntN(5))] = fmt.Sprint(len(states))
			state := map[string]string{}
			for key, content := range s.objects {
				state[strings.TrimPrefix(key, "run/")] = etagOf(content)
			}
			states = append(states, state)
		}
		write()
		writes := random.IntN(8)
		s.after = func(*http.Request) {
			for ; writes > 0 && random.IntN(2) == 0; writes-- {
				write()
			}
		}
		got, err := s.lookUp(t, "s3://b/run/")
		waits := err != nil && (errcode.From(err).Exhausted || errors.Is(err, source.ErrUnsettled))
		if err != nil && !waits || err == nil && !slices.ContainsFunc(states, func(s map[string]string) bool { return maps.Equal(s, got) }) {
			t.Fatalf("with the seed %d, got %v (%v), and the folder has been %v", seed, got, err, states)
		}
	}
}

func TestAPrefixThatKeepsGrowingHoldsUpNoLookup(t *testing.T) {
	s := &store{pageSize: 1000, objects: map[string]string{"run/0": "0"}}
	s.after = func(*http.Request) { s.objects[fmt.Sprint("run/", len(s.objects))] = "1" }
	if files, err := s.lookUp(t, "s3://b/run/"); err != nil || len(files) == 0 {
		t.Errorf("got %v, %v", files, err)
	}
}

func TestAnOddKeyRefusesOnlyThoseWhoChooseIt(t *testing.T) {
	odd := []string{".git/config", "../other", "/root", "logs//0", `dos\name`, "both"}
	s := &store{pageSize: 1000, objects: map[string]string{"m/w.bin": "1", "m/both/a.bin": "2", "m/logs": ""}}
	for _, p := range odd {
		s.objects["m/"+p] = "3"
	}
	s.after = func(r *http.Request) {
		if p := strings.TrimPrefix(r.URL.Path, "/b/m/"); r.Method == http.MethodHead && p != "both" && slices.Contains(odd, p) {
			t.Errorf("the store was asked about %s", r.URL.Path)
		}
	}
	server := httptest.NewServer(s)
	defer server.Close()
	l, err := newClient(t).Lookup(t.Context(), source.Target{URL: "s3://b/m/"}, tokenOf(account{Endpoint: server.URL}), nil)
	if err != nil || len(l.Files) != 2 || source.CheckPaths(l.Files) != nil || l.Refuse(source.Filter{Include: []string{"*.bin"}}) != nil {
		t.Fatalf("got %+v, %v", l, err)
	}
	for _, p := range append(odd, "*") {
		if err := l.Refuse(source.Filter{Include: []string{p}}); !errcode.Is(err, errcode.Invalid) {
			t.Errorf("choosing %s gives %v", p, err)
		}
	}
}

func TestWhatIsChosenOfAPrefixThatNeverRestsIsOfOneMoment(t *testing.T) {
	t.Run("growing on one page", func(t *testing.T) { chooseAmongLogs(t, "run/log") })
	t.Run("growing on two pages", func(t *testing.T) { chooseAmongLogs(t, "run/a-log", "run/z-log") })
}

// chooseAmongLogs looks up a prefix that gains a log of each name with every list.
func chooseAmongLogs(t *testing.T, logs ...string) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := &store{pageSize: 4, objects: map[string]string{"run/a": "0", "run/b": "0", "run/x": "0", "run/y": "0", "run/z": "0"}}
		chosen, states := source.Filter{Exclude: []string{"*log*"}}, map[string]bool{}
		lists := 0
		folders := map[string]bool{}
		s.after = func(r *http.Request) {
			folder := map[string]string{}
			for key, text := range s.objects {
				folder[strings.TrimPrefix(key, "run/")] = etagOf(text)
			}
			folders[fmt.Sprint(folder)] = true
			state := ""
			for _, name := range []string{"a", "b", "x", "y", "z"} {
				state += etagOf(s.objects["run/"+name])
			}
			states[state] = true
			if r.Method == http.MethodGet && r.FormValue("continuation-token") == "" {
				lists++
				for _, log := range logs {
					s.objects[fmt.Sprint(log, lists)] = "1"
				}
			}
			if r.Method == http.MethodGet && seed > 0 && random.IntN(4) == 0 {
				s.objects["run/a"], s.objects["run/z"] = fmt.Sprint(len(states)), fmt.Sprint(len(states))
			}
		}
		server := httptest.NewServer(s)
		l, err := newClient(t).Lookup(t.Context(), source.Target{URL: "s3://b/run/"}, tokenOf(account{Endpoint: server.URL}), nil)
		server.Close()
		got := ""
		for _, e := range chosen.Choose(l.Files) {
			got += e.ETag
		}
		waits := errors.Is(l.Refuse(chosen), source.ErrUnsettled)
		whole := map[string]string{}
		for _, e := range l.Files {
			whole[e.Path] = e.ETag
		}
		// Whoever chooses the logs too must wait, unless one page shows the whole folder as it once was.
		wholeIsRight := errors.Is(l.Refuse(source.Filter{}), source.ErrUnsettled) || len(logs) == 1 && folders[fmt.Sprint(whole)]
		if err != nil || !waits && !states[got] || waits && seed == 0 || !wholeIsRight {
			t.Fatalf("with the seed %d, got %+v, %v", seed, l, err)
		}
	}
}
