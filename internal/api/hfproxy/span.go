package hfproxy

import (
	"net/http"
	"strconv"
	"strings"
)

// span is the bytes that a request asks for, from start up to end. One that
// starts at or after the end of the file cannot be satisfied.
type span struct {
	start, end, size int64
	// ranged is set if the answer is a 206.
	ranged bool
	// resumes is set if the request is for all but the start of the file, or may be part of such a one.
	resumes bool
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
	s := span{start: int64(from), end: size, size: size, ranged: true}
	s.resumes = fromErr == nil && from > 0 && (last == "" || isAria(r))
	switch {
	case size == 0:
		return span{resumes: s.resumes}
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

// isAria reports whether a request is aria2's. It resumes by closed ranges. In a new download, its first connection brings
// the whole file if all the others are refused, but not if only some are.
// Under another name, it is known by the digests that it wants.
func isAria(r *http.Request) bool {
	return strings.HasPrefix(r.UserAgent(), "aria2/") || strings.HasPrefix(r.Header.Get("Want-Digest"), "SHA-512;q=1, SHA-256;q=1, SHA;q=0.1")
}

func (s span) part() Part {
	switch {
	case s.end < s.size:
		return Inner
	case s.start > 0:
		return Tail
	}
	return Whole
}

// reach returns the length of file that the span would complete for a client that has the bytes before it. It is zero if
// there are none.
func (s span) reach() int64 {
	if s.start == 0 {
		return 0
	}
	return s.end
}
