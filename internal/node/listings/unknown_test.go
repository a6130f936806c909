package listings

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestAnIdentifierThatNobodyKnowsIsNotAwaitedForEver(t *testing.T) {
	for reason, ends := range map[string]bool{wire.NobodyKnows + " it, and 10.0.0.1 is away": true, "no coordinator answers": false} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			_, err := awaitKnown(ctx, func(string) {}, func(ctx context.Context, waiting func(string)) (source.Listing, error) {
				waiting(reason)
				<-ctx.Done()
				return source.Listing{}, ctx.Err()
			})
			if ended := errcode.Is(err, errcode.Unavailable) && strings.Contains(err.Error(), reason); ended != ends {
				t.Errorf("a lookup that waits because %s ends with %v", reason, err)
			}
		})
	}
}
