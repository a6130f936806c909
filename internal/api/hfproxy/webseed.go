package hfproxy

import (
	"net/http"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// errNotSeeded is the answer both for a private file and for a missing one, so that callers cannot tell them apart.
var errNotSeeded = refusal{status: http.StatusNotFound, message: "this node has no such public file; pull it or add it first"}

// serveWebseed answers the paths that BEP 19 derives from a webseed's URL:
//
//	/webseed/SHA256            a file, from /webseed/
//	/webseed/ID/SHA256         a file, from /webseed/ID/
//	/webseed/ID/release/PATH   a file of a release, from /webseed/ID/
//	/webseed/ID/PATH           the only file of a release, from /webseed/ID/
func (x *exchange) serveWebseed(name string, rest []string) error {
	id, _ := manifest.ParseHash(name)
	// A file's torrent is named after its SHA-256, which clients may add once more.
	if len(rest) == 0 || len(rest) == 1 && rest[0] == name {
		record, ok := x.node.WithSum(id)
		if !ok {
			return errNotSeeded
		}
		id, rest = record.ID, []string{name}
	}
	listing, ok := x.node.Public(id)
	if !ok {
		return errNotSeeded
	}
	i := slices.IndexFunc(listing.Files, func(e source.Entry) bool {
		path := strings.Join(rest, "/")
		return path == "release/"+e.Path || len(listing.Files) == 1 && (path == e.Path || isHash(path))
	})
	if i < 0 {
		return errNotSeeded
	}
	entry := listing.Files[i]
	if !x.node.Has(entry.Key) {
		return errNotSeeded
	}
	if err := x.confirmPublic(id, listing); err != nil {
		return err
	}
	return x.newTransfer(source.Target{ID: id, Confined: true}, listing, entry).run()
}

// confirmPublic checks that an anonymous caller could still pull an identifier. Files that did not come from the hub
// depend on nobody's permission, so they are served even while the site cannot be reached.
func (x *exchange) confirmPublic(id manifest.Hash, listing source.Listing) error {
	if len(listing.Commits()) == 0 {
		return nil
	}
	_, err := x.ask(question{target: source.Target{ID: id, Confined: true}})
	if err != nil && !errcode.From(err).Passing() {
		return errNotSeeded
	}
	return err
}
