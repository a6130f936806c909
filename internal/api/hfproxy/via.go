package hfproxy

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jellydator/ttlcache/v3"
)

// Some clients ask for a branch only to learn where the file is, and then resume at the commit that they are sent to. So
// the redirect says which branch it came from, and what is asked there counts as asked by that name.
//
// A new download in several parts at once begins in the same way. But its ranges follow each other from the first byte, so
// they leave no room for an older part. Each redirect therefore has a pass of its own, under which its ranges are noted. A client
// that has asked for every byte under one has no older part at all, and may ask for any of them again.

const (
	viaParameter  = "via"
	passParameter = "pass"
	// atParameter is when the branch named the commit, in Unix nanoseconds. Later versions cannot be in the client's file.
	atParameter = "at"
	// changedParameter says that the machine had sent another version by then.
	changedParameter = "changed"
	// admittedParameter is the range that was judged before the redirect.
	admittedParameter = "admitted"
	// probeParameter says that the client's first request may have been made only to see the headers.
	probeParameter = "probe"
	// After probeWhole, a request for the whole file, any range may be a resume. After probeByte, a JavaScript program's request for
	// the first byte, only one that gets to the end is taken for that. Such programs also read slices in place.
	probeWhole, probeByte = "whole", "byte"

	maxPasses = 1 << 8
	// maxRanges bounds what is noted under one pass.
	maxRanges = 1 << 14
	// maxFreshPasses bounds the passes that are kept on the disk.
	maxFreshPasses = 1 << 12
)

// via adds to the query of a redirect from a branch.
func (t *transfer) via(query url.Values) {
	// The hub's JavaScript client opens a file with that media type, to read it in place.
	if readsInPlace(t.r) || strings.Contains(t.r.Header.Get("Accept"), "application/vnd.xet-fileinfo+json") {
		return
	}
	changed := t.sentOther()
	if isNewWget(t.r) && (!changed || strings.HasPrefix(t.r.UserAgent(), "Wget/")) { // Its headers alone are weaker evidence.
		return
	}
	query.Set(viaParameter, t.target.Revision)
	query.Set(passParameter, rand.Text()[:12])
	query.Set(atParameter, strconv.FormatInt(t.listing.Taken.UnixNano(), 10))
	if t.r.Method == http.MethodGet && t.span.start > 0 {
		query.Set(admittedParameter, t.span.String())
	}
	if changed {
		query.Set(changedParameter, "1")
	}
	if t.r.Header.Get("Range") == "bytes=0-0" && isJavaScript(t.r) {
		query.Set(probeParameter, probeByte)
	} else if t.r.Method == http.MethodGet && t.span.part() == Whole {
		query.Set(probeParameter, probeWhole)
	}
}

// isNewWget reports whether wget has found no part under the name that it would give this address's file. It sends no GET
// just to see the headers. Under another name, it is known by the spelling of its own.
func isNewWget(r *http.Request) bool {
	h := r.Header
	return r.Method == http.MethodGet && h.Get("Range") == "" && !isAria(r) && (strings.HasPrefix(r.UserAgent(), "Wget/") ||
		h.Get("Connection") == "Keep-Alive" && h.Get("Accept-Encoding") == "identity" && h.Get("Accept") == "*/*")
}

func isJavaScript(r *http.Request) bool {
	return slices.ContainsFunc([]string{"node", "undici", "Bun/", "Deno/"}, func(name string) bool { return strings.HasPrefix(r.UserAgent(), name) })
}

// sentOther reports whether the machine has ever sent another version by the branch's name.
func (t *transfer) sentOther() bool {
	s := t.sending(Whole, false)
	s.Peek = true
	unchanged, _ := t.tellMachine(s)
	return !unchanged || t.ledger.SentOther(t.ledgerName(), s.Version)
}

func (s span) String() string { return fmt.Sprint(s.start, "-", s.end) }

// admitVia is admit for a request by a commit's name. It passes any that no redirect from a branch has led to.
func (t *transfer) admitVia() error {
	query := t.r.URL.Query()
	at, err := strconv.ParseInt(query.Get(atParameter), 10, 64)
	if err != nil || t.r.Method != http.MethodGet || readsInPlace(t.r) {
		return nil //nolint:nilerr // It has no such mark.
	}
	byName := *t
	byName.target.Repo, byName.target.Revision = t.listing.Repo, query.Get(viaParameter)
	if byName.target.Revision == "" || query.Get(admittedParameter) == t.span.String() {
		return nil
	}
	pass, location := query.Get(passParameter), filePath(t.listing, t.entry.Path)
	probe := query.Get(probeParameter)
	t.note(pass, probe)
	slice := probe == probeByte && t.span.part() == Inner
	if t.span.start > 0 && t.r.Header.Get("If-Range") == "" && !slice && !t.isNew(pass) {
		former := (t.span.resumes || probe != "") && byName.hadOther(time.Unix(0, at))
		if (query.Has(changedParameter) || former) && !t.awaitNew(pass) {
			if former {
				return mixed(location)
			}
			return byName.record(Tail, t.span.resumes, location) // Any part may be all that the client lacks.
		}
	}
	_ = byName.record(Whole, false, location) // A disk that is full stops no download by a commit's name.
	return nil
}

// note records a request under its pass. It leaves out those that name no end, since clients send them to see the headers,
// and hang up. But wget never does, and nor does a program that has just seen them.
func (t *transfer) note(pass, probe string) {
	open := !t.span.ranged || strings.HasSuffix(strings.TrimSpace(t.r.Header.Get("Range")), "-")
	if open && !isNewWget(t.r) && (probe != probeByte || t.span.start > 0) {
		return
	}
	if t.passes.note(pass, t.span); t.fresh != nil && t.passes.chained(pass, t.span.size) {
		_, _ = t.fresh.Admit(pass, t.entry.Key.String(), Whole, 0) // It is needed only after a restart.
	}
}

// isNew reports whether the client has asked, under its pass, for all the bytes before this range, or for all of the file.
func (t *transfer) isNew(pass string) bool {
	return t.passes.chained(pass, t.span.start) || t.passes.chained(pass, t.span.size) || t.fresh != nil && t.fresh.Sent(pass, t.entry.Key.String())
}

// awaitNew gives the requests that a client has sent together some time to arrive.
func (t *transfer) awaitNew(pass string) bool {
	ctx, cancel := context.WithTimeout(t.r.Context(), t.timing.chain)
	defer cancel()
	for !t.isNew(pass) {
		select {
		case <-ctx.Done():
			return t.isNew(pass)
		case <-time.After(pollPause):
		}
	}
	return true
}

// passBook has, for each pass, the end of the longest range that has been asked for from each offset. To forget one
// costs at most a refusal.
type passBook struct {
	mu   sync.Mutex
	ends *ttlcache.Cache[string, map[int64]int64]
}

func newPassBook() *passBook {
	return &passBook{ends: ttlcache.New(ttlcache.WithCapacity[string, map[int64]int64](maxPasses))}
}

func (b *passBook) note(pass string, s span) {
	const longest = 32
	if len(pass) > longest {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	item, _ := b.ends.GetOrSet(pass, map[int64]int64{})
	if ends := item.Value(); len(ends) < maxRanges {
		ends[s.start] = max(ends[s.start], s.end)
	}
}

// chained reports whether the ranges of a pass lead from the first byte to an offset.
func (b *passBook) chained(pass string, offset int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	item, reached := b.ends.Get(pass), int64(0)
	for item != nil && reached < offset && item.Value()[reached] > reached {
		reached = item.Value()[reached]
	}
	return reached == offset
}
