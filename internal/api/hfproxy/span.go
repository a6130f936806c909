package hfproxy

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
)

// span is the bytes that a request asks for, from start up to end. One that
// starts at or after the end of the file cannot be satisfied.
type span struct {
	start, end, size int64
	// ranged is set if the answer is a 206.
	ranged bool
	// open is set if the range names no last byte, as in "bytes=100-".
	open bool
}

func whole(size int64) span { return span{end: size, size: size} }

// spanOf reads a request's range. As RFC 9110 allows, it ignores one that is
// malformed or in several parts.
func spanOf(r *http.Request, etag string, size int64) span {
	text, ok := strings.CutPrefix(r.Header.Get("Range"), "bytes=")
	first, last, dashed := strings.Cut(strings.Trim(text, " \t"), "-")
	validator := r.Header.Get("If-Range")
	if !ok || !dashed || r.Method != http.MethodGet || validator != "" && validator != etag {
		return whole(size)
	}
	from, fromErr := strconv.ParseUint(first, 10, 63)
	to, toErr := strconv.ParseUint(last, 10, 63)
	s := span{start: int64(from), end: size, size: size, ranged: true, open: last == ""}
	switch {
	case size == 0: // It is sent whole, but a resume must still be known for one.
		return span{start: s.start, open: s.open}
	case fromErr == nil && last == "":
	case fromErr == nil && toErr == nil && from <= to:
		s.end = min(int64(to), size-1) + 1
	case first == "" && toErr == nil:
		s.start = max(size-int64(to), 0)
	default:
		return whole(size)
	}
	return s
}

// requiredETags returns the items of a request's If-Match.
func requiredETags(r *http.Request) []string {
	return strings.FieldsFunc(strings.Join(r.Header.Values("If-Match"), ","), func(r rune) bool { return r == ',' || r == ' ' || r == '\t' })
}

// namesVersion reports whether a request says of which version it wants a part.
func namesVersion(r *http.Request, etag string) bool {
	return r.Header.Get("If-Range") != "" || slices.Contains(requiredETags(r), etag)
}

// checkCondition refuses a request whose If-Match the file does not meet.
func (t *transfer) checkCondition() error {
	required := requiredETags(t.r)
	if len(required) == 0 || slices.Contains(required, "*") || slices.Contains(required, etagOf(t.entry)) {
		return nil
	}
	return refusal{status: http.StatusPreconditionFailed, message: "the file's ETag is " + etagOf(t.entry) +
		", and not the one in If-Match; download it from its first byte"}
}
