package core

import (
	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/core/swarm"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Host does a member's I/O. No method blocks or calls back: results come later,
// as inputs. Disk operations on one file take effect in order.
type Host interface {
	swarm.Host

	// Open opens a file, creating it only if create is set. Loaded follows.
	Open(key source.Key, create bool)
	// Seal proves a file whose pieces are all held. Loaded follows.
	Seal(key source.Key)
	// Close closes a file, or empties the cache of it.
	Close(key source.Key)

	// OpenCache has a file's pieces kept in the helper's cache, with effect at once. If Open follows without a Close,
	// the cached pieces move into the store, and are served from the cache until then.
	OpenCache(key source.Key)
	// DropCached removes pieces from the cache, with effect at once.
	DropCached(key source.Key, pieces *bitset.BitSet)
	// Locate finds out where a helper could get a wanted file. Send follows, with the Source.
	Locate(key source.Key)

	// Fetch works a lease from the origin. Fetched follows for each piece, then Returned.
	Fetch(lease wire.Lease)
	// Abort breaks a fetch off. Returned still follows.
	Abort(id wire.LeaseID)

	// Lookup puts a question to the origin. Send follows, with the Answer.
	Lookup(msg *wire.Lookup)
	// Recall searches the remembered listings. Send follows, with the Memory.
	Recall(q wire.Question)
	// Probe sees whether the hub answers at all. If it does, Send follows, with a Probe.
	Probe()

	// Answered passes on the site's reply to Ask.
	Answered(answer *wire.Answer)
	// Failed says that a wanted file cannot be had.
	Failed(key source.Key, why *errcode.Error)
	// Remember saves the roster for the next start.
	Remember(roster membership.Record)
	// KeepReceipts saves the receipts for the next start. The host may keep the map.
	KeepReceipts(receipts map[source.Key]int64)
}

// JobWorker is the node's end of orders and surveys. Its methods do not call back.
type JobWorker interface {
	// Status carries out a job poll's orders, and describes the node.
	Status(poll *wire.JobPoll) *wire.NodeStatus
	// Heard passes on a JobStatus or a Summary.
	Heard(msg wire.Message)
}
