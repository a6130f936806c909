package swarm

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// How many transfers share a link.
const (
	// uploadSlots is how many pieces a node sends at once to peers that are as fast as itself. Fewer
	// would leave its link idle between requests. More would make every piece slower to spread.
	uploadSlots = 8.0
	// downloadSlots is the same for receiving. It is larger, so that a sender that has
	// room seldom finds the peer that it invites without any.
	downloadSlots = 10.0
	// minDownloads is how many senders, each giving a share of its link, can show that a downlink is faster than it seemed.
	minDownloads = 5
	// horizon is how much work may be queued on a link even when its slots are full. It is long enough to cover a round
	// trip to a busy machine, and short enough not to tie up pieces that other nodes could send.
	horizon = 120 * time.Millisecond
	// maxQueueing is how long a message may wait behind piece data on a very thin link. It is well
	// under the time after which a coordinator and its member take each other for silent.
	maxQueueing = 250 * time.Millisecond
	// maxPriority bounds the weight that missing pieces give a neighbour in the upload queue, so that a newcomer cannot
	// starve the others.
	maxPriority = 64
	// maxRequests bounds the open requests on one link.
	maxRequests = 16
	// coreRate, in bytes a second, is a speed at which a connection may be limited by the
	// one core that serves each of its ends.
	coreRate = 150e6
	// maxConnections bounds the links that are opened for the sake of more cores, and
	// maxNewConnections those that are opened at once beside each link that is working.
	maxConnections    = 24
	maxNewConnections = 3
)

// How many neighbours a node looks for.
const (
	// A node looks for more neighbours while it has dialled fewer than minDialled
	// for a file and has fewer than enough in all.
	minDialled = 4
	enough     = 8
	// A node that has room to download, and wellAhead offered pieces that it has been unable to request, goes on
	// looking until it has plenty.
	wellAhead = 8
	plenty    = 16
	// maxNeighbours is a hard bound, far above what introductions lead to.
	maxNeighbours = 128
)

// How a link is measured.
const (
	// sampleTime spans several acknowledgements, and still follows a change within seconds.
	sampleTime = 500 * time.Millisecond
	// shortSampleTime is enough to see that a very fast link is faster still.
	shortSampleTime = 20 * time.Millisecond
	// minSampleBytes is enough frames that one more or less hardly matters.
	minSampleBytes = 8 * wire.MinData
	// fastSampleBytes is more than any burst that a traffic shaper lets through.
	fastSampleBytes = 32 << 20
	// ackPause is the time between acknowledgements of a piece that is still arriving.
	ackPause = sampleTime / 2
	// forgetRateAfter is how long an estimate is kept after its last sample. Other nodes avoid a link that looked slow,
	// so it would never be measured again unless the estimate were forgotten.
	forgetRateAfter = 2 * time.Minute
	// forgetInflatedAfter is the same for an estimate that includes coded pieces. It is short, so that the estimate is
	// forgotten between one release and the next.
	forgetInflatedAfter = 2 * sampleTime
	// slowFactor is how many times slower than other uplinks one must be to be avoided.
	slowFactor = 10
)

// Deadlines.
const (
	// minTimeout outlasts one retransmission timeout of TCP.
	minTimeout = 300 * time.Millisecond
	// defaultTimeout is used until the link has been measured.
	defaultTimeout = time.Second
	// lateFactor is how many times slower than usual a transfer must be to be moved elsewhere.
	lateFactor = 4
	// deprioritiseTime is how long a neighbour is avoided after it was late or sent a wrong piece.
	deprioritiseTime = 3 * time.Second
	// maxLongWait keeps an estimate that is far too low from stopping the swarm.
	maxLongWait = 10 * time.Second
	// dropAfter is how long a link may owe data and send none before it is closed.
	dropAfter = 10 * time.Second
	// linger is how long an unused link stays open, in case the next file of a release needs it.
	linger = 3 * time.Second
)
