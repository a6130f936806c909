package source

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// Character classes of RFC 3986.
const (
	digits        = "0123456789"
	hexDigits     = digits + "abcdef"
	alphanumerics = digits + "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ"
	unreserved    = alphanumerics + "-._~"
	pathLiterals  = unreserved + "!$&'()*+,;=:@/"
)

var defaultPorts = map[string]uint64{"http": 80, "https": 443}

// NormalizeURL returns the one spelling of a URL that docs/reference/manifest.md fixes.
// It does not use net/url, whose behaviour may change between releases of Go
// while every node must keep deriving the same key. Its errors are of kind
// errcode.Invalid.
func NormalizeURL(url string) (string, error) {
	scheme, rest, _ := strings.Cut(url, "://")
	rest, _, _ = strings.Cut(rest, "#")
	rest, query, hasQuery := strings.Cut(rest, "?")
	authority, path, _ := strings.Cut(rest, "/")
	if strings.Contains(authority, "@") {
		// The message leaves the URL out, because it holds a secret.
		return "", errcode.New(errcode.Invalid, "a URL may not hold a user name or password, since peers see it")
	}
	refuse := func(rule any) (string, error) {
		shown, _, _ := strings.Cut(url, "?") // The query may be a secret.
		return "", errcode.New(errcode.Invalid, "URL %q: %v", shown, rule)
	}
	if strings.ContainsFunc(url, isControl) {
		return refuse("it may not contain a control character")
	}
	defaultPort, known := defaultPorts[strings.ToLower(scheme)]
	if !known {
		return refuse("it must start with http:// or https://")
	}
	authority, err := normalizeAuthority(authority, defaultPort)
	if err != nil {
		return refuse(err)
	}
	if path, err = normalizeEscapes(path); err != nil {
		return refuse(err)
	}
	normal := strings.ToLower(scheme) + "://" + authority + "/" + removeDotSegments(path)
	if hasQuery {
		normal += "?" + escapeQuery(query)
	}
	return normal, nil
}

func normalizeAuthority(authority string, defaultPort uint64) (string, error) {
	host, port := authority, ""
	if i := strings.LastIndexByte(authority, ':'); i > strings.LastIndexByte(authority, ']') {
		host, port = authority[:i], authority[i+1:]
	}
	if !validHost(host) {
		return "", errors.New("its host must be an ASCII name or an IP address")
	}
	host = strings.ToLower(host)
	if port == "" {
		return host, nil
	}
	number, err := strconv.ParseUint(port, 10, 16)
	switch {
	case err != nil || number == 0:
		return "", errors.New("its port must be between 1 and 65535")
	case number == defaultPort:
		return host, nil
	default:
		return fmt.Sprintf("%s:%d", host, number), nil
	}
}

func validHost(host string) bool {
	if len(host) > 2 && host[0] == '[' && host[len(host)-1] == ']' {
		return consistsOf(host[1:len(host)-1], digits+"abcdefABCDEF:.")
	}
	return host != "" && consistsOf(host, alphanumerics+"._-")
}

// normalizeEscapes escapes exactly the bytes of a path that need it. Reserved
// characters stay as they were written: "%2F" and "/" can name different files.
func normalizeEscapes(path string) (string, error) {
	var out []byte
	for i := 0; i < len(path); i++ {
		c, literals := path[i], pathLiterals
		if c == '%' {
			value, err := strconv.ParseUint(path[i+1:min(i+3, len(path))], 16, 8)
			if err != nil || i+3 > len(path) {
				return "", errors.New("a % in its path must be followed by two hexadecimal digits")
			}
			c, literals = byte(value), unreserved
			i += 2
		}
		out = appendByte(out, c, strings.IndexByte(literals, c) < 0)
	}
	return string(out), nil
}

// removeDotSegments resolves "." and ".." in a path without its leading slash.
func removeDotSegments(path string) string {
	segments := strings.Split(path, "/")
	var kept []string
	for i, segment := range segments {
		if segment != "." && segment != ".." {
			kept = append(kept, segment)
			continue
		}
		if segment == ".." && len(kept) > 0 {
			kept = kept[:len(kept)-1]
		}
		if i == len(segments)-1 {
			kept = append(kept, "")
		}
	}
	return strings.Join(kept, "/")
}

// escapeQuery changes only what cannot be sent, because a query may be signed.
func escapeQuery(query string) string {
	var out []byte
	for _, c := range []byte(query) {
		out = appendByte(out, c, c == ' ' || c >= 0x80)
	}
	return string(out)
}

func appendByte(b []byte, c byte, escape bool) []byte {
	if escape {
		return fmt.Appendf(b, "%%%02X", c)
	}
	return append(b, c)
}

func consistsOf(s, characters string) bool { return strings.Trim(s, characters) == "" }

func isControl(r rune) bool { return r < 0x20 || r == 0x7f }
