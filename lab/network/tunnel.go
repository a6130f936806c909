package network

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Many kernels are built without netem. A link with delay or loss is therefore a pair of TUN devices, between which
// the lab carries each packet itself. The kernel still shapes the rate, as packets enter the device.

// inFlight is the most packets that one direction holds: 100 ms of 240 MB/s, about all that the lab can carry.
const inFlight = 1 << 14

// tunnel joins two ends by a link with delay or loss.
func (r *routed) tunnel(a, b end, link WAN) error {
	var devices [2]*os.File
	for i, e := range []end{a, b} {
		err := e.ns.do(func() (err error) {
			devices[i], err = openTUN(e.name)
			return err
		})
		if err != nil {
			return fmt.Errorf("make a TUN device, for a link with delay or loss: %w", err)
		}
		r.tunnels = append(r.tunnels, devices[i])
		err = e.with(func(device netlink.Link) error { return netlink.LinkSetTxQLen(device, inFlight) })
		if err := errors.Join(err, e.raise(r.congestion, r.packet), e.limit(link.Rate, 0)); err != nil {
			return fmt.Errorf("link %s to %s: %w", a.addr, b.addr, err)
		}
	}
	r.carry(devices[0], devices[1], link)
	r.carry(devices[1], devices[0], link)
	return nil
}

// delay holds what a node sends to the others of its site for half of their round trip. The router turns those packets
// into a device of the node's own, and routes them as usual when the lab writes them back. So each passes through the
// lab once, and traffic with the hub not at all.
func (r *routed) delay(h Host) error {
	_, port := r.ends(h)
	name, table := fmt.Sprint("delay", h.Index), firstDelayTable+h.Index
	err := port.ns.do(func() error {
		file, err := openTUN(name)
		if err != nil {
			return err
		}
		r.tunnels = append(r.tunnels, file)
		r.carry(file, file, WAN{RoundTrip: r.roundTrip})
		device, err := netlink.LinkByName(name)
		if err != nil {
			return err
		}
		site, hub := ipNet(r.addresses.Site(h.Site)), ipNet(Only(r.addresses.Hub(h.Site)))
		rule := netlink.NewRule()
		rule.IifName, rule.Table, rule.Priority = port.name, table, table
		return errors.Join(
			netlink.LinkSetTxQLen(device, inFlight), netlink.LinkSetMTU(device, r.packet), netlink.LinkSetUp(device),
			netlink.RouteAdd(&netlink.Route{Table: table, Dst: site, LinkIndex: device.Attrs().Index}),
			netlink.RouteAdd(&netlink.Route{Table: table, Dst: hub, Type: unix.RTN_THROW}),
			netlink.RuleAdd(rule))
	})
	if err != nil {
		return fmt.Errorf("make a TUN device, for the round trip inside a site: %w", err)
	}
	return nil
}

func openTUN(name string) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return os.NewFile(uintptr(fd), name), nil
}

// carry passes packets one way, in order, until the devices are closed.
func (r *routed) carry(from, to *os.File, link WAN) {
	type packet struct {
		data    []byte
		arrives time.Time
	}
	wire := make(chan packet, inFlight)
	r.carrying.Go(func() {
		defer close(wire)
		buffer := make([]byte, r.packet)
		for {
			n, err := from.Read(buffer)
			if err != nil {
				return
			}
			if rand.Float64() >= link.Loss {
				wire <- packet{bytes.Clone(buffer[:n]), time.Now().Add(link.RoundTrip / 2)}
			}
		}
	})
	r.carrying.Go(func() {
		for p := range wire {
			time.Sleep(time.Until(p.arrives))
			_, _ = to.Write(p.data) // a packet that cannot be delivered is lost, as on any link
		}
	})
}
