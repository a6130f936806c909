package hub

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/history"
	"github.com/kettle-swarm/kettle/tests/web"
)

func inject(t *testing.T, h *Hub, f Fault) (lift func()) {
	t.Helper()
	lift, err := h.Inject(f)
	if err != nil {
		t.Fatal(err)
	}
	return lift
}

// open starts a download, and reads its first bytes.
func open(t *testing.T, url string) io.ReadCloser {
	t.Helper()
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	response, err := web.Client.Do(request)
	if err == nil {
		_, err = io.CopyN(io.Discard, response.Body, 1000)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = response.Body.Close() })
	return response.Body
}

func TestCountedFaultsHitOneSiteOnce(t *testing.T) {
	const first, length = 100, 2000
	for kind, shows := range map[FaultKind]func(got answer, right []byte) bool{
		Throttle:    func(a answer, _ []byte) bool { return a.status == 429 && a.header.Get("Retry-After") == "1" },
		ServerError: func(a answer, _ []byte) bool { return a.status >= 500 },
		Outage:      func(a answer, _ []byte) bool { return a.err != nil && a.status == 0 },
		CutBody:     func(a answer, right []byte) bool { return a.err != nil && bytes.Equal(a.body, right[:length/2]) },
		IgnoreRange: func(a answer, _ []byte) bool { return a.status == 200 && len(a.body) == shardSize },
		ErrorPage:   func(a answer, _ []byte) bool { return a.status == 200 && string(a.body) == errorPage },
		RemoveFile:  func(a answer, _ []byte) bool { return a.status == 404 },
		FlipBit:     func(a answer, right []byte) bool { return len(a.body) == length && !bytes.Equal(a.body, right) },
	} {
		t.Run(string(kind), func(t *testing.T) {
			h := start(t, testConfig())
			right, _ := io.ReadAll(io.NewSectionReader(h.Open(shard(h).SHA256), first, length))
			links := map[string]string{"a": cdnLink(t, h, "a"), "b": cdnLink(t, h, "b")}
			fetch := func(site string) answer { return get(t, links[site], "Range", "bytes=100-2099") }

			inject(t, h, Fault{Kind: kind, Site: "a", Count: 1})
			other, hit, after := fetch("b"), fetch("a"), fetch("a")
			if !shows(hit, right) {
				t.Errorf("got status %d, %d bytes, error %v", hit.status, len(hit.body), hit.err)
			}
			if !bytes.Equal(other.body, right) || !bytes.Equal(after.body, right) {
				t.Error("the fault hit another site, or a second response")
			}
			spoiled := slices.DeleteFunc(h.Log().Responses, func(r history.Response) bool { return r.Spoiled == "" })
			if len(spoiled) != 1 || spoiled[0].Spoiled != string(kind) || spoiled[0].Flipped != (kind == FlipBit) {
				t.Errorf("logged as spoiled: %+v", spoiled)
			}
		})
	}
}

func TestFlipAtAnOffsetLastsUntilLifted(t *testing.T) {
	const offset = 2 << 20
	h := start(t, testConfig())
	link := cdnLink(t, h, "a")
	lift := inject(t, h, Fault{Kind: FlipBit, Offset: offset, Path: "model.safetensors"})
	for range 2 {
		got := get(t, link).body
		if got[offset] ^= 1; sum(got) != shard(h).SHA256 {
			t.Error("the body does not differ in just that bit")
		}
	}
	lift()
	if sum(get(t, link).body) != shard(h).SHA256 {
		t.Error("the fault outlasted its lifting")
	}
}

func TestExpiredLinksAndMovedBranch(t *testing.T) {
	h := start(t, testConfig())
	a, b := cdnLink(t, h, "a"), cdnLink(t, h, "b")
	inject(t, h, Fault{Kind: ExpireLinks, Site: "a"})
	inject(t, h, Fault{Kind: MoveBranch, Repo: "acme/model", Path: "model.safetensors"})
	get(t, a).want(t, 403)
	versions := h.Versions("acme/model", "main")
	if sum(get(t, b).body) != versions[0].Files[2].SHA256 || sum(get(t, cdnLink(t, h, "a")).body) != versions[1].Files[2].SHA256 {
		t.Error("an old link must give the old content, and a new link the new")
	}
	if versions[0].Files[2] == versions[1].Files[2] || versions[0].Files[0] != versions[1].Files[0] {
		t.Error("just the named file must change")
	}
}

// slowHub serves a file that takes far longer than any test.
func slowHub(t *testing.T) *Hub {
	cfg := testConfig()
	cfg.Sites[0].Rate = 64 << 10
	return start(t, cfg)
}

func TestOutageEndsBodiesUnderWay(t *testing.T) {
	h := slowHub(t)
	body := open(t, h.URL("a")+shardURL)
	inject(t, h, Fault{Kind: Outage})
	if _, err := io.Copy(io.Discard, body); err == nil {
		t.Error("the body ran to its end")
	}
}

func TestStallHoldsABodyUntilLifted(t *testing.T) {
	h := slowHub(t)
	body := open(t, h.URL("a")+shardURL)
	lift := inject(t, h, Fault{Kind: Stall})
	for h.Log().Responses[1].Spoiled == "" {
		time.Sleep(time.Millisecond)
	}
	inject(t, h, Fault{Kind: ChangeRate, Rate: 1 << 30})
	before := h.Sent("a")
	if time.Sleep(100 * time.Millisecond); h.Sent("a") != before {
		t.Error("bytes flowed during the stall")
	}
	lift()
	if n, err := io.Copy(io.Discard, body); err != nil || n != shardSize-1000 {
		t.Errorf("after the stall came %d bytes and error %v", n, err)
	}
}

func TestAbandonedResponsesCount(t *testing.T) {
	h := slowHub(t)
	_ = open(t, h.URL("a")+shardURL).Close()
	get(t, cdnLink(t, h, "b"), "Range", "bytes=10-19")
	h.Close()

	file, log := shard(h).SHA256, h.Log()
	abandoned := log.Responses[1]
	if abandoned.Sent < 1000 || abandoned.Sent >= abandoned.Length || abandoned.Client != "127.0.0.1" {
		t.Errorf("logged %+v", abandoned)
	}
	for site, want := range map[string]int64{"a": abandoned.Sent, "b": 10} {
		var stepped int64
		for _, n := range log.Links[site] {
			stepped += n
		}
		c := h.Counters(site)
		if c.Bytes != want || c.Files[file] != want || stepped != want || log.OriginBytes()[history.Cell{Site: site, File: file}] != want {
			t.Errorf("site %s: counters %+v and steps %d, want %d", site, c, stepped, want)
		}
		if c.Requests[history.Resolve] != 1 || c.Requests[history.CDN] != 1 {
			t.Errorf("site %s: requests %v", site, c.Requests)
		}
	}
}

func TestInjectRefusesWhatCannotHappen(t *testing.T) {
	h := start(t, testConfig())
	for _, f := range []Fault{{Kind: "gremlins"}, {Kind: Stall, Site: "z"}, {Kind: ChangeRate}, {Kind: MoveBranch, Path: "z"}, {Kind: ChangeBare, Path: "z"}} {
		if _, err := h.Inject(f); err == nil {
			t.Errorf("%+v was accepted", f)
		}
	}
}

func TestAdmin(t *testing.T) {
	h := start(t, testConfig())
	admin := httptest.NewServer(h.Admin())
	defer admin.Close()
	call(t, http.MethodPost, admin.URL+"/faults?kind=429&for=soon", "").want(t, 400)
	call(t, http.MethodPost, admin.URL+"/faults?kind=429&site=a&for=1h", "").want(t, 204)
	get(t, h.BareURL("a", "strong")).want(t, 429, "Retry-After", "3600")
	call(t, http.MethodDelete, admin.URL+"/faults", "").want(t, 204)
	get(t, h.BareURL("a", "strong")).want(t, 200)
	if got := get(t, admin.URL+"/counters").want(t, 200).body; !bytes.Contains(got, []byte(`"a":{"bytes":5000,`)) {
		t.Errorf("the counters are %s", got)
	}
}
