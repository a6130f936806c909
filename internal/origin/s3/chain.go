package s3

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials/ec2rolecreds"
	"github.com/aws/aws-sdk-go-v2/credentials/endpointcreds"
	"github.com/aws/aws-sdk-go-v2/credentials/processcreds"
	"github.com/aws/aws-sdk-go-v2/feature/ec2/imds"
)

const (
	// credentialTimeout bounds a request to a service that issues credentials. Most machines have no metadata service,
	// and a request to its address may get no answer at all, so that one gets less.
	credentialTimeout = 30 * time.Second
	metadataTimeout   = 2 * time.Second
	// maxRoles bounds a chain of profiles that each assume a role, which may be a loop.
	maxRoles = 8
	// containerService is where a container's relative address for credentials is asked.
	containerService = "http://169.254.170.2"
)

// chain asks the SDK's providers of credentials in the usual order. It stands in for the SDK's config package, which
// brings in the clients of four services, and so slows the start of every command and enlarges every daemon.
//
// A source that is set up but fails ends the search, since the next one would be another identity.
type chain struct {
	profiles profiles
	region   string
}

// find returns the caller's credentials, which are empty if none are set up.
func (c chain) find(ctx context.Context, profile string) (aws.Credentials, error) {
	if keys, err := lasting(os.Getenv); err != nil || keys.HasKeys() {
		return keys, err
	}
	if file := os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE"); file != "" {
		wanted := role{arn: os.Getenv("AWS_ROLE_ARN"), session: os.Getenv("AWS_ROLE_SESSION_NAME")}
		return c.assumeWithWebIdentity(ctx, wanted, file)
	}
	if keys, err := c.ofProfile(ctx, profile, maxRoles); err != nil {
		return keys, fmt.Errorf("profile %q: %w", profile, err)
	} else if keys.HasKeys() {
		return keys, nil
	}
	return ofMachine(ctx)
}

// lasting reads keys that are written out, in the environment or in a profile.
func lasting(get func(name string) string) (aws.Credentials, error) {
	keys := aws.Credentials{
		AccessKeyID:     get("AWS_ACCESS_KEY_ID"),
		SecretAccessKey: get("AWS_SECRET_ACCESS_KEY"),
		SessionToken:    get("AWS_SESSION_TOKEN"),
	}
	if (keys.AccessKeyID == "") != (keys.SecretAccessKey == "") {
		return keys, errors.New("set both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or neither")
	}
	return keys, nil
}

// ofProfile returns the credentials that a profile has or leads to. They are empty if it says nothing about any.
func (c chain) ofProfile(ctx context.Context, name string, rolesLeft int) (keys aws.Credentials, err error) {
	get := func(setting string) string { return c.profiles.get(name, strings.ToLower(setting)) }
	wanted := role{arn: get("role_arn"), session: get("role_session_name"), externalID: get("external_id")}
	switch from := get("source_profile"); {
	case get("mfa_serial") != "":
		return exported(ctx, name)
	case wanted.arn == "":
		return ownKeys(ctx, name, get)
	case get("web_identity_token_file") != "":
		return c.assumeWithWebIdentity(ctx, wanted, get("web_identity_token_file"))
	case rolesLeft == 0:
		return keys, errors.New("the source_profile settings form a loop")
	case from == name:
		keys, err = ownKeys(ctx, name, get)
	case from != "":
		keys, err = c.ofProfile(ctx, from, rolesLeft-1)
	case get("credential_source") != "":
		keys, err = ofMachine(ctx)
	}
	if err != nil {
		return keys, err
	} else if !keys.HasKeys() {
		return keys, errors.New("nothing can assume its role; check source_profile or credential_source")
	}
	return c.assume(ctx, wanted, keys)
}

// ownKeys returns the credentials of a profile, leaving its role aside.
func ownKeys(ctx context.Context, name string, get func(setting string) string) (aws.Credentials, error) {
	switch keys, err := lasting(get); {
	case err != nil || keys.HasKeys():
		return keys, err
	case get("sso_account_id") != "" || get("login_session") != "":
		return exported(ctx, name)
	case get("credential_process") != "":
		if keys, err = processcreds.NewProvider(get("credential_process")).Retrieve(ctx); err != nil {
			// The SDK's message may quote what the program printed.
			return keys, errors.New("its credential_process gave none; run that by hand to see why")
		}
		return keys, nil
	}
	return aws.Credentials{}, nil
}

// exported asks the aws command for the credentials of a profile that needs a person to log in. Whoever has such a
// profile has that command too, and it keeps and renews the login.
func exported(ctx context.Context, profile string) (aws.Credentials, error) {
	keys, err := processcreds.NewProviderCommand(processcreds.NewCommandBuilderFunc(
		func(ctx context.Context) (*exec.Cmd, error) {
			command := exec.CommandContext(ctx, "aws", "configure", "export-credentials", "--profile="+profile)
			command.Stdin = os.Stdin
			command.Stderr = os.Stderr
			return command, nil
		})).Retrieve(ctx)
	if err != nil {
		return keys, errors.New("`aws configure export-credentials` gave none; install aws version 2, and log in")
	}
	return keys, nil
}

// ofMachine returns the credentials of the container's or the instance's role. They are empty if there is none.
func ofMachine(ctx context.Context) (aws.Credentials, error) {
	// These services are on the machine's own link, which no proxy can reach.
	direct := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: credentialTimeout}
	address := os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI")
	if path := os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"); path != "" {
		address = containerService + path
	}
	if address != "" {
		return endpointcreds.New(address, func(o *endpointcreds.Options) {
			o.HTTPClient = direct
			o.AuthorizationTokenProvider = endpointcreds.TokenProviderFunc(containerToken)
		}).Retrieve(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, metadataTimeout)
	defer cancel()
	metadata := imds.New(imds.Options{HTTPClient: direct, Retryer: aws.NopRetryer{}}) // It reads AWS_EC2_METADATA_*.
	keys, err := ec2rolecreds.New(func(o *ec2rolecreds.Options) { o.Client = metadata }).Retrieve(ctx)
	if err != nil {
		return aws.Credentials{}, nil // This is no instance, or it has no role.
	}
	return keys, nil
}

// containerToken returns what a container shows to get its credentials, which may be nothing.
func containerToken() (string, error) {
	file := os.Getenv("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE")
	if file == "" {
		return os.Getenv("AWS_CONTAINER_AUTHORIZATION_TOKEN"), nil
	}
	token, err := os.ReadFile(file)
	return strings.TrimSpace(string(token)), err
}
