package hub

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/lab/history"
)

// serveResolve redirects to a file's content: a plain file's on the hub itself,
// and an LFS file's on the CDN.
func (x *exchange) serveResolve(name, revision string) {
	c, e, ok := x.lookUpFile(name, revision)
	if !ok {
		return
	}
	x.set("Accept-Ranges", "bytes")
	if e.Plain {
		x.set("X-Linked-Etag", strconv.Quote(e.blob.gitOID))
		x.set("Location", fmt.Sprintf("/api/resolve-cache/models/%s/%s/%s?etag=%%22%s%%22", name, c.sha, escapePath(e.Path), e.blob.gitOID))
		x.reply(http.StatusTemporaryRedirect, "text/plain", []byte("Temporary Redirect"))
		return
	}
	x.set("X-Linked-Etag", strconv.Quote(e.blob.sha256))
	x.set("X-Linked-Size", strconv.FormatInt(e.Size, 10))
	x.set("X-Xet-Hash", e.blob.xetHash())
	x.set("Link", fmt.Sprintf(`<http://%s/api/models/%s/xet-read-token/%s>; rel="xet-auth"`, x.r.Host, name, c.sha))
	x.set("Location", x.signedLink(e))
	x.reply(http.StatusFound, "text/plain", []byte("Found"))
}

// signedLink returns a link to the CDN. If the request has a range, the link
// works for that range alone.
func (x *exchange) signedLink(e entry) string {
	query := url.Values{"Expires": {strconv.FormatInt(time.Now().Add(x.hub.cfg.LinkLifetime).Unix(), 10)}}
	if bound := x.r.Header.Get("Range"); bound != "" {
		query.Set("Range", bound)
	}
	// The query is not in canonical form, so a client that encodes it anew breaks it.
	link := fmt.Sprintf("/xet-bridge/%s/%s?response-content-disposition=inline%%3B%%20filename&%s",
		e.blob.sha256, escapePath(e.Path), query.Encode())
	return "http://" + x.cdnHost() + link + signatureField + x.site.signer.sign(link)
}

// cdnHost returns the CDN's address. One that listens on every IP goes by the
// name under which the caller reached the hub.
func (x *exchange) cdnHost() string {
	if cdn, ok := x.site.cdn.(*net.TCPAddr); ok && cdn.IP.IsUnspecified() {
		return net.JoinHostPort((&url.URL{Host: x.r.Host}).Hostname(), strconv.Itoa(cdn.Port))
	}
	return x.site.cdn.String()
}

const signatureField = "&Signature="

// routeCDN picks the handler of a request to the CDN.
func (x *exchange) routeCDN() handler {
	var sum string
	if rest, ok := cutPrefix(splitPath(x.r.URL), "xet-bridge"); ok {
		sum, x.path = rest[0], strings.Join(rest[1:], "/")
	}
	return handler{history.CDN, func() { x.serveCDN(x.hub.blob(sum)) }}
}

func (x *exchange) serveCDN(b *blob) {
	refuse := func(status int, why string) { x.reply(status, "text/plain", []byte(why)) }
	link, signature, _ := strings.Cut(x.r.URL.RequestURI(), signatureField)
	query := x.r.URL.Query()
	expires, _ := strconv.ParseInt(query.Get("Expires"), 10, 64)
	switch {
	case x.r.Header.Get("Authorization") != "":
		refuse(http.StatusBadRequest, "Only one auth mechanism allowed")
	case signature != x.site.signer.sign(link) || time.Now().Unix() > expires:
		refuse(http.StatusForbidden, "Auth failed: the link is invalid or has expired")
	case query.Has("Range") && query.Get("Range") != x.r.Header.Get("Range"):
		refuse(http.StatusForbidden, "Auth failed: invalid range")
	case b == nil || x.spoil(RemoveFile) != nil:
		refuse(http.StatusNotFound, "No such key")
	default:
		x.set("ETag", strconv.Quote(b.xetHash()))
		x.serveContent(b, true) // whatever If-Range says
	}
}

func (x *exchange) servePlain(name, revision string) {
	_, e, ok := x.lookUpFile(name, revision)
	switch {
	case !ok:
	case !e.Plain:
		x.fail(http.StatusNotFound, "", "Not a plain file")
	default:
		x.set("ETag", strconv.Quote(e.blob.gitOID))
		x.serveContent(e.blob, true)
	}
}

// serveBare answers as a plain HTTP server that honours validators.
func (x *exchange) serveBare() {
	v := x.hub.bareHead(x.path)
	if v == nil || x.spoil(RemoveFile) != nil {
		x.reply(http.StatusNotFound, "text/plain", []byte("404 page not found"))
		return
	}
	tag := strconv.Quote(v.blob.xetHash()[:16])
	switch v.ETag {
	case StrongETag:
		x.set("ETag", tag)
	case WeakETag:
		x.set("ETag", "W/"+tag)
	case NoETag:
	}
	if v.Dated {
		seconds, _ := strconv.ParseInt(v.blob.sha256[:7], 16, 64)
		x.set("Last-Modified", time.Unix(1e9+seconds, 0).UTC().Format(http.TimeFormat))
	}
	// Both headers compare strongly, so a weak tag matches nothing.
	holds := func(header string) bool {
		value := x.r.Header.Get(header)
		return value == "" || value == "*" || (v.ETag == StrongETag && value == tag)
	}
	if !holds("If-Match") {
		x.reply(http.StatusPreconditionFailed, "text/plain", nil)
		return
	}
	x.serveContent(v.blob, !v.Unranged && holds("If-Range"))
}

// A signer signs one site's links. A new key expires all the earlier ones.
type signer struct{ key atomic.Pointer[string] }

func (s *signer) rotate() { s.key.Store(new(rand.Text())) }

func (s *signer) sign(link string) string {
	mac := hmac.New(sha256.New, []byte(*s.key.Load()))
	mac.Write([]byte(link))
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}
