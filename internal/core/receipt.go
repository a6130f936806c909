package core

import (
	"maps"
	"slices"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// receipts record, for each file, the most slack that this node has seen spent, in its leases or in the budget. (The slack
// is the part of a file that the site may fetch twice.) They are saved on disk and reported, so that a coordinator that
// has lost the budget does not spend the slack again. A download without faults spends none, and causes no write.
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

// hearReceipt takes the coordinator's word on what has been spent. Nothing means that the site no longer has the file.
func (n *Node) hearReceipt(r *wire.Receipt) {
	if r.Spent == 0 {
		n.dropReceipt(r.Key)
		return
	}
	n.keepReceipt(r.Key, r.Spent)
}

// keepReceipt raises a receipt, unless the node has too many for files that it lacks.
func (n *Node) keepReceipt(key source.Key, spent int64) {
	if r := &n.receipts; r.spent[key] > 0 || n.holdings[key] != nil || len(r.spent) < len(n.holdings)+wire.MaxReceipts {
		r.raise(key, spent)
	}
}

// dropReceipt forgets a file that neither the node nor its copy of the budget has, so that a later download starts afresh.
func (n *Node) dropReceipt(key source.Key) {
	if r := &n.receipts; r.spent[key] > 0 && n.holdings[key] == nil && n.spent(key) == 0 {
		delete(r.spent, key)
		r.unsaved = true
	}
}

// replicate applies an update to this node's copy of the budget, and keeps receipts for it.
func (n *Node) replicate(update *wire.ReplicateBudget) {
	outdated := update.Reset || n.replica.Term() == 0
	n.replica.Update(update)
	n.keepReceipts(update)
	if outdated && update.Term != 0 {
		for key := range n.receipts.spent {
			n.dropReceipt(key)
		}
	}
}

// keepReceipts follows an update of the budget that this node has sent or received.
func (n *Node) keepReceipts(update *wire.ReplicateBudget) {
	n.keepLoans(update.Lent)
	for _, a := range update.Accounts {
		n.keepReceipt(a.Key, a.Spent)
		if update.Term != 0 { // Without a term, the coordinator may have yet to add up the receipts.
			n.dropReceipt(a.Key)
		}
	}
}

// spent returns how much of a file's slack is spent, by the node's own budget or its copy.
func (n *Node) spent(key source.Key) int64 {
	if n.coordinator != nil {
		return n.coordinator.Spent(key)
	}
	return n.replica.Spent(key)
}

// listReceipts returns those that no holding will report, for a session's first report.
func (n *Node) listReceipts() (list []wire.Receipt) {
	for _, key := range slices.SortedFunc(maps.Keys(n.receipts.spent), source.Key.Compare) {
		if n.holdings[key] == nil && key.Valid() && len(list) < wire.MaxReceipts {
			list = append(list, wire.Receipt{Key: key, Spent: n.receipts.spent[key]})
		}
	}
	return list
}

func (n *Node) saveReceipts() {
	if r := &n.receipts; r.unsaved {
		n.host.KeepReceipts(maps.Clone(r.spent))
		r.unsaved = false
	}
}
