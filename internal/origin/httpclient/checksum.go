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

// Checksum returns the checksum that a response gives for its whole file, or zero. If parts is not zero, the file was
// uploaded in that many parts, and the checksum is of theirs. Set s3 if the server is known to be an S3 store.
func Checksum(resp *http.Response, s3 bool) (sum source.Checksum, parts int) {
	h := resp.Header
	if h.Get("X-Goog-Stored-Content-Encoding") == "gzip" && !IsEncoded(h) {
		return sum, 0 // The server has unpacked the bytes that its checksums are of.
	}
	etag, count, _ := strings.Cut(strings.Trim(h.Get("ETag"), `"`), "-")
	uploadedIn, _ := strconv.Atoi(count)
	for _, c := range checksumHeaders {
		text, suffix, _ := strings.Cut(c.find(h), "-")
		if sum = c.decode(text); sum.Algorithm == 0 || c.ofBody && resp.StatusCode != http.StatusOK {
			continue
		}
		if c.ofBody && resp.Request != nil && resp.Request.Method == http.MethodHead && resp.ContentLength != 0 && sum.Checker().Matches() {
			continue // It is of the HEAD's own body, which is empty.
		}
		kind := h.Get("X-Amz-Checksum-Type")
		composite := suffix != "" || kind == "COMPOSITE" || kind == "" && count != "" && c.algorithm != source.SumCRC64NVME
		if !strings.HasPrefix(c.name, "X-Amz-") || !composite {
			return sum, 0
		}
		if uploadedIn > 0 {
			return sum, uploadedIn
		}
	}
	// S3's ETag is an MD5, unless the object is encrypted with a key of the customer's. Some stores mark an ETag that is
	// no MD5 by calling it that of one part.
	encryption := h.Get("X-Amz-Server-Side-Encryption") + h.Get("X-Amz-Server-Side-Encryption-Customer-Algorithm")
	plain := encryption == "" || encryption == "AES256" && h.Get("X-Amz-Server-Side-Encryption") != ""
	plain = plain && h.Get("X-Amz-Storage-Class") != "EXPRESS_ONEZONE" // Those buckets make their ETags up.
	if (s3 || h.Get("X-Amz-Request-Id") != "") && plain && (count == "" || uploadedIn > 1) {
		if sum = (checksumHeader{algorithm: source.SumMD5, hex: true}).decode(etag); sum.Algorithm != 0 {
			return sum, uploadedIn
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
