package s3

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/smithy-go/encoding/httpbinding"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

const (
	defaultRegion = "us-east-1"
	// emptyPayload is the SHA-256 of a request without a body.
	emptyPayload = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
)

// bucket is one bucket as one caller reaches it.
type bucket struct {
	account
	client *Client
	name   string
	// address is the bucket's URL, without a final slash. At Amazon it is the same for callers who have set different
	// regions of one partition.
	address string
	// confined is as in source.Target.
	confined bool
	// known has the files of an earlier listing by path, during a lookup.
	known map[string]source.Entry
}

// bucket returns the bucket of an s3:// URL, for the holder of a token.
func (c *Client) bucket(s3URL, token string, confined bool) (bucket, error) {
	b := bucket{client: c, confined: confined}
	b.name, _ = source.SplitS3(s3URL)
	if json.Unmarshal([]byte(token), &b.account) != nil {
		return bucket{}, errcode.New(errcode.Invalid, "the request for %s came without S3 settings; "+
			"check that the command and the daemon are of one release", s3URL)
	}
	if err := b.check(); err != nil {
		return bucket{}, err
	}
	switch endpoint, _ := source.NormalizeURL(b.Endpoint); {
	case b.Endpoint == "" && strings.HasSuffix(b.name, "--x-s3"):
		return bucket{}, errcode.New(errcode.Invalid, "s3://%s is a directory bucket, which Kettle does not support; "+
			"copy the files to a general purpose bucket", b.name)
	case b.Endpoint == "":
		b.address = "https://" + b.name + ".s3." + partitionDomain(b.Region)
	case b.VirtualHosts:
		b.address = strings.Replace(strings.TrimRight(endpoint, "/"), "://", "://"+b.name+".", 1)
	default:
		b.address = strings.TrimRight(endpoint, "/") + "/" + b.name
	}
	if confined && !c.http.Allows(b.address) {
		return bucket{}, httpclient.Forbidden(b.address)
	}
	return b, nil
}

// partitionDomain is the same for all the regions in which a name means one bucket.
func partitionDomain(region string) string {
	if strings.HasPrefix(region, "us-gov-") {
		return "us-gov-west-1." + amazonDomain(region)
	}
	return amazonDomain(region)
}

// amazonDomain follows the AWS SDK's partitions.json, which the SDK does not export.
func amazonDomain(region string) string {
	for prefix, domain := range map[string]string{
		"cn-": "amazonaws.com.cn", "eusc-": "amazonaws.eu", "eu-isoe-": "cloud.adc-e.uk",
		"us-iso-": "c2s.ic.gov", "us-isob-": "sc2s.sgov.gov", "us-isof-": "csp.hci.ic.gov",
	} {
		if strings.HasPrefix(region, prefix) {
			return domain
		}
	}
	return "amazonaws.com"
}

// addressIn returns the URL to which the bucket's requests go, if it is in the given region.
func (b bucket) addressIn(region string) string {
	host := "s3"
	if b.FIPS {
		host += "-fips"
	}
	if b.DualStack {
		host += ".dualstack"
	}
	host += "." + region + "." + amazonDomain(region)
	switch {
	case b.Endpoint != "":
		return b.address
	case strings.ContainsAny(b.name, "._") || b.name != strings.ToLower(b.name):
		return "https://" + host + "/" + b.name // Amazon's certificate would not cover it as a host name.
	default:
		return "https://" + b.name + "." + host
	}
}

// objectURL returns the URL from which the source key of an object without a digest is made.
func (b bucket) objectURL(key string) string {
	if b.Endpoint == "" {
		return "https://" + b.name + ".s3." + amazonDomain(b.Region) + "/" + escapeKey(key)
	}
	return b.address + "/" + escapeKey(key)
}

// escapeKey escapes every byte of a key but slashes and the unreserved ones, as a signature requires.
func escapeKey(key string) string { return httpbinding.EscapePath(key, false) }

// request returns a request for an object. Its URL is relative to the bucket until it is sent.
func (b bucket) request(method, key string) httpclient.Request {
	return httpclient.Request{
		Method: method, URL: &url.URL{Path: "/" + key}, Header: http.Header{}, Subject: "s3://" + b.name + "/" + key,
		Bare: true, Missing: errcode.FileNotFound, Secret: b.SessionToken,
	}
}

// send returns the response to a request, unless that is a failure. A read may be answered with a link: see [bucket.read]. If the store says that the bucket is in another
// region, it asks there.
func (b bucket) send(ctx context.Context, r httpclient.Request) (*http.Response, error) {
	region := b.client.region(b)
	for moved := false; ; moved = true {
		resp, err := b.sendIn(ctx, region, r)
		if err == nil && r.Method == http.MethodHead && !succeeded(resp) &&
			(resp.StatusCode < http.StatusNotFound || resp.StatusCode == http.StatusServiceUnavailable) { // That may be SlowDown.
			resp, err = b.repeatAsGet(ctx, region, r, resp)
		}
		if err != nil || succeeded(resp) || b.isLink(r, resp) {
			return resp, err
		}
		why := readFailure(resp)
		if moved || why.Region == region || !validRegion(why.Region) {
			problem := b.explain(r, resp, why)
			problem.MayBeLocal = problem.MayBeLocal || why.Code == "" && !problem.Passing() && problem.Kind != errcode.Changed // A store names its reason.
			return nil, problem
		}
		region = why.Region
		b.client.setRegion(b, region)
	}
}

// repeatAsGet returns a failure that has a body, which the answer to a HEAD lacks. Only the body gives the reason, and
// on some stores the bucket's region. The HEAD's failure stands if the GET succeeds, and a denial also
// stands if the GET gets no answer: it must not pass for an outage, during which memory would let the caller in.
func (b bucket) repeatAsGet(ctx context.Context, region string, r httpclient.Request, head *http.Response,
) (*http.Response, error) {
	httpclient.Discard(head)
	r.Method = http.MethodGet
	r.Range = httpclient.FirstByte
	resp, err := b.sendIn(ctx, region, r)
	denied := head.StatusCode == http.StatusForbidden
	switch {
	case err != nil && denied:
		return head, ctx.Err()
	case err == nil && (succeeded(resp) || b.isLink(r, resp) || denied && resp.StatusCode >= http.StatusInternalServerError):
		httpclient.Discard(resp)
		return head, nil
	}
	return resp, err
}

// succeeded takes status 416 for an answer, since it shows that the caller may read the object.
func succeeded(resp *http.Response) bool {
	return resp.StatusCode < http.StatusMultipleChoices || resp.StatusCode == http.StatusRequestedRangeNotSatisfiable
}

// sendIn signs a request for a region, and returns the response whatever its status.
func (b bucket) sendIn(ctx context.Context, region string, r httpclient.Request) (*http.Response, error) {
	u, err := httpclient.ParseURL(b.addressIn(region) + escapeKey(r.URL.Path))
	if err != nil {
		return nil, err
	}
	u.RawQuery = r.URL.RawQuery
	r.URL = u
	r.Header = r.Header.Clone()
	if b.AccessKey != "" {
		r.Header.Set("X-Amz-Content-Sha256", emptyPayload)
		keys := aws.Credentials{AccessKeyID: b.AccessKey, SecretAccessKey: b.SecretKey, SessionToken: b.SessionToken}
		signer := v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true }) // It is escaped already.
		request := &http.Request{Method: r.Method, URL: r.URL, Header: r.Header}
		if err := signer.SignHTTP(ctx, keys, request, emptyPayload, "s3", region, time.Now()); err != nil {
			return nil, r.Fail(errcode.Invalid, "cannot sign the request: %w", err)
		}
	}
	resp, err := b.client.http.Send(ctx, r)
	if err == nil {
		quoteETag(resp.Header)
	}
	return resp, err
}

// quoteETag adds the quotes that some stores leave out. S3's own clients take either form.
func quoteETag(h http.Header) {
	if etag := h.Get("ETag"); etag != "" && !strings.Contains(etag, `"`) && !strings.HasPrefix(etag, "W/") {
		h.Set("ETag", `"`+etag+`"`)
	}
}
