package network

import (
	"fmt"

	"github.com/vishvananda/netlink"
)

// Racks puts a site's nodes, in order, into racks of one size. Each has a router, and one link to the site's.
type Racks struct {
	Size int
	Link Link
}

// Of returns the index of a node's rack.
func (r Racks) Of(node int) int { return node / r.Size }

func (r *routed) addRacks(site int, layout Layout) error {
	racks, ok := layout.Racks[site]
	if !ok {
		return nil
	}
	for index := range layout.Nodes[site] {
		if index%racks.Size == 0 {
			router, err := newNamespace()
			if err != nil {
				return err
			}
			r.racks[site] = append(r.racks[site], router)
		}
		if err := r.routeToRack(Host{site, index}, racks); err != nil {
			return err
		}
	}
	return nil
}

// routeToRack leads a node's packets through its rack's link, which is made with the rack's first node.
func (r *routed) routeToRack(h Host, racks Racks) error {
	port := end{r.routers[h.Site], fmt.Sprint("rack", racks.Of(h.Index)), r.addresses.router(h.Site), Only(r.addresses.Node(h))}
	if h.Index%racks.Size == 0 {
		return r.connect(r.uplink(h.Site, racks.Of(h.Index)), port, racks.Link)
	}
	return port.with(func(link netlink.Link) error {
		return netlink.RouteAdd(&netlink.Route{LinkIndex: link.Attrs().Index, Dst: ipNet(port.reaches), Scope: netlink.SCOPE_LINK})
	})
}

// uplink returns a rack's end of its link.
func (r *routed) uplink(site, rack int) end {
	return end{r.racks[site][rack], "uplink", r.addresses.router(site), r.addresses.All()}
}

// firstHop returns the router at the other end of a node's link.
func (r *routed) firstHop(h Host) *namespace {
	if racks, ok := r.rackLayout[h.Site]; ok {
		return r.racks[h.Site][racks.Of(h.Index)]
	}
	return r.routers[h.Site]
}

func (r *routed) IntoRacks(site int) (payloads []int64) {
	for rack := range r.racks[site] {
		in, _ := r.uplink(site, rack).traffic()
		payloads = append(payloads, in.Payload())
	}
	return payloads
}
