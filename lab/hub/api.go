package hub

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
)

// expandedPageSize is the most entries in a page of an expanded tree.
const expandedPageSize = 50

// A treeEntry is a file or folder as the API describes it.
type treeEntry struct {
	Type    string   `json:"type"`
	OID     string   `json:"oid"`
	Size    int64    `json:"size"`
	LFS     *lfsInfo `json:"lfs,omitempty"`
	XetHash string   `json:"xetHash,omitempty"`
	Path    string   `json:"path"`
}

type lfsInfo struct {
	OID         string `json:"oid"`
	Size        int64  `json:"size"`
	PointerSize int    `json:"pointerSize"`
}

// serveAPI answers what follows /api/models.
func (x *exchange) serveAPI(parts []string) {
	name, rest := x.cutRepo(parts)
	if len(rest) == 0 {
		rest = []string{"revision", DefaultBranch}
	}
	if len(rest) == 1 && rest[0] == "auth-check" {
		if r, _, ok := x.lookUp(name, DefaultBranch); ok && x.passesGate(r) {
			x.replyJSON(http.StatusOK, "OK")
		}
		return
	}
	if len(rest) < 2 || !slices.Contains([]string{"revision", "tree", "paths-info"}, rest[0]) {
		x.fail(http.StatusNotFound, "", "Sorry, we can't find the page you are looking for.")
		return
	}
	r, c, ok := x.lookUp(name, rest[1])
	if !ok {
		return
	}
	switch rest[0] {
	case "revision":
		x.serveRevision(r, c)
	case "tree":
		x.serveTree(c.tree(!x.mayRead(r)), strings.Join(rest[2:], "/"))
	default:
		x.servePathsInfo(c.tree(!x.mayRead(r)))
	}
}

func (x *exchange) serveRevision(r *repo, c *commit) {
	siblings := []map[string]string{}
	for _, e := range c.entries {
		siblings = append(siblings, map[string]string{"rfilename": e.Path})
	}
	var gated any = false
	if r.policy.Load().access == Gated {
		gated = "manual"
	}
	id := r.name
	if kind, name, _ := strings.Cut(id, "/"); isKind(kind) {
		id = name
	}
	info := map[string]any{
		"id": id, "modelId": id, "sha": c.sha,
		"private": r.policy.Load().access == Private, "gated": gated, "siblings": siblings,
	}
	if x.hub.cfg.Identifiers {
		info["_id"] = "id of " + r.name
	}
	maps.Copy(info, r.info)
	if asked := x.r.URL.Query()["expand"]; len(asked) > 0 {
		asked = append(asked, "id", "_id")
		maps.DeleteFunc(info, func(field string, _ any) bool { return !slices.Contains(asked, field) })
	}
	x.replyJSON(http.StatusOK, info)
}

func (x *exchange) serveTree(tree []treeEntry, dir string) {
	query := x.r.URL.Query()
	recursive, _ := strconv.ParseBool(query.Get("recursive"))
	prefix := strings.TrimPrefix(dir+"/", "/")
	tree = slices.DeleteFunc(tree, func(e treeEntry) bool {
		below, inside := strings.CutPrefix(e.Path, prefix)
		return !inside || (!recursive && strings.Contains(below, "/"))
	})
	if len(tree) == 0 && dir != "" {
		x.fail(http.StatusNotFound, "EntryNotFound", dir+" does not exist")
		return
	}

	size := x.hub.cfg.PageSize
	if expand, _ := strconv.ParseBool(query.Get("expand")); expand {
		size = min(size, expandedPageSize)
	}
	cursor, _ := strconv.Atoi(query.Get("cursor"))
	tree = tree[min(max(cursor, 0), len(tree)):]
	if len(tree) > size {
		tree = tree[:size]
		query.Set("cursor", strconv.Itoa(cursor+size))
		x.set("Link", fmt.Sprintf(`<http://%s%s?%s>; rel="next"`, x.r.Host, x.r.URL.EscapedPath(), query.Encode()))
	}
	x.replyJSON(http.StatusOK, tree)
}

// servePathsInfo takes a form, as Python sends, or JSON, as JavaScript does.
func (x *exchange) servePathsInfo(tree []treeEntry) {
	var asked struct{ Paths []string }
	var err error
	if strings.HasPrefix(x.r.Header.Get("Content-Type"), "application/json") {
		err = json.NewDecoder(x.r.Body).Decode(&asked)
	} else {
		err = x.r.ParseForm()
		asked.Paths = x.r.PostForm["paths"]
	}
	if err != nil || x.r.Method != http.MethodPost {
		x.fail(http.StatusBadRequest, "", "Post the paths as a form or as JSON")
		return
	}
	x.replyJSON(http.StatusOK, slices.DeleteFunc(tree, func(e treeEntry) bool { return !slices.Contains(asked.Paths, e.Path) }))
}

// tree lists a commit, folders first. Masking hides the digests, as the hub
// does from those who have not passed a gate.
func (c *commit) tree(masked bool) []treeEntry {
	folders, files := []treeEntry{}, []treeEntry{}
	seen := map[string]bool{".": true, "/": true}
	for _, e := range c.entries {
		for dir := path.Dir(e.Path); !seen[dir]; dir = path.Dir(dir) {
			seen[dir] = true
			folders = append(folders, treeEntry{Type: "directory", OID: gitOID(c.sha + dir), Path: dir})
		}
		file := treeEntry{Type: "file", OID: e.blob.gitOID, Size: e.Size, Path: e.Path}
		if !e.Plain {
			pointer := e.blob.pointer()
			file.OID, file.XetHash = gitOID(pointer), e.blob.xetHash()
			file.LFS = &lfsInfo{OID: e.blob.sha256, Size: e.Size, PointerSize: len(pointer)}
			if masked {
				file.LFS.OID = strings.Repeat("*", len(file.LFS.OID))
				file.XetHash = file.LFS.OID
			}
		}
		files = append(files, file)
	}
	return append(folders, files...)
}
