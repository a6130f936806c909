package httpclient

import (
	"encoding/base64"
	"encoding/hex"
	"net/http"
	"strconv"
	"strings"

	"github.com/kettle-swarm/kettle/internal/source"
)

// checksumHeader is one way in which servers state a checksum.
type checksumHeader struct {
	name string
	// label, if set, picks one item from a list such as "crc32c=AAAA, md5=BBBB".
	label     string
	algorithm source.Algorithm
	hex       bool
	// ofBody is set if it covers only what the response holds, which may be a range.
	ofBody bool
}

// checksumHeaders are in order of preference. The order decides a file's key, so docs/reference/manifest.md fixes it.
var checksumHeaders = []checksumHeader{
	{name: "Repr-Digest", label: "sha-256", algorithm: source.SumSHA256},
	{name: "Digest", label: "sha-256", algorithm: source.SumSHA256},
	{name: "X-Checksum-Sha256", algorithm: source.SumSHA256, hex: true},
	{name: "X-Amz-Checksum-Sha256", algorithm: source.SumSHA256, ofBody: true},
	{name: "X-Amz-Checksum-Sha1", algorithm: source.SumSHA1, ofBody: true},
	{name: "X-Amz-Checksum-Crc64nvme", algorithm: source.SumCRC64NVME, ofBody: true},
	{name: "X-Amz-Checksum-Crc32c", algorithm: source.SumCRC32C, ofBody: true},
	{name: "X-Amz-Checksum-Crc32", algorithm: source.SumCRC32, ofBody: true},
	{name: "X-Goog-Hash", label: "crc32c", algorithm: source.SumCRC32C},
	{name: "X-Ms-Blob-Content-Md5", algorithm: source.SumMD5},
	{name: "Digest", label: "md5", algorithm: source.SumMD5},
	{name: "Content-Digest", label: "sha-256", algorithm: source.SumSHA256, ofBody: true},
	{name: "Content-Md5", algorithm: source.SumMD5, ofBody: true},
}

// laterHeaders come after an S3 ETag, since a file that had a key by that must keep it.
var laterHeaders = []checksumHeader{
	{name: "X-Amz-Checksum-Sha512", algorithm: source.SumSHA512, ofBody: true},
	{name: "X-Amz-Checksum-Md5", algorithm: source.SumMD5, ofBody: true},
	{name: "X-Amz-Checksum-Xxhash128", algorithm: source.SumXXH128, ofBody: true},
	{name: "X-Amz-Checksum-Xxhash3", algorithm: source.SumXXH3, ofBody: true},
	{name: "X-Amz-Checksum-Xxhash64", algorithm: source.SumXXH64, ofBody: true},
	{name: "Repr-Digest", label: "sha-512", algorithm: source.SumSHA512},
	{name: "Digest", label: "sha-512", algorithm: source.SumSHA512},
	{name: "Content-Digest", label: "sha-512", algorithm: source.SumSHA512, ofBody: true},
}

// FromS3 reports whether a response says that an S3 store has sent it.
func FromS3(resp *http.Response) bool { return resp.Header.Get("X-Amz-Request-Id") != "" }

// Checksum returns the checksum that a response gives for its whole file, or zero. If parts is not zero, the file was
// uploaded in that many parts, and the checksum is of theirs. Set s3ETags if the server makes its ETags as S3 does.
func Checksum(resp *http.Response, s3ETags bool) (sum source.Checksum, parts int) {
	if resp.Header.Get("X-Goog-Stored-Content-Encoding") == "gzip" && !IsEncoded(resp.Header) {
		return sum, 0 // The server has unpacked the bytes that its checksums are of.
	}
	sum, parts = firstChecksum(resp, checksumHeaders)
	if sum.Algorithm != 0 {
		return sum, parts
	}
	if s3ETags {
		sum, parts = md5InETag(resp.Header)
	}
	// An ETag of one part may be made up, so any other checksum is better.
	if later, laterParts := firstChecksum(resp, laterHeaders); later.Algorithm != 0 && (sum.Algorithm == 0 || parts == 1) {
		return later, laterParts
	}
	return sum, parts
}

func firstChecksum(resp *http.Response, headers []checksumHeader) (_ source.Checksum, parts int) {
	_, count, _ := strings.Cut(strings.Trim(resp.Header.Get("ETag"), `"`), "-")
	uploadedIn, _ := strconv.Atoi(count)
	for _, c := range headers {
		text, suffix, _ := strings.Cut(c.find(resp.Header), "-")
		sum := c.decode(text)
		if sum.Algorithm == 0 || c.ofBody && !coversFile(resp, sum) {
			continue
		}
		kind := resp.Header.Get("X-Amz-Checksum-Type")
		composite := suffix != "" || kind == "COMPOSITE" || kind == "" && count != "" && c.algorithm != source.SumCRC64NVME
		if !strings.HasPrefix(c.name, "X-Amz-") || !composite {
			return sum, 0
		}
		if uploadedIn > 0 {
			return sum, uploadedIn
		}
	}
	return source.Checksum{}, 0
}

// coversFile reports whether the checksum of a response's body is that of the file, and not of a range, or of a HEAD's own empty body.
func coversFile(resp *http.Response, sum source.Checksum) bool {
	withheld := resp.Request != nil && resp.Request.Method == http.MethodHead && resp.ContentLength != 0
	return resp.StatusCode == http.StatusOK && (!withheld || !sum.Checker().Matches())
}

// md5InETag reads S3's ETag, which is an MD5 unless the object is encrypted with a key of the customer's.
func md5InETag(h http.Header) (_ source.Checksum, parts int) {
	etag, count, _ := strings.Cut(strings.Trim(h.Get("ETag"), `"`), "-")
	parts, _ = strconv.Atoi(count)
	switch encryption := h.Get("X-Amz-Server-Side-Encryption"); {
	case encryption != "" && encryption != "AES256", h.Get("X-Amz-Server-Side-Encryption-Customer-Algorithm") != "":
	case h.Get("X-Amz-Storage-Class") == "EXPRESS_ONEZONE": // Those buckets make their ETags up.
	case count != "" && parts < 1, source.IsPlaceholder(etag):
	default:
		if sum := (checksumHeader{algorithm: source.SumMD5, hex: true}).decode(etag); sum.Algorithm != 0 {
			return sum, parts
		}
	}
	return source.Checksum{}, 0
}

func (c checksumHeader) find(h http.Header) string {
	if c.label == "" {
		return h.Get(c.name)
	}
	for item := range strings.SplitSeq(strings.Join(h.Values(c.name), ","), ",") {
		if label, value, _ := strings.Cut(strings.TrimSpace(item), "="); strings.EqualFold(label, c.label) {
			return strings.Trim(value, ":")
		}
	}
	return ""
}

func (c checksumHeader) decode(text string) source.Checksum {
	decode := base64.StdEncoding.DecodeString
	if c.hex {
		decode = hex.DecodeString
	}
	value, err := decode(text)
	if err != nil {
		return source.Checksum{}
	}
	return source.NewChecksum(c.algorithm, value)
}
