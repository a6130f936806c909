package httpclient

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/jellydator/ttlcache/v3"

	"github.com/kettle-swarm/kettle/internal/source"
)

// This file has the one rule for whether a file with no digest has settled. A server reads a file as its writer adds to it, and may
// make a sound ETag and checksum of whatever is there. So a file has settled only if it has had one size, ETag and date for [Rest].
// If it was written long ago, it may also differ as mirrors do. An old date
// alone is not enough, since the writer's clock may be far behind.

const (
	// Rest is how long a file must stand still. Dates have whole seconds, so a later write then gets another date.
	Rest = time.Second
	// clockLag is how far the clock that dates a file is usually at most behind the clock of the server that offers it.
	clockLag = 5 * time.Minute
	// maxSettled bounds the versions that a client remembers as settled. Forgetting one costs a Rest.
	maxSettled = 1 << 16
)

// WrittenLongAgo reports whether a response's date suggests that no writer is at work. A date that is missing or in the future does not.
func WrittenLongAgo(h http.Header) bool {
	modified, err := http.ParseTime(h.Get("Last-Modified"))
	return err == nil && ServerTime(h).Sub(modified) > clockLag
}

// DatedNow reports whether a response gives its own time as its file's. The file has just been written, or the server makes its dates up.
func DatedNow(h http.Header) bool {
	modified, err := http.ParseTime(h.Get("Last-Modified"))
	return err == nil && ServerTime(h).Sub(modified).Abs() <= time.Second
}

// Motion is what the answers so far show of a file.
type Motion int

// The motions. Only a file that is Settled may be given a key.
const (
	Settled Motion = iota
	// Unproven means that it takes another look to tell.
	Unproven
	// Redated means that only the date has moved, beside an ETag that is no placeholder.
	Redated
	// Retagged means that the ETag has moved at one size, and that the server gives no date.
	Retagged
	// Moving means that the file is being written.
	Moving
)

type sighting struct {
	size           int64
	etag, modified string
}

// Version is a file's size, its [StrongETag] and its [Modified].
type Version struct {
	Size           int64
	ETag, Modified string
}

// Watch follows one file through the answers of one lookup. Its caller pauses for [Rest] between two looks.
type Watch struct {
	// Suspect is set if the file is known to have been changing, so that an old date counts for nothing.
	Suspect bool
	// Had is how the file was at least a Rest ago, or zero.
	Had Version

	client  *Client
	address string
	seen    []sighting
}

// Watch returns a watch on the file at an address.
func (c *Client) Watch(address string) *Watch { return &Watch{client: c, address: address} }

// mirrors reports whether a sighting differs from earlier ones as those of a finished file's mirrors may, and as no writer's do:
// the size is the same, and the date has gone back, or has stood still for two Rests. One Rest may pass within one date.
func mirrors(earlier []sighting, now sighting) bool {
	for i, s := range earlier {
		if s.size == now.size && (s.modified > now.modified || s.modified == now.modified && i < len(earlier)-1) {
			return true
		}
	}
	return false
}

// Look takes an answer about the file, which has the given size.
func (w *Watch) Look(h http.Header, size int64) Motion {
	now, earlier := sighting{size, StrongETag(h), Modified(h)}, w.seen
	remembered := now
	old := !w.Suspect && WrittenLongAgo(h)
	if old {
		if remembered.etag = ""; now == (sighting{w.Had.Size, w.Had.ETag, w.Had.Modified}) {
			return Settled
		}
	}
	version := sha256.Sum256(fmt.Appendf(nil, "%q %v", w.address, remembered))
	// Servers may answer in turn, so any earlier look counts.
	if slices.Contains(earlier, now) || old && mirrors(earlier, now) ||
		len(earlier) == 0 && w.client.settled.Get(version) != nil {
		w.client.settled.Set(version, struct{}{}, ttlcache.NoTTL)
		return Settled
	}
	w.seen = append(w.seen, now)
	all := func(same func(sighting) bool) bool {
		return !slices.ContainsFunc(earlier, func(s sighting) bool { return s.size != now.size || !same(s) })
	}
	switch {
	case len(earlier) == 0, old && all(func(s sighting) bool { return s.modified == now.modified }):
		return Unproven
	case all(func(s sighting) bool { return s.etag == now.etag && !source.IsPlaceholder(s.etag) }):
		return Redated
	case all(func(s sighting) bool { return s.modified+now.modified == "" }):
		return Retagged
	}
	return Moving
}
