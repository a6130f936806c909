package node

import (
	"context"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file connects names and orders to the members' statuses, which travel on their sessions with the coordinator.

func (n *Node) setStatus(news wire.MemberStatus) { n.loop.Post(func() { n.core.SetStatus(news) }) }

// SetCopies implements names.Host.
func (n namesHost) SetCopies(copies wire.CopyStatus) { n.setStatus(wire.MemberStatus{Copies: &copies}) }

// Keepers implements names.Host.
func (n namesHost) Keepers(ctx context.Context) ([]wire.Keeper, error) {
	var keepers []wire.Keeper
	if err := n.loop.CallWithin(ctx, func() { keepers = n.core.Keepers() }); err != nil {
		return nil, err
	}
	return keepers, nil
}

// SetOrders implements orders.Host.
func (n ordersHost) SetOrders(orders wire.OrderStatus) {
	n.setStatus(wire.MemberStatus{Orders: &orders})
}

// Members implements orders.Host.
func (n ordersHost) Members(ctx context.Context) ([]wire.Member, error) {
	var members []wire.Member
	if err := n.loop.CallWithin(ctx, func() { members = n.core.Members() }); err != nil {
		return nil, err
	}
	return members, nil
}
