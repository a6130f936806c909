package coordinator

import (
	"maps"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// proveAgain is how long to wait before asking a member again to hash a file.
const proveAgain = 2 * time.Second

// prover asks members to hash the unproven files on their disks, when the site needs those files. A file is unproven
// after a restart if the node cannot be sure that it is unchanged.
type prover struct {
	send  func(wire.Addr, wire.Message)
	asked map[proveRequest]time.Time
}

type proveRequest struct {
	member *availability.Member
	key    source.Key
}

// ask has a file's unproven copies hashed, unless somebody has it sealed.
func (p *prover) ask(now time.Time, f *availability.File) {
	tally := f.Tally()
	if len(tally.Sealed) > 0 {
		return
	}
	for _, h := range tally.Unproven {
		if request := (proveRequest{h.Member, f.Key}); p.asked[request].IsZero() {
			p.asked[request] = now
			p.send(h.Member.Addr, &wire.Prove{Key: f.Key})
		}
	}
}

// expire lets old requests be made again.
func (p *prover) expire(now time.Time) {
	maps.DeleteFunc(p.asked, func(_ proveRequest, at time.Time) bool { return now.Sub(at) > proveAgain })
}

// forget drops the requests to a member whose session has ended.
func (p *prover) forget(m *availability.Member) {
	maps.DeleteFunc(p.asked, func(request proveRequest, _ time.Time) bool { return request.member == m })
}
