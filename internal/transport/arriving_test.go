package transport

import (
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/transport/auth"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestALargeMessageInASessionCountsAsProgress(t *testing.T) {
	coordinator, member := listen(t, "a", auth.Key{}), listen(t, "a", auth.Key{})
	link := coordinator.Dial(member.cfg.Self, "a", wire.ForSite)
	for _, length := range []int{100, 1 << 20} {
		link.Send(&wire.Heartbeat{Interval: 1, Warnings: []string{strings.Repeat("w", length)}})
		if _, far := expect[*wire.Heartbeat](member); (far.Progress() >= int64(length)) != (length > wire.SmallMessage) {
			t.Errorf("after a message of %d bytes, the progress is %d", length, far.Progress())
		}
	}
}
