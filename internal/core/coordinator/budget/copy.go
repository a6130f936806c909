package budget

import (
	"maps"
	"slices"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// These bound what a coordinator can make a replica remember.
const (
	maxAccounts  = 1 << 18
	maxMembers   = 1 << 16
	maxPaidWords = 1 << 21
	maxStored    = 8 << 20 // They fit in one message.
)

// Copy is a replica's copy of the coordinator's accounts. The zero value is no copy.
type Copy struct {
	term     uint64
	accounts map[source.Key]wire.Account
	words    int // in the accounts' sets of pieces
	shunned  []wire.Distrust

	// These are as in wire.StoredFiles.
	stored  map[wire.Fingerprint]wire.StoredFile
	covered map[wire.Addr]bool
	paused  []wire.Tag
}

// Update applies the coordinator's latest changes.
func (c *Copy) Update(m *wire.ReplicateBudget) {
	if m.Reset || c.accounts == nil {
		*c = Copy{accounts: map[source.Key]wire.Account{}, stored: map[wire.Fingerprint]wire.StoredFile{}}
		c.covered = map[wire.Addr]bool{}
	}
	if m.Stored != nil {
		c.updateStored(m.Stored)
	}
	c.term, c.shunned = m.Term, m.Shunned
	for _, a := range m.Accounts {
		c.words -= words(c.accounts[a.Key])
		delete(c.accounts, a.Key)
		open := a.Paid != nil || a.Leased != nil || a.Spent != 0
		if open && len(c.accounts) < maxAccounts && c.words+words(a) <= maxPaidWords {
			c.accounts[a.Key] = a
			c.words += words(a)
		}
	}
}

func words(a wire.Account) int { return len(a.Paid) + len(a.Held) + 3*len(a.Leased) }

func (c *Copy) updateStored(update *wire.StoredFiles) {
	c.paused = update.Paused
	for f := range update.Removed.All() {
		delete(c.stored, f)
	}
	for f, file := range update.All() {
		if _, known := c.stored[f]; known || len(c.stored) < maxStored {
			c.stored[f] = file
		}
	}
	for _, addr := range update.Unknown {
		delete(c.covered, addr)
	}
	for i, addr := range slices.Concat(update.Covered, update.Uncovered) {
		if _, known := c.covered[addr]; known || len(c.covered) < maxMembers {
			c.covered[addr] = i < len(update.Covered)
		}
	}
}

// Stored returns the copy's stored files.
func (c *Copy) Stored() *wire.StoredFiles {
	files := &wire.StoredFiles{Paused: c.paused}
	for _, addr := range slices.SortedFunc(maps.Keys(c.covered), wire.Addr.Compare) {
		if c.covered[addr] {
			files.Covered = append(files.Covered, addr)
		} else {
			files.Uncovered = append(files.Uncovered, addr)
		}
	}
	for _, f := range slices.Sorted(maps.Keys(c.stored)) {
		files.Add(f, c.stored[f])
	}
	return files
}

// Handover returns the copy as a message for a new coordinator, or nil if there is none.
func (c *Copy) Handover() *wire.ReplicateBudget {
	if c.term == 0 && len(c.accounts) == 0 {
		return nil
	}
	return &wire.ReplicateBudget{Term: c.term, Accounts: c.List(), Stored: c.Stored(), Shunned: c.shunned}
}

// Shunned is as in wire.ReplicateBudget.
func (c *Copy) Shunned() []wire.Distrust { return c.shunned }

// Term returns the latest term whose leases the copy accounts for.
func (c *Copy) Term() uint64 { return c.term }

// Spent returns how much of a file's slack the copy says is spent.
func (c *Copy) Spent(key source.Key) int64 { return c.accounts[key].Spent }

// Lacks reports whether an account differs from the copy's.
func (c *Copy) Lacks(a wire.Account) bool {
	have := c.accounts[a.Key]
	return have.Spent != a.Spent || have.Audited != a.Audited || !slices.Equal(have.Paid, a.Paid) ||
		have.Holder != a.Holder || !slices.Equal(have.Held, a.Held) || !slices.Equal(have.Leased, a.Leased)
}

// List returns the open accounts, in order.
func (c *Copy) List() []wire.Account {
	return slices.SortedFunc(maps.Values(c.accounts), func(a, b wire.Account) int { return a.Key.Compare(b.Key) })
}
