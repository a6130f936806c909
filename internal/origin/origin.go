// Package origin speaks to the servers that content first comes from. Each kind of server has a folder here that
// implements [Origin]:
//
//	hf        a Hugging Face-style hub
//	httpfile  a file on any HTTP server, presigned or not
//	oci       an artifact in a registry
//	s3        objects in an S3 bucket
//
// The folder httpclient has the HTTP code that they share. A new kind needs a folder beside those, a row that says what it can do
// beside [source.OriginKind], an entry in the table in [New], and a case in [Credential] that finds the user's token.
//
// Every error is an [errcode.Error] or the caller's context's error. A read is not retried, except to renew an expired
// signed link once: whether the origin is asked again is for the holder of a lease to decide. Tokens and query strings
// appear in no error, and a token is sent only to the server that it is for.
package origin

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"net/netip"
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/hf"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/origin/httpfile"
	"github.com/kettle-swarm/kettle/internal/origin/oci"
	"github.com/kettle-swarm/kettle/internal/origin/s3"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Origin is one kind of server. A token is the caller's credential in whatever form that kind takes, and may be empty.
// Its methods are safe for concurrent use.
type Origin interface {
	// Lookup asks what a target holds now. Success proves that token gives access to the files.
	//
	// known, if not nil, is an earlier result of Lookup, whose files may be reused if they are still current. Only
	// their names can be checked, so it must never rest on the word of one peer.
	//
	// A listing with no Asked is taken to date from the start of the call. The token's access dates from the last request, unless
	// CheckedEarly is set.
	Lookup(ctx context.Context, target source.Target, token string, known *source.Listing) (source.Listing, error)

	// Open reads length bytes of a file, from offset. The reader gives exactly that many, of the version that was
	// listed, or fails; checking them against a digest is left to the caller. It has no timeout of its own: cancel ctx
	// to abandon it.
	//
	// An origin that ignores Range can only be asked for the whole file. Any other request to it fails with
	// errcode.Unranged.
	Open(ctx context.Context, loc source.Location, token string, offset, length int64) (io.ReadCloser, error)

	// Server returns the HTTP URL of the place that has a target's files, such as its bucket, which is checked against the
	// origins that the operator allows. It is empty for the hub, which every caller may use.
	Server(target source.Target, token string) string
}

// DefaultHub is the hub of a client that is configured with none.
const DefaultHub = hf.PublicHub

// Config says how to reach the origins.
type Config struct {
	// Hub is the hub's base URL. Empty means DefaultHub.
	Hub string
	// LocalIP, Origins and Answered are as in [httpclient.Config].
	LocalIP  netip.Addr
	Origins  source.Origins
	Answered func(status int)
}

// Client is every kind of origin at once: it passes each call to the kind that the target or location names.
type Client struct {
	// Hub and Files are two of the kinds, for the calls that only they have.
	Hub   *hf.Client
	Files *httpfile.Client

	kinds map[source.OriginKind]Origin
	http  *httpclient.Client
}

// New returns a client. It honours the variables for proxies and certificates.
func New(config Config) (*Client, error) {
	hub, err := httpclient.ParseURL(strings.TrimRight(cmp.Or(config.Hub, DefaultHub), "/"))
	if err != nil || hub.RawQuery != "" || hub.Fragment != "" {
		return nil, errcode.New(errcode.Invalid,
			"the hub's address must look like %s, without a password or query; correct --hub", DefaultHub)
	}
	shared := httpclient.New(httpclient.Config{Hub: hub, LocalIP: config.LocalIP, Origins: config.Origins, Answered: config.Answered})
	c := &Client{Hub: hf.New(shared, hub), Files: httpfile.New(shared), http: shared}
	c.kinds = map[source.OriginKind]Origin{
		source.HubOrigin:      c.Hub,
		source.HTTPOrigin:     c.Files,
		source.S3Origin:       s3.New(shared),
		source.RegistryOrigin: oci.New(shared),
	}
	return c, nil
}

// Close drops the connections that were kept for reuse.
func (c *Client) Close() { c.http.Close() }

// Lookup implements Origin.
func (c *Client) Lookup(ctx context.Context, target source.Target, token string, known *source.Listing,
) (source.Listing, error) {
	kind := c.kinds[target.Origin()]
	if kind == nil {
		return source.Listing{}, errcode.New(errcode.Invalid,
			"only peers can look up an identifier; name a repository or a URL to use the origin")
	}
	return kind.Lookup(ctx, target, token, known)
}

// Open implements Origin. The kinds get only ranges that lie within the file and are not empty.
func (c *Client) Open(ctx context.Context, loc source.Location, token string, offset, length int64,
) (io.ReadCloser, error) {
	switch {
	case offset < 0 || length < 0 || offset > loc.Key.Size || length > loc.Key.Size-offset:
		return nil, errcode.New(errcode.Invalid, "%q has %d bytes, so %d cannot be read from offset %d",
			loc.Path, loc.Key.Size, length, offset)
	case !loc.HasOrigin():
		return nil, errcode.New(errcode.FileNotFound,
			"%q has no known origin; start a node that holds it, or pull it by repository or URL", loc.Path)
	case length == 0:
		return http.NoBody, nil
	}
	return c.kinds[loc.Origin()].Open(ctx, loc, token, offset, length)
}

// PartSizes returns the size of each part of a file whose checksum is of parts. It asks the store unless the listing has them.
func (c *Client) PartSizes(ctx context.Context, loc source.Location, token string) ([]int64, error) {
	if sizes := loc.Parts.Sizes(); sizes != nil {
		return sizes, nil
	}
	kind, ok := c.kinds[loc.Origin()].(interface {
		PartSizes(context.Context, source.Location, string) ([]int64, error)
	})
	if !ok {
		return nil, nil
	}
	return kind.PartSizes(ctx, loc, token)
}

// Server implements Origin. It is empty for an identifier.
func (c *Client) Server(target source.Target, token string) string {
	if kind := c.kinds[target.Origin()]; kind != nil {
		return kind.Server(target, token)
	}
	return ""
}

// StoreOf returns what [Client.ProbeStore] needs to find a target's server: its Server, and for Amazon "#" and the region.
func (c *Client) StoreOf(target source.Target, token string) string {
	if store, ok := c.kinds[target.Origin()].(*s3.Client); ok {
		return store.Locator(target, token)
	}
	address, _, _ := strings.Cut(c.Server(target, token), "#")
	return address
}

// ProbeStore sends an object store a request that is not signed. It reports whether the store answers this machine, and whether
// that answer is no failure of its own. A refusal will do.
func (c *Client) ProbeStore(ctx context.Context, store string, confined bool) (answers, works bool) {
	owner, region, _ := strings.Cut(store, "#")
	at, err := httpclient.ParseURL(s3.AddressIn(owner, region))
	if err != nil || confined && !c.http.Allows(owner) {
		return false, false
	}
	status, header := c.http.Status(ctx, at)
	if status == 0 || at.Scheme == "http" && c.http.Proxy(at) != "" && header.Get("X-Amz-Request-Id") == "" {
		return false, false // Without TLS, a proxy can answer in its place.
	}
	return true, status < http.StatusInternalServerError && status != http.StatusRequestTimeout && status != http.StatusTooManyRequests
}

// Probe is [hf.Client.Probe].
func (c *Client) Probe(ctx context.Context) bool { return c.Hub.Probe(ctx) }
