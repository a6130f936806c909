package listings

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/core/access"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/source"
	ledger "github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A pin overrules the origin's refusal, so a refusal is not final while the machine with the pin is away. But most refusals
// are of names that nobody has pinned, and those must not wait for every machine that is off. So all nodes are told which
// revisions have been pinned, and only a refusal of one of them needs everybody's answer. Nobody is told of an unpin, since
// that answer shows it.
//
// A pin is of a commit, and its node need not know the branches and tags by which others have pulled that. So it is told them
// as it announces the pin, and a refusal that no pin answers by name is tried again under the commit that the name last meant.

const (
	// pinRetry is the pause before the origin and the fleet are asked again, while a pin may be away.
	pinRetry = 2 * time.Second
	// pinPatience is how long that goes on. The machine may have gone for good, and the pin long before it.
	pinPatience = 45 * time.Second
	// minPinPeriod is the least time after which a pin is announced again.
	minPinPeriod = 30 * time.Second
	// maxAnnounced bounds the announcements whose times are kept.
	maxAnnounced = 1 << 14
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
	if away, ok := errors.AsType[pinAwayError](err); ok && (l.Private || access.ExtentOf(away.refusal, token) == wire.RevisionRefused) {
		return away.refusal
	}
	return err
}

// pinAway returns the error for a search that found no pin, if it may have missed one, or else nil.
func (s *Service) pinAway(target source.Target, refusal, searchErr error) error {
	message := wire.PinAway
	if why := errcode.From(searchErr); why.Inconclusive {
		message = why.Message
	} else if !errors.Is(searchErr, context.DeadlineExceeded) || !s.gate.heardOfPin(target) {
		return nil
	}
	return pinAwayError{errcode.New(errcode.Unavailable, "%s; start it, or if it has gone for good, take the refusal as final: %v", message, refusal), refusal}
}

// pinName returns what the ledger calls a target, for the news of a pin.
func pinName(target source.Target) ledger.Owner {
	return source.OwnerOf("pin\n" + strings.ToLower(target.Repo) + "@" + target.Revision + source.WithoutDigest(target.URL))
}

func (g *gate) notePin(target source.Target) { g.warn(g.ledger.NotePin(pinName(target))) }

func (g *gate) heardOfPin(target source.Target) bool { return g.ledger.HeardOfPin(pinName(target)) }

// aliasedError is the end of a search that found no pin, with the names that the nodes have for pinned commits.
type aliasedError struct {
	why     *errcode.Error
	aliases []wire.Alias
}

func (e aliasedError) Error() string { return e.why.Error() }

func (e aliasedError) Unwrap() error { return e.why }

func aliasesIn(err error) []wire.Alias {
	aliased, _ := errors.AsType[aliasedError](err)
	return aliased.aliases
}

// pinnedAlias returns what a branch or a tag last meant on this node, if that commit has ever been pinned.
func (g *gate) pinnedAlias(target source.Target) []wire.Alias {
	if !target.Origin().HasRevisions() || target.NamesCommit() {
		return nil
	}
	listing, known := g.catalog.Search(target, func(catalog.Item) bool { return true })
	if !known || !g.heardOfPin(source.Target{Repo: target.Repo, Revision: listing.Commit}) {
		return nil
	}
	return []wire.Alias{{Revision: target.Revision, Commit: listing.Commit, Taken: listing.Taken}}
}

// aliasesOf returns the branches and tags that last meant a pinned commit on this node.
func (g *gate) aliasesOf(commit source.Target) (aliases []wire.Alias) {
	if !commit.NamesCommit() {
		return nil
	}
	for _, revision := range g.namesOf(commit) {
		aliases = append(aliases, g.pinnedAlias(source.Target{Repo: commit.Repo, Revision: revision})...)
	}
	return wire.MergeAliases(aliases, nil)
}

// RepeatPins announces the pins now and then, for the machines and sites that are new or were away. Nodes with the same pin
// take turns, since each hears the others.
func (s *Service) RepeatPins(ctx context.Context) {
	for pause := time.Second; ctx.Err() == nil; {
		s.AnnouncePins(ctx, nil)
		period := s.pinPeriod()
		rest := period + rand.N(period)
		for ; pause < minPinPeriod/2 && loop.Sleep(ctx, pause) == nil; pause *= 2 {
			rest -= pause
			s.nameNamelessPins(ctx)
		}
		_ = loop.Sleep(ctx, rest)
	}
}

// nameNamelessPins asks again for the names of the pinned commits that this node knows by none. The first announcement may
// have come before its site had formed.
func (s *Service) nameNamelessPins(ctx context.Context) {
	pins, _ := s.gate.pins()
	var nameless []inventory.Summary
	for _, pin := range pins {
		if commit := (source.Target{Repo: pin.Name, Revision: pin.Version}); commit.NamesCommit() && len(s.gate.aliasesOf(commit)) == 0 {
			nameless = append(nameless, inventory.Summary{Title: pin.Title})
		}
	}
	if len(nameless) > 0 {
		s.AnnouncePins(ctx, nameless)
	}
}

// pinPeriod returns the time after which a pin is announced again. It grows with the site, since all its members reply.
func (s *Service) pinPeriod() time.Duration {
	var members int
	_ = s.loop.Call(func() { members = s.core.View().Members })
	return max(minPinPeriod, time.Duration(members)*time.Second)
}

func (s *Service) heardOfPinLately(target source.Target) bool {
	last := s.gate.announced.Get(pinName(target))
	return last != nil && time.Since(last.Value()) < s.pinPeriod()
}

// AnnouncePins tells the fleet of this node's public pins, unless it has lately heard of them itself. For those that have just
// been made it asks all the same, since another node may have more names for them, and be about to retire.
func (s *Service) AnnouncePins(ctx context.Context, made []inventory.Summary) {
	pins, _ := s.gate.pins() // `kettle ls` reports a file of pins that cannot be read.
	fresh := func(pin inventory.Release) bool {
		return slices.ContainsFunc(made, func(m inventory.Summary) bool { return pin.Same(inventory.Release{Title: m.Title}) })
	}
	var group errgroup.Group
	group.SetLimit(pinsAtOnce)
	for _, pin := range pins {
		target, err := source.ParseTarget(pin.Name)
		if err != nil || ctx.Err() != nil || pin.Private || target.Origin() == source.NoOrigin {
			continue
		}
		if !target.Origin().HasRevisions() {
			group.Go(func() error { s.announcePin(ctx, target, ""); return nil })
			continue
		}
		revisions := []string{target.Revision} // the default
		target.Revision = pin.Version
		group.Go(func() error {
			if !s.heardOfPinLately(target) || fresh(pin) {
				s.announceCommit(ctx, target)
			}
			return nil
		})
		revisions = slices.AppendSeq(revisions, maps.Keys(s.gate.catalog.Names(target))) // A branch that has moved on may have named this commit.
		slices.Sort(revisions)
		for _, revision := range slices.Compact(revisions) {
			group.Go(func() error { s.announcePin(ctx, target, revision); return nil })
		}
	}
	_ = group.Wait()
}

// announcePin tells the fleet that a pin answers for a revision, unless this node has lately heard so itself.
func (s *Service) announcePin(ctx context.Context, target source.Target, revision string) {
	if target.Revision = revision; !s.heardOfPinLately(target) {
		_, _ = s.lookUp(ctx, wire.Question{Target: target, Hub: s.hubOf(target), Kind: wire.AnnouncePin}, "", func(string) {})
	}
}

// announceCommit tells the fleet of a pinned commit, and saves the names that other nodes have for it. The pin then answers for
// those when their nodes have gone.
func (s *Service) announceCommit(ctx context.Context, commit source.Target) {
	_, err := s.lookUp(ctx, wire.Question{Target: commit, Hub: s.hubOf(commit), Kind: wire.AnnouncePin}, "", func(string) {})
	listing, known := s.gate.catalog.Search(commit, func(item catalog.Item) bool { return !item.Private })
	for _, alias := range aliasesIn(err) {
		if known && alias.Commit == listing.Commit {
			listing.Taken = alias.Taken
			q := wire.Question{Target: source.Target{Repo: commit.Repo, Revision: alias.Revision}}
			s.resolver.store(q, listing, nil, s.gate.catalog.SaveFiles)
		}
	}
}

// noteSaved announces a revision that has turned out to name a commit that this node has pinned.
func (s *Service) noteSaved(target source.Target) {
	if !target.Origin().HasRevisions() || s.gate.heardOfPin(target) {
		return
	}
	if _, pinned := s.gate.pinned(target); !pinned {
		return
	}
	if _, busy := s.announcing.LoadOrStore(pinName(target), nil); !busy {
		s.loop.Work(func() {
			defer s.announcing.Delete(pinName(target))
			s.announcePin(s.loop.Context(), target, target.Revision)
		})
	}
}

// Public returns the files that an identifier names, if this node remembers them
// as public. Only Resolve can say whether they still are.
func (s *Service) Public(id manifest.Hash) (source.Listing, bool) {
	listing, ok := s.gate.catalog.Search(source.Target{ID: id}, func(item catalog.Item) bool { return !item.Private })
	if ok {
		return listing, true
	}
	return s.gate.pinned(source.Target{ID: id})
}
