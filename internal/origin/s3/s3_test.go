package s3

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// These tests have the answers that a real store does not give on request. tests/objectstore has the rest.

func newClient(t *testing.T) *Client {
	shared := httpclient.New(httpclient.Config{Hub: &url.URL{}})
	t.Cleanup(shared.Close)
	c := New(shared)
	c.rest = 0 // These stores change with their requests, and not with time.
	return c
}

func tokenOf(a account) string {
	token, _ := json.Marshal(a)
	return string(token)
}

func TestAddressesOfABucket(t *testing.T) {
	for _, test := range []struct {
		name          string
		account       account
		owner, region string
	}{
		{"b", account{}, "https://b.s3.amazonaws.com", "https://b.s3.us-east-1.amazonaws.com"},
		{"b", account{Region: "eu-west-1"}, "https://b.s3.amazonaws.com", "https://b.s3.eu-west-1.amazonaws.com"},
		{"b", account{Region: "cn-north-1"}, "https://b.s3.amazonaws.com.cn", "https://b.s3.cn-north-1.amazonaws.com.cn"},
		{"b", account{DualStack: true}, "https://b.s3.amazonaws.com", "https://b.s3.dualstack.us-east-1.amazonaws.com"},
		{"b", account{DualStack: true, FIPS: true}, "https://b.s3.amazonaws.com", "https://b.s3-fips.dualstack.us-east-1.amazonaws.com"},
		{"a.b", account{}, "https://a.b.s3.amazonaws.com", "https://s3.us-east-1.amazonaws.com/a.b"},
		{"b", account{Endpoint: "HTTPS://Store:443/s3/"}, "https://store/s3/b", "https://store/s3/b"},
		{"b", account{Endpoint: "http://store:9", VirtualHosts: true}, "http://b.store:9", "http://b.store:9"},
	} {
		c := newClient(t)
		b, err := c.bucket("s3://"+test.name+"/key", tokenOf(test.account), false)
		if got := b.addressIn(c.region(b)); err != nil || b.address != test.owner || got != test.region {
			t.Errorf("%+v: got %s and %s, %v", test, b.address, got, err)
		}
		owner, endpoint, _ := strings.Cut(c.Locator(source.Target{URL: "s3://" + test.name}, tokenOf(test.account)), "#")
		if probed := AddressIn(owner, endpoint); probed != test.region {
			t.Errorf("%+v: others would probe %s", test, probed)
		}
	}
}

func TestOnlyADigestOfTheWholeObjectIsUsed(t *testing.T) {
	digest := strings.Repeat("A", 43) + "="
	for _, test := range []struct {
		checksum, kind, etag string
		whole                bool
	}{
		{digest, "FULL_OBJECT", `"a"`, true},
		{digest, "", `"a"`, true},
		{digest + "-3", "", `"a"`, false},
		{digest, "COMPOSITE", `"a"`, false},
		{digest, "", `"a-3"`, false},
		{"AAAA", "", `"a"`, false},
		{"", "", `"a"`, false},
	} {
		h := http.Header{"X-Amz-Checksum-Sha256": {test.checksum}, "X-Amz-Checksum-Type": {test.kind}, "Etag": {test.etag}}
		if _, whole := wholeSHA256(h); whole != test.whole {
			t.Errorf("%+v: got %t", test, whole)
		}
		_, atAmazon := bucket{}.contentName(h)
		if _, elsewhere := (bucket{account: account{Endpoint: "http://gateway"}}).contentName(h); atAmazon != test.whole || elsewhere {
			t.Errorf("%+v names its content at Amazon: %t, and elsewhere: %t", test, atAmazon, elsewhere)
		}
	}
}

func TestAnswersToALookup(t *testing.T) {
	elsewhere := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		t.Error("a signed request followed a redirect")
	}))
	t.Cleanup(elsewhere.Close)
	list := func(keys ...string) string {
		return "<ListBucketResult><Contents><Key>" + strings.Join(keys, "</Key></Contents><Contents><Key>") +
			"</Key></Contents></ListBucketResult>"
	}
	refusal := func(code string) string { return "<Error><Code>" + code + "</Code><Token>s3cret</Token></Error>" }
	for name, test := range map[string]struct {
		status int
		body   string
		want   errcode.Kind
	}{
		"sound":           {200, list("run/a", "run/b/", "run/b/c"), ""},
		"hub's notes":     {200, list("run/.cache/huggingface/.gitignore", "run/a", "run/b"), ""},
		"parent":          {200, list("run/../a"), errcode.Invalid},
		"another prefix":  {200, list("other/a"), errcode.Unavailable},
		"removed since":   {200, list("run/a", "run/gone"), errcode.Unavailable},
		"no ETag":         {200, list("run/untagged"), errcode.Invalid},
		"cut":             {200, strings.TrimSuffix(list("run/a"), "</ListBucketResult>"), errcode.Unavailable},
		"web page":        {200, "<html></html>", errcode.Unavailable},
		"no next page":    {200, "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>", errcode.Invalid},
		"redirect":        {307, "", errcode.Invalid},
		"expired":         {400, refusal("ExpiredToken"), errcode.Denied},
		"secret for code": {403, refusal("s3cret"), errcode.Denied},
		"wrong clock":     {403, refusal("RequestTimeTooSkewed"), errcode.Unavailable},
		"slow down":       {503, refusal("SlowDown"), errcode.Throttled},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Location", elsewhere.URL)
				switch {
				case r.Method == http.MethodGet:
					w.WriteHeader(test.status)
					fmt.Fprint(w, test.body)
				case strings.HasSuffix(r.URL.Path, "gone"):
					w.WriteHeader(http.StatusNotFound)
				case !strings.HasSuffix(r.URL.Path, "untagged"):
					w.Header().Set("ETag", `"v1"`)
					fallthrough
				default:
					w.Header().Set("Content-Length", "9")
				}
			}))
			defer store.Close()
			token := tokenOf(account{Endpoint: store.URL, AccessKey: "me", SecretKey: "s3cret", SessionToken: "s3cret"})
			l, err := newClient(t).Lookup(t.Context(), source.Target{URL: "s3://b/run/"}, token, nil)
			if err == nil {
				err = l.Refuse(source.Filter{})
			}
			switch {
			case test.want == "" && (err != nil || len(l.Files) != 2 || !l.Private || l.Commit == ""):
				t.Errorf("got %+v, %v", l, err)
			case test.want != "" && (!errcode.Is(err, test.want) || strings.Contains(err.Error(), "s3cret")):
				t.Errorf("got %#v, want a problem of kind %s that shows no secret", err, test.want)
			}
		})
	}
}

func TestNoLookupJoinsObjectsOfTwoUploads(t *testing.T) {
	var replaced atomic.Bool
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			fmt.Fprintf(w, `<ListBucketResult><Contents><Key>run/a</Key><ETag>"%[1]t"</ETag></Contents>`+
				`<Contents><Key>run/b</Key><ETag>"%[1]t"</ETag></Contents></ListBucketResult>`, replaced.Load())
			return
		}
		w.Header().Set("ETag", fmt.Sprintf(`"%t"`, replaced.Swap(true))) // Both are replaced once one has been asked about.
		w.Header().Set("Content-Length", "9")
	}))
	defer store.Close()
	c, token := newClient(t), tokenOf(account{Endpoint: store.URL, AccessKey: "me", SecretKey: "s3cret"})
	if l, err := c.Lookup(t.Context(), source.Target{URL: "s3://b/run/"}, token, nil); err != nil || l.Files[0].ETag != l.Files[1].ETag {
		t.Errorf("got %+v, %v", l.Files, err)
	}
}

func TestLogsThatKeepChangingHoldUpOnlyThoseWhoChooseThem(t *testing.T) {
	t.Parallel()
	var writes atomic.Int32
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			fmt.Fprintf(w, `<ListBucketResult><Contents><Key>run/a.log</Key><ETag>"%[1]d"</ETag></Contents>`+
				`<Contents><Key>run/b.log</Key><ETag>"%[1]d"</ETag></Contents><Contents><Key>run/w</Key></Contents></ListBucketResult>`, writes.Add(1))
			return
		}
		w.Header().Set("ETag", fmt.Sprintf(`"%d"`, writes.Add(1)))
		written := time.Unix(1e9, 0)
		if strings.HasSuffix(r.URL.Path, ".log") {
			written = time.Now()
		}
		w.Header().Set("Last-Modified", written.UTC().Format(http.TimeFormat))
		w.Header().Set("Content-Length", "9")
	}))
	defer store.Close()
	token := tokenOf(account{Endpoint: store.URL, AccessKey: "me", SecretKey: "s3cret"})
	l, err := newClient(t).Lookup(t.Context(), source.Target{URL: "s3://b/run/"}, token, nil)
	if err != nil || len(l.Files) != 1 || l.Refuse(source.Filter{Exclude: []string{"*.log"}}) != nil || l.Refuse(source.Filter{}) == nil {
		t.Errorf("got %+v, %v", l.Files, err)
	}
}

func TestAThrottledHEADIsNoOutage(t *testing.T) {
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprint(w, "<Error><Code>SlowDown</Code></Error>")
	}))
	defer store.Close()
	_, err := newClient(t).Lookup(t.Context(), source.Target{URL: "s3://b/key"}, tokenOf(account{Endpoint: store.URL}), nil)
	if !errcode.Is(err, errcode.Throttled) {
		t.Errorf("got %v", err)
	}
}
