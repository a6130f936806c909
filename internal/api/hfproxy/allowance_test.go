package hfproxy

import (
	"net/http"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

func TestAUsedUpAllowanceIsRefusedAsTheHubRefusesIt(t *testing.T) {
	for _, anonymous := range []bool{false, true} {
		got := refuse(&errcode.Error{Kind: errcode.Denied, OverAllowance: true}, anonymous)
		if got.status != http.StatusPaymentRequired || got.code != "EgressLimitReached" {
			t.Errorf("got %+v", got)
		}
	}
}
