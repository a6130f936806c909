package hfproxy

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/netip"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/origin"
)

const (
	// writeMemory is how long after a write the site's shared answer may still be from before it. A site reuses an answer
	// for up to 5 s, and looks again at a branch whose listing took over 5 s.
	writeMemory = 15 * time.Second
	// anyRepo stands for the repository of a write whose path does not name one.
	anyRepo = ""
)

var (
	errWriteNotAllowed = refusal{
		status: http.StatusForbidden,
		message: "this Kettle node relays no changes to the hub from your address; unset HF_ENDPOINT for this command, " +
			"or have its operator add your network with --allow-writes-from, such as 127.0.0.0/8 for its own machine",
	}
	errBatchDownload = refusal{
		status:  http.StatusForbidden,
		message: "downloads through git LFS would bypass the swarm; use `kettle pull`, or clone from the hub's own address",
	}
)

// relayWrite relays a request that may change something on the hub.
func (x *exchange) relayWrite(p place) error {
	if !x.mayWrite() {
		return errWriteNotAllowed
	}
	if strings.HasSuffix(x.r.URL.Path, "/info/lfs/objects/batch") {
		var batch struct{ Operation string }
		if body, err := x.readBody(); err != nil {
			return err
		} else if json.Unmarshal(body, &batch) == nil && batch.Operation == "download" {
			return errBatchDownload
		}
	}
	if err := x.checkNamesInBody(); err != nil {
		return err
	}
	// The client's next request may come as soon as it has the answer, so the listings must be gone by then.
	err := x.relay(p, func(resp *http.Response) error {
		if resp.StatusCode < http.StatusBadRequest || resp.StatusCode >= http.StatusInternalServerError {
			x.dropListings(p)
		}
		return x.renameHub(p, resp)
	})
	if err != nil {
		x.dropListings(p) // The hub may have acted all the same.
	}
	return err
}

// checkNamesInBody checks the repositories that a request creates, moves or deletes, which its path does not name.
func (x *exchange) checkNamesInBody() error {
	if !strings.HasPrefix(x.r.URL.Path, "/api/repos/") {
		return nil
	}
	var named struct{ Organization, Name, FromRepo, ToRepo string }
	body, err := x.readBody()
	_ = json.Unmarshal(body, &named) // The hub says what is wrong with it.
	for _, repo := range []string{path.Join(named.Organization, named.Name), named.FromRepo, named.ToRepo} {
		err = cmp.Or(err, x.check(x.r.Context(), x.hub.JoinPath(repo).String()))
	}
	return err
}

// mayWrite reports whether the caller is a job on the daemon's socket, or is on a network that the operator has allowed. From anywhere
// else a token that can write may have crossed the network in the clear. Loopback shows nothing, since a proxy on this machine calls from there.
func (x *exchange) mayWrite() bool {
	if _, local := x.r.Context().Value(http.LocalAddrContextKey).(*net.UnixAddr); local {
		return true
	}
	return slices.ContainsFunc(x.writesFrom, func(network netip.Prefix) bool { return network.Contains(x.callerIP()) })
}

// callerIP is invalid for a caller on a Unix socket.
func (x *exchange) callerIP() netip.Addr {
	caller, _ := netip.ParseAddrPort(x.r.RemoteAddr)
	return caller.Addr().Unmap().WithZone("")
}

// postsQuestion reports whether a request is a POST that changes no repository: a question about a bucket's files or a model card, or a
// fetch by git. Logging in is one too, but its answer is a token, which is sent in the clear only over loopback.
func (x *exchange) postsQuestion(p place, parts []string) bool {
	ofBucket := len(parts) == 5 && parts[0] == "api" && parts[1] == "buckets" && parts[4] == "paths-info"
	fetches := !p.api && parts[len(parts)-1] == "git-upload-pack"
	logsIn := (x.r.URL.Path == "/oauth/token" || x.r.URL.Path == "/oauth/device") && x.callerIP().IsLoopback()
	return x.r.Method == http.MethodPost && (ofBucket || fetches || logsIn || x.r.URL.Path == "/api/validate-yaml")
}

// renameHub puts the mirror's address in place of the hub's, in the answers from which Python reads a repository's
// name. It fails on an address that is neither its endpoint nor the public hub.
func (x *exchange) renameHub(p place, resp *http.Response) error {
	namesRepo := x.r.URL.Path == "/api/repos/create" || p.api && (p.verb == "commit" || p.verb == "duplicate")
	if !namesRepo || x.hub.String() == origin.DefaultHub {
		return nil
	}
	return editBody(resp, func(body []byte) ([]byte, error) {
		return bytes.ReplaceAll(body, []byte(`"`+x.hub.String()+"/"), []byte(`"`+x.ownURL()+"/")), nil
	})
}

// wasWritten reports whether a repository may lately have been changed through the mirror.
func (m *Mirror) wasWritten(repo string) bool { return m.writes.has(repo) || m.writes.has(anyRepo) }

// dropListings forgets what a write to a place may have made untrue.
func (x *exchange) dropListings(p place) {
	repo := p.repo
	switch {
	case strings.HasPrefix(x.r.URL.Path, "/api/repos/"): // It creates, moves or deletes what its body names.
		repo = anyRepo
	case !p.api && p.verb == "git-receive-pack":
		repo = strings.TrimSuffix(repo, ".git")
	case !p.api || repo == "":
		return
	}
	x.writes.add(repo)
	x.listings.retire(func(q question) bool { return repo == anyRepo || strings.EqualFold(q.target.Repo, repo) })
}

// readBody returns the request's body, which must be small, and leaves it to be read again.
func (x *exchange) readBody() ([]byte, error) {
	const limit = 1 << 20
	body, err := io.ReadAll(http.MaxBytesReader(x.w, x.r.Body, limit))
	if err != nil {
		return nil, refusal{status: http.StatusBadRequest, message: "cannot read the request: " + err.Error()}
	}
	x.r.Body = io.NopCloser(bytes.NewReader(body))
	return body, nil
}
