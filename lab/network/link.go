package network

import (
	"fmt"
	"math"
	"net"
	"net/netip"
	"time"

	"github.com/vishvananda/netlink"
)

const (
	// A shaped link queues this much traffic before it drops any.
	queueTime = 50 * time.Millisecond
	// It may send this much at once, to make up for a late timer.
	burstTime = 5 * time.Millisecond
	// minBurst covers the kernel's largest offloaded packet. Below it, the
	// shaper would split every packet and cost more CPU than the nodes do.
	minBurst = 96 << 10
)

// Both ends of every link share one hardware address, so no link needs ARP,
// whose table is shared by all namespaces and holds 1,024 entries by default.
var hardwareAddr = net.HardwareAddr{0x02, 'k', 'e', 't', 't', 'l'}

// An end is one end of a link.
type end struct {
	ns   *namespace
	name string
	// addr is the end's own address, and reaches is what lies through it.
	addr    netip.Addr
	reaches netip.Prefix
}

// connect joins two ends by a link of the given rate each way.
func connect(a, b end, rate int64) error {
	err := a.ns.do(func() error {
		return netlink.LinkAdd(&netlink.Veth{
			LinkAttrs:        netlink.LinkAttrs{Name: a.name, HardwareAddr: hardwareAddr, TxQLen: -1},
			PeerName:         b.name,
			PeerHardwareAddr: hardwareAddr,
			PeerNamespace:    netlink.NsFd(b.ns.fd),
		})
	})
	for _, e := range []end{a, b} {
		if err == nil {
			err = e.with(e.raise)
		}
		if err == nil && rate > 0 {
			err = e.limit(rate)
		}
	}
	if err != nil {
		return fmt.Errorf("link %s to %s: %w", a.addr, b.addr, err)
	}
	return nil
}

// with calls f on the end's device, inside its namespace.
func (e end) with(f func(netlink.Link) error) error {
	return e.ns.do(func() error {
		link, err := netlink.LinkByName(e.name)
		if err != nil {
			return err
		}
		return f(link)
	})
}

func (e end) raise(link netlink.Link) error {
	if err := netlink.LinkSetARPOff(link); err != nil {
		return err
	}
	if err := netlink.AddrAdd(link, &netlink.Addr{IPNet: ipNet(Only(e.addr))}); err != nil {
		return err
	}
	if err := netlink.LinkSetUp(link); err != nil {
		return err
	}
	return netlink.RouteAdd(&netlink.Route{LinkIndex: link.Attrs().Index, Dst: ipNet(e.reaches), Scope: netlink.SCOPE_LINK})
}

// limit caps what leaves through the end. Zero lifts the cap.
func (e end) limit(rate int64) error {
	if rate == 0 {
		rate = 100 << 30 // out of reach; removing the shaper would drop its queue
	}
	burst := min(max(bytesIn(burstTime, rate), minBurst), math.MaxInt32/2)
	queue := min(max(bytesIn(queueTime, rate), 2*minBurst), math.MaxInt32/2)
	return e.with(func(link netlink.Link) error {
		return netlink.QdiscReplace(&netlink.Tbf{
			QdiscAttrs: netlink.QdiscAttrs{LinkIndex: link.Attrs().Index, Handle: netlink.MakeHandle(1, 0), Parent: netlink.HANDLE_ROOT},
			Rate:       uint64(rate),
			Buffer:     netlink.Xmittime(uint64(rate), uint32(burst)),
			Limit:      uint32(burst + queue),
		})
	})
}

func bytesIn(d time.Duration, rate int64) int64 { return int64(d.Seconds() * float64(rate)) }

func ipNet(p netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: p.Addr().AsSlice(), Mask: net.CIDRMask(p.Bits(), p.Addr().BitLen())}
}
