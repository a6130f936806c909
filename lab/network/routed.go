package network

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// routed is a network of namespaces. Each site has a router, with one link to
// each of its nodes, one to the hub and one to each other site's router.
type routed struct {
	addresses Addresses
	hub       *namespace
	routers   []*namespace
	// racks holds the routers of the racks, by site.
	racks      map[int][]*namespace
	rackLayout map[int]Racks
	// borders holds, for each site, where its links to the hub and to other sites end. That is its router, unless they
	// share a link, which then runs from here to the router.
	borders []*namespace
	// tunnels are the devices that delay or lose packets, and carrying counts the goroutines that serve them.
	tunnels  []*os.File
	carrying sync.WaitGroup
	nodes    [][]*namespace
	// links holds each node's link as it is now.
	links      [][]Link
	congestion string
	roundTrip  time.Duration
	packet     int
	// drops numbers the routing tables that Drop creates.
	drops atomic.Int32
}

// These routing tables lie above the kernel's reserved ones. A table's number is also the priority of its rule, so cuts
// come before delays, and both before the main table.
const (
	firstDropTable  = 1000
	firstDelayTable = 30_000
)

// Namespaces builds a network with the given links. It needs root, and touches
// nothing in the machine's own network.
func Namespaces(layout Layout) (Network, error) {
	r := &routed{
		addresses: Addresses{10, 0}, congestion: layout.Congestion, racks: map[int][]*namespace{}, rackLayout: layout.Racks,
		roundTrip: layout.RoundTrip, packet: cmp.Or(layout.Packet, DefaultPacket),
	}
	if err := errors.Join(layout.Check(), r.build(layout)); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

func (r *routed) build(layout Layout) (err error) {
	if r.hub, err = newNamespace(); err != nil {
		return err
	}
	for site, links := range layout.Nodes {
		r.nodes = append(r.nodes, make([]*namespace, len(links)))
		r.links = append(r.links, slices.Clone(links))
		if err := r.addRouter(site, layout); err != nil {
			return err
		}
		if err := r.addRacks(site, layout); err != nil {
			return err
		}
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for site, links := range layout.Nodes {
		for index, link := range links {
			group.Go(func() error { return r.addNode(Host{site, index}, link) })
		}
	}
	if err := group.Wait(); err != nil || r.roundTrip == 0 {
		return err
	}
	for site, links := range layout.Nodes {
		for index := range links {
			if err := r.delay(Host{site, index}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *routed) addRouter(site int, layout Layout) error {
	router, err := newNamespace()
	if err != nil {
		return err
	}
	r.routers = append(r.routers, router)
	r.borders = append(r.borders, router)
	a := r.addresses
	if rate := layout.Shared[site]; rate > 0 {
		if r.borders[site], err = newNamespace(); err != nil {
			return err
		}
		inside := end{router, "border", a.router(site), a.All()}
		outside := end{r.borders[site], "site", a.router(site), a.Site(site)}
		if err := r.connect(inside, outside, Link{Up: rate, Down: rate}); err != nil {
			return err
		}
	}
	for other := range site {
		if err := r.connectSites(site, other, layout.Between[[2]int{other, site}]); err != nil {
			return err
		}
	}
	return r.connect(
		end{r.borders[site], "hub", a.router(site), Only(a.Hub(site))},
		end{r.hub, fmt.Sprint("site", site), a.Hub(site), a.Site(site)}, Link{})
}

func (r *routed) connectSites(a, b int, link WAN) error {
	if link.RoundTrip > 0 || link.Loss > 0 {
		return r.tunnel(r.towards(a, b), r.towards(b, a), link)
	}
	return r.connect(r.towards(a, b), r.towards(b, a), Link{Up: link.Rate, Down: link.Rate})
}

// towards returns a site's end of its link to another site.
func (r *routed) towards(site, other int) end {
	return end{r.borders[site], fmt.Sprint("site", other), r.addresses.router(site), r.addresses.Site(other)}
}

func (r *routed) addNode(h Host, link Link) (err error) {
	if r.nodes[h.Site][h.Index], err = newNamespace(); err != nil {
		return err
	}
	node, router := r.ends(h)
	return r.connect(node, router, link)
}

// ends returns the two ends of a node's link.
func (r *routed) ends(h Host) (node, router end) {
	a := r.addresses
	return end{r.nodes[h.Site][h.Index], "eth0", a.Node(h), a.All()},
		end{r.firstHop(h), fmt.Sprint("node", h.Index), a.router(h.Site), Only(a.Node(h))}
}

func (r *routed) Addresses() Addresses                { return r.addresses }
func (r *routed) OnNode(h Host, f func() error) error { return r.nodes[h.Site][h.Index].do(f) }
func (r *routed) OnHub(f func() error) error          { return r.hub.do(f) }

func (r *routed) Limit(h Host, link Link) error {
	node, router := r.ends(h)
	was := r.links[h.Site][h.Index]
	r.links[h.Site][h.Index] = link
	return reshape(node, router, was, link)
}

func (r *routed) Traffic(h Host) (in, out Count) {
	node, _ := r.ends(h)
	return node.traffic()
}

func (r *routed) FromSites(site int) (payload int64) {
	for other := range r.borders {
		if other != site {
			in, _ := r.towards(site, other).traffic()
			payload += in.Payload()
		}
	}
	return payload
}

// Drop gives the routers a table in which the destinations lead nowhere, and
// sends the sources' packets through it. Dropping in the router, not the node,
// means that the sender gets no error.
func (r *routed) Drop(from, to []netip.Prefix) (func() error, error) {
	table := firstDropTable + int(r.drops.Add(1))
	rules := func(apply func(*netlink.Rule) error) error {
		for _, source := range from {
			rule := netlink.NewRule()
			rule.Src, rule.Table, rule.Priority = ipNet(source), table, table
			if err := apply(rule); err != nil {
				return err
			}
		}
		return nil
	}
	err := r.onRouters(func() error {
		for _, destination := range to {
			if err := netlink.RouteReplace(&netlink.Route{Table: table, Dst: ipNet(destination), Type: unix.RTN_BLACKHOLE}); err != nil {
				return err
			}
		}
		return rules(netlink.RuleAdd)
	})
	if err != nil {
		return nil, fmt.Errorf("cut a link: %w", err)
	}
	return func() error { return r.onRouters(func() error { return rules(netlink.RuleDel) }) }, nil
}

func (r *routed) onRouters(f func() error) error {
	for site, main := range r.routers {
		for _, router := range append([]*namespace{main}, r.racks[site]...) {
			if err := router.do(f); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *routed) Close() error {
	var errs []error
	for _, device := range r.tunnels {
		errs = append(errs, device.Close())
	}
	r.carrying.Wait()
	r.hub.close()
	for _, router := range slices.Concat(r.routers, r.borders) {
		router.close()
	}
	for site, nodes := range r.nodes {
		for _, ns := range slices.Concat(nodes, r.racks[site]) {
			ns.close()
		}
	}
	return errors.Join(errs...)
}
