package budget

import (
	"maps"
	"slices"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// These bound what a coordinator can make a successor remember.
const (
	maxAccounts  = 1 << 18
	maxPaidWords = 1 << 21
)

// Copy is a successor's copy of the coordinator's accounts. The zero value is no copy.
type Copy struct {
	term     uint64
	accounts map[source.Key]wire.Account
	words    int // in the accounts' Paid
}

// Update applies the coordinator's latest changes.
func (c *Copy) Update(m *wire.ReplicateBudget) {
	if m.Reset || c.accounts == nil {
		c.accounts, c.words = map[source.Key]wire.Account{}, 0
	}
	c.term = m.Term
	for _, a := range m.Accounts {
		c.words -= len(c.accounts[a.Key].Paid)
		delete(c.accounts, a.Key)
		if open := a.Paid != nil || a.Spent != 0; open && len(c.accounts) < maxAccounts && c.words+len(a.Paid) <= maxPaidWords {
			c.accounts[a.Key], c.words = a, c.words+len(a.Paid)
		}
	}
}

// Handover returns the copy as a message for a new coordinator, or nil if there is none.
func (c *Copy) Handover() *wire.ReplicateBudget {
	if c.term == 0 && len(c.accounts) == 0 {
		return nil
	}
	return &wire.ReplicateBudget{Term: c.term, Accounts: c.List()}
}

// Term returns the last term in which the copy covers every member.
func (c *Copy) Term() uint64 { return c.term }

// Lacks reports whether an account differs from the copy's.
func (c *Copy) Lacks(a wire.Account) bool {
	have := c.accounts[a.Key]
	return have.Spent != a.Spent || !slices.Equal(have.Paid, a.Paid)
}

// List returns the open accounts, in order.
func (c *Copy) List() []wire.Account {
	return slices.SortedFunc(maps.Values(c.accounts), func(a, b wire.Account) int { return a.Key.Compare(b.Key) })
}
