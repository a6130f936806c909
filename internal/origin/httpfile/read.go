package httpfile

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// A server reads a file as it sends it, so a response's headers do not show a write that came after them. Unless a digest
// will, the server is asked again once the body has arrived.

const (
	// confirmPause is the longest that a confirmation goes without a request, which is less than a node takes for a stall.
	confirmPause = time.Second
	maxConfirms  = 16
)

var errSignedForGet = errors.New("a presigned URL allows no HEAD")

// Open implements origin.Origin.
func (c *Client) Open(ctx context.Context, loc source.Location, token string, offset, length int64,
) (io.ReadCloser, error) {
	r, err := newRequest(loc.URL, token, loc.Confined)
	if err != nil {
		return nil, err
	}
	r = r.ForRange(offset, length)
	resp, err := c.sendIfUnchanged(ctx, r, loc)
	if err != nil {
		return nil, c.wanderers.noteChange(loc, err)
	}
	body, err := r.ReadRange(resp, loc.Entry, offset, length)
	if !loc.Key.ByAddress() || err != nil && !errcode.Is(err, errcode.Changed) {
		return body, err
	}
	if via(r, resp) != loc.Via && resp.StatusCode < http.StatusMultipleChoices {
		httpclient.Discard(resp)
		c.wanderers.moved(loc)
		return nil, r.Changed()
	}
	checked := loc.Key.Kind == source.Checked
	if err == nil && offset == 0 {
		body, err = sniff(r, resp, body, checked)
	}
	if err != nil || checked {
		return body, c.wanderers.noteChange(loc, err)
	}
	confirm := func(makeWay func()) error {
		err := c.confirmVersion(ctx, r, loc.Entry, resp.StatusCode == http.StatusPartialContent, makeWay)
		if r.Presigned && errcode.Is(err, errcode.Denied) && !source.IsPlaceholder(loc.ETag) {
			return nil // A response may outlive its signature. Its own headers had the listed version.
		}
		return c.wanderers.noteChange(loc, err)
	}
	return httpclient.Confirmed(body, length, confirm), nil
}

// sendIfUnchanged sends a request with If-Match, since bytes of a newer version would be thrown away, and count against that
// version's bound. Some servers refuse their own ETag. So a refusal counts as a change only if the server describes another version.
func (c *Client) sendIfUnchanged(ctx context.Context, r httpclient.Request, loc source.Location) (*http.Response, error) {
	conditional := r
	conditional.IfMatch = loc.ETag
	resp, err := c.sendToListed(ctx, conditional, loc.Entry)
	if err != nil || resp.StatusCode != http.StatusPreconditionFailed || loc.ETag == "" {
		return resp, err
	}
	httpclient.Discard(resp)
	first := r.ForRange(0, 1)
	if _, err = c.askVersion(ctx, first, http.MethodHead, loc.Entry); err != nil && !errcode.Is(err, errcode.Changed) {
		_, err = c.askVersion(ctx, first, http.MethodGet, loc.Entry) // Not every server answers a HEAD.
	}
	if err != nil {
		return nil, err
	}
	httpclient.Progress(ctx)
	return c.sendToListed(ctx, r, loc.Entry)
}

// confirmVersion fails unless a file still has the listed version. Failing throws bytes away, so it waits for a server that is busy.
func (c *Client) confirmVersion(ctx context.Context, r httpclient.Request, file source.Entry, ranged bool, makeWay func()) error {
	r.Range = httpclient.FirstByte
	if makeWay == nil {
		return c.confirmAtOnce(ctx, r, file)
	}
	head := ctx
	if ranged { // Then a GET costs little more.
		var cancel context.CancelFunc
		head, cancel = context.WithTimeout(ctx, confirmPause)
		defer cancel()
	}
	// Not every server answers a HEAD, or answers it as it does a GET. A second GET saves the body from one hiccup.
	if _, err := c.askVersion(head, r, http.MethodHead, file); err == nil {
		return nil
	}
	if head.Err() != nil {
		makeWay()
	}
	for tries := 1; ; tries++ {
		httpclient.Progress(ctx)
		busy, err := c.askVersion(ctx, r, http.MethodGet, file)
		if err == nil || tries == maxConfirms || tries > 1 && !busy {
			return err
		}
		if busy {
			makeWay()
			httpclient.Progress(ctx)
			pause(ctx, confirmPause/2+rand.N(confirmPause/2))
		}
	}
}

// confirmAtOnce is confirmVersion during a response that is to go on. The server may answer nothing else until that has been read.
func (c *Client) confirmAtOnce(ctx context.Context, r httpclient.Request, file source.Entry) error {
	ctx, cancel := context.WithTimeout(ctx, confirmPause)
	defer cancel()
	busy, err := c.askVersion(ctx, r, http.MethodHead, file)
	if err != nil && !busy && ctx.Err() == nil {
		_, err = c.askVersion(ctx, r, http.MethodGet, file)
	}
	if err == nil || errcode.Is(err, errcode.Changed) {
		return err
	}
	return r.Fail(errcode.Unavailable, "the server has put off a check of the file's version")
}

// askVersion is one try of confirmVersion. Busy is set if the server is limiting its requests.
func (c *Client) askVersion(ctx context.Context, r httpclient.Request, method string, file source.Entry) (busy bool, _ error) {
	if r.Method = method; r.Presigned && method == http.MethodHead {
		return false, errSignedForGet
	}
	// A condition saves a server that ignores Range from sending the file. A 304 need not state the date, so If-None-Match would hide a new one.
	if file.Modified == "" {
		r.IfNoneMatch = file.ETag
	} else if method == http.MethodGet && file.Unranged {
		r.IfModifiedSince, _ = time.Parse(time.RFC3339, file.Modified)
	}
	resp, err := c.sendToListed(ctx, r, file)
	if err != nil {
		return false, err
	}
	httpclient.Discard(resp)
	found := resp.StatusCode == http.StatusOK || resp.StatusCode == http.StatusPartialContent
	unmodified := resp.StatusCode == http.StatusNotModified
	switch now := httpclient.StrongETag(resp.Header); {
	case unmodified && (now == "" || now == file.ETag), found && httpclient.IsVersion(resp.Header, file):
		return false, nil
	case unmodified, found && now != "" && !httpclient.IsHTML(resp.Header), resp.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		return false, r.ChangedTo(resp.Header, file)
	}
	return isBusy(resp), r.Refused(resp)
}

// Body is a whole file on its way.
type Body interface {
	io.ReadCloser
	// Current reports, once all of it has been read, whether the server shows that the URL still leads to this file.
	Current() bool
}

// Download reads a whole file with one unranged GET. Stated is as in [UnversionedError]. A cut body is an error,
// and so is one whose cut nothing could show.
func (c *Client) Download(ctx context.Context, target source.Target, token string, stated int64) (Body, error) {
	r, err := newRequest(target.URL, token, target.Confined)
	if err != nil {
		return nil, err
	}
	resp, err := c.sendPatiently(ctx, r) // The server has just answered the lookup.
	if err != nil {
		return nil, err
	}
	if resp.StatusCode != http.StatusOK {
		httpclient.Discard(resp)
		return nil, r.Refused(resp)
	}
	if err := checkPage(r, resp); err != nil {
		httpclient.Discard(resp)
		return nil, err
	}
	body := httpclient.Steady(r.Body(resp, httpclient.UnknownLength))
	d := &download{Closer: body, client: c, ctx: ctx, request: r, resp: resp, stated: stated, named: source.StatedDigest(target.URL)}
	if sum, parts := httpclient.Checksum(resp, httpclient.FromS3(resp)); sum.Algorithm != 0 && parts == 0 {
		d.checker = sum.Checker()
	}
	if d.named.IsZero() {
		if body, err = sniff(r, resp, body, d.checker != nil); err != nil {
			return nil, err
		}
	}
	if d.mayBeCut() && stated == 0 {
		_ = body.Close()
		return nil, d.refuseOpenEnd()
	}
	d.body = httpclient.ReportProgress(ctx, body)
	if d.checker != nil {
		d.body = io.TeeReader(d.body, d.checker)
	}
	if !d.named.IsZero() || d.checker == nil && httpclient.JustWritten(resp.Header) {
		d.digest = sha256.New()
		d.body = io.TeeReader(d.body, d.digest)
	}
	return d, nil
}

// download is the body of an unversioned file. It ends cleanly only if nothing shows that it is cut, damaged or mixed.
type download struct {
	io.Closer
	client      *Client
	ctx         context.Context // io.Reader has no room for it.
	request     httpclient.Request
	resp        *http.Response
	body        io.Reader
	checker     *source.Checker // or nil
	digest      hash.Hash       // set if the URL states a digest, or the file has just been written
	named       manifest.Hash   // the digest that the URL states, or zero
	stated, got int64
	putOff      bool // the server was too busy to say whether the file had changed
	restless    bool // its date keeps moving
	end         error
}

func (d *download) Read(p []byte) (n int, err error) {
	if d.end != nil {
		return 0, d.end
	}
	n, err = d.body.Read(p)
	if d.got += int64(n); errors.Is(err, io.EOF) {
		err = d.judge()
	}
	d.end = err
	return n, err
}

// judge returns io.EOF for a body that is the whole file.
func (d *download) judge() error {
	switch {
	case d.got < d.stated:
		return d.request.Garbled("%d of the %d bytes that it had stated", d.got, d.stated)
	case d.mayBeCut() && d.got != d.stated:
		return d.refuseOpenEnd()
	case !d.named.IsZero() && manifest.Hash(d.digest.Sum(nil)) != d.named:
		return d.request.Fail(errcode.Corrupt, "the server sent %d bytes with another SHA-256", d.got)
	case !d.named.IsZero():
	case d.checker != nil && !d.checker.Matches():
		return d.request.Fail(errcode.Corrupt, "the bytes do not match the checksum that came with them; try again, and if "+
			"this lasts, check the origin and any proxy before it")
	case d.checker == nil:
		if err := d.checkUnchanged(); err != nil {
			return err
		}
	}
	switch {
	case d.putOff:
		return d.request.Garbled("a file, and was then too busy to say whether it changed on its way")
	case d.restless && d.digest != nil:
		return d.readAgain()
	}
	return cmp.Or(d.ctx.Err(), io.EOF) // A check that was cut short has shown nothing.
}

// mayBeCut reports whether only a size that the server has stated elsewhere could show that the body is whole.
func (d *download) mayBeCut() bool {
	return httpclient.EndsByClosing(d.resp) && d.named.IsZero() && d.checker == nil
}

// refuseOpenEnd ends only this machine's pulls, since its proxy may have dropped the length.
func (d *download) refuseOpenEnd() error {
	return d.request.Misconfigured("the server gives no length, and ends the file by closing the connection, so a cut download " +
		"would look complete; add #sha256=DIGEST to the URL, or have the server and any proxy send Content-Length")
}

// readAgain returns io.EOF if the file has the same bytes a second later.
func (d *download) readAgain() error {
	pause(d.ctx, time.Second)
	resp, err := d.client.sendPatiently(d.ctx, d.request)
	if err != nil {
		return err
	}
	if resp.StatusCode != http.StatusOK {
		httpclient.Discard(resp)
		return d.request.Refused(resp)
	}
	body, again := httpclient.Steady(d.request.Body(resp, httpclient.UnknownLength)), sha256.New()
	defer body.Close()
	if _, err := io.Copy(again, httpclient.ReportProgress(d.ctx, body)); err != nil {
		return err
	}
	if !bytes.Equal(again.Sum(nil), d.digest.Sum(nil)) {
		return d.changedOnItsWay()
	}
	return io.EOF
}

// Current implements Body. It takes the same place, and a time or an ETag that is the same.
func (d *download) Current() bool {
	sent, r := d.resp.Header, d.request
	if !d.named.IsZero() || sent.Get("Last-Modified")+sent.Get("ETag") == "" {
		return !d.named.IsZero()
	}
	for _, method := range []string{http.MethodHead, http.MethodGet} { // Not every server answers a HEAD.
		if r.Method = method; method == http.MethodGet {
			r.Range = httpclient.FirstByte
		}
		resp, err := d.client.http.Send(d.ctx, r)
		if err != nil {
			continue
		}
		httpclient.Discard(resp)
		if size, err := probedSize(r, resp); err == nil {
			same := func(name string) bool { return resp.Header.Get(name) == sent.Get(name) }
			return same("Last-Modified") && same("ETag") && via(r, resp) == via(r, d.resp) && (size == d.got || size <= 0)
		}
	}
	return false
}

// checkUnchanged fails if the server now describes another file than it sent: a longer one, or one of another time or
// ETag. Those two say nothing if the server makes them up for each response, or is several machines that disagree.
func (d *download) checkUnchanged() error {
	if d.request.Presigned {
		return nil
	}
	sent := d.resp.Header
	fresh := modifiedSince(sent, sent)
	if fresh { // It may be being written, so give the writer time to show.
		pause(d.ctx, time.Second)
	}
	now, size := d.describe()
	switch {
	case size > d.got, differs(sent, now, "ETag") && d.keepsSaying(now, "ETag"):
		return d.changedOnItsWay()
	case !differs(sent, now, "Last-Modified"):
		return nil
	case source.IsPlaceholder(sent.Get("ETag")): // The time is its version.
		return d.changedOnItsWay()
	case fresh: // A time that is made up will have moved on by then. So will that of a file that is still being written.
		pause(d.ctx, time.Second)
		d.restless = true
	}
	writtenSince := !fresh && modifiedSince(now, sent)
	switch {
	case !writtenSince && !d.keepsSaying(now, "Last-Modified"):
		return nil
	case sent.Get("ETag") == "" || sent.Get("ETag") != now.Get("ETag"):
		return d.changedOnItsWay()
	}
	return d.settleDates(httpclient.Modified(now), fresh || writtenSince)
}

func (d *download) changedOnItsWay() error {
	return httpclient.Unsettled(d.request.Garbled("a file that changed on its way"))
}

// settleDates judges a download whose ETag a HEAD has given with another date. Servers that answer in turn soon give a HEAD the
// download's date. If none does, and a GET keeps its own date, the two methods have different sources, and only the newer one can be current.
// Set recent if either date is about the present: one of several servers may then have written the file on its way.
func (d *download) settleDates(headDate string, recent bool) error {
	const heads = 20
	sent := httpclient.Modified(d.resp.Header)
	for range heads {
		now, _ := d.describe()
		switch inTurn := httpclient.Modified(now) == sent; {
		case now == nil, inTurn && recent:
			return d.changedOnItsWay()
		case inTurn:
			return nil
		}
		headDate = max(headDate, httpclient.Modified(now))
	}
	resp, err := d.client.http.Send(d.ctx, d.request)
	if err != nil {
		return d.changedOnItsWay()
	}
	httpclient.Discard(resp)
	getDate := httpclient.Modified(resp.Header)
	willBeReadAgain := d.restless && d.digest != nil
	switch {
	case resp.StatusCode != http.StatusOK || resp.Header.Get("ETag") != d.resp.Header.Get("ETag"):
	case getDate > headDate && (getDate == sent || willBeReadAgain):
		return nil
	case getDate == sent: // Every further download would end the same way.
		return d.request.Misconfigured("the server gives a newer date for a HEAD than with the file, so a cache may be sending " +
			"an old version; purge that cache, or add #sha256=DIGEST to the URL")
	}
	return d.changedOnItsWay()
}

// modifiedSince reports whether a response says that its file was written at about the time of another, or later.
func modifiedSince(h, other http.Header) bool {
	modified, err := http.ParseTime(h.Get("Last-Modified"))
	return err == nil && httpclient.ServerTime(other).Sub(modified) <= time.Second
}

func differs(a, b http.Header, name string) bool {
	return a.Get(name) != "" && b.Get(name) != "" && a.Get(name) != b.Get(name)
}

// keepsSaying reports whether a few more answers of the server agree with one on a header.
func (d *download) keepsSaying(said http.Header, name string) bool {
	for range 3 {
		again, _ := d.describe()
		if again == nil || differs(said, again, name) {
			return again == nil
		}
	}
	return true
}

// describe returns the headers and the size that a HEAD gives for the file, or nothing. It first asks the place that the
// file came from, since a redirect may pick another mirror each time. That link may be signed for GET alone.
func (d *download) describe() (_ http.Header, size int64) {
	r := d.request
	r.Method = http.MethodHead
	if final := d.resp.Request.URL; final.String() != r.URL.String() {
		direct := r
		direct.URL, direct.Token = final, ""
		if header, size := d.head(direct); header != nil {
			return header, size
		}
	}
	return d.head(r)
}

// head is one request of describe. It waits for a server that is busy.
func (d *download) head(r httpclient.Request) (_ http.Header, size int64) {
	began := time.Now()
	for waited := false; ; waited = true {
		resp, err := d.client.http.Send(d.ctx, r)
		if err != nil && waited {
			return d.glimpse(r)
		} else if err != nil {
			return nil, 0
		}
		httpclient.Discard(resp)
		switch {
		case isBusy(resp) && time.Since(began)+confirmPause >= busyPatience:
			return d.glimpse(r)
		case isBusy(resp):
			pause(d.ctx, confirmPause)
		case resp.StatusCode != http.StatusOK || checkPage(r, resp) != nil:
			return nil, 0
		default:
			return resp.Header, resp.ContentLength
		}
	}
}

// glimpse is head by a GET, for a server that has put off every HEAD. That may be how it refuses the method.
func (d *download) glimpse(r httpclient.Request) (_ http.Header, size int64) {
	r.Method, r.Range = http.MethodGet, httpclient.FirstByte
	resp, err := d.client.http.Send(d.ctx, r)
	if err == nil {
		httpclient.Discard(resp)
		if size, err = probedSize(r, resp); err == nil {
			return resp.Header, size
		}
	}
	d.putOff = d.putOff || errcode.From(err).Passing()
	return nil, 0
}
