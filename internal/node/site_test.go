package node_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/transport/auth"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestANewKeyRollsThroughASite(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(weights), 3)
	s.nodes[0].pull(model, 1)
	old, next := s.key, auth.NewKey()
	for _, keys := range [][]auth.Key{{old, next}, {next, old}, {next}} {
		for _, n := range s.nodes {
			n.stop()
			n.cfg.Key, n.cfg.OldKeys = keys[0], keys[1:]
			n.start()
			s.awaitMembers(3)
		}
	}
	pullTogether(s.nodes, model, 1)
	s.wantOriginBytes(weights.Size + s.excused(weights.Path, 1))
	paid := s.hub.Sent(siteName)

	left := s.add() // It still has the old key.
	eventually(t, "the node with the old key is told why", func() bool { return left.warns("fleet key") })
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := left.tryPull(ctx, model, ""); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a node outside its site pulled with %v; it must wait, not go to the origin alone", err)
	}
	s.wantOriginBytes(paid)
}

func TestShutdownEndsPullsAndFreesEverything(t *testing.T) {
	t.Parallel()
	s := startSite(t, slowly(repo(weights)), 3)
	leaver := s.nodes[0]
	outcome, cancel := leaver.pullInBackground("org/big")
	defer cancel()
	eventually(t, "the pull is under way", func() bool { return leaver.status().Received.Origin > 0 })
	leaver.stop()
	if err := <-outcome; !errcode.Is(err, errcode.Unavailable) {
		t.Errorf("the pull ended with %v, want an error that invites a retry", err)
	}
	if _, err := leaver.Status(t.Context()); err == nil {
		t.Error("a stopped node gave its status")
	}
	must(net.Listen("tcp", leaver.cfg.Listen.String())).Close()
	s.nodes = s.nodes[1:]
	s.awaitMembers(2)

	leaver.start() // The data folder is free too.
	s.awaitMembers(3)
}

func TestAnEmbeddedNodeNeedsNoSite(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(weights, config), 0)
	s.add(func(c *node.Config) { c.Listen, c.Join = wire.Addr{}, nil }).pull(model, 2)
	s.wantOriginBytes(weights.Size + config.Size + s.excused(weights.Path, 1))
}
