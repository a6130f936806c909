package names

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// TickTime is how often [Replica.Tick] is called.
const TickTime = 100 * time.Millisecond

// ticks counts calls of Tick, so no timeout includes a pause of this process. No answer's correctness depends on a timeout.
type ticks int64

const (
	second = ticks(time.Second / TickTime)

	// replaceTime is how long a voter may be absent before another machine takes its place.
	replaceTime = second
	// lostTime is how long a link may be silent before it is dialled anew.
	lostTime = 5 * second
	// redialTime spaces calls to a machine whose link has ended.
	redialTime = 3 * second / 10
	// retryTime spaces the attempts of a request, and of a write that has failed.
	retryTime = second
	// requestLife is how long the leader keeps a command that is not repeated.
	requestLife = 3 * retryTime
	// roundTime spaces the rounds of an idle leader, by which it notices voters that have fallen silent.
	roundTime = 2 * second
	// answerTime is how long a follower may take to answer before it counts as absent.
	answerTime = 2 * second
	// troubleTime is how long the lack of a quorum goes unexplained. It outlasts a takeover.
	troubleTime = 2 * second
	// stragglerTime is how long a coordinator that has restarted waits for the tables of members that it does not need.
	stragglerTime = 2 * second
	// rejoinTime is how long a daemon that has restarted may take to catch up before it counts as ready without that.
	rejoinTime = 15 * second
	// hungTime is how long a write may take before its disk counts as failing.
	hungTime = 30 * second
	// idleTime is how long a link is kept that nobody uses or follows.
	idleTime = 10 * second
)

const (
	// maxCalls is how many members a coordinator calls in one tick.
	maxCalls = 256
	// dialsPerTick is about how many members dial a coordinator that does not call them, once it has had time to.
	dialsPerTick = maxCalls / 2
	// batchSize is about how many bytes of records go into one message, or one proposal.
	batchSize = 256 << 10
	// maxUnacknowledged bounds the bytes of records that are on their way to followers that do not vote.
	maxUnacknowledged = 8 << 20
	// maxQueued bounds the requests that wait at the leader. Others are dropped, and come again.
	maxQueued = 1 << 14
	// spareLines is how far a saved table may grow beyond twice its size before it is compacted.
	spareLines = 1024
	// maxNamed is how many machines a warning names.
	maxNamed = 8
	// maxLost is how many machines are listed for `kettle recover`: those of two registers. Only a converted roster can have more.
	maxLost = 2 * wire.MaxVoters
)
