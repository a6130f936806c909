package names

import (
	"context"
	"testing"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestANodeThatCannotSpeakForItsSiteIsCalledLast(t *testing.T) {
	t.Parallel()
	stray, sound := wiretest.Addr(1), wiretest.Addr(2)
	c, p := &coordinator{}, &poller{site: "b", seeds: []wire.Addr{stray}, contacts: []wire.Addr{stray, sound}}
	var reply wire.NameReply
	for range 2 {
		reply, _ = c.callSite(t.Context(), p, func(_ context.Context, to peer) (wire.NameReply, error) {
			if to.addr == stray {
				return wire.NameReply{Unanswered: []string{"b"}, Contacts: []wire.Addr{stray}}, nil
			}
			return wire.NameReply{}, nil
		})
	}
	if len(reply.Unanswered) > 0 {
		t.Errorf("the rest of the site is never called; its contacts are %v", p.contacts)
	}
}
