package hub

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/history"
)

const (
	shardSize = 3<<20 + 17
	shardURL  = "/acme/model/resolve/main/model.safetensors"
)

func testConfig() Config {
	files := []File{
		{Path: "config.json", Size: 700, Plain: true},
		{Path: "empty", Plain: true},
		{Path: "model.safetensors", Size: shardSize},
		{Path: "original/a b.bin", Size: 1000},
	}
	return Config{
		Seed:  1,
		Sites: []Site{{Name: "a"}, {Name: "b"}},
		Repos: []Repo{
			{Name: "acme/model", Files: files},
			{Name: "solo", Files: files[:1]},
			{Name: "acme/private", Access: Private, Tokens: []string{"good"}, Files: files[3:]},
			{Name: "acme/gated", Access: Gated, Tokens: []string{"good"}, Files: files[3:]},
		},
		Bare: []BareFile{
			{Path: "strong", Size: 5000},
			{Path: "weak", Size: 5000, ETag: WeakETag},
			{Path: "none", Size: 5000, ETag: NoETag, Unranged: true},
		},
	}
}

func start(t testing.TB, cfg Config) *Hub {
	t.Helper()
	h, err := Start(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(h.Close)
	return h
}

// An answer is a response read to its end, or to the error that ended it.
type answer struct {
	status int
	header http.Header
	body   []byte
	err    error
}

// call makes one request on a new connection, and follows no redirect. Headers
// come in pairs.
func call(t *testing.T, method, url, body string, headers ...string) answer {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return answer{err: err}
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	return answer{response.StatusCode, response.Header, data, err}
}

func get(t *testing.T, url string, headers ...string) answer {
	t.Helper()
	return call(t, http.MethodGet, url, "", headers...)
}

func (a answer) want(t *testing.T, status int, headers ...string) answer {
	t.Helper()
	if a.err != nil || a.status != status {
		t.Fatalf("got status %d, error %v, body %.100q; want %d", a.status, a.err, a.body, status)
	}
	for pair := range slices.Chunk(headers, 2) {
		if got := a.header.Get(pair[0]); got != pair[1] {
			t.Errorf("%s is %q, want %q", pair[0], got, pair[1])
		}
	}
	return a
}

func (a answer) tree(t *testing.T) (entries []treeEntry) {
	t.Helper()
	if err := json.Unmarshal(a.want(t, 200).body, &entries); err != nil || entries == nil {
		t.Fatalf("%q is not a list: %v", a.body, err)
	}
	return entries
}

func cdnLink(t *testing.T, h *Hub, site string, headers ...string) string {
	t.Helper()
	return get(t, h.URL(site)+shardURL, headers...).want(t, 302).header.Get("Location")
}

func sum(data []byte) string {
	digest := sha256.Sum256(data)
	return hex.EncodeToString(digest[:])
}

func shard(h *Hub) history.Entry { return h.Versions("acme/model", "")[0].Files[2] }

func TestContentFollowsFromTheSeed(t *testing.T) {
	a, again, other := newBlob(1, "x", 1000, 0, false), newBlob(1, "x", 1000, 0, false), newBlob(2, "x", 1000, 0, false)
	if a.sha256 != again.sha256 || a.sha256 == other.sha256 {
		t.Error("content must depend on the seed, and on nothing random")
	}
	whole := make([]byte, 1000)
	a.fill(whole, 0)
	for offset := range int64(100) {
		part := make([]byte, 77)
		if a.fill(part, offset); !bytes.Equal(part, whole[offset:offset+77]) {
			t.Fatalf("content entered at %d differs", offset)
		}
	}
}

func TestLFSFile(t *testing.T) {
	h := start(t, testConfig())
	e, commit := shard(h), h.Versions("acme/model", "")[0].Commit
	redirect := call(t, http.MethodHead, h.URL("a")+shardURL, "").
		want(t, 302, "X-Repo-Commit", commit, "X-Linked-Etag", `"`+e.SHA256+`"`, "X-Linked-Size", "3145745")
	link := redirect.header.Get("Location")
	if strings.HasPrefix(link, h.URL("a")+"/") {
		t.Errorf("the CDN shares the hub's address: %s", link)
	}

	whole := get(t, link).want(t, 200, "ETag", `"`+redirect.header.Get("X-Xet-Hash")+`"`, "X-Repo-Commit", "")
	if sum(whole.body) != e.SHA256 || strings.Contains(whole.header.Get("ETag"), e.SHA256) {
		t.Error("the content must match the linked tag, and not the CDN's")
	}
	for header, want := range map[string][]byte{
		"bytes=5-1000004": whole.body[5:1000005], "bytes=-9": whole.body[shardSize-9:],
		"bytes=3145740-": whole.body[3145740:], "bytes=3145740-9999999": whole.body[3145740:],
	} {
		if got := get(t, link, "Range", header, "If-Range", `"stale"`).want(t, 206); !bytes.Equal(got.body, want) {
			t.Errorf("%s gave other bytes", header)
		}
	}
	get(t, link, "Range", "bytes=3145745-").want(t, 416, "Content-Range", "bytes */3145745")
}

func TestSignedLinks(t *testing.T) {
	h := start(t, testConfig())
	link := cdnLink(t, h, "a")
	get(t, link, "Authorization", "Bearer good").want(t, 400)
	get(t, strings.Replace(link, "Expires=", "Expires=1", 1)).want(t, 403)
	recoded, _ := url.Parse(link)
	recoded.RawQuery = recoded.Query().Encode()
	get(t, recoded.String()).want(t, 403)

	bound := cdnLink(t, h, "a", "Range", "bytes=0-9")
	get(t, bound, "Range", "bytes=0-9").want(t, 206, "Content-Range", "bytes 0-9/3145745")
	get(t, bound, "Range", "bytes=10-19").want(t, 403)

	cfg := testConfig()
	cfg.LinkLifetime = -2 * time.Second
	get(t, cdnLink(t, start(t, cfg), "a")).want(t, 403)
}

func TestPlainFiles(t *testing.T) {
	h := start(t, testConfig())
	for _, path := range []string{"/acme/model/resolve/main/config.json", "/solo/resolve/main/config.json", "/acme/model/resolve/main/empty"} {
		location := get(t, h.URL("a")+path).want(t, 307).header.Get("Location")
		got := get(t, h.URL("a")+location)
		got.want(t, 200, "ETag", `"`+gitOID(string(got.body))+`"`)
	}
	if got := gitOID(""); got != "e69de29bb2d1d6434b8b29ae775ad8c2e48c5391" {
		t.Errorf("git does not call the empty file %s", got)
	}
}

func TestTree(t *testing.T) {
	cfg := testConfig()
	cfg.PageSize = 2
	h := start(t, cfg)
	api := h.URL("a") + "/api/models/acme/model"
	list := func(next string) (paths []string) {
		for next != "" {
			page := get(t, next)
			for _, e := range page.tree(t) {
				paths = append(paths, e.Path)
			}
			next = strings.Trim(regexp.MustCompile(`<.*>`).FindString(page.header.Get("Link")), "<>")
		}
		return paths
	}
	for query, want := range map[string][]string{
		"/tree/main?recursive=True": {"original", "config.json", "empty", "model.safetensors", "original/a b.bin"},
		"/tree/main":                {"original", "config.json", "empty", "model.safetensors"},
		"/tree/main/original":       {"original/a b.bin"},
	} {
		if got := list(api + query); !slices.Equal(got, want) {
			t.Errorf("%s lists %q, want %q", query, got, want)
		}
	}
	for contentType, body := range map[string]string{
		"application/json":                  `{"paths": ["model.safetensors", "absent"]}`,
		"application/x-www-form-urlencoded": "paths=model.safetensors&paths=absent",
	} {
		got := call(t, http.MethodPost, api+"/paths-info/main", body, "Content-Type", contentType).tree(t)
		if len(got) != 1 || got[0].LFS.OID != shard(h).SHA256 || len(got[0].OID) != 40 {
			t.Errorf("paths-info as %s gave %+v", contentType, got)
		}
	}
}

func TestErrorsAndAccess(t *testing.T) {
	h := start(t, testConfig())
	for _, c := range []struct {
		path, token string
		status      int
		code        string
	}{
		{"/api/models/acme/absent", "", 401, "RepoNotFound"},
		{"/api/models/acme/absent", "good", 404, "RepoNotFound"},
		{"/api/models/solo", "", 200, ""},
		{"/api/models/acme/model/revision/absent", "", 404, "RevisionNotFound"},
		{"/api/models/acme/model/tree/main/absent", "", 404, "EntryNotFound"},
		{"/acme/model/resolve/main/absent", "", 404, "EntryNotFound"},
		{"/api/models/acme/private", "", 401, "RepoNotFound"},
		{"/api/models/acme/private", "bad", 404, "RepoNotFound"},
		{"/acme/private/resolve/main/original/a%20b.bin", "good", 302, ""},
		{"/api/models/acme/gated", "", 200, ""},
		{"/acme/gated/resolve/main/original/a%20b.bin", "", 401, "GatedRepo"},
		{"/acme/gated/resolve/main/original/a%20b.bin", "bad", 403, "GatedRepo"},
		{"/acme/gated/resolve/main/original/a%20b.bin", "good", 302, ""},
		{"/", "", 404, ""},
	} {
		t.Run(c.path+" "+c.token, func(t *testing.T) {
			var headers []string
			if c.token != "" {
				headers = []string{"Authorization", "Bearer " + c.token}
			}
			get(t, h.URL("a")+c.path, headers...).want(t, c.status, "X-Error-Code", c.code)
		})
	}
	if got := get(t, h.URL("a")+"/api/models/acme/gated/tree/main/original").tree(t); got[0].LFS.OID != strings.Repeat("*", 64) {
		t.Errorf("a gated tree shows the digest %s", got[0].LFS.OID)
	}
}

func TestQuotaIsPerSiteAndToken(t *testing.T) {
	cfg := testConfig()
	cfg.Sites[0].Quota = Quota{Resolve: 1}
	h := start(t, cfg)
	cdnLink(t, h, "a")
	refused := get(t, h.URL("a")+shardURL).want(t, 429, "RateLimit-Policy", `"fixed window";"resolvers";q=1;w=300`)
	if got := refused.header.Get("RateLimit"); !regexp.MustCompile(`^"resolvers";r=0;t=\d{3}$`).MatchString(got) {
		t.Errorf("RateLimit is %q", got)
	}
	cdnLink(t, h, "a", "Authorization", "Bearer other")
	cdnLink(t, h, "b")
	get(t, h.URL("a")+"/api/models/solo").want(t, 200)
}

func TestCommitKeepsOldRevisions(t *testing.T) {
	h := start(t, testConfig())
	old := h.Versions("acme/model", "main")[0]
	files := []File{{Path: "model.safetensors", Size: shardSize}, {Path: "new", Size: 10}}
	for _, branch := range []string{"main", "refs/pr/1"} {
		release, err := h.Commit("acme/model", branch, files)
		if err != nil {
			t.Fatal(err)
		}
		get(t, h.URL("a")+"/acme/model/resolve/"+url.PathEscape(branch)+"/model.safetensors").
			want(t, 302, "X-Repo-Commit", release.Commit, "X-Linked-Etag", `"`+shard(h).SHA256+`"`)
	}
	get(t, h.URL("a")+"/acme/model/resolve/main/empty").want(t, 404)
	get(t, h.URL("a")+"/acme/model/resolve/"+old.Commit+"/empty").want(t, 307)
}

func TestBareFiles(t *testing.T) {
	h := start(t, testConfig())
	strong, weak := h.BareURL("a", "strong"), h.BareURL("a", "weak")
	tag := get(t, strong).want(t, 200).header.Get("ETag")
	get(t, strong, "Range", "bytes=1-2", "If-Range", tag, "If-Match", tag).want(t, 206)
	get(t, weak, "Range", "bytes=1-2", "If-Range", get(t, weak).header.Get("ETag")).want(t, 200)
	get(t, h.BareURL("a", "none"), "Range", "bytes=1-2").want(t, 200, "ETag", "", "Accept-Ranges", "")

	inject(t, h, Fault{Kind: ChangeBare, Path: "strong"})
	get(t, strong, "If-Match", tag).want(t, 412)
	changed := get(t, strong, "Range", "bytes=1-2", "If-Range", tag).want(t, 200)
	if versions := h.BareVersions("strong"); len(versions) != 2 || versions[1].Files[0].SHA256 != sum(changed.body) {
		t.Errorf("the versions are %+v", versions)
	}
}
