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
// they leave no room for an older part. Each redirect therefore has a pass of its own, under which its ranges are noted.

const (
	viaParameter  = "via"
	passParameter = "pass"
	// atParameter is when the branch named the commit, in Unix nanoseconds. Later versions cannot be in the client's file.
	atParameter = "at"
	// changedParameter says that the machine had sent another version by then.
	changedParameter = "changed"
	// admittedParameter is the range that was judged before the redirect.
	admittedParameter = "admitted"

	maxPasses = 1 << 8
	// maxRanges bounds what is noted under one pass.
	maxRanges = 1 << 14
)

// via adds to the query of a redirect from a branch.
func (t *transfer) via(query url.Values) {
	if readsInPlace(t.r) {
		return
	}
	changed := t.sentOther()
	if t.beginsAfresh(changed) {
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
}

// beginsAfresh reports whether a request starts a download, so that its client can only resume with this commit's bytes. A GET
// with no range usually does, and wget's of a plain address always does. But the download managers send one before they resume, and so may
// unknown clients, which get no benefit of the doubt if the machine itself has sent another version.
func (t *transfer) beginsAfresh(changed bool) bool {
	agent := t.r.UserAgent()
	if t.r.Header.Get("Range") == "bytes=0-0" { // This is how the hub's JavaScript client opens a file, to read it in place.
		return slices.ContainsFunc([]string{"node", "undici", "Bun/", "Deno/"}, func(name string) bool { return strings.HasPrefix(agent, name) })
	}
	manager := isAria(t.r) || strings.HasPrefix(agent, "lftp/") || strings.HasPrefix(agent, "Axel")
	wget := strings.HasPrefix(agent, "Wget/") && t.r.URL.RawQuery == "" // After a query, it may find its part under the new name.
	return t.r.Method == http.MethodGet && t.r.Header.Get("Range") == "" && !manager && (!changed || wget)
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
	t.passes.note(pass, t.span)
	if t.span.start > 0 && t.r.Header.Get("If-Range") == "" {
		changed := query.Has(changedParameter)
		former := !changed && t.span.resumes && byName.hadOther(time.Unix(0, at))
		if (changed || former) && !t.passes.awaitChain(t.r.Context(), pass, t.span.start, t.timing.chain) {
			if former {
				return mixed(location)
			}
			return byName.record(Tail, t.span.resumes, location) // Any part may be all that the client lacks.
		}
	}
	_ = byName.record(Whole, false, location) // A disk that is full stops no download by a commit's name.
	return nil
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

// note leaves out a range that gets to the end of the file. Clients ask for those to see the headers, and hang up.
func (b *passBook) note(pass string, s span) {
	const longest = 32
	if s.end >= s.size || len(pass) > longest {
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

// awaitChain gives the requests that a client has sent together some time to arrive.
func (b *passBook) awaitChain(ctx context.Context, pass string, offset int64, patience time.Duration) bool {
	const poll = 20 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for !b.chained(pass, offset) {
		select {
		case <-ctx.Done():
			return b.chained(pass, offset)
		case <-time.After(poll):
		}
	}
	return true
}
