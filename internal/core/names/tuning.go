package names

import "time"

// TickTime is how often [Replica.Tick] is called.
const TickTime = 100 * time.Millisecond

// ticks counts calls of Tick, so no timeout includes a pause of this process.
type ticks int64

const (
	second = ticks(time.Second / TickTime)

	// electionTime is how long a voter waits for its leader, and a leader for a majority.
	electionTime = second
	// pingTime spaces the pings of a leader, and those of a coordinator that has none. A standing counts for freshTime.
	pingTime  = 3 * second / 10
	freshTime = 3 * second / 2
	// rollTime is how long a leader waits for answers before it changes the voters.
	rollTime = second / 2
	// lostTime is how long a voter may be silent before it is replaced, and a link before it is dialled anew.
	lostTime = 5 * second
	// redialTime spaces calls to a machine whose link has ended.
	redialTime = 3 * second / 10
	// retryTime spaces the attempts of a request, and of a write that has failed.
	retryTime = second
	// troubleTime is how long the lack of a leader goes unexplained. It outlasts an election.
	troubleTime = 2 * second
	// stragglerTime is how long a new epoch waits for the copies of members that it does not need.
	stragglerTime = 2 * second
	// giveUpTime is how long there must have been no leader before the operator's give-up takes effect.
	giveUpTime = 5 * second
	// longPause is the shortest pause in which that can happen, less the time for which the site may have been electing.
	longPause = giveUpTime - electionTime
	// rejoinTime is how long a daemon that has restarted may take to hear a leader before it counts as ready without one.
	rejoinTime = 15 * second
	// hungTime is how long a write may take before its disk counts as failing.
	hungTime = 30 * second
	// idleTime is how long a link is kept that nobody uses or follows.
	idleTime = 10 * second
)

const (
	// maxVoters is the most voters that a site has, except during a change.
	maxVoters = 5
	// fewestVoters is how many a site keeps while it has that many lasting disks, so that no change depends on one.
	fewestVoters = 2
	// maxRegistered is how many disks are enough for the register. Beyond that only voters are entered, so a large site's joins cost no writes.
	maxRegistered = 64
	// spareCandidates is how many more machines the leader keeps in touch with, so that it can replace a voter at once.
	spareCandidates = 2
	// maxCalls is how many members a coordinator calls in one tick.
	maxCalls = 256
	// dialsPerTick is about how many members dial a coordinator that does not call them, once it has had time to.
	dialsPerTick = maxCalls / 2
	// batchSize is about how many bytes of records go into one message, or one entry of the log.
	batchSize = 256 << 10
	// maxUnacknowledged bounds the bytes of records that are on their way to followers.
	maxUnacknowledged = 8 << 20
	// maxQueued bounds the requests that wait at the leader. Others are dropped, and come again.
	maxQueued = 1 << 14
	// keptEntries is the least that a voter keeps of the log in memory, for other voters that are behind.
	keptEntries = 64
	// spareLines is how far a saved table may grow beyond twice its size before it is compacted.
	spareLines = 1024
)
