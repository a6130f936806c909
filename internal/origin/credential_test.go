package origin

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

func TestCredentialsAreRenewedAsLongAsEachBringsBytes(t *testing.T) {
	for step, want := range map[int64]errcode.Kind{1: "", 0: errcode.Denied} {
		t.Setenv("HF_TOKEN", "first")
		credential, uses := CredentialFor(source.Address{Target: repo}), int64(0)
		err := credential.Use(t.Context(), func(string) error {
			if uses++; uses == 10 {
				return nil
			}
			credential.Holds(source.Key{}, 100+step*uses)
			t.Setenv("HF_TOKEN", fmt.Sprint("token", uses))
			return errcode.New(errcode.Denied, "expired")
		})
		wantKind(t, err, want)
	}
}

func TestARefusalSaysWhyNoTokenWasSent(t *testing.T) {
	t.Setenv("HF_HUB_DISABLE_IMPLICIT_TOKEN", "1")
	err := CredentialFor(source.Address{Target: repo}).Use(t.Context(), func(string) error { return errcode.New(errcode.Denied, "no") })
	if wantKind(t, err, errcode.Denied); !strings.Contains(err.Error(), "HF_HUB_DISABLE_IMPLICIT_TOKEN") {
		t.Error(err)
	}
}
