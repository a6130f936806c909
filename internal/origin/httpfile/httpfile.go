// Package httpfile is the origin of single files on any HTTP server.
package httpfile

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// ErrUnversioned says that a server gives no size or no strong ETag for a URL.
// Ranges of it could come from different versions, so it takes one Download.
var ErrUnversioned error = errcode.New(errcode.Invalid,
	"the server gives no size or no strong ETag, so the file can only be downloaded whole")

// UnversionedError is ErrUnversioned, with what the lookup has learnt for the download.
type UnversionedError struct {
	// Size is the one that the server has stated, or else zero.
	Size int64
	// Newest is the latest date that the file's servers have given, or zero.
	Newest time.Time
	// Mirrored is set if they have given an older one too.
	Mirrored bool
}

func (UnversionedError) Error() string { return ErrUnversioned.Error() }

func (UnversionedError) Unwrap() error { return ErrUnversioned }

// Client looks up and reads files by their URLs. It is safe for concurrent use.
type Client struct {
	http      *httpclient.Client
	wanderers wanderers
}

// New returns a client.
func New(client *httpclient.Client) *Client { return &Client{http: client, wanderers: newWanderers()} }

// newRequest returns a GET of a URL that the user gave. If the token is a presigned URL of it, that is what is asked.
func newRequest(address, token string, confined bool) (httpclient.Request, error) {
	r := httpclient.Request{Token: token, Bare: true, Confined: confined, Missing: errcode.FileNotFound}
	if source.IsPresigned(address, token) {
		address = token
		r.Token = ""
		r.Presigned = true
	}
	u, err := httpclient.ParseURL(address)
	if err != nil {
		return r, err
	}
	r.URL = u
	r.Subject = httpclient.Redact(u)
	return r, nil
}

// Lookup implements origin.Origin. A presigned URL is always private, and so is one whose query may be a secret.
// A URL on the hub is probed without the token
// first, and is private exactly if that fails.
//
// For a URL whose content cannot be named, it returns an [UnversionedError] along with a listing whose one entry has only a
// path.
func (c *Client) Lookup(ctx context.Context, target source.Target, token string, known *source.Listing,
) (source.Listing, error) {
	address := target.URL
	r, err := newRequest(address, token, target.Confined)
	if err != nil {
		return source.Listing{}, err
	}
	ctx, series := withSeries(ctx)
	if known != nil && len(known.Files) == 1 && source.Elapsed(known.Taken, time.Now()) >= httpclient.Rest {
		e := known.Files[0]
		series.had = httpclient.Version{Size: e.Key.Size, ETag: e.ETag, Modified: e.Modified}
	}
	r.Token = ""
	r.Bare = r.Presigned || !c.http.OnHub(r.URL)
	file, err := c.probe(ctx, r, address)
	if withheld(err) && token != "" && !r.Bare {
		r.Token = token
		file, err = c.probe(ctx, r, address)
	}
	if err != nil {
		return source.Listing{}, err
	}
	listing := source.Listing{URL: address, Taken: time.Now(), Files: []source.Entry{file.Entry}}
	listing.Private = r.Presigned || r.Token != ""
	if !listing.Private && r.URL.RawQuery != "" {
		public := c.withoutQuery(ctx, r, file.likeness)
		listing.Private, listing.Unsure = public != httpclient.Yes, public == httpclient.Unknown
		listing.OpenQuery = !listing.Private
	}
	// A URL that leads somewhere new each time has no version. One that picks among mirrors may pick one twice.
	for probes := 1; probes < 3 && file.Via != "" && file.Key.Valid(); probes++ {
		again, err := c.probe(ctx, r, address)
		if err != nil {
			return source.Listing{}, err
		}
		if again.Via != file.Via || c.wanderers.has(address) {
			file.Key = source.Key{Size: again.Key.Size}
		}
	}
	dated := file.Key.ByAddress() && file.Modified != ""
	if dated && (series.disputes(file.Entry) || c.wanderers.contradictedDate(address, file.ETag) != "") {
		if file.Entry, err = c.atNewestDate(ctx, r, address, file.Entry); err != nil {
			return source.Listing{}, err
		}
		listing.Files[0] = file.Entry
	}
	if file.Key.Valid() && c.wavers(ctx, r, address, file.Entry) {
		file.Key = source.Key{Size: file.Key.Size}
	}
	if !file.Key.Valid() {
		if !series.sampled && (len(series.dates) > 1 || c.wanderers.lagged.Has(address)) {
			err := c.sample(ctx, r, true, func(resp *http.Response) {
				if size, err := probedSize(r, resp); err == nil && size > 0 && size != file.Key.Size {
					file.Key.Size = 0
				}
			})
			if err != nil {
				return source.Listing{}, err
			}
		}
		listing.Files[0] = source.Entry{Path: file.Path}
		return listing, UnversionedError{file.Key.Size, series.newest(), len(series.dates) > 1}
	}
	return listing, nil
}

// probed is a file as a probe has found it.
type probed struct {
	source.Entry
	likeness likeness
	header   http.Header
}

// probe asks for a file's first byte, which unlike HEAD shows whether ranges work and is allowed by links signed for GET.
// The key of an unversioned file has at most a size.
//
// A file whose key is by address is asked for until it has settled.
func (c *Client) probe(ctx context.Context, r httpclient.Request, address string) (probed, error) {
	const mostPauses = 3
	watch := c.http.Watch(address)
	watch.Had = seriesOf(ctx).had
	for pauses := 0; ; pauses++ {
		file, err := c.probeOnce(ctx, r, address)
		if err != nil || !file.Key.ByAddress() {
			return file, err
		}
		switch motion := watch.Look(file.header, file.Key.Size); {
		case motion == httpclient.Settled && file.Key.Size == 0 && httpclient.NamesTensors(file.Path): // No read would show that.
			return file, new(httpclient.TensorHeader).Check(r, file.header, 0)
		case motion == httpclient.Settled:
			return file, nil
		case pauses < mostPauses:
			pause(ctx, httpclient.Rest)
		case motion != httpclient.Moving: // The server may make up its dates or its ETags. A whole download finds out.
			file.Key = source.Key{Size: file.Key.Size}
			return file, nil
		default:
			return file, httpclient.Unsettled(r.Fail(errcode.Unavailable,
				"the file is being written; waiting for that to end (if its server only makes up new ETags, add #sha256=DIGEST to the URL)"))
		}
	}
}

func sameVersion(a, b source.Entry) bool {
	return a.ETag == b.ETag && a.Modified == b.Modified && a.Key.Size == b.Key.Size
}

func (c *Client) probeOnce(ctx context.Context, r httpclient.Request, address string) (probed, error) {
	r.Range = httpclient.FirstByte
	resp, stated := c.glance(ctx, r)
	if resp == nil {
		var err error
		if resp, err = c.sendInSeries(ctx, r); err != nil {
			return probed{}, err
		}
		httpclient.Discard(resp)
		// The answer to a HEAD may have a checksum that a range's lacks, and a hiccup must not give the file another key.
		if stated < 0 && resp.StatusCode == http.StatusPartialContent {
			var again *http.Response
			again, stated = c.glance(ctx, r)
			resp = cmp.Or(again, resp)
		}
	}

	entry, err := describeProbed(r, resp, address, stated)
	file := probed{Entry: entry, likeness: likenessOf(r, resp), header: resp.Header}
	if err != nil || file.Key.Kind != source.URL {
		return file, err
	}
	sum, parts, err := c.checksum(ctx, r, resp, entry, stated > 0 || resp.Request.Method == http.MethodHead)
	entry.Parts = parts
	var versioned bool
	if file.Entry, versioned = httpclient.Versioned(entry, resp.Header, sum); !versioned {
		file.Key = source.Key{Size: file.Key.Size}
	}
	return file, err
}

// describeProbed reads the answer to a probe.
func describeProbed(r httpclient.Request, resp *http.Response, address string, stated int64) (source.Entry, error) {
	file := source.Entry{Path: fileName(r.URL)}
	size, err := probedSize(r, resp)
	if err != nil {
		return source.Entry{}, err
	}
	etag, digest := httpclient.StrongETag(resp.Header), source.StatedDigest(address)
	if digest.IsZero() || resp.StatusCode == http.StatusOK {
		err = checkPage(r, resp)
	}
	switch {
	case httpclient.IsEncoded(resp.Header) && !r.Presigned && !httpclient.IsHTML(resp.Header):
		return source.Entry{}, r.Fail(errcode.Invalid, "the server compresses the file, though asked not to, so its own bytes "+
			"cannot be had; turn that off for such files, in the server or any proxy before it")
	case err != nil:
		return source.Entry{}, err
	case size > source.MaxSize:
		return source.Entry{}, r.Fail(errcode.Invalid, "the file is over %d TiB; split it", source.MaxSize>>40)
	case size == httpclient.UnknownLength || etag == "" && digest.IsZero():
		file.Key.Size = max(size, stated, 0)
		return file, nil
	}
	file.Unranged = resp.StatusCode == http.StatusOK && size > 0
	if !digest.IsZero() { // The file is then checked, and repaired, as a hub's is.
		file.Key = source.Key{Kind: source.SHA256, Digest: digest, Size: size}
		return file, nil
	}
	file.ETag, file.Via = etag, via(r, resp)
	file.Key, err = source.URLKey(address, etag, size)
	file.Key = file.Key.At(file.Via)
	return file, err
}

// glance tries a probe as a HEAD, and returns the response if it will do. A server
// that ignores Range answers a GET with the whole file, and megabytes of that are
// on their way before it can be stopped: more than a small file's slack. So a small
// file is taken to be unranged unless its server says otherwise.
//
// It also returns the size that the server has stated, or zero, or -1 if the request failed in a way that may pass.
func (c *Client) glance(ctx context.Context, r httpclient.Request) (_ *http.Response, stated int64) {
	const small = 64 << 20
	if r.Presigned {
		return nil, 0 // It is signed for GET alone, and every object store honours Range.
	}
	r.Method = http.MethodHead
	resp, err := c.http.Send(ctx, r)
	if err != nil {
		return nil, -1
	}
	httpclient.Discard(resp)
	if seriesOf(ctx).hear(resp) || resp.StatusCode >= http.StatusInternalServerError && resp.StatusCode != http.StatusNotImplemented {
		return nil, -1
	}
	if httpclient.IsEncoded(resp.Header) {
		return nil, 0
	}
	if resp.StatusCode == http.StatusOK && !httpclient.IsHTML(resp.Header) {
		stated = max(resp.ContentLength, 0)
	}
	unranged := resp.StatusCode == http.StatusOK && resp.Header.Get("Accept-Ranges") != "bytes" &&
		resp.ContentLength > 0 && resp.ContentLength <= small
	// A private listing admits its caller to what others have fetched, so it takes a GET.
	if r.Token == "" && (unranged || resp.StatusCode == http.StatusPartialContent) || resp.StatusCode == http.StatusTooManyRequests {
		return resp, stated
	}
	return nil, stated
}

// probedSize returns the size of the file that answered a probe, or unknownLength.
func probedSize(r httpclient.Request, resp *http.Response) (int64, error) {
	switch resp.StatusCode {
	case http.StatusOK:
		if resp.ContentLength == 1 { // That may be the range, from a proxy that has dropped its status and headers.
			return httpclient.UnknownLength, nil
		}
		return resp.ContentLength, nil
	case http.StatusRequestedRangeNotSatisfiable:
		// Only an empty file has no first byte, but a server may also be refusing
		// ranges altogether.
		if resp.Header.Get("Content-Range") == "bytes */0" {
			return 0, nil
		}
		return httpclient.UnknownLength, nil
	case http.StatusPartialContent:
		if got, ok := httpclient.ParseContentRange(resp.Header.Get("Content-Range")); ok {
			return got.Size, nil
		}
		return httpclient.UnknownLength, nil
	}
	return 0, r.Refused(resp)
}

// Server implements origin.Origin.
func (c *Client) Server(target source.Target, _ string) string { return target.URL }

// fallbackName is the name of a file whose URL offers no usable one.
const fallbackName = "download"

// fileName returns the last segment of a URL's path as a safe file name.
func fileName(u *url.URL) string {
	name := strings.Map(func(r rune) rune {
		if r < ' ' || r == 0x7f || r == '\\' {
			return '_'
		}
		return r
	}, u.Path[strings.LastIndexByte(u.Path, '/')+1:])
	if manifest.CheckPath(name) != nil {
		return fallbackName
	}
	return name
}

// withheld reports whether err says that the caller may not see something. Hubs
// deny that private things exist.
func withheld(err error) bool {
	return errcode.Is(err, errcode.Denied) || errcode.Is(err, errcode.RepoNotFound) ||
		errcode.Is(err, errcode.FileNotFound)
}
