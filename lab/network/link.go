package network

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/vishvananda/netlink"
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

// connect joins two ends by a link. Its Up is the rate from a to b.
func (r *routed) connect(a, b end, link Link) error {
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
			err = e.raise(r.congestion, r.packet)
		}
	}
	if err == nil {
		err = a.awaitCarrier()
	}
	if err == nil {
		err = reshape(a, b, Link{Queue: link.Queue}, link)
	}
	if err != nil {
		return fmt.Errorf("link %s to %s: %w", a.addr, b.addr, err)
	}
	return nil
}

// reshape changes those directions of a link that differ, and leaves the queue of any other as it is.
func reshape(a, b end, from, to Link) (err error) {
	if from.Up != to.Up || from.Queue != to.Queue {
		err = a.limit(to.Up, to.Queue)
	}
	if err == nil && (from.Down != to.Down || from.Queue != to.Queue) {
		err = b.limit(to.Down, to.Queue)
	}
	return err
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

// raise brings the end up. Its route names the congestion control, which leaves the machine's settings as they are.
func (e end) raise(congestion string, packet int) error {
	return e.with(func(link netlink.Link) error {
		if err := errors.Join(netlink.LinkSetARPOff(link), netlink.LinkSetMTU(link, packet)); err != nil {
			return err
		}
		if err := netlink.AddrAdd(link, &netlink.Addr{IPNet: ipNet(Only(e.addr))}); err != nil {
			return err
		}
		if err := netlink.LinkSetUp(link); err != nil {
			return err
		}
		return netlink.RouteAdd(&netlink.Route{
			LinkIndex: link.Attrs().Index, Dst: ipNet(e.reaches), Scope: netlink.SCOPE_LINK, Congctl: congestion,
		})
	})
}

// awaitCarrier returns once the end can send. The end that was raised first drops every packet until a kernel worker
// has noticed that the other is up, which on a busy machine can be after the first packets are sent.
func (e end) awaitCarrier() error {
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Millisecond) {
		up := false
		err := e.with(func(link netlink.Link) error {
			up = link.Attrs().OperState == netlink.OperUp
			return nil
		})
		if up || err != nil {
			return err
		}
	}
	return errors.New("it has not come up")
}

// traffic counts what the end has received and sent, as if in Ethernet frames.
func (e end) traffic() (in, out Count) {
	_ = e.with(func(link netlink.Link) error { // a link that is gone has no count
		counts := link.Attrs().Statistics
		count := func(bytes, packets uint64) Count {
			return Count{int64(bytes) + int64(packets)*missingHeader(link), int64(packets)}
		}
		in = count(counts.RxBytes, counts.RxPackets)
		out = count(counts.TxBytes, counts.TxPackets)
		return nil
	})
	return in, out
}

// missingHeader returns how much shorter a device's packets are than Ethernet frames.
func missingHeader(link netlink.Link) int64 {
	if _, isTUN := link.(*netlink.Tuntap); isTUN {
		return ethernetHeader
	}
	return 0
}

func ipNet(p netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: p.Addr().AsSlice(), Mask: net.CIDRMask(p.Bits(), p.Addr().BitLen())}
}
