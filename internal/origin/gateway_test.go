package origin

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

func signedIn(endpoint string) string {
	return fmt.Sprintf(`{"endpoint":%q,"access_key":"id","secret_key":%q,"session_token":%[2]q}`, endpoint, secret)
}

// readObject looks one object up, and reads a range of it.
func readObject(t *testing.T, endpoint string) error {
	c := newClient(t, "http://hub.invalid")
	l, err := c.Lookup(t.Context(), source.Target{URL: "s3://bucket/a.bin"}, signedIn(endpoint), nil)
	must(t, err)
	got, err := read(t.Context(), c, l.Locate(l.Files[0]), signedIn(endpoint), 10, 10)
	if err == nil && !bytes.Equal(got, content[10:20]) {
		t.Errorf("got %q", got)
	}
	return err
}

func TestARedirectedReadIsFollowedWithoutCredentials(t *testing.T) {
	for name, c := range map[string]struct {
		store, link string // their ETags
		status      int
		want        errcode.Kind
	}{
		"the same ETag":               {store: `"v1"`, link: `"v1"`},
		"another, beside a checksum":  {store: `"` + digitsMD5 + `"`, link: `"cdn"`},
		"another, with no checksum":   {store: `"v1"`, link: `"cdn"`, want: errcode.Invalid},
		"a link that is refused":      {store: `"v1"`, status: http.StatusForbidden, want: errcode.Unavailable},
		"a link that asks for a rest": {store: `"v1"`, status: http.StatusTooManyRequests, want: errcode.Throttled},
	} {
		t.Run(name, func(t *testing.T) {
			cdn := serve(t, func(w http.ResponseWriter, r *http.Request) {
				for name := range r.Header {
					if name == "Authorization" || name == "Referer" || strings.HasPrefix(name, "X-Amz-") {
						t.Errorf("%s has followed the redirect", name)
					}
				}
				if w.Header().Set("ETag", c.link); c.status != 0 {
					w.WriteHeader(c.status)
					return
				}
				serveDated(w, r, time.Unix(1e9+60, 0))
			})
			err := readObject(t, serve(t, func(w http.ResponseWriter, r *http.Request) {
				if r.Header.Get("X-Amz-Security-Token") != secret {
					t.Error("the store's own request has no credentials")
				}
				if w.Header().Set("ETag", c.store); r.Method == http.MethodGet {
					http.Redirect(w, r, cdn+"/blob?signature="+secret, http.StatusFound)
					return
				}
				serveDated(w, r, time.Unix(1e9, 0))
			}))
			if wantKind(t, err, c.want); c.want == errcode.Invalid && !errcode.From(err).Local {
				t.Error("the pull would wait for this to pass")
			}
		})
	}
}

func TestAStoresETagNeedsNoQuotes(t *testing.T) {
	must(t, readObject(t, serve(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", "v1")
		serveDated(w, r, time.Unix(1e9, 0)) // It refuses any If-Match, since that is no valid ETag.
	})))
}

func TestAnOddObjectRefusesOnlyThePullsThatChooseIt(t *testing.T) {
	t.Parallel()
	const archived = "<Error><Code>InvalidObjectState</Code></Error>"
	for rule, odd := range map[string]http.HandlerFunc{
		source.Unsized:     answer(200, "", "ETag", `W/"v1"`),
		source.Unversioned: answer(200, "", "Content-Length", "9"),
		source.TooLarge:    answer(200, "", "ETag", `"v1"`, "Content-Length", fmt.Sprint(source.MaxSize+1)),
		source.Archived: func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet {
				answer(http.StatusForbidden, archived)(w, r)
			} else {
				answer(200, "", "ETag", `"v1"`, "Content-Length", "9", "X-Amz-Storage-Class", "GLACIER")(w, r)
			}
		},
	} {
		mux := http.NewServeMux()
		mux.Handle("/bucket/{$}", answer(200, "<ListBucketResult><Contents><Key>run/odd</Key></Contents><Contents><Key>run/sound</Key></Contents></ListBucketResult>"))
		mux.HandleFunc("/bucket/run/sound", serveContent)
		mux.Handle("/bucket/run/odd", odd)
		l, err := newClient(t, "http://hub.invalid").Lookup(t.Context(), source.Target{URL: "s3://bucket/run/"}, signedIn(serve(t, mux.ServeHTTP)), nil)
		must(t, err)
		must(t, l.Refuse(source.Filter{Exclude: []string{"odd"}}))
		err = l.Refuse(source.Filter{})
		if wantKind(t, err, errcode.Invalid); len(l.Files) != 1 || !strings.Contains(err.Error(), rule) {
			t.Errorf("%s: the files are %v, and a pull of all gets %v", rule, l.Files, err)
		}
	}
}

func TestABucketAtAmazonHasItsPartitionsDomain(t *testing.T) {
	for region, want := range map[string]string{
		"eu-west-1": "amazonaws.com", "eusc-de-east-1": "amazonaws.eu", "us-iso-east-1": "c2s.ic.gov", "us-isob-east-1": "sc2s.sgov.gov",
	} {
		if got := newClient(t, "http://hub.invalid").Server(source.Target{URL: "s3://b/a"}, `{"region":"`+region+`"}`); got != "https://b.s3."+want {
			t.Errorf("in %s it is %s", region, got)
		}
	}
}

func TestADisabledKMSKeyIsNamed(t *testing.T) {
	store := serve(t, answer(http.StatusBadRequest, "<Error><Code>KMS.DisabledException</Code></Error>"))
	_, err := newClient(t, "http://hub.invalid").Lookup(t.Context(), source.Target{URL: "s3://bucket/a.bin"}, signedIn(store), nil)
	if wantKind(t, err, errcode.Invalid); !strings.Contains(err.Error(), "KMS.DisabledException") || strings.Contains(err.Error(), "AWS_REGION") {
		t.Error(err)
	}
}
