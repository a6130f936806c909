//go:build audit

package audit

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// loseHub leaves a site that knows the listing sure that its hub is out of reach.
func (s *site) loseHub() {
	s.end(0, s.pullWith(s.nodes[:1], repo, "--include", "config.json"))
	s.spoil(func(r *response) { r.hang = true })
	time.Sleep(5 * time.Second) // A site may reuse an answer for that long.
	pulls := s.pullWith(s.nodes[1:2], repo, "--include", "config.json")
	s.end(0, pulls)
	if waited := pulls[0].ended.Sub(pulls[0].began); waited < 5*time.Second {
		s.Fatalf("the site gave up on its hub after %s", waited)
	}
	time.Sleep(time.Second)
}

// The site still takes its hub for lost as the first leases go out, and they are slow to deliver.
func TestALostHubReturnsAsAReleaseLands(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 300 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			s := start(t, 6)
			s.loseHub()
			s.spoil(func(*response) { time.Sleep(delay) })
			s.finish(s.pull(s.nodes...))
		})
	}
}

func TestABranchMovesWhileTheHubIsLost(t *testing.T) {
	s := start(t, 4)
	s.loseHub()
	s.commit = strings.Repeat("beef0123", 5)
	s.spoil(func(*response) { time.Sleep(300 * time.Millisecond) })
	time.Sleep(3 * time.Second)
	pulls := s.pull(s.nodes...)
	s.finish(pulls)
	s.say(pulls, s.commit)
}
