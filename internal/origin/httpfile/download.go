package httpfile

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"net/http"
	"time"

	"github.com/jellydator/ttlcache/v3"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Body is a whole file on its way.
type Body interface {
	io.ReadCloser
	// Current reports, once all of it has been read, whether the server shows that the URL still leads to this file.
	Current() bool
}

// Download reads a whole file with one unranged GET. Listed is the error of its lookup. A cut body is an error,
// and so is one whose cut nothing could show.
func (c *Client) Download(ctx context.Context, target source.Target, token string, listed UnversionedError) (Body, error) {
	r, err := newRequest(target.URL, token, target.Confined)
	if err != nil {
		return nil, err
	}
	named, stated := source.StatedDigest(target.URL), listed.Size
	if !named.IsZero() { // The right bytes will do, whatever their date.
		listed = UnversionedError{}
	}
	resp, err := c.sendToNewest(ctx, r, listed)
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
	d := &download{Closer: body, client: c, ctx: ctx, request: r, address: target.URL, resp: resp, began: time.Now(), stated: stated, named: named}
	d.mirrored = listed.Mirrored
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
	if d.named.IsZero() && httpclient.NamesTensors(fileName(r.URL)) {
		d.tensors = &httpclient.TensorHeader{}
		d.body = io.TeeReader(d.body, d.tensors)
	}
	if !d.named.IsZero() || d.checker == nil && httpclient.Modified(resp.Header) != "" {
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
	address     string
	resp        *http.Response
	began       time.Time // when its headers arrived
	body        io.Reader
	checker     *source.Checker          // or nil
	tensors     *httpclient.TensorHeader // or nil
	digest      hash.Hash                // set if the URL states a digest, or the file has a date and no checksum
	named       manifest.Hash            // the digest that the URL states, or zero
	stated, got int64
	putOff      bool   // the server was too busy to say whether the file had changed
	mirrored    bool   // its lookup has met servers with older dates
	restless    bool   // its date keeps moving
	newest      string // the latest date that the server has stated since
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
	default: // A gateway may make a checksum of the bytes so far.
		if err := d.checkUnchanged(); err != nil {
			return err
		}
	}
	if d.tensors != nil {
		if err := d.tensors.Check(d.request, d.resp.Header, d.got); err != nil {
			return err
		}
	}
	switch sent := statedDate(d.resp); {
	case sent != "" && d.newest > sent && !d.restless:
		d.client.wanderers.lagged.Set(d.address, "", ttlcache.DefaultTTL)
		return lagging(d.request)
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
	sent := d.resp.Header
	fresh := modifiedSince(sent, sent)
	if fresh { // It may be being written, so give the writer time to show.
		pause(d.ctx, httpclient.Rest)
	} else {
		pause(d.ctx, httpclient.Rest-time.Since(d.began))
	}
	now, size := d.describe()
	switch date := httpclient.Modified(now); {
	case d.mirrored && httpclient.WrittenLongAgo(sent) && date != "" && date < httpclient.Modified(sent): // That is one of the servers that lag.
		return nil
	case size > d.got, differs(sent, now, "ETag") && d.keepsSaying(now, "ETag"):
		return d.changedOnItsWay()
	case !differs(sent, now, "Last-Modified"):
		return nil
	case d.checker == nil && source.IsPlaceholder(sent.Get("ETag")): // The time is its version.
		return d.changedOnItsWay()
	case !httpclient.DatedNow(sent) && d.keepsPace(now):
		d.restless = true
		return nil
	case d.checker != nil:
		return nil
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

// keepsPace reports whether the file's date runs on with the server's time, from the download to a later answer and for a second more.
// It is then the present time of some other clock, or the file is being written.
func (d *download) keepsPace(later http.Header) bool {
	offset := func(h http.Header) time.Duration {
		modified, _ := http.ParseTime(h.Get("Last-Modified"))
		return httpclient.ServerTime(h).Sub(modified)
	}
	follows := func(h, earlier http.Header) bool {
		return httpclient.Modified(h) > httpclient.Modified(earlier) && (offset(h)-offset(d.resp.Header)).Abs() <= time.Second
	}
	if !follows(later, d.resp.Header) {
		return false
	}
	pause(d.ctx, httpclient.Rest)
	last, _ := d.describe()
	return follows(last, later)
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
		return staleCache(d.request)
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
	if r.Method = http.MethodHead; r.Presigned {
		return d.glimpse(r)
	}
	if final := d.resp.Request.URL; final.String() != r.URL.String() {
		direct := r
		direct.URL, direct.Token = final, ""
		if header, size := d.head(direct); header != nil {
			return header, size
		}
	}
	if header, size := d.head(r); header != nil || d.putOff || d.resp.ContentLength < 0 {
		return header, size
	}
	return d.glimpse(r) // The server answers no HEAD, and the file may be growing.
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
			d.newest = max(d.newest, statedDate(resp))
			return resp.Header, resp.ContentLength
		}
	}
}

// glimpse is head by a GET, for a server that answers no HEAD. To put off every one may be how it refuses the method.
func (d *download) glimpse(r httpclient.Request) (_ http.Header, size int64) {
	r.Method, r.Range = http.MethodGet, httpclient.FirstByte
	resp, err := d.client.http.Send(d.ctx, r)
	if err == nil {
		httpclient.Discard(resp)
		if size, err = probedSize(r, resp); err == nil {
			d.newest = max(d.newest, statedDate(resp))
			return resp.Header, size
		}
	}
	d.putOff = d.putOff || errcode.From(err).Passing()
	return nil, 0
}
