package wire

import (
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Stripes is how many trees a planned broadcast has. Each carries every other piece of each file.
const Stripes = 2

// StripeOf returns the stripe of a piece.
func StripeOf(piece int) int { return piece % Stripes }

// Plannable reports whether a file has enough pieces to follow a Plan. Smaller files always spread through the mesh.
func Plannable(key source.Key) bool { return key.Size >= 4*manifest.MinPieceLength }

// LagShare is the share of its stripe's rate that a link must bring. Leaving the trees would cost more than the rest.
const LagShare = 0.88

// MaxFeeders bounds Plan.Feeders.
const MaxFeeders = 16

// Plan gives a member its place in the trees that broadcast a release. It replaces any earlier one.
type Plan struct {
	// Release is as in Want.
	Release uint64 `cbor:"1,keyasint"`
	// Parents has the supplier of each stripe. If it is empty, the plan has ended.
	Parents []Addr `cbor:"2,keyasint,omitempty"`
	// Depth is the most hops between a holder and the member.
	Depth uint8 `cbor:"3,keyasint,omitzero"`
	// Probes has a bit for each stripe whose pieces the member asks for only once its parent has all of them. Those transfers
	// show how fast the member's link could be.
	Probes uint8 `cbor:"6,keyasint,omitzero"`
	// Edge is set if nobody depends on the member, so that its links may lag.
	Edge bool `cbor:"7,keyasint,omitzero"`
	// Feeders, if there are any, supply a member at the edge in equal shares, whatever the stripe. They include the Parents.
	Feeders []Addr `cbor:"8,keyasint,omitempty"`
	// Confirm asks for a report at once, to show that the member is running.
	Confirm bool `cbor:"4,keyasint,omitzero"`
}

func (Plan) limit() int { return SmallMessage }

func (m *Plan) valid() bool {
	return (len(m.Parents) == 0 || len(m.Parents) == Stripes) && all(m.Parents, validAddr) && m.Probes < 1<<Stripes &&
		len(m.Feeders) <= MaxFeeders && all(m.Feeders, validAddr)
}

// PlanFailing tells the coordinator of trouble under a Plan.
type PlanFailing struct {
	Release uint64  `cbor:"1,keyasint"`
	Trouble Trouble `cbor:"2,keyasint,omitzero"`
	// Laggard is the machine that seems to be at fault for Lagging: a child, or the member itself.
	Laggard Addr `cbor:"3,keyasint,omitzero"`
	// Rate is how fast the release would go at the pace of the lagging link, or for SlowSource how fast a piece has just come. Intake
	// is how fast the member received meanwhile. Both are in bytes a second.
	Rate   int64 `cbor:"4,keyasint,omitzero"`
	Intake int64 `cbor:"5,keyasint,omitzero"`
}

// Trouble is what is wrong under a Plan.
type Trouble uint8

// The kinds of trouble.
const (
	// StripeStopped says that the member is waiting for a stripe that has stopped.
	StripeStopped Trouble = 0
	// SlowSource says that the member's port is mostly idle.
	SlowSource Trouble = 1
	// Lagging, with a Laggard, says that the link to a child keeps falling behind.
	Lagging Trouble = 3
	// LeftPlan, with none, says that the member has turned to the mesh.
	LeftPlan = Lagging
)

func (m *PlanFailing) valid() bool {
	return m.Trouble <= Lagging && (!m.Laggard.IsValid() || validAddr(m.Laggard)) && m.Rate >= 0 && m.Intake >= 0
}

func (PlanFailing) limit() int { return SmallMessage }

// Follows tells a neighbour which stripes the sender now takes from it under any Plan.
type Follows struct {
	// Stripes has a bit for each.
	Stripes uint8 `cbor:"1,keyasint,omitzero"`
	// Early are those of them whose pieces the sender wants announced as soon as they begin to arrive.
	Early uint8 `cbor:"2,keyasint,omitzero"`
	// Edge is as in the sender's Plan.
	Edge bool `cbor:"3,keyasint,omitzero"`
}

func (Follows) limit() int { return SmallMessage }

func (m *Follows) valid() bool { return m.Stripes|m.Early < 1<<Stripes }
