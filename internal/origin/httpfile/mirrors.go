package httpfile

import (
	"context"
	"net/http"
	"time"

	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Several servers behind one name may give a file one ETag and a date each. Their bytes are usually equal, but nothing shows that:
// one server may have missed a rewrite that kept the ETag. So the newest date is the version, and a request that meets an older date
// is sent again. Every byte then comes with the listed date. See journal/a-version-is-every-validator.md.

const (
	// dateSamples is how many requests look for the newest date.
	dateSamples = 16
	// maxDates is the most dates for which it is worth repeating requests. A file with more is downloaded whole.
	maxDates = 4
	// maxMirrorTries is how often a request is sent before the listed date counts as gone. One server of maxDates is missed once in 10^8 requests.
	maxMirrorTries = 64
)

// statedDate returns the date that a response gives for its file, unless it may be made up.
func statedDate(resp *http.Response) string {
	found := resp.StatusCode == http.StatusOK || resp.StatusCode == http.StatusPartialContent
	if !found || httpclient.IsHTML(resp.Header) || httpclient.DatedNow(resp.Header) {
		return ""
	}
	return httpclient.Modified(resp.Header)
}

// disputes reports whether some answer has had a newer date than a file's, or the file's ETag with another date.
func (s *series) disputes(file source.Entry) bool {
	for date, etag := range s.dates {
		if date > file.Modified || date != file.Modified && etag == file.ETag {
			return true
		}
	}
	return false
}

func (s *series) hasNewer(date string) bool { return s.newest().Format(time.RFC3339) > date }

func (s *series) newest() (newest time.Time) {
	for text := range s.dates {
		if date, _ := time.Parse(time.RFC3339, text); date.After(newest) {
			newest = date
		}
	}
	return newest
}

// sample asks about a file often enough to meet each of its servers, and passes on the answers. Set head if a GET might bring the whole file.
func (c *Client) sample(ctx context.Context, r httpclient.Request, head bool, take func(*http.Response)) error {
	r.Range, r.Close = httpclient.FirstByte, true
	if head && !r.Presigned {
		r.Method = http.MethodHead
	}
	seriesOf(ctx).sampled = true
	for range dateSamples {
		resp, err := c.askAgain(ctx, r)
		if err != nil {
			return err
		}
		httpclient.Progress(ctx)
		take(resp)
	}
	return nil
}

// atNewestDate returns a file with the newest date that its servers give, and marks the file as Mirrored if they give others.
// The key has only a size if ranges cannot be held to that date.
func (c *Client) atNewestDate(ctx context.Context, r httpclient.Request, address string, file source.Entry) (source.Entry, error) {
	whole, unlike := source.Entry{Path: file.Path, Key: source.Key{Size: file.Key.Size}}, false
	var newest http.Header
	dates := map[string]bool{}
	err := c.sample(ctx, r, file.Unranged, func(resp *http.Response) {
		size, err := probedSize(r, resp)
		sameButForDate := err == nil && size == file.Key.Size && httpclient.StrongETag(resp.Header) == file.ETag && via(r, resp) == file.Via
		date := httpclient.Modified(resp.Header)
		unlike = unlike || !sameButForDate || date != file.Modified && httpclient.DatedNow(resp.Header)
		if size != file.Key.Size {
			whole.Key.Size = 0
		}
		if dates[date] = true; date > httpclient.Modified(newest) {
			newest = resp.Header
		}
	})
	if err != nil || unlike {
		return whole, err
	}
	var sum source.Checksum
	if file.Key.Kind == source.Checked {
		sum = file.Key.Checksum()
	}
	switch date := httpclient.Modified(newest); {
	case seriesOf(ctx).hasNewer(date): // The samples do not reach the server that has it.
		return whole, nil
	case date == file.Modified && len(dates) == 1:
		return file, nil
	case date < file.Modified, sum.Algorithm == 0 && (len(dates) > maxDates || file.Unranged):
		return whole, nil
	}
	key, err := source.URLKey(address, file.ETag, file.Key.Size)
	file.Key, file.Mirrored = key.At(file.Via), true
	file, _ = httpclient.Versioned(file, newest, sum)
	return file, err
}

// sendToListed sends a request about a file. For a Mirrored file with no checksum, it repeats the request while servers with an older date answer.
func (c *Client) sendToListed(ctx context.Context, r httpclient.Request, file source.Entry) (*http.Response, error) {
	listed, err := time.Parse(time.RFC3339, file.Modified)
	if err != nil || !file.Mirrored || file.Key.Kind != source.URL {
		return c.http.Send(ctx, r)
	}
	resp, err := sendUntilDated(ctx, c.http.Send, r, listed, func(resp *http.Response) bool {
		return httpclient.IsRedated(resp.Header, file) && httpclient.Modified(resp.Header) < file.Modified
	})
	if resp == nil && err == nil {
		return c.http.Send(ctx, r)
	}
	return resp, err
}

// sendUntilDated repeats a request while servers answer that have an older file than that of some date. It returns nothing if all do.
func sendUntilDated(ctx context.Context, send func(context.Context, httpclient.Request) (*http.Response, error), r httpclient.Request,
	date time.Time, isOlder func(*http.Response) bool,
) (*http.Response, error) {
	r.IfModifiedSince = date.Add(-time.Second) // An older server then sends no bytes in vain.
	for range maxMirrorTries {
		resp, err := send(ctx, r)
		if err != nil || resp.StatusCode != http.StatusNotModified && !isOlder(resp) {
			return resp, err
		}
		httpclient.Discard(resp)
		httpclient.Progress(ctx)
		if r.Close = true; resp.StatusCode != http.StatusNotModified && r.Range != httpclient.FirstByte {
			r.IfModifiedSince, _ = http.ParseTime(resp.Header.Get("Last-Modified")) // nginx heeds only its own date.
		}
	}
	return nil, nil
}

// sendToNewest is sendToListed for a whole download, which is held to the newest date that its lookup has met.
func (c *Client) sendToNewest(ctx context.Context, r httpclient.Request, found UnversionedError) (resp *http.Response, err error) {
	listed := found.Newest.Format(time.RFC3339)
	isOlder := func(resp *http.Response) bool { return statedDate(resp) != "" && statedDate(resp) < listed }
	if !found.Mirrored {
		if resp, err = c.sendPatiently(ctx, r); err != nil || !isOlder(resp) { // The server has just answered the lookup.
			return resp, err
		}
		httpclient.Discard(resp)
	}
	if resp, err = sendUntilDated(ctx, c.sendPatiently, r, found.Newest, isOlder); resp != nil || err != nil {
		return resp, err
	}
	if r.Method = http.MethodHead; !r.Presigned {
		if resp, err = c.askAgain(ctx, r); err == nil && statedDate(resp) >= listed { // Every further download would end the same way.
			return nil, staleCache(r)
		}
	}
	return nil, lagging(r)
}

func staleCache(r httpclient.Request) error {
	return r.Misconfigured("the server gives a newer date for a HEAD than with the file, so a cache may be sending " +
		"an old version; purge that cache, or add #sha256=DIGEST to the URL")
}

func lagging(r httpclient.Request) error {
	return httpclient.Unsettled(r.Garbled("an older file than one of its servers has described"))
}
