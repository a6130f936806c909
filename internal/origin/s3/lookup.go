package s3

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Bounds on a listing, so that a hostile store cannot exhaust memory or time. A page has up to 1,000 keys.
const (
	maxObjects   = source.MaxFiles
	maxPathBytes = source.MaxPathBytes
	maxPages     = 10_000
	maxPageSize  = 8 << 20
	// maxListedETag is how much of an ETag in a list is compared.
	maxListedETag = 128
)

const (
	// parallelHeads is how many objects are asked about at once.
	parallelHeads = 32
	// A store fails a request now and then by design. Each request of a lookup gets a few tries, or the lookup of many
	// objects would seldom get through.
	maxTries   = 4
	retryPause = 50 * time.Millisecond
	// commitLength is that of a git commit, in whose place the version of a folder is shown.
	commitLength = 40
)

// Lookup implements origin.Origin. The target is the object of that key if there is one that does not stand for a folder, and
// otherwise all the objects under that prefix. The listing of a folder has a Commit, which changes whenever any of its objects does.
//
// Every listing is private, even that of a bucket which is open to all. An s3:// URL does not say which store it is on,
// so the listing must be kept from callers who have other settings.
func (c *Client) Lookup(ctx context.Context, target source.Target, token string, known *source.Listing,
) (source.Listing, error) {
	b, err := c.bucket(target.URL, token, target.Confined)
	if err != nil {
		return source.Listing{}, err
	}
	b.known = byPath(known)
	listing := source.Listing{URL: target.URL, Realm: source.RealmOf(c.Server(target, token)), Private: true, Taken: time.Now()}
	_, key := source.SplitS3(target.URL)
	prefix := folderPrefix(key)

	var named object
	var refusal error
	if key != prefix {
		named, err = b.named(ctx, key)
		switch {
		case err == nil && named.Key.Size > 0 && !named.marker:
			listing.Files = []source.Entry{named.Entry}
			return listing, b.checkPaths(key, listing.Files)
		case errcode.Is(err, errcode.Denied):
			refusal = err // A store also answers so for a missing key, if the caller may not list the whole bucket.
		case err != nil && !errcode.Is(err, errcode.FileNotFound):
			return source.Listing{}, err
		}
	}
	listing.Files, listing.Unfit, err = b.folder(ctx, prefix)
	if errcode.Is(err, errcode.FileNotFound) {
		if named.Key.Valid() && !named.marker { // It is empty, and stands for no folder.
			listing.Files = []source.Entry{named.Entry}
			return listing, b.checkPaths(key, listing.Files)
		}
		err = cmp.Or(refusal, err)
	}
	if err != nil {
		return source.Listing{}, err
	}
	limitParts(listing.Files)
	listing.Commit = listing.ObjectsSum().String()[:commitLength]
	return listing, nil
}

// named describes the object of a key. It fails while an upload of that key is under way.
func (b bucket) named(ctx context.Context, key string) (named object, _ error) {
	name := strings.LastIndexByte(key, '/') + 1
	var absent error
	coming, err := b.withUploads(ctx, key[:name], key[name:], func() error {
		return b.describeAll(ctx, key[:name], []string{key[name:]}, objectList{}, nil, func(_ int, o object, err error) error {
			if named, absent = o, nil; errcode.Is(err, errcode.FileNotFound) {
				absent, err = err, nil
			}
			return err
		})
	})
	if err == nil && coming.replace(key[name:], named) {
		return object{}, b.awaitUpload(key)
	}
	return named, cmp.Or(err, absent)
}

func (b bucket) checkPaths(key string, files []source.Entry) error {
	if err := source.CheckPaths(files); err != nil {
		return b.request(http.MethodGet, key).Fail(errcode.Invalid,
			"the keys cannot all be names of files: %.300s; rename that object, or pull a longer prefix", err.Error())
	}
	return nil
}

// page is one answer to ListObjectsV2.
type page struct {
	XMLName  xml.Name `xml:"ListBucketResult"`
	Contents []struct{ Key, ETag, LastModified, Size string }
	// EncodingType is "url" if the store has escaped the keys, as it was asked to.
	EncodingType          string
	IsTruncated           bool
	NextContinuationToken string
}

// list reads all the pages of the objects under a prefix.
func (b bucket) list(ctx context.Context, r httpclient.Request, prefix string) (l objectList, err error) {
	l.versions = map[string]listedVersion{}
	query := url.Values{"list-type": {"2"}, "prefix": {prefix}, "encoding-type": {"url"}}
	pathBytes, latest, tokens := 0, "", map[[sha256.Size]byte]bool{}
	for range maxPages {
		r.URL = bucketQuery(query)
		p, err := retry(ctx, func() (page, error) { return b.readPage(ctx, r) })
		if err != nil {
			return l, err
		}
		for _, object := range p.Contents {
			key := object.Key
			if p.EncodingType == "url" {
				key, err = url.QueryUnescape(key)
			}
			path, within := strings.CutPrefix(key, prefix)
			if err != nil || !within {
				return l, r.Garbled("a key that is not under the prefix")
			}
			if !leftOut(key, path) {
				l.unsorted = l.unsorted || path < latest
				latest = path
				l.versions[path] = newListedVersion(object.ETag, object.LastModified, object.Size)
				pathBytes += len(path)
			}
		}
		if len(l.versions) > maxObjects || pathBytes > maxPathBytes {
			break
		}
		if l.ended = time.Now(); !p.IsTruncated {
			return l, nil
		}
		if p.NextContinuationToken == "" {
			return l, r.Fail(errcode.Invalid,
				"the store does not say where its list goes on; it must support ListObjectsV2")
		}
		token := sha256.Sum256([]byte(p.NextContinuationToken))
		if tokens[token] {
			return l, r.Fail(errcode.Invalid, "the store repeats a continuation token, so its list never ends; "+
				"check that it supports ListObjectsV2, and that no proxy before it ignores the query")
		}
		tokens[token], l.pageEnds = true, append(l.pageEnds, latest)
		query.Set("continuation-token", p.NextContinuationToken)
	}
	return l, r.Fail(errcode.Invalid, "the prefix has over %d objects or %d MiB of names; pull a longer one",
		maxObjects, maxPathBytes>>20)
}

func bucketQuery(query url.Values) *url.URL {
	return &url.URL{Path: "/", RawQuery: strings.ReplaceAll(query.Encode(), "+", "%20")}
}

func (b bucket) readPage(ctx context.Context, r httpclient.Request) (p page, err error) {
	resp, err := b.send(ctx, r)
	if err == nil {
		body := httpclient.Steady(r.Body(resp, httpclient.UnknownLength))
		defer body.Close()
		err = xml.NewDecoder(io.LimitReader(httpclient.ReportProgress(ctx, body), maxPageSize)).Decode(&p)
	}
	if _, classified := errors.AsType[*errcode.Error](err); err != nil && !classified {
		return p, cmp.Or(ctx.Err(), error(r.Garbled("no whole list of objects")))
	}
	return p, err
}

func (b bucket) head(ctx context.Context, key string) (*http.Response, error) {
	r := b.request(http.MethodHead, key)
	r.Header.Set("X-Amz-Checksum-Mode", "ENABLED")
	resp, err := retry(ctx, func() (*http.Response, error) { return b.send(ctx, r) })
	if err == nil {
		httpclient.Discard(resp)
		httpclient.Progress(ctx)
	}
	return resp, err
}

// leftOut reports whether an object is no part of its prefix. A key that ends in a slash stands for a folder, and the hub's
// client leaves its notes in what it downloads.
func leftOut(key, path string) bool {
	return strings.HasSuffix(key, "/") || strings.Contains("/"+path, "/.cache/huggingface/")
}

// describe reads the answer to an object's HEAD, which proves that the caller may read the object.
func (b bucket) describe(ctx context.Context, key, path string, resp *http.Response) (_ object, err error) {
	r := b.request(http.MethodHead, key)
	unfit := func(rule string) error { return r.Fail(errcode.Invalid, "%w", unfitError(rule)) }
	size := resp.ContentLength
	file := object{Entry: source.Entry{Path: path, ETag: httpclient.StrongETag(resp.Header)}}
	file.marker = isMarker(key, resp)
	file.written, _ = http.ParseTime(resp.Header.Get("Last-Modified"))
	switch {
	case file.marker:
		return file, nil
	case resp.StatusCode != http.StatusOK:
		return file, r.Garbled("status %d for the object", resp.StatusCode)
	case httpclient.IsHTML(resp.Header) && !vouchedFor(resp):
		return file, unfit(source.WebPage)
	case size < 0:
		return file, unfit(source.Unsized)
	case size > source.MaxSize:
		return file, unfit(source.TooLarge)
	case file.ETag == "":
		return file, unfit(source.Unversioned)
	case size == 0 && httpclient.NamesTensors(path) && httpclient.WrittenLongAgo(resp.Header): // No read would show that.
		return file, unfit(source.NoTensors)
	case size == 0 && httpclient.NamesTensors(path):
		return file, httpclient.Unsettled(r.Fail(errcode.Unavailable, "%w; waiting, since this object is still empty", source.ErrUnsettled))
	}
	if size > 0 && mayBeUnreadable(resp.Header) {
		if err := b.readFirstByte(ctx, key); err != nil {
			return object{}, err
		}
	}
	if digest, ok := b.contentName(resp.Header); ok {
		file.Key = source.Key{Kind: source.SHA256, Digest: digest, Size: size}
		return file, nil
	}
	if file.Key, err = source.URLKey(b.objectURL(key), file.ETag, size); err != nil {
		return file, r.Fail(errcode.Invalid, "%w", err)
	}
	sum, parts, err := b.checksum(ctx, key, file.Entry, resp)
	file.Parts = parts
	var versioned bool
	if file.Entry, versioned = httpclient.Versioned(file.Entry, resp.Header, sum); err == nil && !versioned {
		return file, unfit(source.Unversioned)
	}
	return file, err
}

// vouchedFor reports whether the answer to a HEAD has a checksum or a store's own headers, which a proxy's page lacks.
func vouchedFor(head *http.Response) bool {
	sum, _ := httpclient.Checksum(head, true)
	return sum.Algorithm != 0 || httpclient.FromStore(head.Header)
}

// mayBeUnreadable reports whether a read may fail although a HEAD has succeeded. A HEAD need not use an object's KMS key, and also
// describes an archived object. Some stores serve their archive classes at once, so only a read can tell.
func mayBeUnreadable(h http.Header) bool {
	class := h.Get("X-Amz-Storage-Class")
	archived := class == "GLACIER" || class == "DEEP_ARCHIVE" || h.Get("X-Amz-Archive-Status") != ""
	return archived || strings.HasPrefix(h.Get("X-Amz-Server-Side-Encryption"), "aws:kms")
}

func (b bucket) readFirstByte(ctx context.Context, key string) error {
	resp, err := retry(ctx, func() (*http.Response, error) { return b.send(ctx, b.request(http.MethodGet, key).ForRange(0, 1)) })
	if err == nil {
		httpclient.Discard(resp)
		httpclient.Progress(ctx)
	}
	return err
}

// contentName returns the SHA-256 by which an object may be taken from any stored copy, without a read of the object. Only at Amazon does every
// write pass through the API. Another store may be a gateway to files, which goes on stating the uploaded digest after a file is rewritten.
// There the SHA-256 is the checksum of a key by address: see journal/a-gateways-digest-names-no-content.md.
func (b bucket) contentName(h http.Header) (manifest.Hash, bool) {
	digest, whole := wholeSHA256(h)
	return digest, whole && b.replacesInOneStep()
}

// wholeSHA256 returns the SHA-256 of an object's content, if the store has it. For an object that was uploaded in parts
// the same header has a digest of the parts' digests. Stores show that in any of three ways, and some in only one.
func wholeSHA256(h http.Header) (manifest.Hash, bool) {
	digest, err := base64.StdEncoding.DecodeString(h.Get("X-Amz-Checksum-Sha256")) // It fails on a count of parts.
	kind := h.Get("X-Amz-Checksum-Type")
	inParts := kind == "COMPOSITE" || kind == "" && strings.Contains(h.Get("ETag"), "-")
	if err != nil || len(digest) != len(manifest.Hash{}) || inParts {
		return manifest.Hash{}, false
	}
	return manifest.Hash(digest), true
}

// retry repeats a request that has failed quickly, and in a way that may pass. After a slow failure the store is
// probably down, and the site should hear of that.
func retry[T any](ctx context.Context, request func() (T, error)) (T, error) {
	began := time.Now()
	for tries := 1; ; tries++ {
		result, err := request()
		if err == nil || !errcode.From(err).Passing() || tries == maxTries || time.Since(began) > time.Second {
			return result, err
		}
		select {
		case <-ctx.Done():
			return result, ctx.Err()
		case <-time.After(retryPause << (tries - 1)):
		}
	}
}
