package s3

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/ec2rolecreds"
	"github.com/aws/aws-sdk-go-v2/credentials/endpointcreds"
	"github.com/aws/aws-sdk-go-v2/credentials/processcreds"
	"github.com/aws/aws-sdk-go-v2/credentials/stscreds"
	"github.com/aws/aws-sdk-go-v2/feature/ec2/imds"
	"gopkg.in/ini.v1"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// credentialTimeout bounds the wait for credentials. Most machines have no metadata service, and a request to its
// address may get no answer at all, so that one gets less.
const (
	credentialTimeout = time.Minute
	metadataTimeout   = 2 * time.Second
)

var errNeedsCode = errors.New("the profile needs an MFA code")

// Token returns the calling process's store and credentials, found as the aws command finds them: in the environment,
// then in the profile, then from the role of the pod, container or instance. Finding none is no error, since a bucket
// may be open to all. Credentials that are set up but cannot be had are an error, since the next source would be
// another identity.
func Token(ctx context.Context) (string, error) {
	if (os.Getenv("AWS_ACCESS_KEY_ID") == "") != (os.Getenv("AWS_SECRET_ACCESS_KEY") == "") {
		return "", errcode.New(errcode.Denied, "set both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or neither")
	}
	configFile := cmp.Or(os.Getenv("AWS_CONFIG_FILE"), config.DefaultSharedConfigFilename())
	keysFile := cmp.Or(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), config.DefaultSharedCredentialsFilename())
	profile := cmp.Or(os.Getenv("AWS_PROFILE"), os.Getenv("AWS_DEFAULT_PROFILE"), "default")
	sections, err := readProfile(profile, keysFile, configFile)
	if err != nil {
		return "", err
	}
	settings, err := loadSettings(ctx, keysFile, configFile)
	if err != nil {
		return "", errcode.New(errcode.Denied, "cannot use the AWS settings: %w", err)
	}
	env, shared := first[config.EnvConfig](settings.ConfigSources), first[config.SharedConfig](settings.ConfigSources)
	a := account{
		Endpoint: cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), env.BaseEndpoint,
			shared.Services.ServiceValues["s3"]["endpoint_url"], shared.BaseEndpoint),
		Region:       cmp.Or(env.Region, shared.Region),
		VirtualHosts: s3Setting(sections, "addressing_style") == "virtual",
		DualStack: cmp.Or(env.UseDualStackEndpoint, shared.UseDualStackEndpoint) == aws.DualStackEndpointStateEnabled ||
			strings.EqualFold(s3Setting(sections, "use_dualstack_endpoint"), "true"),
		FIPS:        cmp.Or(env.UseFIPSEndpoint, shared.UseFIPSEndpoint) == aws.FIPSEndpointStateEnabled,
		OpaqueETags: os.Getenv("KETTLE_S3_ETAGS") == "opaque",
	}
	if ignored := cmp.Or(env.IgnoreConfiguredEndpoints, shared.IgnoreConfiguredEndpoints); ignored != nil && *ignored {
		a.Endpoint = ""
	}
	if err := a.check(); err != nil {
		return "", err
	}
	keys, err := retrieve(ctx, settings.Credentials, profile)
	if ctx.Err() != nil {
		return "", ctx.Err()
	} else if err != nil {
		return "", errcode.New(kindOf(err), "cannot get AWS credentials: %w", err)
	}
	a.AccessKey = keys.AccessKeyID
	a.SecretKey = keys.SecretAccessKey
	a.SessionToken = keys.SessionToken
	token, err := json.Marshal(a)
	return string(token), err
}

// kindOf tells a service of credentials that is failing from one that refuses.
func kindOf(err error) errcode.Kind {
	var response interface{ HTTPStatusCode() int }
	_, unreached := errors.AsType[*url.Error](err)
	if unreached || errors.Is(err, context.DeadlineExceeded) || errors.As(err, &response) &&
		(response.HTTPStatusCode() >= http.StatusInternalServerError || response.HTTPStatusCode() == http.StatusTooManyRequests) {
		return errcode.Unavailable
	}
	return errcode.Denied
}

// isFailingService reports whether a service of credentials has answered, and said that it cannot serve now.
func isFailingService(err error) bool {
	var response interface{ HTTPStatusCode() int }
	return errors.As(err, &response) && slices.Contains(
		[]int{http.StatusTooManyRequests, http.StatusInternalServerError, http.StatusServiceUnavailable}, response.HTTPStatusCode())
}

// loadSettings has the SDK read the settings, and choose the source of credentials.
func loadSettings(ctx context.Context, keysFile, configFile string) (aws.Config, error) {
	// The services of a container and an instance are on the machine's own link. Their keys must not pass a proxy.
	direct := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: credentialTimeout}
	return config.LoadDefaultConfig(ctx,
		config.WithSharedCredentialsFiles([]string{keysFile}),
		config.WithSharedConfigFiles([]string{configFile}),
		config.WithDefaultRegion(defaultRegion),
		config.WithEndpointCredentialOptions(func(o *endpointcreds.Options) { o.HTTPClient = direct }),
		config.WithEC2RoleCredentialOptions(func(o *ec2rolecreds.Options) {
			o.Client = imds.New(imds.Options{HTTPClient: direct, Retryer: aws.NopRetryer{}})
		}),
		config.WithAssumeRoleCredentialOptions(func(o *stscreds.AssumeRoleOptions) {
			o.TokenProvider = func() (string, error) { return "", errNeedsCode }
		}))
}

// retrieve returns the provider's credentials. They are empty if none are set up and the instance has no role.
func retrieve(ctx context.Context, provider aws.CredentialsProvider, profile string) (aws.Credentials, error) {
	lastResort := aws.IsCredentialsProvider(provider, (*ec2rolecreds.Provider)(nil))
	timeout := credentialTimeout
	if lastResort {
		timeout = metadataTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	keys, err := provider.Retrieve(ctx)
	if errors.Is(err, errNeedsCode) {
		// The aws command keeps the session, where the SDK would ask for a code at every pull.
		command := exec.CommandContext(ctx, "aws", "configure", "export-credentials", "--profile="+profile)
		command.Stdin, command.Stderr = os.Stdin, os.Stderr
		build := processcreds.NewCommandBuilderFunc(func(context.Context) (*exec.Cmd, error) { return command, nil })
		if keys, err = processcreds.NewProviderCommand(build).Retrieve(ctx); err != nil {
			return keys, errors.New("`aws configure export-credentials` gave none; install aws version 2, and log in")
		}
	}
	if _, fromProgram := errors.AsType[*processcreds.ProviderError](err); fromProgram {
		// The SDK's message may quote what the program printed.
		return keys, errors.New("the profile's credential_process gave none; run that by hand to see why")
	} else if err != nil && lastResort && !isFailingService(err) {
		return aws.Credentials{}, nil
	}
	return keys, err
}

// readProfile returns a profile's sections in the given files. It refuses a file that cannot be read or parsed, which
// the SDK would pass over on its way to the instance's role.
func readProfile(name string, paths ...string) (sections []*ini.Section, _ error) {
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, errcode.New(errcode.Invalid, "cannot read the AWS settings: %w; make that file readable", err)
		}
		file, err := ini.LoadSources(ini.LoadOptions{AllowNestedValues: true, SpaceBeforeInlineComment: true}, text)
		if err != nil {
			// The parser's message quotes the line, which may hold a key.
			return nil, errcode.New(errcode.Invalid,
				"%s has a line that is neither [SECTION] nor NAME = VALUE; correct it", path)
		}
		for _, s := range file.Sections() {
			if strings.TrimPrefix(s.Name(), "profile ") == name {
				sections = append(sections, s)
			}
		}
	}
	if name != "default" && len(sections) == 0 {
		return nil, errcode.New(errcode.Invalid, "there is no AWS profile %q; check AWS_PROFILE and ~/.aws/config", name)
	}
	return sections, nil
}

// s3Setting returns a setting that is indented under "s3 =", which the SDK does not read.
func s3Setting(sections []*ini.Section, name string) string {
	for _, s := range sections {
		for _, line := range s.Key("s3").NestedValues() {
			if key, value, _ := strings.Cut(line, "="); strings.TrimSpace(key) == name {
				return strings.TrimSpace(value)
			}
		}
	}
	return ""
}

// first returns the first value of type T, or its zero value.
func first[T any](values []any) (zero T) {
	for _, value := range values {
		if t, ok := value.(T); ok {
			return t
		}
	}
	return zero
}
