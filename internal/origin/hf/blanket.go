package hf

import (
	"context"
	"net/http"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// blanketPatience bounds how long the news of a refusal waits for [Client.IsBlanket].
const blanketPatience = 2 * time.Second

// IsBlanket reports whether a refusal is what this machine gets even for the hub's front page. A 401 never counts,
// since a hub that has been closed altogether gives that.
func (c *Client) IsBlanket(ctx context.Context, why *errcode.Error) bool {
	if !why.MayBeLocal || why.Status != http.StatusForbidden && why.Status != http.StatusUnavailableForLegalReasons {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, blanketPatience)
	defer cancel()
	status, _ := c.http.Status(ctx, c.hub)
	return status == why.Status
}
