package hfproxy

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/hub"
)

func (w *world) paths(r response) (paths []string) {
	w.Helper()
	var items []item
	w.must(json.Unmarshal([]byte(r.body), &items))
	for _, it := range items {
		paths = append(paths, it.Path)
	}
	return paths
}

func TestListings(t *testing.T) {
	w := newWorld(t)
	const form, js = "Content-Type: application/x-www-form-urlencoded", "Content-Type: application/json"
	for want, r := range map[string]response{
		"[config.json empty model.safetensors onnx]":                 w.do("GET /api/models/org/model/tree/main"),
		"[config.json empty model.safetensors onnx onnx/a b#1.onnx]": w.do("GET /api/models/org/model/tree/main?recursive=True"),
		"[onnx/a b#1.onnx]": w.do("GET /api/models/org/model/tree/main/onnx"),
		"[config.json]":     w.do("GET /api/models/gpt2/tree/main"),
		"[empty onnx]":      w.do("POST /api/models/org/model/paths-info/main", form, "Body: paths=onnx&paths=empty&paths=none"),
		"[empty]":           w.do("POST /api/models/org/model/paths-info/main", js, `Body: {"paths":["empty"]}`),
	} {
		if got := fmt.Sprint(w.paths(r)); got != want || strings.Contains(strings.ToLower(r.body), "xet") {
			t.Errorf("%s: got %s, want %s and no Xet hash, in %s", r.Request.URL, got, want, r.body)
		}
	}
	for _, path := range []string{"", "/revision/main", "/revision/HEAD", "/revision/" + w.head().Commit} {
		r := w.do("GET /api/models/org/model" + path)
		if !strings.Contains(r.body, `"sha":"`+w.head().Commit) || !strings.Contains(r.body, `"rfilename":"empty"`) {
			t.Errorf("%s: got %s", r.Request.URL, r.body)
		}
	}
}

func TestPagesStayWithTheirCommit(t *testing.T) {
	w := newWorld(t, func(_ *hub.Config, timing *timing) { timing.branch = 0 })
	var many []hub.File
	for i := range pageSize + 1 {
		many = append(many, hub.File{Path: fmt.Sprintf("%04d", i), Size: 1})
	}
	_, err := w.hub.Commit("org/model", "refs/pr/1", many)
	w.must(err)
	first := w.do("GET /api/models/org/model/tree/refs%2Fpr%2F1")
	_, err = w.hub.Commit("org/model", "refs/pr/1", modelFiles)
	w.must(err)
	next, _ := strings.CutSuffix(strings.TrimPrefix(first.Header.Get("Link"), "<"), `>; rel="next"`)
	second := w.do("GET " + next)
	if len(w.paths(first)) != pageSize || fmt.Sprint(w.paths(second)) != "[1000]" || second.Header.Get("Link") != "" {
		t.Errorf("%d entries, then %s", len(w.paths(first)), second.body)
	}
}

func TestATreesRevisionMayHaveBareSlashes(t *testing.T) {
	w := newWorld(t)
	_, err := w.hub.Commit("org/model", "refs/pr/1", []hub.File{{Path: "new/file", Size: 1}})
	w.must(err)
	if got := w.paths(w.do("GET /api/models/org/model/tree/refs/pr/1/new")); fmt.Sprint(got) != "[new/file]" {
		t.Errorf("got %v", got)
	}
	w.expectRefusal(w.do("GET /api/models/org/model/tree/refs/pr/1"), 200, "")
}

func TestErrorCodes(t *testing.T) {
	w := newWorld(t)
	const good, bad = "Authorization: Bearer good", "Authorization: Bearer bad"
	// What is cached, with its listing, is no more open than the rest.
	for _, repo := range []string{"private", "gated"} {
		w.expectRefusal(w.do("GET /org/"+repo+"/resolve/main/"+shard, good), 200, "")
	}
	private := w.hub.Versions("org/private", "main")[0].Commit
	for _, c := range []struct {
		request, header string
		status          int
		code            string
	}{
		{"HEAD /org/none/resolve/main/x", "A: b", 401, "RepoNotFound"},
		{"HEAD /org/none/resolve/main/x", good, 404, "RepoNotFound"},
		{"HEAD /org/model/resolve/none/x", "A: b", 404, "RevisionNotFound"},
		{"HEAD /org/model/resolve/a..b/x", "A: b", 404, "RevisionNotFound"},
		{"HEAD /org/model/resolve/main/x", "A: b", 404, "EntryNotFound"},
		{"GET /api/models/org/model/tree/main/additional_chat_templates", "A: b", 404, "EntryNotFound"},
		{"GET /org/private/resolve/main/" + shard, "A: b", 401, "RepoNotFound"},
		{"GET /org/private/resolve/" + private + "/" + shard, bad, 404, "RepoNotFound"},
		{"GET /api/models/org/private/tree/" + private, "A: b", 401, "RepoNotFound"},
		{"GET /org/gated/resolve/main/" + shard, "A: b", 401, "GatedRepo"},
		{"GET /org/gated/resolve/main/" + shard, bad, 403, "GatedRepo"},
		{"GET /http:%2F%2F169.254.169.254%2F/resolve/main/x", "A: b", 401, "RepoNotFound"},
		{"GET /api/models/org/model/xet-read-token/main", "A: b", 404, ""},
	} {
		r := w.do(c.request, c.header)
		w.expectRefusal(r, c.status, c.code)
		if named := r.Header.Get("X-Repo-Commit") != ""; named != (c.code == "EntryNotFound") {
			t.Errorf("%s: X-Repo-Commit is %q", c.request, r.Header.Get("X-Repo-Commit"))
		}
	}
}

func TestAnOutageIsNeverAMissingFile(t *testing.T) {
	w := newWorld(t, func(_ *hub.Config, timing *timing) { timing.lookup = 700 * time.Millisecond })
	w.inject(hub.Fault{Kind: hub.Outage})
	w.expectRefusal(w.do("HEAD /org/model/resolve/main/config.json"), 503, "")
}

func TestABurstOfHeadsStaysOffTheHub(t *testing.T) {
	w := newWorld(t, func(_ *hub.Config, timing *timing) { timing.branch = time.Hour })
	r := w.do("HEAD " + branchURL)
	_, sum := w.content(shard)
	if h := r.Header; h.Get("X-Linked-Etag") != `"`+sum+`"` || h.Get("X-Repo-Commit") != w.head().Commit ||
		r.ContentLength != shardSize || h.Get("X-Xet-Hash")+h.Get("Link") != "" || r.Request.URL.Path != w.pinnedURL() {
		t.Errorf("%s answered %v", r.Request.URL, h)
	}
	before := w.requests()
	for i := range 50 {
		w.do("HEAD " + branchURL)
		w.do("HEAD " + w.pinnedURL())
		w.do(fmt.Sprintf("HEAD /org/model/resolve/main/optional-%d.json", i))
	}
	if w.requests() != before || w.hub.Sent(site) != 0 {
		t.Errorf("the hub saw %d more requests, and sent %d bytes", w.requests()-before, w.hub.Sent(site))
	}
}
