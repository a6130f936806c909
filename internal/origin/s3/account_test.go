package s3

import (
	"crypto/sha1"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// issuer is an instance's metadata service, a container's credential service, single sign-on and STS at once.
func issuer(w http.ResponseWriter, r *http.Request) {
	const keys = `{"Code": "Success", "AccessKeyId": %q, "SecretAccessKey": "s3cret", "Token": "session"}`
	const sts = `<%[1]sResponse xmlns="https://sts.amazonaws.com/doc/2011-06-15/"><%[1]sResult><Credentials>` +
		`<AccessKeyId>%[2]s</AccessKeyId><SecretAccessKey>s3cret</SecretAccessKey><SessionToken>session</SessionToken>` +
		`</Credentials></%[1]sResult></%[1]sResponse>`
	switch r.URL.Path {
	case "/latest/api/token":
		w.Header().Set("X-Aws-Ec2-Metadata-Token-Ttl-Seconds", "60")
		fmt.Fprint(w, "token")
	case "/latest/meta-data/iam/security-credentials/":
		fmt.Fprint(w, "role")
	case "/latest/meta-data/iam/security-credentials/role":
		fmt.Fprintf(w, keys, "instance")
	case "/failing":
		w.WriteHeader(http.StatusServiceUnavailable)
	case "/container":
		fmt.Fprintf(w, keys, "container"+r.Header.Get("Authorization"))
	case "/federation/credentials":
		fmt.Fprintf(w, `{"roleCredentials": {"accessKeyId": %q, "secretAccessKey": "s3cret", "sessionToken": "session"}}`,
			r.FormValue("role_name")+"-by-"+r.Header.Get("X-Amz-Sso_bearer_token"))
	case "/":
		if r.FormValue("RoleArn") == "forbidden" {
			w.WriteHeader(http.StatusForbidden)
			fmt.Fprint(w, "<ErrorResponse><Error><Code>AccessDenied</Code></Error></ErrorResponse>")
			return
		}
		_, signer, _ := strings.Cut(r.Header.Get("Authorization"), "Credential=")
		signer, _, _ = strings.Cut(signer, "/")
		fmt.Fprintf(w, sts, r.FormValue("Action"), r.FormValue("RoleArn")+"-by-"+signer+r.FormValue("WebIdentityToken"))
	default:
		http.NotFound(w, r)
	}
}

const configFile = `
[profile lab]
region = eu-west-1
endpoint_url = https://general.example
services = stores
s3 =
  addressing_style = virtual
[services stores]
s3 =
  endpoint_url = https://store.example
[profile reader]
role_arn = reader
source_profile = lab
[profile machine]
role_arn = reader
credential_source = Ec2InstanceMetadata
[profile loop-a]
role_arn = a
source_profile = loop-b
[profile loop-b]
role_arn = b
source_profile = loop-a
[profile mfa]
role_arn = admin
source_profile = lab
mfa_serial = 1
[profile mfa-session]
role_arn = admin
source_profile = lab
mfa_serial = 1
[profile half]
aws_secret_access_key = s3cret
[profile program]
credential_process = cat HOME/issued
[profile broken]
credential_process = cat HOME/absent
[profile chatty]
credential_process = echo s3cret
[profile sso]
sso_start_url = https://sso.example
sso_region = eu-west-1
sso_account_id = 1
sso_role_name = reader
[profile logged-out]
sso_start_url = https://other.example
sso_region = eu-west-1
sso_account_id = 2
sso_role_name = reader
`

// home makes a home folder with AWS settings, and an environment without any.
func home(t *testing.T) string {
	dir := t.TempDir()
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("HOME", dir)
	t.Setenv("PATH", dir+"/bin:"+os.Getenv("PATH"))
	login := fmt.Sprintf(".aws/sso/cache/%x.json", sha1.Sum([]byte("https://sso.example")))
	for name, text := range map[string]string{
		login:              `{"accessToken": "login", "expiresAt": "2999-01-01T00:00:00Z"}`,
		".aws/config":      strings.ReplaceAll(configFile, "HOME", dir),
		".aws/credentials": "[lab]\naws_access_key_id = lab\naws_secret_access_key = s3cret\n",
		"issued":           `{"Version": 1, "AccessKeyId": "program", "SecretAccessKey": "s3cret"}`,
		"bin/aws": `#!/bin/sh
[ "$*" = "configure export-credentials --profile=mfa-session" ] && cat "$HOME/issued"`,
		"pod":     "pod",
		"half":    "[default]\naws_secret_access_key = s3cret\n",
		"garbled": "[default]\ns3cret\n",
	} {
		path := filepath.Join(dir, name)
		if os.MkdirAll(filepath.Dir(path), 0o700) != nil || os.WriteFile(path, []byte(text), 0o700) != nil {
			t.Fatal("cannot write", path)
		}
	}
	return dir
}

func TestTheCredentialChain(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(issuer))
	defer server.Close()
	lasting := func(key string) account { return account{AccessKey: key, SecretKey: "s3cret"} }
	temporary := func(key string) account { return account{AccessKey: key, SecretKey: "s3cret", SessionToken: "session"} }
	for settings, test := range map[string]struct {
		want account
		fail errcode.Kind
	}{
		"":                               {want: temporary("instance")},
		"AWS_EC2_METADATA_DISABLED=true": {},
		"AWS_EC2_METADATA_SERVICE_ENDPOINT=http://127.0.0.1:1":                  {},
		"AWS_CONTAINER_CREDENTIALS_FULL_URI=URL/container":                      {want: temporary("container")},
		"AWS_WEB_IDENTITY_TOKEN_FILE=HOME/pod AWS_ROLE_ARN=role":                {want: temporary("role-by-pod")},
		"AWS_ACCESS_KEY_ID=env AWS_SECRET_ACCESS_KEY=s3cret AWS_PROFILE=broken": {want: lasting("env")},
		"AWS_PROFILE=lab": {want: account{
			Endpoint: "https://store.example", VirtualHosts: true, Region: "eu-west-1", AccessKey: "lab", SecretKey: "s3cret",
		}},
		"AWS_PROFILE=lab AWS_ENDPOINT_URL_S3=http://b AWS_IGNORE_CONFIGURED_ENDPOINT_URLS=true": {want: account{
			VirtualHosts: true, Region: "eu-west-1", AccessKey: "lab", SecretKey: "s3cret",
		}},
		"AWS_PROFILE=program AWS_REGION=auto AWS_ENDPOINT_URL=http://a AWS_ENDPOINT_URL_S3=http://b": {want: account{
			Endpoint: "http://b", Region: "auto", AccessKey: "program", SecretKey: "s3cret",
		}},
		"AWS_CONTAINER_CREDENTIALS_FULL_URI=URL/container AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE=HOME/pod": {
			want: temporary("containerpod"),
		},
		"AWS_PROFILE=sso":         {want: temporary("reader-by-login")},
		"AWS_PROFILE=mfa-session": {want: lasting("program")},
		"AWS_PROFILE=reader":      {want: temporary("reader-by-lab")},
		"AWS_PROFILE=machine":     {want: temporary("reader-by-instance")},

		// None of these may fall through to the instance's role.
		"AWS_ACCESS_KEY_ID=env":                                       {fail: errcode.Denied},
		"AWS_CONTAINER_CREDENTIALS_FULL_URI=URL/absent":               {fail: errcode.Denied},
		"AWS_CONTAINER_CREDENTIALS_FULL_URI=URL/failing":              {fail: errcode.Unavailable},
		"AWS_CONTAINER_CREDENTIALS_FULL_URI=http://127.0.0.1:1":       {fail: errcode.Unavailable},
		"AWS_PROFILE=broken":                                          {fail: errcode.Denied},
		"AWS_PROFILE=logged-out":                                      {fail: errcode.Denied},
		"AWS_PROFILE=chatty":                                          {fail: errcode.Denied},
		"AWS_WEB_IDENTITY_TOKEN_FILE=HOME/pod AWS_ROLE_ARN=forbidden": {fail: errcode.Denied},
		"AWS_PROFILE=mfa":                                             {fail: errcode.Denied},
		"AWS_PROFILE=loop-a":                                          {fail: errcode.Denied},
		"AWS_PROFILE=half":                                            {fail: errcode.Denied},
		"AWS_CONFIG_FILE=HOME/bin":                                    {fail: errcode.Invalid},
		"AWS_SHARED_CREDENTIALS_FILE=HOME/half":                       {fail: errcode.Denied},
		"AWS_PROFILE=absent":                                          {fail: errcode.Invalid},
		"AWS_SHARED_CREDENTIALS_FILE=HOME/garbled":                    {fail: errcode.Invalid},
		"AWS_ENDPOINT_URL=http://me:s3cret@store":                     {fail: errcode.Invalid},
		"AWS_REGION=evil.example/":                                    {fail: errcode.Invalid},
	} {
		t.Run(settings, func(t *testing.T) {
			places := strings.NewReplacer("=HOME", "="+home(t), "=URL", "="+server.URL)
			t.Setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", server.URL)
			t.Setenv("AWS_ENDPOINT_URL_STS", server.URL)
			t.Setenv("AWS_ENDPOINT_URL_SSO", server.URL)
			for setting := range strings.FieldsSeq(settings) {
				name, value, _ := strings.Cut(places.Replace(setting), "=")
				t.Setenv(name, value)
			}
			token, err := Token(t.Context())
			if test.fail != "" {
				if !errcode.Is(err, test.fail) || strings.Contains(err.Error(), "s3cret") {
					t.Errorf("got %v, want a problem of kind %s that shows no secret", err, test.fail)
				}
				return
			}
			var got account
			if err != nil || json.Unmarshal([]byte(token), &got) != nil || got != test.want {
				t.Errorf("got %s, %v; want %+v", token, err, test.want)
			}
		})
	}
}

func TestAnInstanceWhoseServiceIsBusyHasNotLostItsRole(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			w.Header().Set("X-Aws-Ec2-Metadata-Token-Ttl-Seconds", "60")
			fmt.Fprint(w, "token")
		} else {
			w.WriteHeader(http.StatusTooManyRequests)
		}
	}))
	defer server.Close()
	home(t)
	t.Setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", server.URL)
	if _, err := Token(t.Context()); !errcode.Is(err, errcode.Unavailable) {
		t.Errorf("got %v", err)
	}
}
