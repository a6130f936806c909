package transfer

import (
	"log/slog"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// locator tells the site where helpers can fetch the files that this node wants.
type locator struct {
	loop      *coreLoop
	origin    *origin.Client
	openFiles *openFiles
	log       *slog.Logger
	// locating are the private files whose links are being asked for.
	locating map[source.Key]bool
}

// Locate implements core.Host. For a public file it sends the repository, commit and path, and the helper asks its own
// hub. For a private file this node gets the hub's signed link with its caller's token, and sends only the link.
func (l *locator) Locate(key source.Key) {
	x := l.openFiles.wants.best(key)
	if x == nil || l.locating[key] {
		return
	}
	loc := x.Location
	found := &wire.Source{Key: key, Owners: l.openFiles.private.Owners(key), From: x.Source, Delay: loc.Delay}
	if loc.Origin() != source.HubOrigin || !x.Private {
		if loc.Origin() == source.HubOrigin { // Helpers fetch from no other origin.
			found.Repo, found.Commit, found.Path = loc.Repo, loc.Commit, loc.Path
		}
		l.loop.Post(func() { l.sendSource(x, found) })
		return
	}
	l.locating[key] = true
	l.loop.Work(func() {
		var err error
		found.Link, found.Life, err = l.origin.Hub.SignedLink(l.loop.Context(), loc, x.Token)
		if err != nil {
			l.log.Debug("no link to a private file for helpers", "error", errcode.From(err))
		}
		l.loop.Post(func() {
			delete(l.locating, key)
			l.sendSource(x, found)
		})
	})
}

// sendSource names a want's source to the site. This node does not hear how helpers fare with it, but is asked again if
// they fail, and then names another caller's.
func (l *locator) sendSource(x *Want, s *wire.Source) {
	x.route.setBack = time.Now()
	if !s.Valid() { // Its path or link is too long for a message.
		s = &wire.Source{Key: s.Key}
	}
	l.loop.core.Send(s)
}
