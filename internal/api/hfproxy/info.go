package hfproxy

import (
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strconv"

	"github.com/kettle-swarm/kettle/internal/source"
)

// usualFields are those that the hub includes in a description whenever the repository has them. If one is missing,
// asking for it by name would bring nothing.
var usualFields = []string{
	"author", "cardData", "config", "createdAt", "description", "disabled", "downloads", "gated", "gguf", "lastModified",
	"library_name", "likes", "pipeline_tag", "private", "safetensors", "tags", "transformersInfo",
}

// sibling is a file in a repository's description. All but its name is sent only to callers who ask for blobs.
type sibling struct {
	Path   string `json:"rfilename"`
	BlobID string `json:"blobId,omitempty"`
	Size   *int64 `json:"size,omitempty"`
	LFS    *lfs   `json:"lfs,omitempty"`
}

// serveInfo answers with the hub's own description of a revision, which came with the listing. Clients decide by it how
// to load a model: without its tags, transformers tokenizes some differently and does not say so.
func (x *exchange) serveInfo(p place, listing source.Listing) {
	query := x.r.URL.Query()
	blobs, _ := strconv.ParseBool(query.Get("blobs"))
	info, complete := describe(listing, blobs)

	if asked := slices.Concat(query["expand"], query["expand[]"]); len(asked) > 0 {
		for _, field := range asked {
			_, known := info[field]
			complete = complete && (known || slices.Contains(usualFields, field))
		}
		maps.DeleteFunc(info, func(field string, _ any) bool {
			return field != "id" && field != "_id" && !slices.Contains(asked, field)
		})
	}
	for parameter := range query {
		complete = complete && slices.Contains([]string{"blobs", "expand", "expand[]"}, parameter)
	}
	if complete || !x.relayForDetail(p) {
		x.reply(http.StatusOK, info)
	}
}

// describe returns the fields of a listing's description, and whether the hub's own are among them.
func describe(listing source.Listing, blobs bool) (info map[string]any, complete bool) {
	var hubs map[string]json.RawMessage
	complete = json.Unmarshal(listing.Info, &hubs) == nil
	_, name := source.SplitRepo(listing.Repo)
	info = map[string]any{"id": name, "private": listing.Private}
	for field, value := range hubs {
		info[field] = value
	}

	siblings := make([]sibling, len(listing.Files)+len(listing.Unfit))
	for i, e := range listing.Files {
		siblings[i] = sibling{Path: e.Path}
		if blobs {
			file := fileItem(e)
			siblings[i] = sibling{Path: e.Path, BlobID: file.OID, Size: &file.Size, LFS: file.LFS}
		}
	}
	for i, odd := range listing.Unfit {
		siblings[len(listing.Files)+i] = sibling{Path: odd.Path}
	}
	info["siblings"] = siblings
	info["sha"] = listing.Commit
	return info, complete
}
