package plan

import (
	"container/heap"
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A group is some machines, or some racks. Each stripe comes into it once, and it passes two stripes on through its outlets.
//
// Invariant: every member has one parent in each stripe and two children in all, counting the outlets. So it receives one
// copy and sends one. Members join in pairs, each as an inner node of one tree and a leaf of the other. A pair goes in
// above the shallowest leaves, which keeps the trees balanced, and gives a new parent to no earlier member but those leaves.

// inlet is the parent of a member that takes a stripe from outside its group.
const inlet = -1

// outlet is one stripe on its way out of a group.
type outlet struct {
	stripe int
	// used is set if something depends on the outlet. Such an outlet stays near the top, and an unused one sinks.
	used bool
}

// trees are the parents in one group, as numbers of members.
type trees struct {
	members [][wire.Stripes]int
	outlets [wire.Stripes]int
}

// weave returns the trees of a group of so many members, which must be at least one.
func weave(members int, outlets [wire.Stripes]outlet) *trees {
	const usedHeight, unusedHeight = 64, -1
	t := &trees{members: make([][wire.Stripes]int, members)}
	t.members[0] = [...]int{inlet, inlet}
	var open [wire.Stripes]leaves
	for i, o := range outlets {
		height := unusedHeight
		if o.used {
			height = usedHeight
		}
		heap.Push(&open[o.stripe], leaf{parent: &t.outlets[i], depth: 1, height: height})
	}
	for stripe := range open {
		if len(open[stripe]) == 0 {
			open[stripe] = leaves{{parent: &t.members[0][stripe]}}
		}
	}
	for first := 1; first < members; first += 2 {
		last := min(first+1, members-1)
		t.insert(&open[0], 0, first, last)
		t.insert(&open[1], 1, last, first)
	}
	return t
}

// insert puts a member above the shallowest leaf of a stripe. The other member of its pair, if it has one, is its second child.
func (t *trees) insert(open *leaves, stripe, inner, other int) {
	l := &(*open)[0]
	t.members[inner][stripe], *l.parent = *l.parent, inner
	l.depth++
	depth := l.depth
	heap.Fix(open, 0)
	if other != inner {
		t.members[other][stripe] = inner
		heap.Push(open, leaf{parent: &t.members[other][stripe], depth: depth})
	}
}

// leaf is a member or an outlet that has no children in one stripe. Height stands for the hops beyond an outlet.
type leaf struct {
	parent        *int
	depth, height int
}

// leaves is a heap, with the shallowest first.
type leaves []leaf

func (l leaves) Len() int           { return len(l) }
func (l leaves) Less(i, j int) bool { return l[i].depth+l[i].height < l[j].depth+l[j].height }
func (l leaves) Swap(i, j int)      { l[i], l[j] = l[j], l[i] }
func (l *leaves) Push(x any)        { *l = append(*l, x.(leaf)) }
func (l *leaves) Pop() any          { panic("leaves are never removed") }

// exporterPlace is that of the machine that sends both stripes out of the holder's rack. The first stays at the top.
const exporterPlace = 1

// arrange gives a parent in each stripe to the machines of a holder's own rack, of other racks, and of a tail. Each stripe enters
// each rack once, and a rack sends out one copy at most. It returns the machine that has room for one more child in each stripe.
//
// Where the links are the limit, two connections would carry the stripes at different rates, and neither tree has room to
// make that up. So both stripes share one connection out of the holder, and one out of its rack. From then on each stripe
// moves as fast as it comes.
//
// The tail is a rack that supplies no other, so that the room is inside it. Only the tail and the holder's own rack may be empty.
func arrange[M any](holder M, own []M, racks [][]M, tail []M, assign func(member M, stripe int, parent M)) (spare [wire.Stripes]M) {
	spare = [...]M{holder, holder}
	if len(own) > 0 && len(racks)+len(tail) == 0 {
		tail = own
	} else if len(own) > 0 {
		exporter := own[min(exporterPlace, len(own)-1)]
		if len(own) > 1 {
			mates := slices.Delete(slices.Clone(own), exporterPlace, exporterPlace+1)
			t := weave(len(mates), [...]outlet{{0, true}, {1, true}})
			assignTrees(t, mates, spare, assign)
			spare = [...]M{mates[t.outlets[0]], mates[t.outlets[1]]}
		}
		for stripe, parent := range spare {
			assign(exporter, stripe, parent)
		}
		spare = [...]M{exporter, exporter}
	}
	if len(racks) > 0 {
		spare = arrangeRacks(spare, racks, assign)
	}
	if len(tail) > 0 {
		spare = arrangeRacks(spare, [][]M{tail}, assign)
	}
	return spare
}

// assignTrees gives the members of one rack their parents.
func assignTrees[M any](t *trees, members []M, inlets [wire.Stripes]M, assign func(member M, stripe int, parent M)) {
	for i, parents := range t.members {
		for stripe, parent := range parents {
			if parent == inlet {
				assign(members[i], stripe, inlets[stripe])
			} else {
				assign(members[i], stripe, members[parent])
			}
		}
	}
}

// arrangeRacks is arrange for sources that send their stripes to the first machine of the first rack.
func arrangeRacks[M any](sources [wire.Stripes]M, racks [][]M, assign func(member M, stripe int, parent M)) (spare [wire.Stripes]M) {
	// exit is an outlet of a rack, and the rack that it supplies.
	type exit struct{ stripe, to int }
	const nowhere = -1
	site := weave(len(racks), [...]outlet{{stripe: 0}, {stripe: 1}})
	exits := make([][]exit, len(racks))
	inlets := make([][wire.Stripes]M, len(racks))
	inlets[0] = sources
	for stripe := range wire.Stripes {
		for to, parents := range site.members[1:] {
			exits[parents[stripe]] = append(exits[parents[stripe]], exit{stripe, to + 1})
		}
		exits[site.outlets[stripe]] = append(exits[site.outlets[stripe]], exit{stripe, nowhere})
	}
	inside := make([]*trees, len(racks))
	for rack, members := range racks {
		var outlets [wire.Stripes]outlet
		for i, e := range exits[rack] {
			outlets[i] = outlet{stripe: e.stripe, used: e.to != nowhere}
		}
		inside[rack] = weave(len(members), outlets)
		for i, e := range exits[rack] {
			if from := members[inside[rack].outlets[i]]; e.to == nowhere {
				spare[e.stripe] = from
			} else {
				inlets[e.to][e.stripe] = from
			}
		}
	}
	for rack, members := range racks {
		assignTrees(inside[rack], members, inlets[rack], assign)
	}
	return spare
}
