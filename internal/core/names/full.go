package names

import (
	"errors"
	"hash/fnv"
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A full disk has a little room in reserve, so that its site can still unpublish. It spends that only on the log's own entries.
// Other records, such as those of other sites, wait in memory, since their sources have them too.

// ErrFull ends a write that has saved its note and its Least records, and perhaps no others.
var ErrFull = errors.New("the disk is full, and takes only the voters' own changes")

// SavedWhole reports whether a write that ended with err has saved all its records.
func (w Write) SavedWhole(err error) bool {
	return err == nil || errors.Is(err, ErrFull) && len(w.Least) == len(w.Records)
}

// mayDefer reports whether the disk's next note will be true once it has the records that are owed.
func (r *Replica) mayDefer() bool { return !r.leaptTo.After(r.onDisk.Position) }

// newContent returns the [wire.Position.Content] of an entry that brings records.
func newContent(p wire.Position) uint64 {
	h := fnv.New64a()
	_, _ = h.Write(encode([]uint64{p.Epoch.Number, p.Epoch.Founder, p.Index})) // It never fails.
	return h.Sum64()
}

// sameContent reports whether a machine owes its disk nothing more for going from one position to another, as after a restart.
func sameContent(a, b wire.Position) bool { return a.Content != 0 && a.Content == b.Content }

// firstPosition returns that of a new epoch. It brings no records if every table that has been joined is from the latest log.
func (n census) firstPosition(epoch wire.Epoch, voters []wire.Incarnation) wire.Position {
	p := wire.Position{Epoch: epoch, Index: 1, Term: 1, Voters: voters, Content: n.latest.Content}
	if p.Content == 0 || slices.ContainsFunc(n.heard, func(s wire.Standing) bool {
		return s.Inherited || s.Position.Epoch != n.latest.Epoch && !sameContent(s.Position, n.latest)
	}) {
		p.Content = newContent(p)
	}
	return p
}

func roomy(s wire.Standing) bool { return fit(s) && !s.Full }

// votersThat returns the voters whose last standings match. Only a coordinator hears from them all, and on others it returns none.
func (r *Replica) votersThat(match func(wire.Standing) bool) (voters []wire.Addr) {
	if r.convener == nil {
		return nil
	}
	for _, addr := range addrs(r.position.Voters) {
		if p := r.peers[addr]; addr == r.cfg.Self && match(r.standing()) || p != nil && match(p.standing) {
			voters = append(voters, addr)
		}
	}
	return voters
}

// mostVotersAreFull reports whether the next entry would have to go into some voter's reserve.
func (r *Replica) mostVotersAreFull() bool {
	voters, full := len(r.position.Voters), len(r.votersThat(func(s wire.Standing) bool { return s.Full }))
	return full > 0 && voters-full < majority(voters)
}
