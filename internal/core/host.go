package core

import (
	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/core/swarm"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Host does a node's I/O. No method may block or call the Node. Each result is passed to the Node later, through the
// method that is named below. Disk operations on one file take effect in order.
type Host interface {
	swarm.Host

	// Open opens a file, creating it only if create is set. Loaded follows.
	Open(key source.Key, create bool)
	// Seal checks the digest of a file whose pieces are all held, and makes the file durable. Loaded follows.
	Seal(key source.Key)
	// Close closes a file. If the file is in the helper's cache, its pieces are dropped.
	Close(key source.Key)

	// OpenCache starts to keep a file's pieces in the helper's cache, with effect at once. If Open follows without a
	// Close, the cached pieces move into the store, and are served from the cache until then.
	OpenCache(key source.Key)
	// DropCached removes pieces from the cache, with effect at once.
	DropCached(key source.Key, pieces *bitset.BitSet)
	// Locate finds out where a helper could get a wanted file. Send follows, with the Source.
	Locate(key source.Key)

	// Fetch downloads a lease's pieces from the origin. Fetched follows for each piece, then Returned.
	Fetch(lease wire.Lease)
	// Abort stops a Fetch early. Returned still follows.
	Abort(id wire.LeaseID)

	// Lookup asks the origin which files a name stands for. Send follows, with the Answer.
	Lookup(msg *wire.Lookup)
	// Recall searches the listings that this node has saved. Send follows, with the Memory.
	Recall(q wire.Question)
	// Refused records a refusal by the origin, before any later Recall is answered.
	Refused(r wire.Refusal)
	// Probe checks whether the hub answers at all. If it does, Send follows, with a Probe.
	Probe()

	// Answered passes on the site's reply to Ask.
	Answered(answer *wire.Answer)
	// Failed says that a wanted file cannot be had.
	Failed(key source.Key, why *errcode.Error)
	// Remember saves the roster for the next start. Unless it is done on return, Remembered follows.
	Remember(roster membership.Record) (done bool)
	// KeepReceipts saves the receipts for the next start. The host may keep the map.
	KeepReceipts(receipts map[source.Key]int64)
	// KeepLoans saves, for the next start, what the node has fetched for other sites.
	KeepLoans(loans []Loan)
}

// JobWorker runs prefetch orders on this node, and describes the node for the live page. Its methods must not call the
// Node.
type JobWorker interface {
	// Status starts or renews the jobs for the orders in a poll, and returns the node's reply to it.
	Status(poll *wire.JobPoll) *wire.JobReport
	// Heard is given each JobStatus and Summary that the coordinator sends to this node.
	Heard(msg wire.Message)
}
