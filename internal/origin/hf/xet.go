package hf

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/hf/xet"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

const (
	// minXetFile leaves out the files for which Xet's requests would take longer than the bytes that it saves.
	minXetFile = 1 << 20
	// After a failure Xet is not used for a while. The pause starts at minXetPause, and doubles up to maxXetPause.
	minXetPause, maxXetPause = 2 * time.Second, time.Hour
	// xetSilence is how long a caller must have waited before it gave up, for that to count as a failure.
	xetSilence = time.Second
	// indexLife is how long the terms of a base are kept, and refusalLife how long the lack of them is.
	indexLife, refusalLife = 10 * time.Minute, time.Minute
	maxIndexes             = 64
	maxTokenAnswer         = 64 << 10
)

// ErrXet is wrapped by every failure that a plain range might not have had.
var ErrXet = errors.New("reading by Xet failed")

// Held is a file on this machine that may have chunks in common with one that is wanted.
type Held struct {
	// Location is where the hub has it.
	Location source.Location
	// Content must give the file's true bytes, or fail.
	Content io.ReaderAt
}

// OpenXet is Open in fewer bytes, where the hub offers the Xet protocol: chunks come compressed, and those that are in
// a held file are copied from it. It never downloads more than Open would, and it is Open for a file without Xet.
// After an error that wraps [ErrXet], from it or from its reader, the caller should get the rest from Open.
//
// A held file is used only if the hub lets token read it. Since the bytes may not have come from the hub at all,
// they must never serve as proof of what the hub has.
func (c *Client) OpenXet(ctx context.Context, loc source.Location, token string, offset, length int64, held []Held,
) (io.ReadCloser, error) {
	if loc.Key.Kind != source.SHA256 || loc.Key.Size < minXetFile || loc.Link != "" || c.xetPause.active() {
		return c.Open(ctx, loc, token, offset, length)
	}
	hash, err := c.xetHash(ctx, loc, token)
	if err != nil {
		return nil, err
	}
	if hash == "" {
		return c.Open(ctx, loc, token, offset, length)
	}
	began := time.Now()
	bases := make([]*xet.Base, len(held))
	var asking sync.WaitGroup
	for i, h := range held {
		asking.Go(func() { bases[i] = &xet.Base{Index: c.index(ctx, h.Location, token), Content: h.Content} })
	}
	terms, err := c.terms(ctx, loc, token, hash, offset, length)
	asking.Wait()
	if err != nil {
		return nil, c.xetFailed(ctx, began, err)
	}
	return &xetReader{client: c, ctx: ctx, loc: loc, token: token, steps: xet.Plan(terms, offset, length, bases)}, nil
}

// xetHash returns the Xet service's name for a file, or nothing if the hub gives none.
func (c *Client) xetHash(ctx context.Context, loc source.Location, token string) (string, error) {
	r, err := c.fileRequest(loc, token)
	if err != nil {
		return "", err
	}
	to, err := c.links.get(ctx, nameOf(r), func() (*link, error) { return c.resolve(ctx, r, loc.Key) })
	if err != nil || !isHex(to.xetHash, 64) {
		return "", err
	}
	return to.xetHash, nil
}

// terms asks the Xet service what a range of a file consists of.
func (c *Client) terms(ctx context.Context, loc source.Location, token, hash string, offset, length int64,
) ([]xet.Term, error) {
	address, err := c.apiURL(loc.Repo, "xet-read-token", loc.Commit)
	if err != nil {
		return nil, err
	}
	ask := httpclient.Request{URL: address, Token: token, Subject: loc.Repo, Missing: errcode.FileNotFound}
	service, err := c.links.get(ctx, nameOf(ask), func() (*link, error) { return c.xetService(ctx, ask) })
	if err != nil {
		return nil, err
	}
	r := httpclient.Request{
		URL: service.url.JoinPath("v2", "reconstructions", hash), Subject: loc.Repo + "/" + loc.Path, Bare: true,
		Header: http.Header{"Authorization": {"Bearer " + service.bearer}}, Secret: service.bearer,
	}.ForRange(offset, length)
	resp, err := c.http.Send(ctx, r)
	if err != nil {
		return nil, err
	}
	defer httpclient.Discard(resp)
	if resp.StatusCode != http.StatusOK && resp.StatusCode != http.StatusPartialContent {
		c.links.drop(nameOf(ask), service)
		return nil, r.Refused(resp)
	}
	terms, err := xet.Parse(resp.Body, offset, length, loc.Key.Size)
	if err != nil {
		return nil, r.Garbled("%v", err)
	}
	return terms, nil
}

// xetService asks the hub where its Xet service is, and for a token that the service takes for one commit.
func (c *Client) xetService(ctx context.Context, r httpclient.Request) (*link, error) {
	resp, err := c.http.Send(ctx, r)
	if err != nil {
		return nil, err
	}
	defer httpclient.Discard(resp)
	if resp.StatusCode != http.StatusOK {
		return nil, r.Refused(resp)
	}
	var grant struct {
		Token   string `json:"accessToken"`
		Expires int64  `json:"exp"`
		URL     string `json:"casUrl"`
	}
	err = json.NewDecoder(io.LimitReader(resp.Body, maxTokenAnswer)).Decode(&grant)
	service, ok := c.xetURL(grant.URL)
	if err != nil || !ok || grant.Token == "" {
		return nil, r.Garbled("no usable Xet token and address")
	}
	service.Path = cmp.Or(service.Path, "/") // JoinPath would leave an empty one relative.
	life := min(time.Unix(grant.Expires, 0).Sub(httpclient.ServerTime(resp.Header)), maxLinkLife)
	return &link{url: service, bearer: grant.Token, expires: time.Now().Add(life - life/10)}, nil
}

// xetURL parses an address that the hub or its Xet service gave. It must be as safe from eavesdroppers as the hub's.
func (c *Client) xetURL(address string) (*url.URL, bool) {
	u, err := httpclient.ParseURL(address)
	return u, err == nil && (strings.EqualFold(u.Scheme, "https") || u.Scheme == c.hub.Scheme)
}

// baseIndex is the index of a held file, for the holder of one token.
type baseIndex struct {
	*xet.Index
	expires time.Time
}

func (b *baseIndex) expiry() time.Time { return b.expires }

// index returns the index of a held file. It is empty if the hub does not give this token the file's terms.
func (c *Client) index(ctx context.Context, loc source.Location, token string) *xet.Index {
	r, err := c.fileRequest(loc, token)
	if err != nil {
		return xet.NewIndex(nil)
	}
	found, err := c.indexes.get(ctx, nameOf(r), func() (*baseIndex, error) {
		if hash, _ := c.xetHash(ctx, loc, token); hash != "" {
			if terms, err := c.terms(ctx, loc, token, hash, 0, loc.Key.Size); err == nil {
				return &baseIndex{xet.NewIndex(terms), time.Now().Add(indexLife)}, nil
			}
		}
		return &baseIndex{xet.NewIndex(nil), time.Now().Add(refusalLife)}, ctx.Err()
	})
	if err != nil {
		return xet.NewIndex(nil)
	}
	return found.Index
}

// xetFailed takes the failure of a wait for the Xet service, and returns the error for the caller.
func (c *Client) xetFailed(ctx context.Context, began time.Time, err error) error {
	if ctx.Err() == nil || time.Since(began) > xetSilence {
		c.xetPause.start()
	}
	return fmt.Errorf("%w: %w", ErrXet, err)
}

// DistrustXet makes OpenXet the same as Open for an hour. It is for a file that has failed its digest: nothing shows
// whether Xet was at fault, but if it was, every further file might have to be read twice.
func (c *Client) DistrustXet() {
	c.xetPause.mu.Lock()
	defer c.xetPause.mu.Unlock()
	c.xetPause.until = time.Now().Add(maxXetPause)
}

// pause keeps a service that fails, or that a firewall blocks, from delaying every read.
type pause struct {
	mu     sync.Mutex
	length time.Duration // of the last one, or zero if the service has worked since
	until  time.Time
}

func (p *pause) active() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Now().Before(p.until)
}

// start begins a pause. Failures during one are of reads that began before it, and do not lengthen it.
func (p *pause) start() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now := time.Now(); !now.Before(p.until) {
		p.length = min(max(2*p.length, minXetPause), maxXetPause)
		p.until = now.Add(p.length)
	}
}

// worked makes the next pause a short one.
func (p *pause) worked() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.length = 0
}
