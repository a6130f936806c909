package source

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
)

const s3Scheme = "s3://"

// Bounds that S3 sets, on the oldest buckets' names and on keys.
const (
	maxBucketLength = 255
	maxKeyLength    = 1024
)

// parseS3 reads what follows s3://. As with other S3 tools, the key is taken literally: it has no escapes and no query.
func parseS3(text string) (Target, error) {
	bucket, key, _ := strings.Cut(text, "/")
	switch {
	case strings.ContainsAny(bucket, "@:"):
		// The message leaves the text out, because it may hold a secret.
		return Target{}, errcode.New(errcode.Invalid, "an s3:// address names only a bucket and a prefix; "+
			"set the server in AWS_ENDPOINT_URL, and credentials as for the aws command")
	case bucket == "" || len(bucket) > maxBucketLength || !consistsOf(bucket, alphanumerics+"._-") ||
		!consistsOf(bucket[:1], alphanumerics):
		return Target{}, errcode.New(errcode.Invalid, "%q is not a bucket's name: give s3://BUCKET/PREFIX", bucket)
	case len(key) > maxKeyLength || !utf8.ValidString(key) || strings.ContainsFunc(key, isControl):
		return Target{}, errcode.New(errcode.Invalid,
			"an S3 prefix must be UTF-8 of at most %d bytes, without control characters", maxKeyLength)
	}
	return Target{URL: s3Scheme + bucket + "/" + key}, nil
}

// SplitS3 returns the bucket of an s3:// URL, and the key or prefix that follows it.
func SplitS3(url string) (bucket, key string) {
	bucket, key, _ = strings.Cut(strings.TrimPrefix(url, s3Scheme), "/")
	return bucket, key
}

// IsPlaceholder reports whether an ETag is all zeros, apart from a count of parts. Stores in front of a filesystem give
// such an ETag to every version of every file.
func IsPlaceholder(etag string) bool {
	digits, _, _ := strings.Cut(strings.Trim(etag, `"`), "-")
	return digits == strings.Repeat("0", 32)
}

// ObjectsSum is a digest of the paths, sizes and versions of a listing from an object store. Unlike Sum, it does not
// depend on the address by which the store was reached.
func (l Listing) ObjectsSum() manifest.Hash {
	sum := sha256.New()
	for _, e := range l.Files {
		version := e.ETag + e.Modified
		if IsPlaceholder(e.ETag) && e.Key.Kind == Checked {
			version += fmt.Sprintf("%x", e.Key.Checksum().Value)
		} else if IsPlaceholder(e.ETag) && e.Key.Kind == SHA256 {
			version += e.Key.String()
		}
		_, _ = fmt.Fprintf(sum, "%s\x00%d %s\n", e.Path, e.Key.Size, version)
	}
	return manifest.Hash(sum.Sum(nil))
}
