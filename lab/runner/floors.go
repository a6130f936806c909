package runner

import (
	"cmp"
	"slices"

	"github.com/kettle-swarm/kettle/lab/floor"
	"github.com/kettle-swarm/kettle/lab/history"
)

// setFloors gives every pull its floors. That waits until the run is over, because a pull shares links with those
// that come after it.
func (s *tracker) setFloors(pulls []history.Pull) {
	ends := map[int]*history.Pull{}
	for i := range pulls {
		ends[pulls[i].Request] = &pulls[i] // a pull that repeats a killed one comes later
	}
	terms := map[int]floor.Terms{}
	for index := range s.plan.Sites {
		site, numbers := s.site(index, ends)
		for i, t := range site.Floors() {
			terms[numbers[i]] = t
		}
	}
	for i := range pulls {
		p := &pulls[i]
		t := terms[p.Request]
		longest, by := t.Longest()
		p.Floor = longest
		p.FloorBy = string(by)
		if s.pooled() {
			p.PooledFloor = max(s.started[p.Request].pooled, t[floor.Machine], t[floor.Uplinks], t[floor.Holders], t[floor.RackLink])
		}
	}
}

// site describes a site for its floors, and returns the number in the plan of each of its requests.
func (s *tracker) site(index int, ends map[int]*history.Pull) (site floor.Site, numbers []int) {
	site.Origin = int64(s.plan.OriginRate(index))
	site.Between = s.inflows(index)
	for i, n := range s.plan.Nodes {
		if n.Site == index {
			site.Up = append(site.Up, s.rates.node[i].Up)
			site.Down = append(site.Down, floor.Slower(s.rates.node[i].Down, s.rates.disk))
		}
	}
	if racks, ok := s.rates.racks[index]; ok {
		site.Racks = make([]floor.Rack, racks.Of(len(site.Up)-1)+1)
		for node := range site.Up {
			rack := &site.Racks[racks.Of(node)]
			rack.Nodes, rack.In, rack.Out = append(rack.Nodes, node), racks.Link.Down, racks.Link.Up
		}
	}
	site.Sizes = make([]int64, len(s.items))
	for _, it := range s.items {
		site.Sizes[it.index] = it.size
		for node, at := range it.nodes {
			if n := s.plan.Nodes[node]; n.Site == index {
				site.Copies = append(site.Copies, floor.Copy{Node: n.Index, File: it.index, At: at})
			}
		}
	}
	slices.SortFunc(site.Copies, func(a, b floor.Copy) int { return cmp.Compare(a.At, b.At) })
	for number, pull := range s.plan.Pulls {
		if last := ends[number]; last != nil && s.plan.Nodes[pull.Node].Site == index {
			site.Requests = append(site.Requests, floor.Request{
				Node:      s.plan.Nodes[pull.Node].Index,
				Files:     s.started[number].files,
				Start:     last.Start - last.Earlier,
				End:       last.End,
				SiteLacks: s.started[number].siteLacks,
				Urgent:    pull.Urgent,
			})
			numbers = append(numbers, number)
		}
	}
	return site, numbers
}
