package names

import (
	"errors"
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

// mostVotersAreFull reports whether the next entry would have to go into some voter's reserve. Only a coordinator hears from them all.
func (r *Replica) mostVotersAreFull() bool {
	voters, full := r.position.Voters, 0
	for _, v := range voters {
		if p := r.peers[v.Addr]; v.Addr == r.cfg.Self && r.full || p != nil && p.standing.Full {
			full++
		}
	}
	return r.convener != nil && full > 0 && len(voters)-full < majority(len(voters))
}

// roomySeats returns the most voters among which those with room on their disks are a majority. Too few with room set no limit.
func roomySeats(machines []wire.Standing) int {
	if roomy := slices.DeleteFunc(slices.Clone(machines), func(s wire.Standing) bool { return s.Full }); len(roomy) >= fewestVoters {
		return 2*len(roomy) - 1
	}
	return len(machines)
}
