package listings

import (
	"cmp"
	"context"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Each machine has a loopback address of its own, so such a URL names another server on each. No other node may look it
// up, remember it or fetch it for this one.

// retryHerePause is the wait before a lookup that this node makes by itself is tried again.
const retryHerePause = time.Second

// isOwnServer reports whether an address is of this machine alone. A node that listens on loopback has its whole site on
// this machine.
func (s *Service) isOwnServer(address string) bool {
	u, err := url.Parse(address)
	if err != nil || !s.cfg.Listen.IsValid() || s.cfg.Listen.Addr().IsLoopback() {
		return false
	}
	host := strings.TrimSuffix(u.Hostname(), ".")
	ip, _ := netip.ParseAddr(host)
	return ip.Unmap().IsLoopback() || ip.IsUnspecified() || strings.HasSuffix("."+host, ".localhost")
}

// OwnKey returns the key of a server's file. Servers on different machines may give one ETag to different files.
func (s *Service) OwnKey(server string, key source.Key) source.Key {
	if s.isOwnServer(server) {
		return key.At(s.cfg.Listen.Addr().String())
	}
	return key
}

// answerHere is awaitAnswer for a server on this machine.
func (s *Service) answerHere(ctx context.Context, q wire.Question, token string, waiting func(reason string)) (*wire.Answer, error) {
	for {
		answer, downloaded := s.resolver.askOrigin(ctx, q, token, nil, func() {})
		if err := cmp.Or(s.loop.Call(func() { s.resolver.host.Downloaded(downloaded) }), ctx.Err()); err != nil {
			return nil, err
		}
		if answer.Listing != nil {
			if answer.Listing.Private && q.Target.Origin().HasRevisions() { // Another machine's repository may have the same name.
				answer.Listing.Realm = source.RealmOf(s.cfg.Listen.Addr().String())
			}
			for i, e := range answer.Listing.Files {
				answer.Listing.Files[i].Key = s.OwnKey(s.cfg.Origin.Server(q.Target, token), e.Key)
			}
		}
		if answer.Problem == nil || !answer.Problem.Passing() {
			return answer, nil
		}
		waiting(answer.Problem.Message)
		select {
		case <-ctx.Done():
		case <-time.After(max(retryHerePause, answer.Problem.RetryAfter)):
		}
	}
}
