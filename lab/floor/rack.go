package floor

import "slices"

// Rack is some nodes that share one link to the rest of their site, and to the origin.
type Rack struct {
	Nodes []int
	// In and Out are the link's rates.
	In, Out int64
}

// addRackTerms has each file that a rack lacks cross its link once, however many of its nodes want it.
func (s Site) addRackTerms(floors []Terms, lacking [][]int, copies [][]Copy) {
	for _, rack := range s.Racks {
		var requests []int
		var demands []demand
		for i, r := range s.Requests {
			if !slices.Contains(rack.Nodes, r.Node) {
				continue
			}
			inside := func(c Copy) bool { return c.At <= r.Start && slices.Contains(rack.Nodes, c.Node) }
			files := slices.DeleteFunc(slices.Clone(lacking[i]), func(f int) bool { return slices.ContainsFunc(copies[f], inside) })
			requests, demands = append(requests, i), append(demands, demand{r.Start, files})
		}
		for j, end := range share(rack.In, s.Sizes, demands) {
			floors[requests[j]][RackLink] = end - demands[j].start
		}
	}
}

// supply returns the rate at which some nodes together can send to another.
func (s Site) supply(from []int, to int) int64 {
	uplinks := func(nodes []int) (rates []int64) {
		for _, node := range nodes {
			rates = append(rates, s.Up[node])
		}
		return rates
	}
	var rates []int64
	for _, rack := range s.Racks {
		behind := slices.DeleteFunc(slices.Clone(rack.Nodes), func(node int) bool { return !slices.Contains(from, node) })
		if len(behind) > 0 && !slices.Contains(rack.Nodes, to) {
			rates = append(rates, Slower(rack.Out, together(uplinks(behind))))
			from = slices.DeleteFunc(slices.Clone(from), func(node int) bool { return slices.Contains(behind, node) })
		}
	}
	return together(append(rates, uplinks(from)...))
}
