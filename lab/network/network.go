// Package network gives the lab's nodes addresses and links. [Loopback] needs
// no privileges and limits nothing. [Namespaces] puts every node behind its own
// link, which the kernel shapes and cuts, out of the node's reach.
package network

import (
	"errors"
	"fmt"
	"net/netip"
	"time"
)

// ErrUnshaped is what a loopback network answers to a limit or a cut.
var ErrUnshaped = errors.New("loopback links cannot be limited or cut")

// Host names one node by the index of its site and its index there.
type Host struct{ Site, Index int }

// Link is a node's link. Rates are bytes of TCP payload a second, and zero means unlimited.
type Link struct {
	Up, Down int64
	// Queue is how much traffic each direction holds before it drops any. Zero means [DefaultQueue].
	Queue time.Duration
}

// WAN is a link between two sites, alike in both directions.
type WAN struct {
	Rate      int64
	RoundTrip time.Duration
	// Loss is the share of packets that vanish at random.
	Loss float64
}

// Layout describes the links of a network.
type Layout struct {
	// Nodes holds, for each site, each node's link.
	Nodes [][]Link
	// Between holds the link between two sites, the lower index first.
	Between map[[2]int]WAN
	// Shared holds, by site, the rate each way of one link that all its traffic with the hub and with other sites must
	// cross. A site that is not listed has no such link.
	Shared map[int]int64
	// Racks holds, by site, how its nodes are put in racks. A site that is not listed has none.
	Racks map[int]Racks
	// Congestion names TCP's congestion control. Empty means the machine's own.
	Congestion string
	// RoundTrip is that between two nodes of one site. It does not delay traffic with the hub or other sites.
	RoundTrip time.Duration
	// Packet is the MTU of every link. Zero means [DefaultPacket].
	Packet int
}

// Count is the kernel's count of one direction of a link.
type Count struct{ Bytes, Packets int64 }

// Payload returns the bytes without the headers of Ethernet, IP and TCP.
func (c Count) Payload() int64 { return c.Bytes - headerSize*c.Packets }

// Network connects nodes to each other and to the hub.
type Network interface {
	// Addresses says where everything is.
	Addresses() Addresses
	// OnNode calls f such that the sockets and processes it creates belong to the node.
	OnNode(h Host, f func() error) error
	// OnHub is like OnNode, for the hub.
	OnHub(f func() error) error
	// Limit changes a node's link. Calls for one node must not overlap.
	Limit(h Host, link Link) error
	// Drop silently discards every packet from one set of addresses to another,
	// until heal is called.
	Drop(from, to []netip.Prefix) (heal func() error, err error)
	// Traffic counts what a node has received and sent over its link, if it has one.
	Traffic(h Host) (in, out Count)
	// FromSites counts the payload that has reached a site from other sites, if there are links between them.
	FromSites(site int) int64
	// IntoRacks counts the payload that has entered each of a site's racks.
	IntoRacks(site int) []int64
	// Close releases the network.
	Close() error
}

// The address plan gives each site a /21: seven blocks of nodes, and one for
// the site's router and its view of the hub.
const (
	blocksPerSite = 8
	nodesPerBlock = 250

	// MaxSites and MaxSiteNodes bound a network.
	MaxSites     = 256 / blocksPerSite
	MaxSiteNodes = (blocksPerSite - 1) * nodesPerBlock
)

// Addresses is the address plan of a network: the first two octets of its /16.
type Addresses [2]byte

// Node returns a node's address.
func (a Addresses) Node(h Host) netip.Addr {
	return a.in(h.Site, h.Index/nodesPerBlock, 1+h.Index%nodesPerBlock)
}

// Hub returns the address at which a site reaches the hub.
func (a Addresses) Hub(site int) netip.Addr { return a.in(site, blocksPerSite-1, 1) }

// Site returns the range that holds a site's nodes and its address of the hub.
func (a Addresses) Site(site int) netip.Prefix { return netip.PrefixFrom(a.in(site, 0, 0), 21) }

// All returns the range that holds the whole network.
func (a Addresses) All() netip.Prefix { return netip.PrefixFrom(a.in(0, 0, 0), 16) }

func (a Addresses) router(site int) netip.Addr { return a.in(site, blocksPerSite-1, 254) }

func (a Addresses) in(site, block, last int) netip.Addr {
	return netip.AddrFrom4([4]byte{a[0], a[1], byte(site*blocksPerSite + block), byte(last)})
}

// Only returns the range that holds addr and nothing else.
func Only(addr netip.Addr) netip.Prefix { return netip.PrefixFrom(addr, addr.BitLen()) }

// Check reports whether the layout fits the address plan.
func (l Layout) Check() error {
	if len(l.Nodes) > MaxSites {
		return fmt.Errorf("the lab has addresses for %d sites, not %d", MaxSites, len(l.Nodes))
	}
	for _, site := range l.Nodes {
		if len(site) > MaxSiteNodes {
			return fmt.Errorf("the lab has addresses for %d nodes a site, not %d", MaxSiteNodes, len(site))
		}
	}
	return nil
}
