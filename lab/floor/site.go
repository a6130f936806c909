package floor

import (
	"fmt"
	"slices"
	"time"
)

// A Term is one of the limits of which a floor is the longest.
type Term string

// The terms.
const (
	Origin   Term = "origin"  // what the site lacks, through its origin link
	Machine  Term = "machine" // what the machine lacks, through its downlink or its disk
	Uplinks  Term = "uplinks" // all the bytes wanted, over all uplinks and the origin link
	Holders  Term = "holders" // what only some machines hold, over their uplinks
	RackLink Term = "rack"    // what the machine's rack lacks, through the rack's link
)

// Terms holds the time that each limit allows a request.
type Terms map[Term]time.Duration

// Longest returns the floor, and the term that sets it.
func (t Terms) Longest() (floor time.Duration, by Term) {
	for _, term := range []Term{Origin, Machine, Uplinks, Holders, RackLink} {
		if t[term] > floor {
			floor = t[term]
			by = term
		}
	}
	return floor, by
}

// Site is what happened in one site. Nodes and files are indexes, and a rate of zero is unlimited.
type Site struct {
	// Origin is the rate of the origin link, and Between those of the links that bring files from other sites.
	Origin  int64
	Between []int64
	// Up is the rate at which each node can send, and Down that at which it can receive and store.
	Up, Down []int64
	Racks    []Rack
	Sizes    []int64
	Requests []Request
	// Copies lists when nodes came to have whole files, in order of time.
	Copies []Copy
}

// Request is one machine's request for some files.
type Request struct {
	Node       int
	Files      []int
	Start, End time.Duration
	// SiteLacks holds how much the site lacked at Start of every file, wanted by this request or not.
	SiteLacks []int64
	// Urgent gives the request the floor that it would have if only urgent requests were made.
	Urgent bool
}

// Copy says that a node had a whole file from some time on.
type Copy struct {
	Node, File int
	At         time.Duration
}

// Floors returns the terms of each request's floor.
//
// Requests that overlap in time share links. One of them could have a link to itself, but only at the cost of the
// others, so each is held to an equal share: a small release may take longer beside a large one, but not wait for it.
// An urgent request is held to more: the others must make way for it.
func (s Site) Floors() []Terms {
	floors := s.sharedFloors()
	urgent := s
	urgent.Requests = slices.DeleteFunc(slices.Clone(s.Requests), func(r Request) bool { return !r.Urgent })
	first := urgent.sharedFloors()
	for i, r := range s.Requests {
		if r.Urgent {
			floors[i], first = first[0], first[1:]
		}
	}
	return floors
}

func (s Site) sharedFloors() []Terms {
	copies := make([][]Copy, len(s.Sizes))
	for _, c := range s.Copies {
		copies[c.File] = append(copies[c.File], c)
	}
	floors := make([]Terms, len(s.Requests))
	releases, releaseOf := s.releases()
	// lacking holds, for each request, the files that its node did not have yet.
	lacking := make([][]int, len(s.Requests))
	for i, r := range s.Requests {
		lacking[i] = slices.DeleteFunc(slices.Clone(r.Files), func(f int) bool {
			return slices.ContainsFunc(copies[f], func(c Copy) bool { return c.Node == r.Node && c.At <= r.Start })
		})
		floors[i] = Terms{
			Origin:  s.originTerm(r, releases, releaseOf[i]),
			Holders: s.holdersTerm(r, lacking[i], copies),
		}
	}
	s.addMachineTerms(floors, lacking)
	s.addUplinkTerms(floors, lacking)
	s.shareHolders(floors, lacking, copies)
	s.addRackTerms(floors, lacking, copies)
	return floors
}

// releases returns the distinct sets of files that were asked for, each with the time of its first request, and the
// index among them of every request's set.
func (s Site) releases() (releases []demand, of []int) {
	for _, r := range s.Requests {
		i := slices.IndexFunc(releases, func(d demand) bool { return slices.Equal(d.files, r.Files) })
		if i < 0 {
			i = len(releases)
			releases = append(releases, demand{r.Start, r.Files})
		}
		releases[i].start = min(releases[i].start, r.Start)
		of = append(of, i)
	}
	return releases, of
}

// originTerm starts from what the site really lacked when the request came, so a late joiner's floor is short. The
// link is shared between releases, however many machines want each.
func (s Site) originTerm(r Request, releases []demand, own int) time.Duration {
	fromNow := slices.Clone(releases)
	for i := range fromNow {
		fromNow[i].start = max(0, fromNow[i].start-r.Start)
	}
	return share(s.Origin, r.SiteLacks, fromNow)[own]
}

func (s Site) addMachineTerms(floors []Terms, lacking [][]int) {
	byNode := map[int][]int{}
	for i, r := range s.Requests {
		byNode[r.Node] = append(byNode[r.Node], i)
	}
	for node, requests := range byNode {
		var demands []demand
		for _, i := range requests {
			demands = append(demands, demand{s.Requests[i].Start, lacking[i]})
		}
		for j, end := range share(s.Down[node], s.Sizes, demands) {
			floors[requests[j]][Machine] = end - demands[j].start
		}
	}
}

// addUplinkTerms treats all that can send to the site's nodes as one link, which every copy must cross.
func (s Site) addUplinkTerms(floors []Terms, lacking [][]int) {
	counted := map[[2]int]bool{}
	bytes := make([]int64, len(s.Requests))
	demands := make([]demand, len(s.Requests))
	for i, r := range s.Requests {
		demands[i] = demand{r.Start, []int{i}}
		for _, f := range lacking[i] {
			if key := [2]int{r.Node, f}; !counted[key] {
				counted[key] = true
				bytes[i] += s.Sizes[f]
			}
		}
	}
	for i, end := range share(together(slices.Concat(s.Up, s.Between, []int64{s.Origin})), bytes, demands) {
		floors[i][Uplinks] = end - demands[i].start
	}
}

// holdersTerm is the time in which the machines that hold files can send one copy of them. If others have been asking
// for longer, the holders are taken to have been sending all that time.
func (s Site) holdersTerm(r Request, lacking []int, copies [][]Copy) (longest time.Duration) {
	// Files with the same holders share their uplinks.
	bytes := map[string]int64{}
	for _, f := range lacking {
		holders := holdersAt(copies[f], r.Start)
		// A request that is older than the first whole copy has had other sources, so it holds pieces too.
		since := s.wantedSince(r, f)
		if len(holders) == 0 || since < copies[f][0].At {
			continue
		}
		key := fmt.Sprint(holders)
		bytes[key] += s.Sizes[f]
		longest = max(longest, flow{bytes[key], s.supply(holders, r.Node)}.time()-(r.Start-since))
	}
	return longest
}

// shareHolders lengthens the holders' terms where files of several releases start at the same machines, and share their
// uplinks. Only what some asker lacks counts, and only if those machines alone had it when its release was first asked for.
func (s Site) shareHolders(floors []Terms, lacking [][]int, copies [][]Copy) {
	releases, releaseOf := s.releases()
	sources := make([]map[int][]int, len(releases)) // by release and file
	for i, files := range lacking {
		release := releaseOf[i]
		if sources[release] == nil {
			sources[release] = map[int][]int{}
		}
		for _, f := range files {
			if _, known := sources[release][f]; !known {
				sources[release][f] = holdersAt(copies[f], releases[release].start)
			}
		}
	}
	from := func(holders []int, release int, files []int) demand {
		return demand{releases[release].start, slices.DeleteFunc(slices.Clone(files), func(f int) bool {
			return !slices.Equal(sources[release][f], holders)
		})}
	}
	for i, r := range s.Requests {
		own := releaseOf[i]
		var last []int
		for _, f := range lacking[i] {
			holders := sources[own][f]
			if floors[i][Holders] == 0 || holders == nil || slices.Equal(holders, last) {
				continue
			}
			last = holders
			rivals := []demand{from(holders, own, lacking[i])}
			for j, other := range releases {
				if d := from(holders, j, other.files); j != own && len(d.files) > 0 {
					rivals = append(rivals, d)
				}
			}
			if len(rivals) > 1 {
				floors[i][Holders] = max(floors[i][Holders], share(together(s.uplinks(holders)), s.Sizes, rivals)[0]-r.Start)
			}
		}
	}
}

// holdersAt returns, in order, the nodes that had one of some copies by a time.
func holdersAt(copies []Copy, at time.Duration) (nodes []int) {
	for _, c := range copies {
		if c.At <= at {
			nodes = append(nodes, c.Node)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func (s Site) uplinks(nodes []int) (rates []int64) {
	for _, node := range nodes {
		rates = append(rates, s.Up[node])
	}
	return rates
}

// wantedSince returns the start of the oldest request for a file that was running when r started.
func (s Site) wantedSince(r Request, file int) time.Duration {
	since := r.Start
	for _, other := range s.Requests {
		if other.Start < since && other.End > r.Start && slices.Contains(other.Files, file) {
			since = other.Start
		}
	}
	return since
}
