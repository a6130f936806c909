package swarm

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A parent watches the links to its children. One lags if data waits for the network there, and it still carries less than its
// stripes bring in. Whatever is slow further up leaves no data waiting, so only the first slow link on a path lags. The child could
// not judge that as well: the announcements that would show it a backlog wait on the same link.

const (
	// A link is judged once data has waited on it for lagTime, and while lagPieces have reached the node. Each half of that time
	// must be slow, since one retransmission timeout says nothing about a link.
	lagTime   = 350 * time.Millisecond
	lagPieces = 4
)

// lagWatch follows the link to one child.
type lagWatch struct {
	// granted is how many bytes the child has been promised under a plan.
	granted int64
	// ticks are the last few, oldest first. Data has waited at all of them.
	ticks []lagTick
}

// lagTick has the bytes that the node had delivered to the child, delivered to all its children, and received.
type lagTick struct {
	at                     time.Time
	toChild, all, received int64
}

// intake is how fast the node has received under a plan. Once it has finished, its children's links are held to that.
type intake struct {
	began, ended time.Time
	from, to     int64
	finished     bool
}

// review is called at each tick. It returns how much more the node would have received, if it had not finished.
func (in *intake) review(now time.Time, received int64, finished bool) int64 {
	if !finished || !in.finished {
		in.ended, in.to, in.finished = now, received, finished
		return 0
	}
	return int64(float64(in.to-in.from) * now.Sub(in.ended).Seconds() / max(in.ended.Sub(in.began), time.Millisecond).Seconds())
}

// flow is what moved between two ticks, in copies of what the node received meanwhile.
type flow struct{ toChild, all float64 }

func between(from, to lagTick) flow {
	received := float64(max(to.received-from.received, 1))
	return flow{float64(to.toChild-from.toChild) / received, float64(to.all-from.all) / received}
}

// lags reports whether a link that should carry so many copies fell short. TCP may share an uplink unevenly, so it does not count if
// the other links made up for that.
func (f flow) lags(due float64) bool {
	return f.toChild < wire.LagShare*due && f.all < (1+wire.LagShare)/2
}

// due returns how many copies the neighbour should get from the node. It is zero if nobody depends on the neighbour, and
// for a second link to it.
func (n *neighbour) due() float64 {
	if n.atEdge || n.twin {
		return 0
	}
	return float64(n.follows&1+n.follows>>1) / wire.Stripes
}

// deliveredToChild returns how many bytes of pieces have reached a child, before any coding.
func (n *neighbour) deliveredToChild() int64 {
	if n.lag.granted == 0 {
		return 0
	}
	return n.lag.granted - n.link.Queued() - (n.delivery.Sent - n.delivery.Acknowledged)
}

// reviewChildren is called at each tick. It tells the coordinator of a link that lags. If the node's other links fall short too, its
// own uplink is at fault.
func (s *Swarm) reviewChildren() {
	now, allDue := lagTick{at: s.now, received: s.down.received}, 0.0
	var finished *release
	for _, release := range s.planned() {
		if extra := release.route.intake.review(s.now, s.down.received, release.left == 0); extra > 0 {
			now.received, finished = now.received+extra, release
		}
	}
	for _, n := range s.neighbours {
		now.all, allDue = now.all+n.deliveredToChild(), allDue+n.due()
	}
	for _, n := range s.neighbours {
		if n.due() == 0 {
			continue
		}
		w, waits := &n.lag, false
		now.toChild = 0
		for _, twin := range s.neighbours {
			if twin.is(n.link.Peer()) {
				now.toChild, waits = now.toChild+twin.deliveredToChild(), waits || twin.delivery.Backlogged
			}
		}
		planned := slices.IndexFunc(n.views, func(v *view) bool { return v.wants && (v.file.route() != nil || finished != nil) })
		if !waits || planned < 0 {
			w.ticks = nil
			continue
		}
		f, release := n.views[planned].file, finished
		if f.route() != nil {
			release = f.release
		}
		if !w.add(now, f.layout.PieceLength) || !w.lags(n.due()) {
			continue
		}
		from, laggard := w.ticks[0], n.link.Peer()
		if moved := between(from, now); moved.all-moved.toChild < wire.LagShare*(allDue-n.due()) && allDue > n.due() {
			laggard = s.Self
		}
		seconds := now.at.Sub(from.at).Seconds()
		s.Tell(&wire.PlanFailing{
			Release: release.number, Trouble: wire.Lagging, Laggard: laggard,
			Rate: int64(float64(max(now.toChild-from.toChild, 0)) / seconds / n.due()), Intake: int64(float64(now.received-from.received) / seconds),
		})
		w.ticks = []lagTick{now}
	}
}

// add keeps a tick, and reports whether there are enough to judge by. A link that has closed takes its bytes out of the sums.
func (w *lagWatch) add(now lagTick, pieceLength int64) bool {
	if last := len(w.ticks) - 1; last >= 0 && now.all < w.ticks[last].all-pieceLength {
		w.ticks = nil
	}
	w.ticks = append(w.ticks, now)
	suffices := func(from lagTick) bool {
		return now.at.Sub(from.at) >= lagTime && now.received-from.received >= lagPieces*pieceLength
	}
	for len(w.ticks) > 1 && suffices(w.ticks[1]) {
		w.ticks = w.ticks[1:]
	}
	return suffices(w.ticks[0])
}

func (w *lagWatch) lags(due float64) bool {
	first, middle, last := w.ticks[0], w.ticks[len(w.ticks)/2], w.ticks[len(w.ticks)-1]
	return between(first, middle).lags(due) && between(middle, last).lags(due)
}
