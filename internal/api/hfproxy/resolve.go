package hfproxy

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/kettle-swarm/kettle/internal/api/hfcache"
	"github.com/kettle-swarm/kettle/internal/source"
)

// wholeParameter in a query makes the response ignore Range.
const wholeParameter = "whole"

// serveFile answers REPO/resolve/REVISION/PATH.
func (x *exchange) serveFile(parts []string) error {
	repo, rest := cutRepo(parts, "resolve", "raw")
	// Raw is for asking whether a file exists. Its body would be the LFS pointer.
	if len(rest) < 3 || rest[0] == "raw" && x.r.Method != http.MethodHead {
		return errNoRoute
	}
	target, listing, err := x.lookUp(repo, rest[1])
	if err != nil {
		return err
	}
	path := strings.Join(rest[2:], "/")
	i := slices.IndexFunc(listing.Files, func(e source.Entry) bool { return e.Path == path })
	if i < 0 {
		return x.absent(listing.Commit, path)
	}
	t := x.newTransfer(target, listing, listing.Files[i])
	if x.r.URL.Query().Has(wholeParameter) {
		t.span = whole(t.span.size)
	}
	if target.Revision == listing.Commit {
		return t.run()
	}
	return t.pin(escape(repo, []string{"resolve", listing.Commit}, rest[2:]))
}

// pin sends a request for a branch to its commit. The hub's own clients then
// resume there. Others come back to the branch, which may have moved.
func (t *transfer) pin(location string) error {
	var query []string
	if t.r.Method == http.MethodGet {
		name, part := t.target.String()+" "+t.entry.Path, t.span.part()
		if t.r.Header.Get("If-Range") != "" {
			part = Whole // The client has said which version it has.
		}
		admitted, err := t.ledger.Admit(name, t.entry.Key.String(), part)
		if err == nil && !admitted && t.span.resumes {
			t.span = whole(t.span.size)
			admitted, err = t.ledger.Admit(name, t.entry.Key.String(), Whole)
		}
		if err != nil {
			return err
		} else if !admitted {
			return refusal{status: http.StatusConflict, message: fmt.Sprintf(
				"this file has changed since parts of it were downloaded by the name of its branch, and the two must not be mixed; "+
					"download it afresh, whole or from %s", location)}
		}
		if !t.span.ranged && t.r.Header.Get("Range") != "" {
			query = append(query, wholeParameter)
		}
	}
	if t.w.Header().Get(rememberedHeader) != "" {
		query = append(query, rememberedParameter)
	}
	if len(query) > 0 {
		location += "?" + strings.Join(query, "&")
	}
	t.describe()
	t.redirect(location)
	return nil
}

// describe sets the headers from which hub clients learn what the file is.
func (t *transfer) describe() {
	if t.listing.Commit != "" {
		t.set("X-Repo-Commit", t.listing.Commit)
	}
	t.set("X-Linked-Etag", etagOf(t.entry))
	t.set("X-Linked-Size", strconv.FormatInt(t.entry.Key.Size, 10))
	t.set("Accept-Ranges", "bytes")
}

func etagOf(e source.Entry) string { return `"` + hfcache.BlobName(e) + `"` }
