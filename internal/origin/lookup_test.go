package origin

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

func plainFile(path string, size int64) string {
	return fmt.Sprintf(`{"type":"file","path":%q,"size":%d,"oid":%q}`, path, size, commit)
}

func lfsFile(digest string) string {
	return fmt.Sprintf(`{"type":"file","path":"a","size":9,"oid":%q,"lfs":{"oid":%q,"size":9}}`, commit, digest)
}

func page(entries ...string) string { return "[" + strings.Join(entries, ",") + "]" }

// scriptedHub lists one file, "a", in its revision, and says nothing of privacy.
func scriptedHub(t *testing.T, tree, resolve http.HandlerFunc) *Client {
	mux := http.NewServeMux()
	mux.Handle("/mirror/api/models/org/model/revision/main", answer(200, `{"sha":"`+commit+`","siblings":[{"rfilename":"a"}]}`))
	mux.Handle("/mirror/api/models/org/model/tree/"+commit, tree)
	mux.Handle("/mirror/org/model/resolve/"+commit+"/", resolve)
	return newClient(t, serve(t, mux.ServeHTTP)+"/mirror/")
}

func TestHostileListings(t *testing.T) {
	elsewhere := serve(t, func(http.ResponseWriter, *http.Request) { t.Error("a link to another host was followed") })
	a := plainFile("a", 1)
	longPaths := page(strings.Repeat(plainFile(strings.Repeat("a", 1<<20), 1)+",", 2) + a)
	for name, test := range map[string]struct {
		tree http.HandlerFunc
		want errcode.Kind
	}{
		"sound":             {answer(200, page(a, `{"type":"directory","path":"d"}`, plainFile("d/b", 0))), ""},
		"empty folder":      {answer(200, page(a, `{"type":"directory","path":"d"}`)), ""},
		"parent":            {answer(200, page(a, plainFile("../b", 1))), errcode.Invalid},
		"absolute":          {answer(200, page(a, plainFile("/etc/b", 1))), errcode.Invalid},
		"duplicate":         {answer(200, page(a, a)), errcode.Invalid},
		"file as folder":    {answer(200, page(a, plainFile("a/b", 1))), errcode.Invalid},
		"negative size":     {answer(200, page(plainFile("a", -1))), errcode.Invalid},
		"huge size":         {answer(200, page(plainFile("a", source.MaxSize+1))), errcode.Invalid},
		"no size":           {answer(200, page(`{"type":"file","path":"a","oid":"`+commit+`"}`)), errcode.Invalid},
		"bad digest":        {answer(200, page(lfsFile("beef"))), errcode.Invalid},
		"masked digest":     {answer(200, page(lfsFile(strings.Repeat("*", 64)))), errcode.Denied},
		"lost file":         {answer(200, page(plainFile("b", 1))), errcode.Unavailable},
		"no files":          {answer(200, page()), errcode.FileNotFound},
		"web page":          {answer(200, "<html>"), errcode.Unavailable},
		"cut":               {answer(200, page(a), "Content-Length", "9999"), errcode.Unavailable},
		"oversized":         {answer(200, strings.Repeat(" ", 32<<20+1)), errcode.Invalid},
		"next is elsewhere": {answer(200, page(a), "Link", "<"+elsewhere+`>; rel="next"`), errcode.Invalid},
		"next is itself":    {answer(200, page(), "Link", `<?again>; rel="next"`), errcode.Invalid},
		"endless paths":     {answer(200, longPaths, "Link", `<?again>; rel="next"`), errcode.Invalid},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			listing, err := scriptedHub(t, test.tree, answer(200, "a")).Lookup(t.Context(), repo, token, nil)
			if err == nil && source.CheckPaths(listing.Files) == nil { // An odd path is set aside, and refuses whoever chooses it.
				err = listing.Refuse(source.Filter{})
			}
			wantKind(t, err, test.want)
		})
	}
}

func TestCommitMustBeAnObjectName(t *testing.T) {
	c := newClient(t, serve(t, answer(200, `{"sha":"../../elsewhere"}`)))
	_, err := c.Lookup(t.Context(), repo, "", nil)
	wantKind(t, err, errcode.Unavailable)
}

func TestSilentMirrorIsPrivateUnlessItServesAnyone(t *testing.T) {
	for status, private := range map[int]bool{200: false, 401: true, 503: true} {
		c := scriptedHub(t, answer(200, page(plainFile("a", 1))), func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Authorization") == "" {
				w.WriteHeader(status)
			}
			fmt.Fprint(w, "a")
		})
		if l := lookup(t, c, repo); l.Private != private || l.Unsure != (status == 503) {
			t.Errorf("status %d to strangers: Private = %v, Unsure = %v", status, l.Private, l.Unsure)
		}
	}
}

func TestProbeOfAnEndlessBodyEnds(t *testing.T) {
	server := serve(t, func(w http.ResponseWriter, r *http.Request) {
		answer(200, "", "ETag", `"v1"`, "Content-Length", fmt.Sprint(1<<40))(w, r)
		for chunk := make([]byte, 1<<10); r.Method == http.MethodGet && r.Context().Err() == nil; {
			_, _ = w.Write(chunk)
		}
	})
	if file := lookup(t, newClient(t, ""), source.Target{URL: server}).Files[0]; !file.Unranged || file.Key.Size != 1<<40 {
		t.Errorf("got %+v", file)
	}
}

func TestPagesAreAskedOfTheMirrorWhateverItsLinksName(t *testing.T) {
	elsewhere := serve(t, func(http.ResponseWriter, *http.Request) { t.Error("a link to another host was followed") })
	// A mirror under a path also leaves that path out when it rewrites only the host.
	for _, base := range []string{elsewhere, "", "/mirror"} {
		tree := func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Get("cursor") == "a+b" {
				answer(200, page(plainFile("b", 1)))(w, r)
				return
			}
			next := base + "/api/models/org/model/tree/" + commit + "?recursive=true&cursor=a%2Bb"
			answer(200, page(plainFile("a", 1)), "Link", "<"+next+`>; rel="next"`)(w, r)
		}
		listing, err := scriptedHub(t, tree, answer(200, "a")).Lookup(t.Context(), repo, token, nil)
		if err != nil || len(listing.Files) != 2 {
			t.Errorf("with links under %q, the listing has %d files (%v)", base, len(listing.Files), err)
		}
	}
}

func TestAGatedRepositorysCardProvesNoAccess(t *testing.T) {
	for _, card := range []string{"README.md", "LICENSE", "assets/results.png"} {
		server := serve(t, func(w http.ResponseWriter, r *http.Request) {
			switch {
			case strings.Contains(r.URL.Path, "/revision/"):
				fmt.Fprintf(w, `{"sha":%q,"gated":"manual"}`, commit)
			case strings.Contains(r.URL.Path, "/tree/"):
				fmt.Fprint(w, page(plainFile(card, 9000), plainFile("config.yaml", 10)))
			case !strings.HasSuffix(r.URL.Path, card) && r.Header.Get("Authorization") == "":
				answer(403, "", "X-Error-Code", "GatedRepo")(w, r)
			case strings.HasSuffix(r.URL.Path, card):
				fmt.Fprintf(w, "%9000s", "")
			default:
				fmt.Fprintf(w, "%10s", "")
			}
		})
		_, err := newClient(t, server).Lookup(t.Context(), repo, "", nil)
		wantKind(t, err, errcode.Denied)
		_, err = newClient(t, server).Lookup(t.Context(), repo, token, nil)
		must(t, err)
	}
}
