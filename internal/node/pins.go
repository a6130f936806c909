package node

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A pin overrules the origin's refusal, so a refusal is not final while the machine with the pin is away. But most refusals
// are of names that nobody has pinned, and those must not wait for every machine that is off. So all nodes are told which
// revisions have been pinned, and only a refusal of one of them needs everybody's answer. Nobody is told of an unpin, since
// that answer shows it.

const (
	// pinRetry is the pause before the origin and the fleet are asked again, while a pin may be away.
	pinRetry = 2 * time.Second
	// pinPatience is how long that goes on. The machine may have gone for good, and the pin long before it.
	pinPatience = 45 * time.Second
	// pinsAtOnce is how many pins are announced at a time.
	pinsAtOnce = 16
)

// pinAwayError is a refusal that may not be final.
type pinAwayError struct {
	why     *errcode.Error
	refusal error
}

func (e pinAwayError) Error() string { return e.why.Error() }

func (e pinAwayError) Unwrap() error { return e.why }

// awaitedPin reports whether an error says that a pin may be away, and a wait that began at some time has been long enough.
func awaitedPin(err error, began time.Time) bool {
	_, away := errors.AsType[pinAwayError](err)
	return away && time.Since(began) > pinPatience
}

// finalFor returns the refusal behind a renewal's error, if no pin could overrule that: a pin keeps no private listing
// open, and a commit that is gone needs none.
func finalFor(l source.Listing, token string, err error) error {
	if away, ok := errors.AsType[pinAwayError](err); ok && (l.Private || refusalIn(away.refusal, token) == wire.RevisionRefused) {
		return away.refusal
	}
	return err
}

// pinAway returns the error for a search that found no pin, if it may have missed one, or else nil.
func (n *Node) pinAway(target source.Target, refusal, searchErr error) error {
	message := errcode.From(searchErr).Message
	if !strings.HasPrefix(message, wire.PinAway) {
		if !errors.Is(searchErr, context.DeadlineExceeded) || !n.gate.heardOfPin(target) {
			return nil
		}
		message = wire.PinAway
	}
	return pinAwayError{errcode.New(errcode.Unavailable, "%s; start it, or if it has gone for good, take the refusal as final: %v", message, refusal), refusal}
}

// pinMark returns the ledger's key for the news of a pin. No repository or URL has a line break.
func pinMark(target source.Target) access.Caller {
	address, _, _ := strings.Cut(target.URL, "#")
	return access.Caller{Repo: access.OwnerOf("pin\n" + strings.ToLower(target.Repo) + "@" + target.Revision + address)}
}

func (g *gate) notePin(target source.Target) {
	mark := pinMark(target)
	g.warn(g.ledger.Record(time.Now(), map[access.Caller]bool{mark: true}, mark))
}

func (g *gate) heardOfPin(target source.Target) bool {
	return g.ledger.Verdict(pinMark(target)).Refused
}

// announcePins tells the fleet of this node's public pins, unless it has heard of them itself.
func (n *Node) announcePins(ctx context.Context) {
	pins, _ := n.gate.pins() // `kettle ls` reports a file of pins that cannot be read.
	var group errgroup.Group
	group.SetLimit(pinsAtOnce)
	for _, pin := range pins {
		target, err := source.ParseTarget(pin.Name)
		if kind := target.Origin(); err != nil || pin.Private || kind != source.HubOrigin && kind != source.HTTPOrigin {
			continue
		}
		revisions := []string{""}
		if target.Origin() == source.HubOrigin {
			revisions = []string{pin.Version, source.DefaultRevision}
			for item := range n.gate.catalog.Named(target) { // A branch that has moved on may have named this commit.
				revisions = append(revisions, item.Revisions...)
			}
			slices.Sort(revisions)
		}
		for _, revision := range slices.Compact(revisions) {
			q := wire.Question{Target: target, Refusal: wire.PinMade}
			if q.Target.Revision = revision; !n.gate.heardOfPin(q.Target) {
				group.Go(func() error {
					_, _, _ = n.lookUp(ctx, q, "", func(string) {})
					return nil
				})
			}
		}
	}
	_ = group.Wait()
}
