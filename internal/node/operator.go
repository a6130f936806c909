package node

import (
	"context"

	"github.com/kettle-swarm/kettle/internal/inventory"
)

// Manage is [janitor.Janitor.Manage].
func (n *Node) Manage(ctx context.Context, r inventory.Request, operator bool) (inventory.Report, error) {
	return n.janitor.Manage(ctx, r, operator)
}

// Usage says how full the store is.
func (n *Node) Usage() (inventory.Usage, error) { return n.janitor.Usage() }
