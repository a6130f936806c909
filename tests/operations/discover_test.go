//go:build linux

package operations

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/node/state"
)

// Two machines of five are left, and neither is the seed. They go on only because their replacements find them.
func TestNewcomersFindTheirSiteByANameWhenEverySeedHasGone(t *testing.T) {
	if !isolated(t) {
		return
	}
	s := newSite(t, 0, []string{"--join", "seeds.example:17000", "--discover", "nodes.example:17000", "--restart-grace", "1s"},
		repo("org/model", 1, 4<<20))
	setHosts := s.ownHosts()
	list := func(seeds []*node, live ...*node) {
		var text strings.Builder
		for name, nodes := range map[string][]*node{"seeds.example": seeds, "nodes.example": live} {
			for _, n := range nodes {
				fmt.Fprintln(&text, strings.TrimSuffix(n.listen, ":17000"), name)
			}
		}
		setHosts(text.String())
	}
	start := func(n *node) {
		n.daemon = s.launch(n.command(append([]string{
			"serve", "--site", siteName, "--listen", n.listen, "--key-file", "key", "--hub", s.hub.URL(siteName), "--endpoint", n.http,
		}, s.flags...)...))
	}
	for range 5 {
		s.addNode()
	}
	list(s.nodes[:1], s.nodes...)
	for _, n := range s.nodes {
		start(n)
	}
	s.awaitWhole()
	for _, n := range s.nodes { // Only machines that were in an agreed site may go on without the rest.
		s.await("the site is agreed", func() bool {
			roster := state.ReadRoster(n.data(), siteName)
			return roster.Edition.Number != 0 && len(roster.Listed()) == 5
		})
	}

	for _, n := range s.nodes[:3] {
		s.check(n.daemon.cmd.Process.Kill())
	}
	s.nodes = s.nodes[3:]
	for range 3 {
		s.addNode()
	}
	list(nil, s.nodes...)
	for _, n := range s.nodes[2:] {
		start(n)
	}
	s.awaitWhole()
	s.pullAll("org/model")()
	if copies := float64(s.originBytes()) / (4 << 20); copies > 1.3 {
		t.Errorf("the site fetched %.2f copies", copies)
	}
}
