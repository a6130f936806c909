package s3

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Bounds on a listing, so that a hostile store cannot exhaust memory or time. A page has up to 1,000 keys.
const (
	maxObjects   = 100_000
	maxPathBytes = 16 << 20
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

// Lookup implements origin.Origin. The target is the object of that key if there is one, and otherwise a folder: all
// the objects under that prefix. The listing of a folder has a Commit, which changes whenever any of its objects does.
//
// Every listing is private, even that of a bucket which is open to all. An s3:// URL does not say which store it is on,
// so the listing must be kept from callers who have other settings.
func (c *Client) Lookup(ctx context.Context, target source.Target, token string, _ *source.Listing,
) (source.Listing, error) {
	b, err := c.bucket(target.URL, token, target.Confined)
	if err != nil {
		return source.Listing{}, err
	}
	listing := source.Listing{URL: target.URL, Realm: source.RealmOf(c.Owner(target, token)), Private: true, Taken: time.Now()}
	_, key := source.SplitS3(target.URL)
	prefix := folderPrefix(key)

	var refusal error
	if key != prefix {
		file, err := b.describe(ctx, key, key[strings.LastIndexByte(key, '/')+1:])
		switch {
		case err == nil:
			listing.Files = []source.Entry{file}
			return listing, b.checkPaths(key, listing.Files)
		case errcode.Is(err, errcode.Denied):
			refusal = err // A store also answers so for a missing key, if the caller may not list the whole bucket.
		case !errcode.Is(err, errcode.FileNotFound):
			return source.Listing{}, err
		}
	}
	listing.Files, err = b.folder(ctx, prefix)
	if refusal != nil && errcode.Is(err, errcode.FileNotFound) {
		err = refusal
	}
	if err != nil {
		return source.Listing{}, err
	}
	listing.Commit = listing.ObjectsSum().String()[:commitLength]
	return listing, nil
}

// folder describes the objects under a prefix. Each is asked about at another time, so together they might be a folder that
// never was. It therefore lists them again, and asks again about those that have changed. The result is the folder of that second
// list, unless an object is written twice meanwhile.
func (b bucket) folder(ctx context.Context, prefix string) ([]source.Entry, error) {
	described := map[listedObject]source.Entry{}
	files, err := b.sweep(ctx, prefix, described)
	if err != nil || len(files) == 1 {
		return files, err
	}
	return b.sweep(ctx, prefix, described)
}

// listedObject is a version of an object, as a list spells it.
type listedObject struct{ path, etag string }

// sweep lists a prefix, and adds to described the objects that it lacks. It asks about each one, because a list has no
// digests, and because the right to list objects is not the right to read them.
func (b bucket) sweep(ctx context.Context, prefix string, described map[listedObject]source.Entry) ([]source.Entry, error) {
	r := b.request(http.MethodGet, prefix)
	listed, err := b.list(ctx, r, prefix)
	if err != nil {
		return nil, err
	}
	if len(listed) == 0 {
		return nil, r.Fail(errcode.FileNotFound,
			"the bucket has no such object, and none under that prefix; check the name")
	}
	slices.SortFunc(listed, func(a, b source.Entry) int { return manifest.ComparePaths(a.Path, b.Path) })
	if err := b.checkPaths(prefix, listed); err != nil {
		return nil, err
	}
	files := make([]source.Entry, len(listed))
	heads, ctx := errgroup.WithContext(ctx)
	heads.SetLimit(parallelHeads)
	for i := 0; i < len(files) && ctx.Err() == nil; i++ {
		var known bool
		if files[i], known = described[listedObject{listed[i].Path, listed[i].ETag}]; !known {
			heads.Go(func() (err error) {
				files[i], err = b.describe(ctx, prefix+listed[i].Path, listed[i].Path)
				return err
			})
		}
	}
	cancelled := ctx.Err() // Wait ends the context in any case.
	if err = cmp.Or(heads.Wait(), cancelled); errcode.Is(err, errcode.FileNotFound) {
		return nil, httpclient.Unsettled(r.Fail(errcode.Unavailable, "objects are being removed from the prefix; waiting for that to end"))
	}
	for i, e := range listed {
		described[listedObject{e.Path, e.ETag}] = files[i]
	}
	return files, err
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
	Contents []struct{ Key, ETag string }
	// EncodingType is "url" if the store has escaped the keys, as it was asked to.
	EncodingType          string
	IsTruncated           bool
	NextContinuationToken string
}

// list returns an entry for each object under a prefix, with only its path and the ETag as the list spells it.
func (b bucket) list(ctx context.Context, r httpclient.Request, prefix string) (files []source.Entry, err error) {
	query := url.Values{"list-type": {"2"}, "prefix": {prefix}, "encoding-type": {"url"}}
	pathBytes := 0
	for range maxPages {
		r.URL = &url.URL{Path: "/", RawQuery: strings.ReplaceAll(query.Encode(), "+", "%20")}
		p, err := retry(ctx, func() (page, error) { return b.readPage(ctx, r) })
		if err != nil {
			return nil, err
		}
		for _, object := range p.Contents {
			key := object.Key
			if p.EncodingType == "url" {
				key, err = url.QueryUnescape(key)
			}
			path, within := strings.CutPrefix(key, prefix)
			if err != nil || !within {
				return nil, r.Garbled("a key that is not under the prefix")
			}
			// Consoles make objects that stand for folders, and the hub's client leaves its notes in what it downloads.
			if !strings.HasSuffix(key, "/") && !strings.Contains("/"+path, "/.cache/huggingface/") {
				etag := strings.Clone(object.ETag[:min(len(object.ETag), maxListedETag)])
				files = append(files, source.Entry{Path: path, ETag: etag})
				pathBytes += len(path)
			}
		}
		if len(files) > maxObjects || pathBytes > maxPathBytes {
			break
		}
		if !p.IsTruncated {
			return files, nil
		}
		if p.NextContinuationToken == "" {
			return nil, r.Fail(errcode.Invalid,
				"the store does not say where its list goes on; it must support ListObjectsV2")
		}
		query.Set("continuation-token", p.NextContinuationToken)
	}
	return nil, r.Fail(errcode.Invalid, "the prefix has over %d objects or %d MiB of names; pull a longer one",
		maxObjects, maxPathBytes>>20)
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

// describe asks about one object, which proves that the caller may read it.
func (b bucket) describe(ctx context.Context, key, path string) (source.Entry, error) {
	r := b.request(http.MethodHead, key)
	r.Header.Set("X-Amz-Checksum-Mode", "ENABLED")
	resp, err := retry(ctx, func() (*http.Response, error) { return b.send(ctx, r) })
	if err != nil {
		return source.Entry{}, err
	}
	httpclient.Discard(resp)
	httpclient.Progress(ctx)

	size := resp.ContentLength
	file := source.Entry{Path: path, ETag: httpclient.StrongETag(resp.Header)}
	switch {
	case resp.StatusCode != http.StatusOK || size < 0:
		return file, r.Garbled("no size for the object")
	case size > source.MaxSize:
		return file, r.Fail(errcode.Invalid, "the object is over %d TiB; split it", source.MaxSize>>40)
	case file.ETag == "":
		return file, r.Fail(errcode.Invalid,
			"the store gives no strong ETag, so a change could not be noticed; upload the object through the S3 API")
	}
	if digest, ok := wholeSHA256(resp.Header); ok {
		file.Key = source.Key{Kind: source.SHA256, Digest: digest, Size: size}
		return file, nil
	}
	if file.Key, err = source.URLKey(b.objectURL(key), file.ETag, size); err != nil {
		return file, r.Fail(errcode.Invalid, "%v", err)
	}
	sum, err := b.checksum(ctx, key, resp)
	file.Key = file.Key.With(sum)
	return file, err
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
