// Package s3 is the origin of s3:// targets: Amazon S3, or any store that speaks its API.
//
// A caller finds its own credentials, with [Token], and hands them to the node on its machine as it would a hub's
// token. The providers of credentials and the request signer are the AWS SDK's. The requests themselves go through
// httpclient, as those to every origin do.
package s3

import (
	"cmp"
	"strings"
	"sync"
	"time"

	"github.com/jellydator/ttlcache/v3"

	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// maxRegions bounds the buckets whose regions a client remembers.
const maxRegions = 1024

// Client looks up and reads objects. It is safe for concurrent use.
type Client struct {
	http *httpclient.Client
	rest time.Duration // httpclient.Rest, except in tests
	// telling has the addresses of the buckets that have lately told of their uploads.
	telling *ttlcache.Cache[string, struct{}]

	mu sync.Mutex
	// regions has, by bucket address, the regions that stores have named in place of the one that was tried.
	regions map[string]string
}

// New returns a client.
func New(client *httpclient.Client) *Client {
	return &Client{
		http: client, rest: httpclient.Rest, regions: map[string]string{}, telling: ttlcache.New(ttlcache.WithCapacity[string, struct{}](maxRegions)),
	}
}

// Server implements origin.Origin. It is the bucket's address, since two stores may have buckets of the same name.
func (c *Client) Server(target source.Target, token string) string {
	b, _ := c.bucket(target.URL, token, false) // A bad token has an empty address, and fails every request.
	return b.address
}

// Locator returns a target's Server and, if that is at Amazon, "#" and the region to which its requests go. The words "fips"
// and "dualstack" may follow.
func (c *Client) Locator(target source.Target, token string) string {
	b, err := c.bucket(target.URL, token, false)
	if err != nil || b.Endpoint != "" {
		return b.address
	}
	locator := b.address + "#" + c.region(b)
	if b.FIPS {
		locator += " fips"
	}
	if b.DualStack {
		locator += " dualstack"
	}
	return locator
}

// AddressIn returns the URL to which requests go, given the two parts of a Locator.
func AddressIn(owner, endpoint string) string {
	region, words, _ := strings.Cut(endpoint, " ")
	a := account{FIPS: strings.Contains(words, "fips"), DualStack: strings.Contains(words, "dualstack")}
	name, atAmazon := strings.CutSuffix(strings.TrimPrefix(owner, "https://"), ".s3."+partitionDomain(region))
	if !atAmazon || !validRegion(region) || strings.ContainsAny(name, "/?@:") {
		return owner
	}
	return bucket{name: name, account: a}.addressIn(region)
}

// keyAt returns the key of a location's object.
func keyAt(loc source.Location) string {
	_, key := source.SplitS3(loc.URL)
	if loc.Commit != "" {
		return folderPrefix(key) + loc.Path
	}
	return key
}

// folderPrefix returns the prefix of the objects in a folder, so that step-1 does not take in step-10.
func folderPrefix(key string) string {
	if key == "" || strings.HasSuffix(key, "/") {
		return key
	}
	return key + "/"
}

func (c *Client) region(b bucket) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return cmp.Or(c.regions[b.address], b.Region, defaultRegion)
}

func (c *Client) setRegion(b bucket, region string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.regions) == maxRegions {
		clear(c.regions)
	}
	c.regions[b.address] = region
}
