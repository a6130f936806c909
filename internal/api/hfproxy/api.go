package hfproxy

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/kettle-swarm/kettle/internal/api/hfcache"
	"github.com/kettle-swarm/kettle/internal/source"
)

const (
	pageSize     = 1000
	maxPathsBody = 1 << 20

	// A listing has neither of these, and clients cannot do without them.
	unknownOID  = "0000000000000000000000000000000000000000"
	unknownDate = "1970-01-01T00:00:00.000Z"
)

// item is a file or a folder of a tree. It has no Xet hash, which would send a
// client round the swarm.
type item struct {
	Type       string      `json:"type"`
	OID        string      `json:"oid"`
	Size       int64       `json:"size"`
	LFS        *lfs        `json:"lfs,omitempty"`
	Path       string      `json:"path"`
	LastCommit *lastCommit `json:"lastCommit,omitempty"`
}

// lfs describes a large file. Trees call its digest oid, and revisions sha256.
type lfs struct {
	OID         string `json:"oid"`
	SHA256      string `json:"sha256"`
	Size        int64  `json:"size"`
	PointerSize int    `json:"pointerSize"`
}

type lastCommit struct {
	ID    string `json:"id"`
	Title string `json:"title"`
	Date  string `json:"date"`
}

type sibling struct {
	Path   string `json:"rfilename"`
	BlobID string `json:"blobId"`
	Size   int64  `json:"size"`
	LFS    *lfs   `json:"lfs,omitempty"`
}

// serveAPI answers what follows /api/models.
func (x *exchange) serveAPI(parts []string) error {
	repo, rest := cutRepo(parts, "revision", "tree", "paths-info")
	if rest == nil {
		rest = []string{"revision", source.DefaultRevision}
	}
	if len(repo) > 2 {
		return errNoRoute
	}
	revision := rest[1]
	if rest[0] != "tree" { // Some clients leave the slashes of refs/pr/1 as they are.
		revision = strings.Join(rest[1:], "/")
	}
	_, listing, err := x.lookUp(repo, revision)
	switch {
	case err != nil:
		return err
	case rest[0] == "tree":
		return x.serveTree(repo, listing, rest[2:])
	case rest[0] == "paths-info":
		return x.servePaths(listing)
	}
	siblings := make([]sibling, len(listing.Files))
	for i, e := range listing.Files {
		file := fileItem(e)
		siblings[i] = sibling{e.Path, file.OID, file.Size, file.LFS}
	}
	x.reply(http.StatusOK, map[string]any{
		"id": listing.Repo, "modelId": listing.Repo, "sha": listing.Commit, "private": listing.Private, "siblings": siblings,
	})
	return nil
}

func (x *exchange) serveTree(repo []string, listing source.Listing, folder []string) error {
	query := x.r.URL.Query()
	recursive, _ := strconv.ParseBool(query.Get("recursive"))
	expand, _ := strconv.ParseBool(query.Get("expand"))
	dir := strings.Join(folder, "/")
	prefix := strings.TrimPrefix(dir+"/", "/")
	items := slices.DeleteFunc(tree(listing, expand), func(it item) bool {
		below, inside := strings.CutPrefix(it.Path, prefix)
		return !inside || !recursive && strings.Contains(below, "/")
	})
	if len(items) == 0 && dir != "" {
		return x.absent(listing.Commit, dir)
	}
	cursor, _ := strconv.Atoi(query.Get("cursor"))
	cursor = min(max(cursor, 0), len(items))
	if items = items[cursor:]; len(items) > pageSize {
		items = items[:pageSize]
		// The next page names the commit, in case the branch moves meanwhile.
		query.Set("cursor", strconv.Itoa(cursor+pageSize))
		next := escape([]string{"api", "models"}, repo, []string{"tree", listing.Commit}, folder)
		x.set("Link", fmt.Sprintf(`<http://%s%s?%s>; rel="next"`, x.r.Host, next, query.Encode()))
	}
	x.reply(http.StatusOK, items)
	return nil
}

// servePaths takes a form, as Python sends, or JSON, as JavaScript does.
func (x *exchange) servePaths(listing source.Listing) (err error) {
	var asked struct {
		Paths  []string
		Expand bool
	}
	x.r.Body = http.MaxBytesReader(x.w, x.r.Body, maxPathsBody)
	if strings.HasPrefix(x.r.Header.Get("Content-Type"), "application/json") {
		err = json.NewDecoder(x.r.Body).Decode(&asked)
	} else if err = x.r.ParseForm(); err == nil {
		asked.Paths = x.r.Form["paths"]
		asked.Expand, _ = strconv.ParseBool(x.r.Form.Get("expand"))
	}
	if err != nil {
		return refusal{status: http.StatusBadRequest, message: "post the paths as a form or as JSON: " + err.Error()}
	}
	slices.Sort(asked.Paths)
	x.reply(http.StatusOK, slices.DeleteFunc(tree(listing, asked.Expand), func(it item) bool {
		_, found := slices.BinarySearch(asked.Paths, it.Path)
		return !found
	}))
	return nil
}

// tree returns every folder and file of a listing. The order is fixed, so that
// pages fit together whichever node made the listing.
func tree(listing source.Listing, expand bool) []item {
	items, seen := []item{}, map[string]bool{".": true}
	for _, e := range listing.Files {
		for dir := path.Dir(e.Path); !seen[dir]; dir = path.Dir(dir) {
			seen[dir] = true
			items = append(items, item{Type: "directory", OID: unknownOID, Path: dir})
		}
		items = append(items, fileItem(e))
	}
	slices.SortFunc(items, func(a, b item) int { return strings.Compare(a.Path, b.Path) })
	if expand { // JavaScript names its snapshot folder after this.
		last := &lastCommit{ID: listing.Commit, Date: unknownDate}
		for i := range items {
			items[i].LastCommit = last
		}
	}
	return items
}

func fileItem(e source.Entry) item {
	file := item{Type: "file", OID: hfcache.BlobName(e), Size: e.Key.Size, Path: e.Path}
	if e.Key.Kind == source.SHA256 {
		pointer := fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize %d\n", file.OID, file.Size)
		file.OID, file.LFS = e.GitOID, &lfs{file.OID, file.OID, file.Size, len(pointer)}
	}
	return file
}
