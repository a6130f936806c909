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

// atNewestDate returns a file with the newest date that its servers give, and marks the file as Mirrored if they give others.
// The key has only a size if ranges cannot be held to that date.
func (c *Client) atNewestDate(ctx context.Context, r httpclient.Request, address string, file source.Entry) (source.Entry, error) {
	whole := source.Entry{Path: file.Path, Key: source.Key{Size: file.Key.Size}}
	r.Range, r.Close = httpclient.FirstByte, true
	if file.Unranged { // A GET would bring the whole file.
		r.Method = http.MethodHead
	}
	var newest http.Header
	dates := map[string]bool{}
	for range dateSamples {
		resp, err := c.askAgain(ctx, r)
		if err != nil {
			return file, err
		}
		httpclient.Progress(ctx)
		size, err := probedSize(r, resp)
		sameButForDate := err == nil && size == file.Key.Size && httpclient.StrongETag(resp.Header) == file.ETag && via(r, resp) == file.Via
		date := httpclient.Modified(resp.Header)
		if unsettled := date != file.Modified && httpclient.JustWritten(resp.Header); !sameButForDate || unsettled {
			return whole, nil
		}
		if dates[date] = true; date > httpclient.Modified(newest) {
			newest = resp.Header
		}
	}
	var sum source.Checksum
	if file.Key.Kind == source.Checked {
		sum = file.Key.Checksum()
	}
	switch date := httpclient.Modified(newest); {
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
	conditional := r
	conditional.IfModifiedSince = listed.Add(-time.Second) // An older server then sends no bytes in vain.
	for range maxMirrorTries {
		resp, err := c.http.Send(ctx, conditional)
		if err != nil {
			return nil, err
		}
		older := httpclient.IsRedated(resp.Header, file) && httpclient.Modified(resp.Header) < file.Modified
		if !older && resp.StatusCode != http.StatusNotModified {
			return resp, nil
		}
		httpclient.Discard(resp)
		httpclient.Progress(ctx)
		if conditional.Close = true; older && resp.StatusCode != http.StatusNotModified && r.Range != httpclient.FirstByte {
			conditional.IfModifiedSince, _ = http.ParseTime(resp.Header.Get("Last-Modified")) // nginx heeds only its own date.
		}
	}
	return c.http.Send(ctx, r)
}
