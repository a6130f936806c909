package core

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/kettle-swarm/kettle/internal/core/swarm"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Pace is how pieces have been arriving lately, as measured by the daemon.
type Pace struct {
	// Rate is in bytes a second.
	Rate int64
	// Storing is the share of a piece's time that goes on hashing and writing it,
	// rather than on waiting for its bytes.
	Storing float64
}

// Diagnose says in a sentence what limits the speed of the node's downloads. Call it only if [Node.Waiting] gives no
// reason for any file. It returns an empty string if no download is under way.
func (n *Node) Diagnose(pace Pace) string {
	backlog := n.swarm.Backlog()
	if backlog.Lacking > 0 {
		return diagnose(pace, backlog, n.election.Intake())
	}
	for _, h := range n.open {
		if h.want.Any() && h.sealing {
			return "every piece is here; this machine is finishing the whole-file hash and syncing its disk"
		}
	}
	return ""
}

func diagnose(pace Pace, backlog swarm.Backlog, intake wire.Intake) string {
	size := func(bytes int64) string { return humanize.IBytes(uint64(bytes)) }
	rate := size(pace.Rate) + "/s"
	// A node that keeps up has asked for nearly all that its neighbours have.
	behind := backlog.Offered-backlog.Asked > pace.Rate || backlog.Offered == backlog.Lacking
	switch {
	case behind && pace.Storing > 0.75:
		return fmt.Sprintf("bound by this machine's disk or CPU at %s: "+
			"neighbours send faster than it can hash and write", rate)
	case behind && backlog.Suppliers > 2:
		return fmt.Sprintf("bound by this node's own link at %s, "+
			"unless all %d neighbours that have %s ready for it are slow or have an --upload-rate",
			rate, backlog.Suppliers, size(backlog.Offered))
	case behind:
		return fmt.Sprintf("bound by one link at %s: this node's own, "+
			"or that of the few neighbours with %s ready for it, which may have an --upload-rate",
			rate, size(backlog.Offered))
	case intake.Limit > 0:
		return fmt.Sprintf("bound by the site's --origin-rate of %s/s; this node keeps up, at %s",
			size(intake.Limit), rate)
	case intake.Origin && intake.Remote:
		return fmt.Sprintf("bound by the site's links to the origin and to other sites; "+
			"this node keeps up, at %s", rate)
	case intake.Origin:
		return fmt.Sprintf("bound by the site's link to the origin; this node keeps up, at %s", rate)
	case intake.Remote:
		return fmt.Sprintf("bound by the links from other sites; this node keeps up, at %s", rate)
	default:
		return fmt.Sprintf("bound by the nodes that hold the missing pieces, which are still passing them on; "+
			"this node keeps up, at %s", rate)
	}
}
