package s3

import (
	"cmp"
	"context"
	"encoding/json"
	"os"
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

// Token returns the calling process's store and credentials, found as the aws command finds them: in the environment,
// then in the profile, then from the role of the pod, container or instance. Finding none is no error, since a bucket
// may be open to all. Credentials that are set up but cannot be had are an error.
func Token(ctx context.Context) (string, error) {
	profiles, err := loadProfiles()
	if err != nil {
		return "", err
	}
	name := cmp.Or(os.Getenv("AWS_PROFILE"), "default")
	if name != "default" && len(profiles.sections(name)) == 0 {
		return "", errcode.New(errcode.Invalid, "there is no AWS profile %q; check AWS_PROFILE and ~/.aws/config", name)
	}
	a := account{
		Endpoint: cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), profiles.endpoint(name)),
		Region:   cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"), profiles.get(name, "region")),

		VirtualHosts: nested(profiles.sections(name), "s3", "addressing_style") == "virtual",
	}
	if err := a.check(); err != nil {
		return "", err
	}
	c := chain{profiles: profiles, region: cmp.Or(a.Region, defaultRegion)}
	keys, err := c.find(ctx, name)
	if ctx.Err() != nil {
		return "", ctx.Err()
	} else if err != nil {
		return "", errcode.New(errcode.Denied, "cannot get AWS credentials: %v", err)
	}
	a.AccessKey = keys.AccessKeyID
	a.SecretKey = keys.SecretAccessKey
	a.SessionToken = keys.SessionToken
	token, err := json.Marshal(a)
	return string(token), err
}
