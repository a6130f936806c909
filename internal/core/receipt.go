package core

import (
	"maps"

	"github.com/kettle-swarm/kettle/internal/source"
)

// receipts record, for each file, the most slack that any of this node's leases said had been spent. (The slack is the
// part of a file that the site may fetch twice.) They are saved on disk and reported, so that a coordinator that has
// lost the budget does not spend the slack again. A download without faults spends none, and causes no write.
type receipts struct {
	spent   map[source.Key]int64
	unsaved bool
}

func newReceipts(saved map[source.Key]int64) receipts {
	r := receipts{spent: map[source.Key]int64{}}
	maps.Copy(r.spent, saved)
	return r
}

func (r *receipts) raise(key source.Key, spent int64) {
	if spent > r.spent[key] {
		r.spent[key] = spent
		r.unsaved = true
	}
}

// drop forgets a file that has left the node, so that a later download starts afresh.
func (r *receipts) drop(key source.Key) {
	r.unsaved = r.unsaved || r.spent[key] > 0
	delete(r.spent, key)
}

func (n *Node) saveReceipts() {
	if r := &n.receipts; r.unsaved {
		// A file may have gone while the node was not running.
		maps.DeleteFunc(r.spent, func(key source.Key, _ int64) bool { return n.holdings[key] == nil })
		n.host.KeepReceipts(maps.Clone(r.spent))
		r.unsaved = false
	}
}
