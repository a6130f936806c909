package httpclient

import (
	"io"
	"net/http"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Modified returns source.Entry.Modified for a response. Such dates sort as text.
func Modified(h http.Header) string {
	modified, err := http.ParseTime(h.Get("Last-Modified"))
	if err != nil {
		return ""
	}
	return modified.UTC().Format(time.RFC3339)
}

// IsVersion reports whether a response can be of the version that was listed. The ETag must be the listed one. So must the date,
// unless a checksum will show other bytes anyway. A response may omit the date, except beside a placeholder ETag.
func IsVersion(h http.Header, file source.Entry) bool {
	date := Modified(h)
	dateCounts := file.Modified != "" && file.Key.Kind == source.URL && (date != "" || source.IsPlaceholder(file.ETag))
	return StrongETag(h) == file.ETag && (!dateCounts || date == file.Modified)
}

// IsRedated reports whether a response has the listed ETag, and is of another version only by its date.
func IsRedated(h http.Header, file source.Entry) bool {
	return StrongETag(h) == file.ETag && !IsVersion(h, file)
}

// ChangedTo is [Request.Changed] for a response that describes another version than was listed.
func (r Request) ChangedTo(h http.Header, file source.Entry) *errcode.Error {
	why := r.Changed()
	why.Redated = IsRedated(h, file)
	return why
}

// Versioned returns an entry whose URL key is completed with the response's date and the origin's checksum, which may be zero.
// It reports false if the origin gives nothing that changes with the file: only a placeholder ETag.
func Versioned(file source.Entry, h http.Header, sum source.Checksum) (_ source.Entry, ok bool) {
	file.Modified = Modified(h)
	file.Key = file.Key.At(file.Modified).With(sum)
	return file, !source.IsPlaceholder(file.ETag) || file.Modified != "" || sum.Algorithm != 0
}

// FromStore reports whether a response says that an object store has sent it.
func FromStore(h http.Header) bool {
	return h.Get("X-Amz-Request-Id")+h.Get("X-Goog-Generation")+h.Get("X-Ms-Request-Id") != "" || h.Get("Server") == "AmazonS3"
}

// Confirmed returns a body of some length that withholds its last bytes unless confirm passes. That calls makeWay if the
// server may be putting it off because the body is still open, and must then ask again.
func Confirmed(body io.ReadCloser, length int64, confirm func(makeWay func()) error) io.ReadCloser {
	return &confirmed{ReadCloser: body, left: length, confirm: confirm}
}

type confirmed struct {
	io.ReadCloser
	left    int64
	confirm func(makeWay func()) error
	refusal error
}

// Unconfirmed reports whether a body is from [Confirmed], and has yet to come to the check at its end.
func Unconfirmed(body io.Reader) bool {
	b, ok := body.(*confirmed)
	return ok && b.left > 0
}

// ConfirmSoFar checks the version of what has been read of a body, if that is [Unconfirmed]. With no makeWay the body must soon be
// read again, so a check that the server puts off fails with a passing error.
func ConfirmSoFar(body io.Reader, makeWay func()) error {
	if !Unconfirmed(body) {
		return nil
	}
	return body.(*confirmed).confirm(makeWay)
}

func (b *confirmed) Read(p []byte) (int, error) {
	if b.refusal != nil {
		return 0, b.refusal
	}
	n, err := b.ReadCloser.Read(p)
	if b.left -= int64(n); b.left == 0 && n > 0 {
		if b.refusal = b.confirm(func() {}); b.refusal != nil {
			return 0, b.refusal
		}
	}
	return n, err
}
