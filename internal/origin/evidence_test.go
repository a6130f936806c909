package origin

import (
	"bytes"
	"fmt"
	"net/http"
	"path"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

// mirrorOf lists two shards, a configuration and a card, each of the size of content. Said is what it says of privacy.
func mirrorOf(t *testing.T, said string, resolve http.HandlerFunc) *Client {
	size := int64(len(content))
	return newClient(t, serve(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case strings.Contains(r.URL.Path, "/revision/"):
			fmt.Fprintf(w, `{"sha":%q%s}`, commit, said)
		case strings.Contains(r.URL.Path, "/tree/"):
			fmt.Fprint(w, page(plainFile("1.bin", size), plainFile("2.bin", size), plainFile("README.md", size), plainFile("config.json", size)))
		case r.URL.Path == "/login":
			fmt.Fprint(w, "<html>Sign in</html>")
		default:
			resolve(w, r)
		}
	}))
}

func servesOnly(names string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(names, path.Base(r.URL.Path)) {
			serveContent(w, r)
		} else {
			http.NotFound(w, r)
		}
	}
}

func TestOnlyTheFileItselfProvesAccess(t *testing.T) {
	to := func(url string) http.HandlerFunc { return answer(302, "", "Location", url) }
	for name, test := range map[string]struct {
		resolve  http.HandlerFunc
		want     errcode.Kind
		unproven bool
	}{
		"the file":             {resolve: serveContent},
		"a link to the file":   {resolve: to(serve(t, serveContent))},
		"a login elsewhere":    {resolve: to(serve(t, answer(200, "<html>Sign in</html>"))), want: errcode.Denied},
		"a login here":         {resolve: to("/login"), want: errcode.Denied},
		"a link that refuses":  {resolve: to(serve(t, answer(401, ""))), want: errcode.Denied},
		"an error with 200":    {resolve: answer(200, `{"error":"log in"}`), want: errcode.Unavailable},
		"nothing with 200":     {resolve: answer(200, ""), want: errcode.Unavailable},
		"404 for all":          {resolve: http.NotFound, want: errcode.Denied},
		"404 but for the card": {resolve: servesOnly("README.md"), want: errcode.Denied},
		"404 for the weights":  {resolve: servesOnly("README.md config.json"), unproven: true},
		"404 for one shard":    {resolve: servesOnly("README.md config.json 2.bin")},
	} {
		t.Run(name, func(t *testing.T) {
			for _, said := range []string{"", `,"gated":"manual"`} {
				for _, token := range []string{"", token} {
					l, err := mirrorOf(t, said, test.resolve).Lookup(t.Context(), repo, token, nil)
					if wantKind(t, err, test.want); l.Unproven() != test.unproven || err != nil && errcode.From(err).BadToken {
						t.Errorf("got %+v, %+v", l, errcode.From(err))
					}
				}
			}
		})
	}
}

func TestAHEADThatAMirrorPassesForAnyoneProvesNoAccess(t *testing.T) {
	for _, said := range []string{"", `,"gated":"manual"`} {
		for _, checksHEAD := range []string{"never", "for a login", "by 429", "fully"} {
			var reads atomic.Int32
			c := newClient(t, serve(t, func(w http.ResponseWriter, r *http.Request) {
				admitted, resolves := r.Header.Get("Authorization") == "Bearer "+token, strings.Contains(r.URL.Path, "/resolve/")
				head, anonymous := r.Method == http.MethodHead, r.Header.Get("Authorization") == ""
				switch {
				case head && anonymous && checksHEAD == "by 429" && said != "":
					w.WriteHeader(http.StatusTooManyRequests)
				case !admitted && (resolves || said == "") && (!head || checksHEAD == "fully" || checksHEAD == "for a login" && anonymous):
					w.WriteHeader(http.StatusForbidden)
				case strings.Contains(r.URL.Path, "/revision/"):
					fmt.Fprintf(w, `{"sha":%q%s}`, commit, said)
				case !resolves:
					fmt.Fprint(w, page(plainFile("1.bin", int64(len(content)))))
				default:
					if serveContent(w, r); !head && r.Header.Get("If-None-Match") == "" {
						reads.Add(1)
					}
				}
			}))
			if l, err := c.Lookup(t.Context(), repo, token, nil); err != nil || !l.Private || l.Unproven() || reads.Load() > 0 {
				t.Errorf("%q, checking HEADs: %v: a reader gets %+v, %v, with %d reads", said, checksHEAD, l, err, reads.Load())
			}
			for _, stranger := range []string{"", "hf_stranger"} {
				if _, err := c.Lookup(t.Context(), repo, stranger, nil); !errcode.Is(err, errcode.Denied) && (stranger != "" || !errcode.Is(err, errcode.Throttled)) {
					t.Errorf("%q, checking HEADs: %v: the token %q gets %v", said, checksHEAD, stranger, err)
				}
			}
		}
	}
}

func TestAFailedAnonymousProbeDoesNotMakeAFilePrivate(t *testing.T) {
	var failures atomic.Int32
	c := mirrorOf(t, "", func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") == "" && failures.Add(-1) >= 0 {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		answer(200, "", "X-Repo-Commit", commit, "X-Linked-Etag", commit, "X-Linked-Size", fmt.Sprint(len(content)))(w, r)
	})
	failures.Store(1)
	public := lookup(t, c, repo)
	failures.Store(100)
	if unsure := lookup(t, c, repo); public.Private || !unsure.Private || unsure.Owner() != public.Owner() {
		t.Errorf("one failure gave %+v, and many %+v", public, unsure)
	}
	_, err := c.Hub.LookupFile(t.Context(), source.Target{Repo: repo.Repo, Revision: "main"}, "1.bin", token)
	wantKind(t, err, errcode.Unavailable)
}

func TestAMirrorNeedOnlyAnswerAPlainGET(t *testing.T) {
	store := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if signed := r.URL.Query(); signed.Get("method") != r.Method || signed.Get("range") != "" {
			w.WriteHeader(http.StatusForbidden)
		} else {
			serveContent(w, r)
		}
	})
	signing := func(headers ...string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			answer(302, "", append(headers, "Location", store+"?method="+r.Method+"&range="+r.Header.Get("Range"))...)(w, r)
		}
	}
	for name, file := range map[string]http.HandlerFunc{
		"direct": serveContent, "signed": signing(), "signed and described": signing("X-Linked-Size", fmt.Sprint(len(content))),
	} {
		for _, forHEAD := range []int{0, http.StatusBadRequest, http.StatusForbidden, http.StatusNotFound} {
			server := serve(t, func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodHead && forHEAD != 0 {
					w.WriteHeader(forHEAD)
				} else {
					file(w, r)
				}
			})
			if got, err := read(t.Context(), newClient(t, server), locate(source.SHA256, server), "", 10, 10); !bytes.Equal(got, content[10:20]) {
				t.Errorf("%s, with %d for a HEAD: %v", name, forHEAD, err)
			}
		}
	}
}

func TestAMirrorNeedHaveOnlyOneOfManyQuantizations(t *testing.T) {
	for _, listed := range []int{4, 200} {
		files := []string{plainFile("README.md", int64(len(content)))}
		for i := range listed {
			files = append(files, plainFile(fmt.Sprintf("q%03d.gguf", i), int64(len(content))))
		}
		lookup(t, newClient(t, serve(t, func(w http.ResponseWriter, r *http.Request) {
			switch {
			case strings.Contains(r.URL.Path, "/revision/"):
				fmt.Fprintf(w, `{"sha":%q}`, commit)
			case strings.Contains(r.URL.Path, "/tree/"):
				fmt.Fprint(w, page(files...))
			default:
				servesOnly("README.md q003.gguf")(w, r)
			}
		})), repo)
	}
}

func TestAnOpenPictureProvesNoAccessToTheFilesBesideIt(t *testing.T) {
	for name, c := range map[string]struct {
		closed string
		cards  int
	}{
		"documents": {"questions/1.md", 1}, "weights that are named like a licence": {"license_plates.bin", 1}, "many documents": {"questions/1.md", 100},
	} {
		files := []string{plainFile("demo.mp4", int64(len(content))), plainFile(c.closed, int64(len(content)))}
		for i := range c.cards {
			files = append(files, plainFile(fmt.Sprintf("z/%03d.png", i), int64(len(content))))
		}
		hub := newClient(t, serve(t, func(w http.ResponseWriter, r *http.Request) {
			switch admitted := r.Header.Get("Authorization") == "Bearer "+token; {
			case strings.Contains(r.URL.Path, "/revision/"):
				fmt.Fprintf(w, `{"sha":%q,"gated":"manual"}`, commit)
			case strings.Contains(r.URL.Path, "/tree/"):
				fmt.Fprint(w, page(files...))
			case !admitted && (strings.HasSuffix(r.URL.Path, c.closed) || strings.HasSuffix(r.URL.Path, "/auth-check")):
				answer(http.StatusUnauthorized, "", "X-Error-Code", "GatedRepo")(w, r)
			default:
				serveContent(w, r)
			}
		}))
		for _, caller := range []string{"", "hf_other", token} {
			if l, err := hub.Lookup(t.Context(), repo, caller, nil); (err == nil && !l.Unproven()) != (caller == token) {
				t.Errorf("with %s, the token %q gets the realm %q, %v", name, caller, l.Realm, err)
			}
		}
	}
}
