package node

import (
	"cmp"
	"slices"

	"github.com/kettle-swarm/kettle/internal/core"
	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/node/names"
	"github.com/kettle-swarm/kettle/internal/node/state"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// rosterFile saves the core's roster, and passes it on to the service for published names. An embedded node saves
// nothing.
type rosterFile struct {
	loop          *loop.Queue
	cfg           Config
	saver         loop.Saver[membership.Record]
	acquaintances loop.Saver[wire.PackedAddrs]
	// remembered is [core.Node.Remembered]. Failing is set if the last write has failed.
	remembered func(serial uint64)
	failing    bool

	// listed are the members that the roster names, the voters first, and dead those that it has dropped last.
	listed, dead []wire.Addr
	edition      wire.Edition
	// left are the records of the machines that have left.
	left []wire.MachineRecord
	// told is set once the service for names has been given the fields from here on as they are now.
	coordinator              wire.Addr
	isolated, majority, told bool
}

func (r *rosterFile) read() (membership.Record, error) {
	if r.cfg.embedded() {
		return membership.Record{}, nil
	}
	record, err := state.LoadRoster(r.cfg.disk(), r.cfg.Data, r.cfg.Site)
	record.Self = cmp.Or(record.Self, r.cfg.MovedFrom)
	record = record.MovedTo(r.cfg.Listen)
	r.note(record)
	return record, err
}

func (r *rosterFile) note(record membership.Record) {
	r.listed, r.dead, r.edition = slices.Concat(record.Members, record.Voteless), record.Dead, record.Edition
	r.left = record.Left()
}

// tell passes the roster and the coordinator on, if either has changed.
func (r *rosterFile) tell(service *names.Service, node *core.Node) {
	coordinator, isolated := node.Coordinator()
	majority := node.Majority() && !isolated
	if !r.told || coordinator != r.coordinator || isolated != r.isolated || majority != r.majority {
		r.told = true
		r.coordinator = coordinator
		r.isolated, r.majority = isolated, majority
		service.Observe(names.Site{
			Coordinator: coordinator, Isolated: isolated, Majority: majority, Members: r.listed, Size: node.SiteSize(),
			Away: len(r.left) > 0 || r.edition.Unnamed || node.Seceded(),
		})
	}
}

// Remember implements core.Host.
func (r *rosterFile) Remember(record membership.Record) (done bool) {
	r.note(record)
	r.told = false
	if r.cfg.embedded() || record.Guess {
		return true
	}
	r.saver.Save(r.loop, record,
		func(latest membership.Record) error {
			err := state.WriteRoster(r.cfg.disk(), r.cfg.Data, r.cfg.Site, latest)
			r.loop.Post(func() {
				if r.failing = err != nil; !r.failing {
					r.remembered(latest.Serial)
				}
			})
			return err
		},
		func(err error) {
			r.cfg.Log.Warn("cannot save the roster, and will keep trying; mend the disk before this node restarts", "error", err)
		})
	return false
}

// readAcquaintances returns none without a roster, since the machine may have moved to another site.
func (r *rosterFile) readAcquaintances(roster membership.Record) wire.PackedAddrs {
	if len(roster.Members) == 0 {
		return nil
	}
	addrs, _ := state.Acquaintances(r.cfg.disk(), r.cfg.Data).Load() // If they are lost, the coordinator sends them again.
	return addrs
}

func (r *rosterFile) keepAcquaintances(addrs wire.PackedAddrs) {
	r.acquaintances.Save(r.loop, addrs, state.Acquaintances(r.cfg.disk(), r.cfg.Data).Save, func(err error) {
		r.cfg.Log.Warn("cannot save the addresses of the site's machines; they are needed only if most are lost", "error", err)
	})
}
