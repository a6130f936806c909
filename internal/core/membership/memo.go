package membership

import "github.com/kettle-swarm/kettle/internal/wire"

// The coordinator asks the same questions after every batch of inputs, and most take a pass over the roster. So in a large
// site each is answered once in a tick, and again after anything that could make a yes unsafe. A member that joins or hangs up
// in between is counted a tick late, which is far sooner than a silent one is missed.

// memos are the answers since the last call of Roster.forgetCounts.
type memos struct {
	quorum, heardLately, acknowledged, witnessed memo[bool]
	awaited                                      memo[int]
	unheard                                      memo[[]wire.Addr]
	blocked                                      memo[string]
	// recorded is set once the roster has been offered to the disk.
	recorded bool
}

type memo[T any] struct {
	value T
	known bool
}

// of returns the answer that count has given for a roster, or now gives.
func (m *memo[T]) of(r *Roster, count func() T) T {
	if !m.known || !r.large() {
		*m = memo[T]{value: count(), known: r.large()}
	}
	return m.value
}

func (r *Roster) forgetCounts() { r.memos = memos{} }
