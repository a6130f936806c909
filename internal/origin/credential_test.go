package origin

import (
	"fmt"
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
