package node

import (
	"context"
	"time"

	"github.com/kettle-swarm/kettle/internal/core"
)

// leaveTime is how long a stopping node waits for its last messages to be sent.
const leaveTime = 50 * time.Millisecond

// slowDiskLeaveWait bounds a goodbye that waits for the disk. The node could not exit during that write in any case.
const slowDiskLeaveWait = time.Minute

// leastLeaveWait is what a goodbye gets however long the steps before it took. It outlasts the replacement of a silent coordinator.
const leastLeaveWait = 4 * time.Second

// AboutToStop says that the daemon has been told to stop. The time until Run's context ends then counts toward [core.LeaveWait].
func (n *Node) AboutToStop() {
	n.stopping.CompareAndSwap(nil, new(time.Now()))
}

// leaveWait returns how much longer the node looks for somebody to hear its goodbye.
func (n *Node) leaveWait() time.Duration {
	return max(core.LeaveWait-time.Since(*n.stopping.Load()), leastLeaveWait)
}

// leave runs the loop again, until another node has heard this one's goodbye.
func (n *Node) leave() {
	ctx, cancel := context.WithTimeout(context.Background(), slowDiskLeaveWait)
	defer cancel()
	patience := time.AfterFunc(n.leaveWait(), cancel)
	defer patience.Stop()
	n.core.Leave()
	n.loop.Run(ctx, leaver{n.core, n.roster, cancel, func() { patience.Reset(n.leaveWait()) }}, func(time.Time) {})
	time.Sleep(leaveTime)
}

// leaver is the machine of a node that is leaving.
type leaver struct {
	*core.Node
	roster           *rosterFile
	done, waitLonger func()
}

// Flush implements loop.Machine.
func (m leaver) Flush() time.Time {
	due := m.Node.Flush()
	if m.Left() {
		m.done()
	} else if m.SavingGoodbye() && !m.roster.failing {
		m.waitLonger()
	}
	return due
}
