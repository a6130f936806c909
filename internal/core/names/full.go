package names

import (
	"errors"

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
