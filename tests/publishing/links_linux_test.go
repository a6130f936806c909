package publishing

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

// connections counts those that are established between two nodes.
func (f *fleet) connections(a, b *cluster.Node) (count int) {
	const established = "01"
	prefix := func(n *cluster.Node) string {
		return fmt.Sprintf("%08X:", binary.NativeEndian.Uint32(netip.MustParseAddrPort(n.Listen).Addr().AsSlice()))
	}
	sockets, err := os.ReadFile("/proc/net/tcp")
	f.Must(err)
	for line := range strings.Lines(string(sockets)) {
		if field := strings.Fields(line); strings.HasPrefix(field[1], prefix(a)) && strings.HasPrefix(field[2], prefix(b)) && field[3] == established {
			count++
		}
	}
	return count
}

func TestNamesCostTheCoordinatorNoConnections(t *testing.T) {
	f := start(t, 7, 0)
	for _, member := range f.here[1:] {
		f.Await("a member has one connection to its coordinator", func() bool { return f.connections(f.here[0], member) == 1 })
	}
}
