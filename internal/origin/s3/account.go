package s3

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

const (
	// credentialTimeout bounds a request to a service that issues credentials. Most machines have no metadata service,
	// and a request to its address may get no answer at all, so that one gets less.
	credentialTimeout = 30 * time.Second
	metadataTimeout   = 2 * time.Second
	// maxRoles bounds a chain of profiles that each assume a role, which may be a loop.
	maxRoles = 8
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

// chain asks the library's providers in turn. The library's own chain would pass over one that fails, and so use
// another identity than the one that was asked for.
type chain struct {
	profiles profiles
	region   string
}

func (c chain) find(ctx context.Context, profile string) (credentials.Value, error) {
	keys, _ := (&credentials.EnvAWS{}).RetrieveWithCredContext(nil) // It cannot fail.
	if (keys.AccessKeyID == "") != (keys.SecretAccessKey == "") {
		return keys, errors.New("set both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or neither")
	} else if keys.AccessKeyID != "" {
		return keys, nil
	}
	keys, err := c.ofProfile(ctx, profile, maxRoles)
	if err != nil || keys.AccessKeyID != "" {
		return keys, err
	}
	return ofMachine(ctx)
}

// ofProfile returns the keys that a profile has, gets by single sign-on or from a program, or gets by assuming a role.
// They are empty if it says nothing about credentials.
func (c chain) ofProfile(ctx context.Context, name string, rolesLeft int) (keys credentials.Value, err error) {
	role, from := c.profiles.get(name, "role_arn"), c.profiles.get(name, "source_profile")
	switch {
	case len(c.profiles.sections(name)) == 0:
		return keys, nil
	case role == "" || from == name:
		keys, err = retrieve(ctx, &credentials.FileAWSCredentials{Profile: name}, credentialTimeout)
	case rolesLeft == 0:
		return keys, errors.New("the source_profile settings form a loop")
	case from != "":
		keys, err = c.ofProfile(ctx, from, rolesLeft-1)
	case c.profiles.get(name, "credential_source") != "":
		keys, err = ofMachine(ctx)
	}
	if err != nil {
		return keys, fmt.Errorf("profile %q: %w", name, err)
	} else if role == "" {
		return keys, nil
	}
	if keys.AccessKeyID == "" || c.profiles.get(name, "mfa_serial") != "" {
		return keys, fmt.Errorf("profile %q names a role that Kettle cannot assume by itself; "+
			"run `eval $(aws configure export-credentials --format env)` first", name)
	}
	amazon := "https://sts." + c.region + "." + amazonDomain(c.region)
	return retrieve(ctx, &credentials.STSAssumeRole{
		STSEndpoint: cmp.Or(os.Getenv("AWS_ENDPOINT_URL_STS"), amazon),
		Options: credentials.STSAssumeRoleOptions{
			AccessKey: keys.AccessKeyID, SecretKey: keys.SecretAccessKey, SessionToken: keys.SessionToken,
			Location: c.region, RoleARN: role, ExternalID: c.profiles.get(name, "external_id"),
			RoleSessionName: cmp.Or(c.profiles.get(name, "role_session_name"), "kettle"),
		},
	}, credentialTimeout)
}

// ofMachine returns the keys of the pod's, container's or instance's role. They are empty if there is none.
func ofMachine(ctx context.Context) (credentials.Value, error) {
	switch {
	case os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE") != "":
		return retrieve(ctx, &credentials.IAM{Endpoint: os.Getenv("AWS_ENDPOINT_URL_STS")}, credentialTimeout)
	case os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI")+os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI") != "":
		return retrieve(ctx, &credentials.IAM{}, credentialTimeout)
	case strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true"):
		return credentials.Value{}, nil
	}
	instance := &credentials.IAM{
		Endpoint: strings.TrimRight(os.Getenv("AWS_EC2_METADATA_SERVICE_ENDPOINT"), "/"),
		Client:   &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}, // No proxy can reach the service.
	}
	keys, _ := retrieve(ctx, instance, metadataTimeout) // A failure means that this is no instance with a role.
	return keys, nil
}

func retrieve(ctx context.Context, provider credentials.Provider, timeout time.Duration) (credentials.Value, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return provider.RetrieveWithCredContext(&credentials.CredContext{Context: ctx, Client: http.DefaultClient})
}
