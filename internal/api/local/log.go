package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/kettle-swarm/kettle/internal/api"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/orders"
	"github.com/kettle-swarm/kettle/internal/source"
)

// This file writes one line to the daemon's log for each delivery, each refusal, and each command that changes what the fleet
// keeps. It learns of them from the messages that pass, so no way of answering a request can leave one out.

// Logger is a Node that has a log.
type Logger interface {
	Log() *slog.Logger
}

// event is what has been seen of an exchange that is to be logged.
type event struct {
	mu sync.Mutex
	// command is empty if the exchange is not logged, or has been.
	command, release string
	// secret is set if an error may repeat a secret part of the target.
	secret bool
	// These are set for a pull. Chosen has the indexes of its files, and roots those of the ones that have been sent, by path.
	target  source.Target
	listing source.Listing
	chosen  []int
	roots   map[string]manifest.Hash
	wanted  int
	last    manifest.Hash // the identifier of the last file
	// failed counts the machines that have not carried out a command to the fleet.
	failed int
}

// caller names the user at the other end, and this machine.
func (x *exchange) caller() string {
	uid, err := x.user()
	if err != nil {
		uid = -1
	}
	return api.NameUser(uid)
}

// noteRequest takes in a message from the caller.
func (x *exchange) noteRequest(r request) {
	e := &x.event
	e.mu.Lock()
	defer e.mu.Unlock()
	switch {
	case r.Resolve != nil && e.command == "":
		e.setTarget("pull", r.Resolve.Target)
	case r.ResolveOrder != nil && e.command == "":
		e.setTarget("prefetch", r.ResolveOrder.Target)
	case e.command == "":
		e.command, e.release = describeChange(r)
	case e.listing.Files != nil && e.chosen == nil:
		e.chosen, e.wanted, e.roots = slices.Concat(r.Want, r.Have), len(r.Want), make(map[string]manifest.Hash, min(len(r.Want), len(e.listing.Files)))
	}
}

func (e *event) setTarget(command string, target source.Target) {
	e.command, e.release, e.secret = command, "(invalid)", true
	if parsed, err := source.ParseTarget(target.String()); err == nil {
		e.target = parsed
		e.release, _, e.secret = strings.Cut(parsed.String(), "?")
	}
}

// describeChange names a request that changes what is kept, and returns nothing for any other.
func describeChange(r request) (command, release string) {
	switch {
	case r.Publish != nil:
		return "publish", r.Publish.Name + r.Publish.PartOf
	case r.Unpublish != "":
		return "unpublish", r.Unpublish
	case r.Alias != nil:
		return "alias " + r.Alias.Name + " " + cmp.Or(r.Alias.Tag, "--remove"), ""
	case r.Retire != nil:
		return "unpublish", r.Retire.Name
	case r.Standing != nil:
		command = "keep"
		if r.Standing.End {
			command = "unkeep"
		}
		release, _, _ = strings.Cut(r.Standing.Order.Target, "?")
		return command + " " + orders.Machines(r.Standing.Order), release
	case r.Manage != nil && r.Manage.Changes():
		return string(r.Manage.Action), r.Manage.Subject()
	case r.Fleet != nil && r.Fleet.Manage != nil && r.Fleet.Manage.Changes():
		return string(r.Fleet.Manage.Action) + " on other machines", r.Fleet.Manage.Subject()
	case r.Add != nil:
		return "add", ""
	case r.Drain != nil && r.Drain.Undo:
		return "drain --undo", ""
	case r.Drain != nil:
		return "drain", ""
	case r.Init:
		return "init", ""
	case len(r.Lost) > 0:
		return fmt.Sprint("recover --lost ", r.Lost), ""
	case r.GiveUp:
		return "give-up", ""
	}
	return "", ""
}

// send sends a reply, and first logs the exchange if that completes it.
func (x *exchange) send(r reply, file *os.File) error {
	x.noteReply(r)
	return x.conn.send(r, file)
}

func (x *exchange) noteReply(r reply) {
	e := &x.event
	e.mu.Lock()
	defer e.mu.Unlock()
	switch file := cmp.Or(r.Sealed, r.Placed); {
	case e.command == "":
	case r.Resolved != nil:
		e.listing = r.Resolved.Listing
	case file != nil:
		if e.roots[file.Entry.Path], e.last = file.Root, file.ID; r.Sealed != nil && len(e.roots) == e.wanted {
			x.logDelivery()
		}
	case r.Bundle != nil:
		for i, index := range r.Bundle.Files { // The wanted files come first in chosen.
			_, e.roots[e.listing.Files[e.chosen[index]].Path] = r.Bundle.hashes(i)
		}
		if !r.Bundle.Placed && len(e.roots) == e.wanted {
			x.logDelivery()
		}
	case r.Held != nil:
		x.logDelivery()
	case r.Publication != nil && len(r.Publication.Bindings) > 0:
		command := e.command
		for _, b := range r.Publication.Bindings {
			e.command, e.release = command, b.String()
			x.log("carried out a command", "id", b.ID)
		}
	case !r.ID.IsZero():
		x.log("carried out a command", "id", r.ID)
	case r.Machine != nil && (r.Machine.Store == nil || r.Machine.Problem != nil):
		e.failed++
	case r.Fleet != nil:
		x.log("carried out a command", "machines_failed", e.failed)
	case r.Report != nil, r.Orders != nil, r.GivenUp != nil, r.Publication != nil && e.release == "":
		x.log("carried out a command")
	}
}

// noteEnd takes the outcome of the exchange.
func (x *exchange) noteEnd(err error) {
	e := &x.event
	e.mu.Lock()
	defer e.mu.Unlock()
	switch problem := errcode.From(err); {
	case e.command == "":
	case err == nil && e.chosen != nil: // The caller had every file already.
		x.logDelivery()
	case len(e.roots) > 0:
		x.log("delivered part of a release", "version", e.listing.Commit, "files", len(e.roots), "kind", problem.Kind)
	case err == nil, errors.Is(err, context.Canceled):
	case e.secret:
		x.log("refused a request", "kind", problem.Kind)
	default:
		x.log("refused a request", "kind", problem.Kind, "error", problem.Message)
	}
}

func (x *exchange) logDelivery() {
	e := &x.event
	delivered := make([]manifest.ReleaseEntry, 0, len(e.chosen))
	for _, index := range e.chosen { // They have been checked by now.
		file := e.listing.Files[index]
		if file.Root = cmp.Or(e.roots[file.Path], file.Root); file.Root.IsZero() {
			if recorder, ok := x.node.(Recorder); ok {
				file.Root = recorder.Root(file.Key)
			}
		}
		delivered = append(delivered, manifest.ReleaseEntry{Path: file.Path, Size: file.Key.Size, Root: file.Root})
	}
	details := []any{"version", e.listing.Commit, "files", len(delivered)}
	unknown := func(file manifest.ReleaseEntry) bool { return file.Root.IsZero() && file.Size > 0 }
	if !e.last.IsZero() && (e.last == e.target.ID || e.target.URL != "" && e.listing.Commit == "") {
		details = append(details, "id", e.last)
	} else if id, err := manifest.ReleaseID(delivered); err == nil && !slices.ContainsFunc(delivered, unknown) {
		details = append(details, "id", id)
	}
	if e.listing.Published != nil {
		e.release = e.listing.Repo + "@" + e.listing.Published.Tag
	}
	x.log("delivered a release", details...)
}

// log writes the exchange's line. The caller holds the event's lock.
func (x *exchange) log(message string, details ...any) {
	const maxShown = 400 // of what the caller has typed
	e := &x.event
	if node, ok := x.node.(Logger); ok {
		node.Log().With("by", x.caller(), "command", fmt.Sprintf("%.*s", maxShown, e.command), "release", fmt.Sprintf("%.*s", maxShown, e.release)).
			Info(message, details...)
	}
	e.command, e.listing, e.roots = "", source.Listing{}, nil
}
