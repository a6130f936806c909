package swarm

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
)

// How many transfers share a link.
const (
	// minSlots and maxSlots bound how many neighbours a node sends to at once; see updateSlots.
	minSlots = 6
	maxSlots = 32
	// piecesPerSlot is how many pieces a node must hold for each slot beyond the first two.
	piecesPerSlot = 4
	// slotsPerPiece is how many slots may carry the same piece.
	slotsPerPiece = 3
	// witnesses is how many neighbours it takes to show that an uplink is the limit.
	witnesses = 2
	// crawlRate, in bytes a second, is a rate at which a single frame delays a message by a quarter of a second. A link
	// carries no more transfers than get that much each.
	crawlRate = 64 << 10
	// horizon is how much work is requested on a link beyond two round trips. It keeps the link busy while either end
	// is slow to answer, and is too short to tie up pieces that other nodes could send.
	horizon = 20 * time.Millisecond
	// maxRequests bounds the open requests on one link.
	maxRequests = 16
	// smallTransfer is a number of bytes under which a transfer spends its time on round trips, and shows no rate.
	smallTransfer = manifest.MinPieceLength / 2
	// coreRate, in bytes a second, is a speed at which a connection may be limited by the
	// one core that serves each of its ends.
	coreRate = 150e6
	// fileRate, in bytes a second, is what one file easily takes. The kernel lets one write into it at a time.
	// sharedFileRate is the same for a file that takes many writers.
	fileRate       = 700e6
	sharedFileRate = 4e9
	// maxConnections bounds the links that are opened for the sake of more cores. About 30 fill 100 Gbit/s.
	// maxNewConnections bounds those that are opened at once beside each link that is working.
	maxConnections    = 40
	maxNewConnections = 3
)

// How many neighbours a node looks for.
const (
	// A node looks for more neighbours while it has dialled fewer than minDialled
	// for a file and has fewer than enough in all.
	minDialled = 4
	enough     = 8
	// A node that has wellAhead offered pieces that it has been unable to request goes on looking until it has plenty.
	// Each supplier gives it only a share of an uplink, so with fewer neighbours than others have it would fall behind.
	wellAhead = 8
	plenty    = 16
	// maxNeighbours is a hard bound, far above what introductions lead to.
	maxNeighbours = 128
)

// How a link is measured.
const (
	// sampleTime is long enough that a burst, or one frame more or less, hardly matters.
	sampleTime = 500 * time.Millisecond
	// limitedTime is how long an uplink must be the limit before its rate is lowered.
	limitedTime = time.Second
	// A slow uplink rests for restTime, and is then tried for trialTime.
	restTime  = 5 * time.Second
	trialTime = time.Second
	// forgetRateAfter is how long a rate, and so a verdict, lasts when nothing confirms it.
	forgetRateAfter = time.Minute
)

// Deadlines.
const (
	// lateAfter is how long a piece may take before it is compared with other suppliers. It outlasts one retransmission
	// timeout of TCP.
	lateAfter = 300 * time.Millisecond
	// lateFactor is how many times faster another neighbour must be for a transfer to be moved there.
	lateFactor = 4
	// stuckAfter is how long a neighbour may owe an answer or data, and send none, before others are preferred.
	stuckAfter = time.Second
	// deprioritiseTime is how long a neighbour is avoided after it was late or sent a wrong piece.
	deprioritiseTime = 3 * time.Second
	// dropAfter is how long a link may owe data and send none before it is closed.
	dropAfter = 10 * time.Second
	// idleAfter is how long a neighbour may take nothing before the files that it wants may be evicted.
	idleAfter = 2 * dropAfter
	// linger is how long an unused link stays open, in case the next file of a release needs it.
	linger = 3 * time.Second
)
