package core

import (
	"cmp"
	"slices"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// defaultInventoryPage makes a page 32 KiB, which holds up a heartbeat for 13 ms on a link of 20 Mbit/s.
	defaultInventoryPage = 4096
	// A session's first report includes the inventory if that is at most 1/firstPageShare of a page. A new coordinator
	// reads the first reports of the whole site before it can work, so a longer inventory waits until it is asked for.
	firstPageShare = 16
)

// inventory is a member's progress in listing its stored files to the coordinator.
type inventory struct {
	// unlisted are the files that were only stored when the session began. Some may have been reported since.
	unlisted []*holding
	sorted   bool

	// These say what the next report has to answer.
	due      bool
	request  uint64
	keys     []source.Key
	nextPage bool
}

// onlyStored reports whether a fingerprint says all that the coordinator needs to know of a holding: the file is whole,
// or was when it was last open, nobody is using it, and it has no receipt.
func (n *Node) onlyStored(h *holding) bool {
	whole := h.state == wire.Sealed || (h.state == wire.Unproven && !h.id.IsZero())
	return whole && !h.open && !h.want.Any() && n.receipts.spent[h.key] == 0
}

func (n *Node) requestInventory(request *wire.InventoryRequest) {
	inv := &n.reporter.inventory
	inv.due = true
	inv.request = request.ID
	inv.nextPage = inv.nextPage || request.NextPage
	for _, key := range request.Keys {
		if n.holdings[key] != nil && len(inv.keys) < len(n.holdings)+wire.MaxInventoryKeys {
			inv.keys = append(inv.keys, key)
		}
	}
	n.reporter.urgent = true
}

// describeInventory returns the inventory for the report that is being made, or nil if none is due.
func (n *Node) describeInventory() *wire.Inventory {
	inv := &n.reporter.inventory
	if !inv.due {
		return nil
	}
	answer := &wire.Inventory{Answers: inv.request}
	for _, key := range inv.keys {
		switch h := n.holdings[key]; {
		case h == nil:
		case key.Kind == source.URL && h.state == wire.Sealed && h.listed:
			n.touch(h, false) // The coordinator knows of the file, so it is asking for the identifier.
		default:
			n.list(h, answer)
		}
	}
	page := cmp.Or(n.cfg.InventoryPage, defaultInventoryPage)
	if inv.nextPage || (n.reporter.first && len(inv.unlisted) <= page/firstPageShare) {
		if !inv.sorted {
			sortByKey(inv.unlisted) // so that a simulation replays exactly
			inv.sorted = true
		}
		page = min(page, len(inv.unlisted))
		for _, h := range inv.unlisted[:page] {
			n.list(h, answer)
		}
		inv.unlisted = inv.unlisted[page:]
	}
	answer.More = len(inv.unlisted) > 0
	if !answer.More {
		inv.unlisted = nil // An empty slice would keep the whole array in memory.
	}
	*inv = inventory{unlisted: inv.unlisted, sorted: inv.sorted}
	return answer
}

// list tells the coordinator of a file, unless it knows of it already.
func (n *Node) list(h *holding, inv *wire.Inventory) {
	switch {
	case h.listed:
	case n.onlyStored(h):
		h.listed = true
		inv.Files.Add(wire.FingerprintOf(h.key), h.state == wire.Sealed)
	default:
		n.touch(h, false)
	}
}

func sortByKey(holdings []*holding) {
	slices.SortFunc(holdings, func(a, b *holding) int { return a.key.Compare(b.key) })
}
