package wire

import (
	"cmp"
	"maps"
	"slices"
)

// MemberStatus is what a member keeps for the fleet. A session's first Report has all of it, and a later one has the parts that
// have changed. It counts for as long as the member is present, so it needs no heartbeat of its own.
type MemberStatus struct {
	Copies *CopyStatus  `cbor:"1,keyasint,omitzero"`
	Orders *OrderStatus `cbor:"2,keyasint,omitzero"`
}

// CopyStatus is a member's copies of published releases, in order of key. Bytes is their size.
type CopyStatus struct {
	Bytes  int64  `cbor:"1,keyasint,omitzero"`
	Copies []Copy `cbor:"2,keyasint,omitempty"`
}

// OrderStatus is how far a member is with the standing orders that select it, by key.
type OrderStatus struct {
	States map[uint64]OrderState `cbor:"1,keyasint,omitempty"`
}

// With returns the status with the parts that some news has replaced.
func (s MemberStatus) With(news MemberStatus) MemberStatus {
	return MemberStatus{Copies: cmp.Or(news.Copies, s.Copies), Orders: cmp.Or(news.Orders, s.Orders)}
}

// HasCopies reports whether the member has any copy, in any state.
func (s MemberStatus) HasCopies() bool { return s.Copies != nil && len(s.Copies.Copies) > 0 }

// Order returns how far the member is with the order of some key.
func (s MemberStatus) Order(key uint64) (_ OrderState, known bool) {
	if s.Orders == nil {
		return OrderState{}, false
	}
	state, known := s.Orders.States[key]
	return state, known
}

func (s MemberStatus) valid() bool {
	return (s.Copies == nil || s.Copies.Bytes >= 0) &&
		(s.Orders == nil || all(slices.Collect(maps.Values(s.Orders.States)), OrderState.valid))
}

// Member is what a coordinator knows of one member.
type Member struct {
	MachineInfo
	Status MemberStatus
	// Hub is its hub name, if the coordinator knows that.
	Hub string
}
