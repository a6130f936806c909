package hfproxy

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/kettle-swarm/kettle/internal/api/hfcache"
	"github.com/kettle-swarm/kettle/internal/source"
)

// wholeParameter in a query makes the response ignore Range.
const wholeParameter = "whole"

// serveFile answers REPO/resolve/REVISION/PATH.
func (x *exchange) serveFile(p place) error {
	if x.isStopping() {
		return errStopping
	}
	x.stopping = x.traffic.stopping
	revision, rest := p.revision()
	path := strings.Join(rest, "/")
	target, err := parseTarget(p.repo, revision)
	if err != nil {
		return err
	}
	listing, err := x.lookUpFile(target, path)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(listing.Files, func(e source.Entry) bool { return e.Path == path })
	if i < 0 {
		return x.absent(listing.Commit, path)
	}
	t := x.newTransfer(target, listing, listing.Files[i])
	if x.r.URL.Query().Has(wholeParameter) {
		t.span = whole(t.span.size)
	}
	if target.Revision == listing.Commit {
		if err := t.admitVia(); err != nil {
			return err
		}
		// The node remembers a listing under the name by which its files are fetched. In an outage, the next client will
		// ask for the branch again.
		t.target, t.commit = x.asked, question{target: target, token: x.token()}
		t.names = x.leads.of(t.commit)
		return t.run()
	}
	return t.pin(filePath(listing, path))
}

// serveBlob answers /v2/REPO/blobs/sha256:HEX, by which clients of the hub's container registry ask for weights. The
// other blobs are templates and settings, which the hub makes up and no listing has.
func (x *exchange) serveBlob(repo, digest string) error {
	listing, err := x.lookUp(repo, source.DefaultRevision)
	if !isFinal(err) {
		return err // Relaying now could send every client to the hub for the weights.
	}
	i := slices.IndexFunc(listing.Files, func(e source.Entry) bool {
		return e.Key.Kind == source.SHA256 && "sha256:"+hfcache.BlobName(e) == digest
	})
	if err != nil || i < 0 {
		return x.relay(place{repo: repo})
	}
	location := filePath(listing, listing.Files[i].Path)
	if x.usedMemory() {
		location += "?" + rememberedParameter
	}
	x.redirect(location)
	return nil
}

// pin redirects a request for a branch to its commit. The hub's own clients then resume from that address. Other
// clients ask for the branch again, which may have moved.
func (t *transfer) pin(location string) error {
	asked := strings.Split(t.r.URL.EscapedPath(), "/")
	name, _ := url.PathUnescape(asked[len(asked)-1]) // EscapedPath is always valid.
	if parts := strings.Split(t.entry.Path, "/"); isNewWget(t.r) && (t.r.URL.RawQuery != "" || name != parts[len(parts)-1]) {
		// It may name the file after the last address, and find a part under that name. Then it asks for the rest here.
		t.describe()
		t.redirect(escape(strings.Split(t.target.Repo, "/"), []string{"resolve", t.target.Revision}, parts))
		return nil
	}
	query := url.Values{}
	if t.r.Method == http.MethodGet {
		if err := t.admit(location); err != nil {
			return err
		}
		if !t.span.ranged && t.r.Header.Get("Range") != "" {
			query.Set(wholeParameter, "")
		}
	}
	if t.usedMemory() {
		query.Set(rememberedParameter, "")
	}
	if t.via(query); len(query) > 0 {
		location += "?" + query.Encode()
	}
	t.describe()
	t.redirect(location)
	return nil
}

// admit records a download by the name of a branch, and refuses one that could join two versions. The whole file would be
// no answer to a resume: wget skips as much of that as it has, and appends the rest.
func (t *transfer) admit(location string) error {
	switch {
	case t.r.Header.Get("If-Range") != "":
		return t.record(Whole, false, location) // The client has said which version it has.
	case !t.span.resumes:
		return t.record(t.span.part(), false, location)
	case !readsInPlace(t.r) && t.hadOther(t.listing.Taken):
		return mixed(location)
	}
	return t.record(Tail, true, location) // Even if this version is empty.
}

// record puts a part in the ledgers, unless one of them refuses it.
func (t *transfer) record(part Part, resumes bool, location string) error {
	inJob, s := t.node == nil, t.sending(part, resumes)
	admitted, asked := true, false
	if resumes || !t.span.ranged || !readsInPlace(t.r) {
		admitted, asked = t.tellMachine(s)
	} else if inJob {
		return nil
	}
	var err error
	if admitted {
		admitted, err = t.admitIn(t.r.Context(), t.ledger, t.ledgerName(), s)
	}
	if err != nil && inJob && (asked || !resumes) {
		return nil // A job's user need not have a folder to write to.
	}
	if err == nil && !admitted {
		return mixed(location)
	}
	return err
}

// admitIn is [Ledger.admit], for which a daemon makes room if its disk is full.
func (m *Mirror) admitIn(ctx context.Context, l *Ledger, name string, s sending) (admitted bool, err error) {
	if m.node == nil {
		return l.admit(name, s)
	}
	err = m.node.WithRoom(ctx, func() (err error) {
		admitted, err = l.admit(name, s)
		return err
	})
	return admitted, err
}

// ledgerName returns the name of a download by a branch in the endpoint's own ledger.
func (t *transfer) ledgerName() string { return t.target.String() + " " + t.entry.Path }

// mixed refuses a range that could join two versions.
func mixed(location string) error {
	return refusal{status: http.StatusConflict, message: fmt.Sprintf(
		"this file has changed since parts of it were downloaded by the name of its branch, and two versions must not be "+
			"mixed; download it afresh, whole or from %s", location)}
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
