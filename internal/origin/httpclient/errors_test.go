package httpclient

import (
	"net/http"
	"net/url"
	"testing"
)

func TestOnlyARefusalWithTheHubsCodeIsSurelyTheHubs(t *testing.T) {
	for _, status := range []int{400, 401, 402, 403, 404, 410, 451} {
		for _, code := range []string{"", "RepoNotFound"} {
			resp := &http.Response{StatusCode: status, Header: http.Header{"X-Error-Code": {code}}, Request: &http.Request{URL: &url.URL{}}}
			if why := (Request{}).Refused(resp); why.MayBeLocal != (code == "") {
				t.Errorf("status %d with code %q gave %+v", status, code, *why)
			}
		}
	}
}
