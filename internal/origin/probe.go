package origin

import (
	"context"
	"net/http"
)

// Probe reports whether the hub answers at all, with any status. It sends no
// token and names no repository, so any node can do it for its site.
func (c *Client) Probe(ctx context.Context) bool {
	resp, err := c.transport.RoundTrip(request{method: http.MethodHead}.hop(ctx, c.hub, ""))
	if err != nil {
		return false
	}
	_ = resp.Body.Close()
	return true
}
