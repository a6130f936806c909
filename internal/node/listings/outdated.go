package listings

import (
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/access"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// outdatedPatience is how long a pull whose listing is outdated waits for peers to finish it all the same.
const outdatedPatience = 5 * time.Second

// CheckOutdated fails a pull that has been waiting for what only a new lookup can bring. The error is errcode.Changed, on
// which the command looks its target up again.
func (p *Permit) CheckOutdated(files []status.File) error {
	var why error
	for _, f := range files {
		if f.Waiting != "" && why == nil {
			why = p.outdated(f.Waiting)
		}
	}
	switch {
	case why == nil:
		p.outdatedSince = time.Time{}
	case p.outdatedSince.IsZero():
		p.outdatedSince = time.Now()
	case time.Since(p.outdatedSince) > outdatedPatience:
		return why
	}
	return nil
}

// outdated returns why the listing can no longer be fetched from the origin, if that is so, given why a file waits.
func (p *Permit) outdated(waiting string) error {
	commit := p.listing.Target()
	switch kind := p.question.Target.Origin(); {
	case kind == source.HTTPOrigin:
		// Without an ETag the lookup is the download, and no piece can be fetched by itself.
		if !p.listing.Locate(p.listing.Files[0]).HasOrigin() && strings.HasSuffix(waiting, wire.NoSourceLeft) {
			return errcode.New(errcode.Changed, "the node that downloaded the file has gone, and the server gives no ETag to resume by")
		}
	case kind.HasRevisions():
		// Every fetch asks about its commit now and then, to renew its access.
		since := min(time.Since(p.began), access.MaxAge)
		if p.service.gate.refusals.has(p.key(commit), since) && !p.Pinned() {
			why := errcode.New(errcode.Changed, "the origin no longer has commit %s, and no node that answers has the rest of it", commit.Revision)
			why.Dropped = true
			return why
		}
	}
	return nil
}
