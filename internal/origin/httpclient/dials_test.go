package httpclient

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kettle-swarm/kettle/internal/transport/descriptors"
)

func TestAServerThatIsSlowToAcceptCollectsNoDials(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	at, _ := url.Parse(server.URL)
	c := New(Config{Hub: at})
	defer c.Close()
	var dials atomic.Int64
	dial := c.transport.DialContext
	c.transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if dials.Add(1) > 1 { // It accepts no more than its first.
			<-t.Context().Done()
			return nil, t.Context().Err()
		}
		return dial(ctx, network, address)
	}
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			for range descriptors.PerOrigin() / 2 {
				if !c.Answers(t.Context(), at) {
					t.Error("a request has failed")
				}
			}
		})
	}
	if callers.Wait(); dials.Load() > int64(descriptors.PerOrigin()) {
		t.Errorf("%d connections are open or pending", dials.Load())
	}
}
