package s3

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// role is a role to assume, at the Security Token Service (STS).
type role struct{ arn, session, externalID string }

func (r role) form(action string) url.Values {
	form := url.Values{
		"Action": {action}, "Version": {"2011-06-15"}, "RoleArn": {r.arn},
		"RoleSessionName": {cmp.Or(r.session, "kettle")},
	}
	if r.externalID != "" {
		form.Set("ExternalId", r.externalID)
	}
	return form
}

// assume exchanges credentials for those of a role.
func (c chain) assume(ctx context.Context, r role, keys aws.Credentials) (aws.Credentials, error) {
	return c.askSTS(ctx, r.form("AssumeRole"), keys)
}

// assumeWithWebIdentity exchanges the token in a file, such as a Kubernetes pod has, for the credentials of a role.
func (c chain) assumeWithWebIdentity(ctx context.Context, r role, file string) (aws.Credentials, error) {
	token, err := os.ReadFile(file)
	if err != nil {
		return aws.Credentials{}, err
	}
	form := r.form("AssumeRoleWithWebIdentity")
	form.Set("WebIdentityToken", strings.TrimSpace(string(token)))
	return c.askSTS(ctx, form, aws.Credentials{})
}

// askSTS posts a form, which it signs if there are keys.
func (c chain) askSTS(ctx context.Context, form url.Values, keys aws.Credentials) (none aws.Credentials, _ error) {
	ctx, cancel := context.WithTimeout(ctx, credentialTimeout)
	defer cancel()
	amazon := "https://sts." + c.region + "." + amazonDomain(c.region)
	address := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_STS"), os.Getenv("AWS_ENDPOINT_URL"), amazon)
	body := form.Encode()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, strings.NewReader(body))
	if err != nil {
		return none, err
	}
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	if keys.HasKeys() {
		digest := fmt.Sprintf("%x", sha256.Sum256([]byte(body)))
		if err := v4.NewSigner().SignHTTP(ctx, keys, request, digest, "sts", c.region, time.Now()); err != nil {
			return none, err
		}
	}
	resp, err := http.DefaultTransport.RoundTrip(request) // It follows no redirect.
	if err != nil {
		return none, fmt.Errorf("no answer from %s: %w", request.URL.Host, err)
	}
	defer resp.Body.Close()

	type issued struct {
		ID     string `xml:"AccessKeyId"`
		Secret string `xml:"SecretAccessKey"`
		Token  string `xml:"SessionToken"`
	}
	var answer struct {
		ByKeys     issued `xml:"AssumeRoleResult>Credentials"`
		ByIdentity issued `xml:"AssumeRoleWithWebIdentityResult>Credentials"`
		Code       string `xml:"Error>Code"`
	}
	_ = xml.NewDecoder(io.LimitReader(resp.Body, maxPageSize)).Decode(&answer) // A failure leaves no keys.
	got := cmp.Or(answer.ByKeys, answer.ByIdentity)
	if got.ID == "" || got.Secret == "" {
		return none, fmt.Errorf("%s did not grant the role %s (%s); check the role and its trust policy",
			request.URL.Host, form.Get("RoleArn"), describeFailure(resp.StatusCode, answer.Code))
	}
	return aws.Credentials{AccessKeyID: got.ID, SecretAccessKey: got.Secret, SessionToken: got.Token}, nil
}
