package httpclient

import (
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/kettle-swarm/kettle/internal/source"
)

// Bounds on the pause that an origin can ask for.
const (
	minPause = time.Second
	maxPause = time.Hour
)

// retryAfter returns the longest pause that Retry-After or an exhausted
// RateLimit policy asks for, or zero.
func retryAfter(h http.Header) time.Duration {
	pause := Seconds(h.Get("Retry-After"))
	if until, err := http.ParseTime(h.Get("Retry-After")); err == nil {
		pause = until.Sub(ServerTime(h))
	}
	for policy := range strings.SplitSeq(strings.Join(h.Values("RateLimit"), ","), ",") {
		if left := parameter(policy, "r"); left == "0" || left == "" {
			pause = max(pause, Seconds(parameter(policy, "t")))
		}
	}
	return min(max(pause, 0), maxPause)
}

// ServerTime returns the sender's clock, so that its deadlines can be read
// however wrong ours is.
func ServerTime(h http.Header) time.Time {
	if date, err := http.ParseTime(h.Get("Date")); err == nil {
		return date
	}
	return time.Now()
}

// OriginTime returns the time of a response by the origin's clock, which is the one clock that all nodes share. The Date
// header has whole seconds only, so the local time stands if the two are close.
func OriginTime(header http.Header, local time.Time) time.Time {
	const tolerance = 2 * time.Second
	date, err := http.ParseTime(header.Get("Date"))
	if err != nil || local.Sub(date).Abs() < tolerance {
		return local
	}
	return date
}

// Seconds reads a count of seconds. Anything else is zero.
func Seconds(text string) time.Duration {
	n, _ := strconv.ParseUint(text, 10, 32) // saturates
	return time.Duration(n) * time.Second
}

// parameter returns the unquoted value of name in a list like `a;name="value"`.
func parameter(list, name string) string {
	for field := range strings.SplitSeq(list, ";") {
		key, value, _ := strings.Cut(field, "=")
		if strings.EqualFold(strings.TrimSpace(key), name) {
			return strings.Trim(value, "\" \t,")
		}
	}
	return ""
}

// NextLink returns the target of the Link header's "next" relation, if any.
func NextLink(h http.Header) (string, bool) {
	for link := range strings.SplitSeq(strings.Join(h.Values("Link"), ","), "<") {
		target, parameters, _ := strings.Cut(link, ">")
		for relation := range strings.FieldsSeq(parameter(parameters, "rel")) {
			if strings.EqualFold(relation, "next") {
				return target, true
			}
		}
	}
	return "", false
}

// ContentRange is a parsed Content-Range header.
type ContentRange struct {
	offset, length int64
	Size           int64 // of the whole file, or -1 if the server does not say
}

var contentRangeSyntax = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^bytes (\d{1,18})-(\d{1,18})/(\d{1,18}|\*)$`)
})

// ParseContentRange reads a Content-Range header, and reports whether it is valid.
func ParseContentRange(text string) (ContentRange, bool) {
	match := contentRangeSyntax().FindStringSubmatch(text)
	if match == nil {
		return ContentRange{}, false
	}
	first, _ := strconv.ParseInt(match[1], 10, 64) // 18 digits always fit
	last, _ := strconv.ParseInt(match[2], 10, 64)
	size, err := strconv.ParseInt(match[3], 10, 64)
	if err != nil {
		size = -1
	}
	return ContentRange{offset: first, length: last - first + 1, Size: size}, first <= last && (size < 0 || last < size)
}

// StrongETag returns a response's ETag, or "" if it has none that promises
// identical bytes and can travel in a listing.
func StrongETag(h http.Header) string {
	const maxLength = 1 << 10
	if tag := h.Get("ETag"); source.StrongETag(tag) && len(tag) <= maxLength && utf8.ValidString(tag) {
		return tag
	}
	return ""
}

// IsEncoded reports whether a body is not the file's own bytes.
func IsEncoded(h http.Header) bool {
	encoding := h.Get("Content-Encoding")
	return encoding != "" && !strings.EqualFold(encoding, "identity")
}

// IsHTML reports whether a body is a web page.
func IsHTML(h http.Header) bool {
	return strings.HasPrefix(strings.ToLower(h.Get("Content-Type")), "text/html")
}

// isErrorPage reports whether a 200 carries a web page in place of a file that
// cannot be one: a login form or a maintenance notice. Names of other kinds get
// the benefit of the doubt, since servers guess text/html for many texts.
func isErrorPage(resp *http.Response, name string) bool {
	return source.IsDataFile(name) && resp.StatusCode == http.StatusOK && IsHTML(resp.Header)
}
