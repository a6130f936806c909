package transport

import (
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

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

func TestALargeMessageMayBeSlowButMayNotTrickle(t *testing.T) {
	const length = 20 << 20
	for rate, arrives := range map[int]bool{100_000: true, 10_000: false} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			go func() {
				for second := make([]byte, rate); ; time.Sleep(time.Second) {
					if _, err := far.Write(second); err != nil {
						return
					}
				}
			}()
			_, err := io.CopyN(io.Discard, &paced{Reader: near, socket: near}, length)
			if (err == nil) != arrives {
				t.Errorf("at %d bytes a second it ends with %v", rate, err)
			}
			near.Close()
			time.Sleep(time.Second)
		})
	}
}
