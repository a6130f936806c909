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
		if err := listing.Refuse(source.Filter{Paths: []string{path}}); err != nil {
			return err
		}
		return x.absent(listing.Commit, path)
	}
	t := x.newTransfer(target, listing, listing.Files[i])
	if target.Revision == listing.Commit {
		// The node remembers a listing under the name by which its files are fetched. In an outage, the next client will
		// ask for the branch again.
		t.target, t.commit = x.asked, question{target: target, token: x.token()}
		t.names = x.leads.of(t.commit)
		return t.run()
	}
	return t.pin()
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
	x.redirectToFile(listing, listing.Files[i].Path)
	return nil
}

// pin redirects a request for a branch to its commit. The hub's own clients then resume from that address. Other
// clients ask for the branch again, which may have moved.
func (t *transfer) pin() error {
	if t.r.Method == http.MethodGet {
		if err := t.admitAhead(); err != nil {
			return err
		}
	} else if t.mistakesTag() {
		return t.run()
	}
	t.describe()
	t.redirectToFile(t.listing, t.entry.Path)
	return nil
}

func (x *exchange) redirectToFile(listing source.Listing, path string) {
	location := filePath(listing, path)
	if x.usedMemory() {
		location += "?" + rememberedParameter
	}
	x.redirect(location)
}

// describe sets the headers from which hub clients learn what the file is.
func (t *transfer) describe() {
	if t.mistakesTag() {
		t.set("X-Repo-Commit", t.target.Revision)
	} else if t.listing.Commit != "" {
		t.set("X-Repo-Commit", t.listing.Commit)
	}
	t.set("X-Linked-Etag", etagOf(t.entry))
	if t.entry.Key.Kind == source.Xet && t.isKettle() {
		t.set("X-Xet-Hash", hfcache.BlobName(t.entry))
	}
	t.set("X-Linked-Size", strconv.FormatInt(t.entry.Key.Size, 10))
	t.set("Accept-Ranges", "bytes")
}

// mistakesTag reports whether the client asks about a published tag that it takes for a commit, as huggingface_hub does with 64 digits
// since 2.8. It then looks for its files in a folder of that name. That is safe, since a tag names one content for good.
func (t *transfer) mistakesTag() bool {
	const digits = 64
	if t.r.Method != http.MethodHead || t.listing.Published == nil || len(t.target.Revision) != digits || !t.target.NamesCommit() {
		return false
	}
	var major, minor int
	_, version, _ := strings.Cut(t.r.UserAgent(), "hf_hub/")
	_, _ = fmt.Sscanf(version, "%d.%d", &major, &minor) // Any other client is of version 0.
	return major > 2 || major == 2 && minor >= 8
}

func etagOf(e source.Entry) string { return `"` + hfcache.BlobName(e) + `"` }
