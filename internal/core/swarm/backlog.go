package swarm

import "github.com/kettle-swarm/kettle/internal/wire"

// Backlog is how far a node is behind its neighbours, in the files that it wants.
type Backlog struct {
	// Lacking counts the bytes that the node lacks, and Offered those of them that
	// a neighbour has. Both round up to whole pieces.
	Lacking, Offered int64
	// Asked counts the offered bytes that have been requested.
	Asked int64
	// Unasked counts the offered pieces that have not been requested.
	Unasked int
	// Suppliers counts the neighbours that have any piece that the node lacks.
	Suppliers int
}

// Backlog sums up what the node lacks.
func (s *Swarm) Backlog() Backlog {
	var b Backlog
	suppliers := map[wire.Addr]bool{}
	for _, f := range s.order {
		if !f.wants() || f.held == nil {
			continue
		}
		obtainable := f.held.Clone()
		for _, v := range f.views {
			if v.has != nil && !v.neighbour.remote && !v.barred() && v.has.DifferenceCardinality(f.held) > 0 {
				obtainable.InPlaceUnion(v.has)
				suppliers[v.neighbour.link.Peer()] = true
			}
		}
		b.Lacking += int64(f.held.Len()-f.held.Count()) * f.layout.PieceLength
		b.Offered += int64(obtainable.Count()-f.held.Count()) * f.layout.PieceLength
		b.Asked += int64(f.asked.IntersectionCardinality(obtainable)) * f.layout.PieceLength
		b.Unasked += int(obtainable.DifferenceCardinality(f.held.Union(f.asked)))
	}
	b.Suppliers = len(suppliers)
	return b
}
