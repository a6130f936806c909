package node

import (
	"cmp"
	"context"
	"maps"
	"time"

	"github.com/kettle-swarm/kettle/internal/origin"
	"github.com/kettle-swarm/kettle/internal/problem"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// renewPause spaces the renewals of an order or a survey.
	renewPause = 500 * time.Millisecond
	// summaryLife is how long a site's summary is shown, and kept, without a newer one.
	summaryLife = 6 * time.Second
	// maxTurnouts bounds those that wait for a slow command. Newer ones follow.
	maxTurnouts = 64
)

// console is the operator's end of orders and surveys.
type console struct {
	turnouts  map[uint64]chan wire.Turnout // by order
	summaries map[string]*wire.Summary     // by site
	surveyed  time.Time
}

// heard takes a turnout or a summary from the coordinator.
func (n *Node) heard(m wire.Message) {
	c := &n.console
	switch m := m.(type) {
	case *wire.Turnout:
		select {
		case c.turnouts[m.Order] <- *m:
		default:
		}
	case *wire.Summary:
		if time.Since(c.surveyed) > summaryLife {
			return
		}
		c.summaries[m.Site] = m
		n.loop.Work(func() {
			select {
			case <-time.After(summaryLife):
				n.loop.Post(func() { maps.DeleteFunc(c.summaries, func(_ string, s *wire.Summary) bool { return s == m }) })
			case <-n.loop.Context().Done():
			}
		})
	}
}

// Survey returns the node's site, and the latest summary of every site: nil for one
// that has sent none lately. It asks for more, so the first call has none at all.
func (n *Node) Survey() (home string, sites map[string]*wire.Summary, err error) {
	found := map[string]*wire.Summary{n.cfg.Site: nil}
	for name := range n.cfg.Remotes {
		found[name] = nil
	}
	err = n.loop.Call(func() {
		if c := &n.console; time.Since(c.surveyed) >= renewPause {
			c.surveyed = time.Now()
			n.member.Relay(&wire.Survey{})
		}
		maps.Copy(found, n.console.summaries)
	})
	if err != nil {
		return "", nil, err
	}
	return n.cfg.Site, found, nil
}

// Pin is Resolve for an operator: without a token of the caller's, the daemon's own
// is used, as it will be on the other machines.
func (n *Node) Pin(ctx context.Context, target source.Target, token string, waiting func(reason string),
) (listing source.Listing, remembered bool, err error) {
	return n.Resolve(ctx, target, cmp.Or(token, origin.Token()), waiting)
}

// Order keeps an order standing until ctx ends, and passes on its turnouts with the
// name of this node's site. An order that is withdrawn is sent once.
func (n *Node) Order(ctx context.Context, order wire.Order, heard func(home string, t wire.Turnout)) error {
	if !order.Valid() {
		return problem.New(problem.Invalid, "the order is malformed, or has too many or too long patterns")
	}
	send := func() { n.member.Relay(&order) }
	if order.Withdrawn {
		return n.loop.Call(send)
	}
	turnouts := make(chan wire.Turnout, maxTurnouts)
	n.loop.Post(func() {
		n.console.turnouts[order.ID] = turnouts
		send()
	})
	defer n.loop.Post(func() {
		maps.DeleteFunc(n.console.turnouts, func(_ uint64, c chan wire.Turnout) bool { return c == turnouts })
	})
	ticker := time.NewTicker(renewPause)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
			n.loop.Post(send)
		case t := <-turnouts:
			heard(n.cfg.Site, t)
		}
	}
}

func newConsole() console {
	return console{turnouts: map[uint64]chan wire.Turnout{}, summaries: map[string]*wire.Summary{}}
}
