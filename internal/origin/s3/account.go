package s3

import (
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

// account says which store a caller uses, and as whom. As JSON it is the caller's token.
type account struct {
	// Endpoint is empty for Amazon. VirtualHosts puts the bucket's name before the endpoint's host, not in the path.
	Endpoint     string `json:"endpoint,omitempty"`
	VirtualHosts bool   `json:"virtual_hosts,omitempty"`
	Region       string `json:"region,omitempty"`
	// DualStack and FIPS choose among Amazon's endpoints. Only the first has an IPv6 address.
	DualStack bool `json:"dual_stack,omitempty"`
	FIPS      bool `json:"fips,omitempty"`
	// OpaqueETags is set for a store whose ETags look like MD5s, and are not.
	// KETTLE_S3_ETAGS=opaque sets it, and makes such a store usable; there is no gain to measure. Off because the MD5 may be all
	// that catches a damaged read. Turn it on only if every pull from a sound store fails with a wrong digest. See
	// journal/bugs/etags-that-are-no-md5.md.
	OpaqueETags bool `json:"opaque_etags,omitempty"`
	// The keys are empty for a caller who has none, whose requests are not signed.
	AccessKey    string `json:"access_key,omitempty"`
	SecretKey    string `json:"secret_key,omitempty"`
	SessionToken string `json:"session_token,omitempty"`
}

// check refuses settings that cannot be put in a request. Its errors quote none, since any may hold a secret by
// mistake.
func (a account) check() error {
	unprintable := func(r rune) bool { return r <= ' ' || r > '~' }
	switch _, err := source.NormalizeURL(a.Endpoint); {
	case a.Endpoint != "" && (err != nil || strings.ContainsAny(a.Endpoint, "?#")):
		return errcode.New(errcode.Invalid,
			"the S3 endpoint must look like https://HOST[:PORT]; check AWS_ENDPOINT_URL")
	case a.Region != "" && !validRegion(a.Region):
		return errcode.New(errcode.Invalid, "the S3 region must look like %s; check AWS_REGION", defaultRegion)
	case strings.ContainsFunc(a.AccessKey+a.SessionToken, unprintable):
		return errcode.New(errcode.Invalid, "the AWS credentials have characters that none have; check them for spaces")
	}
	return nil
}

// validRegion also keeps a region from changing the domain of a host name that it is put in.
func validRegion(region string) bool {
	const characters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_"
	return region != "" && len(region) < 64 && strings.Trim(region, characters) == ""
}
