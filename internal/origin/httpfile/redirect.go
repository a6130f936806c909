package httpfile

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jellydator/ttlcache/v3"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// An ETag tells apart the versions of one file, and not two files: nginx gives the same one to all that have one size and
// time. So a URL that redirects, such as latest/model.bin, has a version only together with the place that it leads to.

var (
	// uniqueETag matches an ETag that has a hash or a fine time in it. An object store's then stands for its file anywhere.
	// Other servers may hash just the size and the time.
	uniqueETag = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`[0-9a-fA-F]{15}`) })
	// signing matches the parameters of a query that let a caller in, as opposed to naming a file.
	signing = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`(?i)^(e|st|se|ts|exp|range|x-(amz|goog)-[^=]*|[^=]*(token|signature)|` +
			`([^=]*[-_.])?(sig|sign|expire|expires|expiry|hmac|md5|auth|policy|nonce|jwt|timestamp)([-_.][^=]*)?)=`)
	})
)

// via returns source.Entry.Via for a response.
func via(r httpclient.Request, resp *http.Response) string {
	h := resp.Header
	unique := uniqueETag().MatchString(httpclient.StrongETag(h))
	final := place(resp.Request.URL, unique)
	if final == place(r.URL, unique) || httpclient.FromStore(h) && unique {
		return ""
	}
	sum := sha256.Sum256([]byte(final))
	return hex.EncodeToString(sum[:16])
}

// place returns what names a file in a URL. A signed link is for any of its signer's hosts. Beside an ETag that looks
// unique, its path is enough.
func place(u *url.URL, uniqueETag bool) string {
	all := strings.Split(u.RawQuery, "&")
	switch naming := slices.DeleteFunc(slices.Clone(all), signing().MatchString); {
	case len(naming) == len(all):
		return u.Host + u.EscapedPath() + "?" + u.RawQuery
	case uniqueETag:
		return u.EscapedPath()
	default:
		return u.EscapedPath() + "?" + strings.Join(naming, "&")
	}
}

// wanderers notices the URLs that keep leading somewhere new, as those do that have the time in a signed path. No range
// of one can be trusted, so it is downloaded whole. It is safe for concurrent use.
type wanderers struct {
	left *ttlcache.Cache[string, string] // by URL: the Via that it last moved away from, or keepsMoving
	// changed has, by URL, the ETag that a read has lately found to be out of date.
	changed *ttlcache.Cache[string, string]
	// redated has, by URL and ETag, the listed date that a read on any machine has lately contradicted, or keepsMoving.
	redated *ttlcache.Cache[string, string]
	// lagged has the URLs of which a download has lately met a newer date than its own.
	lagged *ttlcache.Cache[string, string]
}

const keepsMoving = "*"

func newWanderers() wanderers {
	const memory, most = 10 * time.Minute, 1024
	newCache := func() *ttlcache.Cache[string, string] {
		return ttlcache.New(ttlcache.WithTTL[string, string](memory), ttlcache.WithCapacity[string, string](most),
			ttlcache.WithDisableTouchOnHit[string, string]())
	}
	return wanderers{newCache(), newCache(), newCache(), newCache()}
}

// moved notes that a file's URL no longer leads where it did when it was listed.
func (w wanderers) moved(loc source.Location) { noteLeft(w.left, loc.URL, loc.Via) }

// noteLeft records the place or date that a URL has left. After a second one, the record is keepsMoving.
func noteLeft(records *ttlcache.Cache[string, string], address, left string) {
	if last, known := records.GetOrSet(address, left); known && last.Value() != left {
		records.Set(address, keepsMoving, ttlcache.DefaultTTL)
	}
}

// noteChange takes the result of a read.
func (w wanderers) noteChange(loc source.Location, err error) error {
	if errcode.Is(err, errcode.Changed) && loc.ETag != "" {
		w.changed.Set(loc.URL, loc.ETag, ttlcache.DefaultTTL)
	}
	w.noteDate(loc, err)
	return err
}

func (w wanderers) noteDate(loc source.Location, err error) {
	switch why := errcode.From(err); {
	case why == nil || !why.Redated:
	case loc.Mirrored: // Some machine cannot reach the date that the lookup chose.
		w.redated.Set(loc.URL+" "+loc.ETag, keepsMoving, ttlcache.DefaultTTL)
	default:
		noteLeft(w.redated, loc.URL+" "+loc.ETag, loc.Modified)
	}
}

// contradictedDate returns what redated has, if anything.
func (w wanderers) contradictedDate(address, etag string) string {
	if left := w.redated.Get(address + " " + etag); left != nil {
		return left.Value()
	}
	return ""
}

// NotePull takes the result of a pull. One machine may have met another date, and any other machine that pulls may make the next lookup.
func (c *Client) NotePull(listing source.Listing, err error) {
	if listing.Origin() == source.HTTPOrigin && len(listing.Files) == 1 {
		c.wanderers.noteDate(listing.Locate(listing.Files[0]), err)
	}
}

// wavers reports whether a URL goes back to a version that it had left, as it does if several servers answer for it that have
// an ETag each, or a date each that some machines cannot reach. Such a file is downloaded whole too.
func (c *Client) wavers(ctx context.Context, r httpclient.Request, address string, file source.Entry) bool {
	const probes = 8
	switch left := c.wanderers.contradictedDate(address, file.ETag); {
	case left == keepsMoving:
		return true
	case file.Mirrored:
		return false
	case left != "" && left == file.Modified:
		return true
	}
	if !c.wanderers.changed.Has(address) || !file.Key.ByAddress() {
		return false
	}
	left := false
	for range probes {
		again, err := c.probeOnce(ctx, r, address)
		if err != nil {
			return false
		} else if left && sameVersion(again.Entry, file) {
			return true
		}
		left = !sameVersion(again.Entry, file)
	}
	c.wanderers.changed.Delete(address) // It has simply changed.
	return false
}

func (w wanderers) has(address string) bool {
	last := w.left.Get(address)
	return last != nil && last.Value() == keepsMoving
}
