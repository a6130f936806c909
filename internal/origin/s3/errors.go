package s3

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// unfitError is the source.Unfit.Rule of an object that cannot be offered as a file. The rest of its prefix can.
type unfitError string

func (e unfitError) Error() string { return string(e) }

// failure is what a store says about a request that it has refused. The rest of its answer is not read, because it may
// repeat the request's credentials.
type failure struct {
	Code   string
	Region string
}

// readFailure reads and closes a response that is not a success.
func readFailure(resp *http.Response) failure {
	var why failure
	_ = xml.Unmarshal(httpclient.ReadFailure(resp), &why) // The status will do without it.
	if named := resp.Header.Get("X-Amz-Bucket-Region"); named != "" {
		why.Region = named
	}
	return why
}

// describeFailure spells a status and a server's code. A code that has more than letters and dots is left out: it may be anything.
func describeFailure(status int, code string) string {
	notLetter := func(r rune) bool { return (r < 'a' || r > 'z') && (r < 'A' || r > 'Z') && r != '.' }
	if code == "" || len(code) > 64 || strings.ContainsFunc(code, notLetter) {
		return fmt.Sprint("status ", status)
	}
	return fmt.Sprint("status ", status, " ", code)
}

// explain classifies a failure, and says what to do about it.
func (b bucket) explain(r httpclient.Request, resp *http.Response, why failure) *errcode.Error {
	host, status := resp.Request.URL.Host, resp.StatusCode
	reason := describeFailure(status, why.Code)
	denied := func(advice string) *errcode.Error {
		return r.Fail(errcode.Denied, "%s denies access (%s); %s", host, reason, advice)
	}
	invalid := func(advice string) *errcode.Error {
		err := denied(advice)
		err.BadToken = why.Code != "SignatureDoesNotMatch" // A proxy may have spoilt just this request.
		return err
	}
	switch why.Code {
	case "NoSuchBucket":
		return r.Fail(errcode.RepoNotFound, "%s has no such bucket; check its name and AWS_ENDPOINT_URL", host)
	case "SlowDown", "KMS.ThrottlingException":
		err := r.Fail(errcode.Throttled, "%s is limiting requests; the pull goes on when it allows", host)
		err.RetryAfter = time.Second
		return err
	case "RequestTimeTooSkewed":
		err := r.Fail(errcode.Unavailable, "%s refuses requests from a machine whose clock is wrong; set it", host)
		err.MayBeLocal = true
		return err
	case "RequestTimeout":
		return r.Garbled("%s", reason)
	case "ExpiredToken", "InvalidToken", "TokenRefreshRequired":
		return invalid("the AWS credentials have expired, so log in again")
	case "InvalidAccessKeyId", "SignatureDoesNotMatch":
		return invalid("check the AWS credentials, and that AWS_ENDPOINT_URL names the store that issued them")
	case "InvalidObjectState":
		return r.Fail(errcode.Denied, "%s denies access (%s); %w", host, reason, unfitError(source.Archived))
	}
	switch {
	case strings.HasPrefix(why.Code, "KMS.") && status == http.StatusBadRequest:
		return r.Fail(errcode.Invalid, "%s cannot use the object's KMS key (%s); check that the key exists and is enabled", host, reason)
	case status == http.StatusPreconditionFailed:
		return r.Changed()
	case status < http.StatusBadRequest:
		return r.Fail(errcode.Invalid,
			"%s says that the bucket is elsewhere (%s); check AWS_REGION and AWS_ENDPOINT_URL",
			host, reason)
	case status == http.StatusBadRequest:
		return r.Fail(errcode.Invalid, "%s rejected the request (%s); check the name, AWS_REGION and AWS_ENDPOINT_URL",
			host, reason)
	case status != http.StatusUnauthorized && status != http.StatusForbidden:
		return r.Refused(resp)
	case b.AccessKey == "":
		return denied("no AWS credentials were found, so set AWS_PROFILE, " +
			"or AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	default:
		return denied("the AWS credentials need s3:GetObject on every object, and s3:ListBucket for a prefix; " +
			"requester-pays buckets are refused in the same way, and Kettle does not support them")
	}
}
