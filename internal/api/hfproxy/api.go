package hfproxy

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/kettle-swarm/kettle/internal/api"
	"github.com/kettle-swarm/kettle/internal/api/hfcache"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

const (
	pageSize = 1000
	// offsetParameter says where one of the mirror's own pages starts. The hub's pages have a cursor.
	offsetParameter = "offset"

	// incompleteHeader marks an answer that lacks details which only the hub has.
	incompleteHeader = "X-Kettle-Incomplete"

	// A listing has neither of these, and clients cannot do without them.
	unknownOID  = "0000000000000000000000000000000000000000"
	unknownDate = "1970-01-01T00:00:00.000Z"
)

// item is a file or a folder of a tree. Only Kettle is given a Xet hash, with which other clients would download from
// the hub directly and bypass the swarm.
type item struct {
	Type       string      `json:"type"`
	OID        string      `json:"oid"`
	Size       int64       `json:"size"`
	LFS        *lfs        `json:"lfs,omitempty"`
	XetHash    string      `json:"xetHash,omitempty"`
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

// serveAPI answers the three API calls with which clients start a download: revision, tree and paths-info. They are
// answered from the listing, so that many clients cost the hub no more requests than one.
func (x *exchange) serveAPI(p place) error {
	revision, _ := p.revision()
	if x.isUnlistable(p.repo) && x.tryRelay(p) {
		return nil
	}
	listing, err := x.lookUp(p.repo, revision)
	switch err = cmp.Or(err, listing.Refuse(source.Filter{})); { // A list without its odd paths would pass for the whole.
	case err != nil && x.hubMaySayMore(p, err) && x.tryRelay(p):
		x.noteUnlistable(p.repo, err)
		return nil
	case err != nil:
		return err
	}
	if (p.verb == "tree" || p.verb == "paths-info") && x.usedMemory() && x.node.Throttled(p.repo, x.token()) {
		if listing, err = x.agreeWithResolver(p, listing); err != nil {
			return err
		}
	}
	return x.serveListing(p, listing)
}

// agreeWithResolver keeps a branch from meaning two commits while the API's quota is spent. Files are then looked up at the
// hub's resolver, and a client would store them under the digests and sizes of a remembered listing. So if the branch has
// moved, the resolver describes a single file, and any other question has to wait for the quota.
func (x *exchange) agreeWithResolver(p place, remembered source.Listing) (source.Listing, error) {
	revision, _ := p.revision()
	target, err := parseTarget(p.repo, revision)
	if err != nil || target.NamesCommit() || len(remembered.Files) == 0 {
		return remembered, err
	}
	var asked pathsAsked
	if p.verb == "paths-info" {
		if asked, err = x.readPaths(); err != nil {
			return remembered, err
		}
	}
	file, single := remembered.Files[0].Path, len(asked.Paths) == 1 && manifest.CheckPath(asked.Paths[0]) == nil
	if single {
		file = asked.Paths[0]
	}
	current, err := x.ask(question{target: target, token: x.token(), file: file})
	switch {
	case !isFinal(err), err == nil && current.Commit == remembered.Commit:
		return remembered, nil
	case err != nil, single && len(current.Files) > 0:
		return current, err
	}
	return current, errcode.New(errcode.Throttled, "the hub's API quota is spent, and %s has moved since it was last listed; "+
		"try again later, or download single files", target)
}

func (x *exchange) serveListing(p place, listing source.Listing) error {
	release, err := api.Reserve(x.r.Context(), listing.ReplyBytes())
	if err != nil {
		return err
	}
	defer release()
	switch p.verb {
	case "tree":
		return x.serveTree(p, listing)
	case "paths-info":
		return x.servePaths(p, listing)
	default:
		x.serveInfo(p, listing)
		return nil
	}
}

// hubMaySayMore reports whether the hub may have a better answer than the error of a lookup. It describes a repository
// that is gated, empty or too large to list, and has its own words for a token that it rejects. The files of a gated
// repository are listed only to callers with access.
func (x *exchange) hubMaySayMore(p place, lookupErr error) bool {
	why := errcode.From(lookupErr)
	switch {
	case p.verb == "": // The path may not name a repository at all, as in /api/models/gpt2/refs.
		return true
	case why.Gated:
		return p.verb == "revision"
	default:
		return cannotList(why) || why.Kind == errcode.Denied && x.token() != ""
	}
}

// relayForDetail relays a question that the listing answers only in part, and reports whether the hub has answered. If
// it has not, the response is marked, and the caller goes on with what the listing has.
func (x *exchange) relayForDetail(p place) bool {
	// Memory is used only when the hub is failing, or has refused a release that is pinned.
	if !x.held && !x.usedMemory() && x.tryRelay(p) {
		return true
	}
	x.set(incompleteHeader, "true")
	return false
}

func (x *exchange) serveTree(p place, listing source.Listing) error {
	_, folder := p.revision()
	query := x.r.URL.Query()
	recursive, _ := strconv.ParseBool(query.Get("recursive"))
	expand, _ := strconv.ParseBool(query.Get("expand"))
	dir := strings.Join(folder, "/")
	prefix := strings.TrimPrefix(dir+"/", "/")
	items := slices.DeleteFunc(tree(listing, expand), func(it item) bool {
		below, inside := strings.CutPrefix(it.Path, prefix)
		return !inside || !recursive && strings.Contains(below, "/")
	})
	x.noteListed(p, listing, items)
	if expand && !query.Has(offsetParameter) && x.relayForDetail(p) { // Only the hub knows each file's last commit.
		return nil
	}
	if query.Has("cursor") { // The hub sent the earlier pages, and only it can go on from there.
		return x.relay(p)
	}
	if len(items) == 0 && dir != "" {
		return x.absent(listing.Commit, dir)
	}
	offset, _ := strconv.Atoi(query.Get(offsetParameter))
	offset = min(max(offset, 0), len(items))
	items = items[offset:]
	if len(items) > pageSize {
		items = items[:pageSize]
		// The next page names the commit, in case the branch moves meanwhile.
		query.Set(offsetParameter, strconv.Itoa(offset+pageSize))
		next := escape(apiPath(p.repo), []string{"tree", listing.Commit}, folder)
		x.set("Link", fmt.Sprintf(`<%s%s?%s>; rel="next"`, x.ownURL(), next, query.Encode()))
	}
	x.replyItems(items)
	return nil
}

// pathsAsked is the body of a request for paths-info.
type pathsAsked struct {
	Paths  []string
	Expand bool
	isJSON bool
}

// readPaths takes a form, as Python sends, or JSON, as JavaScript does.
func (x *exchange) readPaths() (asked pathsAsked, _ error) {
	body, err := x.readBody()
	if err != nil {
		return asked, err
	}
	asked.isJSON = strings.HasPrefix(x.r.Header.Get("Content-Type"), "application/json")
	if asked.isJSON {
		err = json.Unmarshal(body, &asked)
	} else {
		var form url.Values
		form, err = url.ParseQuery(string(body))
		asked.Paths = form["paths"]
		asked.Expand, _ = strconv.ParseBool(form.Get("expand"))
	}
	if err != nil {
		return asked, refusal{status: http.StatusBadRequest, message: "post the paths as a form or as JSON: " + err.Error()}
	}
	return asked, nil
}

func (x *exchange) servePaths(p place, listing source.Listing) error {
	asked, err := x.readPaths()
	if err != nil {
		return err
	}
	slices.Sort(asked.Paths)
	items := slices.DeleteFunc(tree(listing, asked.Expand), func(it item) bool {
		_, found := slices.BinarySearch(asked.Paths, it.Path)
		return !found
	})
	x.noteListed(p, listing, items)
	// JavaScript asks for the last commit of each file that it downloads, only to name a folder. Relaying that would cost
	// the hub a request for each file on each machine.
	if asked.Expand && asked.isJSON {
		x.set(incompleteHeader, "true")
	} else if asked.Expand && x.relayForDetail(p) {
		return nil
	}
	x.replyItems(items)
	return nil
}

func (x *exchange) replyItems(items []item) {
	if !x.isKettle() {
		for i := range items {
			items[i].XetHash = ""
		}
	}
	x.reply(http.StatusOK, items)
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
		file.OID, file.LFS = cmp.Or(e.GitOID, unknownOID), &lfs{file.OID, file.OID, file.Size, len(pointer)}
	}
	if e.Key.Kind == source.Xet {
		file.OID, file.XetHash = cmp.Or(e.GitOID, unknownOID), file.OID
	}
	return file
}
