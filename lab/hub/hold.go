package hub

import (
	"context"
	"slices"
)

// A hold stops every body once the hub has sent some bytes in all.
type hold struct {
	at       int64
	released chan struct{}
}

// HoldAt has the hub send no more once it has sent so many file bytes to all sites, until release is called.
func (h *Hub) HoldAt(sent int64) (release func()) {
	l, added := &h.ledger, &hold{sent, make(chan struct{})}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.holds = append(l.holds, added)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.holds = slices.DeleteFunc(l.holds, func(other *hold) bool { return other == added })
		close(added.released)
	}
}

// reached returns a hold that is in force, or nil.
func (l *ledger) reached() *hold {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.IndexFunc(l.holds, func(h *hold) bool { return l.sent >= h.at }); i >= 0 {
		return l.holds[i]
	}
	return nil
}

// awaitHolds returns once none is in force, or the caller has left.
func (b *body) awaitHolds(ctx context.Context) {
	for h := b.hub.ledger.reached(); h != nil && ctx.Err() == nil; h = b.hub.ledger.reached() {
		select {
		case <-h.released:
		case <-ctx.Done():
		}
		b.pacer.restart()
	}
}
