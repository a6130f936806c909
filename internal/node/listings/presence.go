package listings

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Where a hub gives no identifier, a copy of a repository's git history under its freed name passes for that repository.
// The history has only pointers to the large files, though, and a hub takes no upload that lacks its stated digest. So
// there a token is given a large private file only once the hub has shown that it would serve that token the file. That
// takes none of its bytes, and is done once for each token and file in a site.
//
// Each node keeps that answer on its disk. While the hub cannot be asked, any node's record will do, and without one the
// pull waits.

const (
	// servedPrefix, with a key, is the revision by which nodes are asked for that record. Git allows no such name.
	servedPrefix = "^served "
	// presenceTurn is how long a pull waits for its turn to ask the hub, before it asks the nodes again.
	presenceTurn = 5 * time.Second
)

// lacksIdentifier reports whether a listing is of a private repository that is known only by its name and history.
func lacksIdentifier(l source.Listing) bool {
	return l.Private && l.Origin() == source.HubOrigin && (l.Realm == "" || strings.HasPrefix(l.Realm, byHistory))
}

// outsideHistory reports whether git has only a pointer to a file.
func outsideHistory(key source.Key) bool { return key.Kind == source.SHA256 && key.Size > 0 }

// needsPresence reports whether the hub must show that it has a file, before the pull is given that.
func (p *Permit) needsPresence(key source.Key) bool {
	return lacksIdentifier(p.listing) && outsideHistory(key) && !p.service.gate.ledger.Served(p.question.Credential, key)
}

// awaitPresence returns once the hub is known to serve a file to the pull's token.
func (p *Permit) awaitPresence(ctx context.Context, f File, waiting func(string)) error {
	s, loc := p.service, f.Location
	subject := access.OwnerOf(fmt.Sprint("present", p.owner, p.question.Credential))
	query := wire.ProofQuery{ID: rand.Uint64(), Owner: subject, Key: loc.Key}
	var shown bool
	if err := s.loop.Call(func() { shown = f.Fetched() || p.served[loc.Key] }); err != nil {
		return err
	}
	for failing := s.gate.recalled.has(p.listing.Target(), p.question.Credential, accessLimit); !shown; failing = true {
		if failing && p.servedElsewhere(ctx, loc.Key) {
			break
		}
		var err error
		if shown, err = p.askPresence(ctx, loc, query, waiting); err != nil {
			return err
		}
	}
	s.gate.warn(s.gate.ledger.RecordServed(p.question.Credential, loc.Key))
	query.Outcome = wire.ProofPassed
	return s.loop.Call(func() { s.core.Send(&query) })
}

// askPresence has the site ask the hub once. It fails only if the pull must end.
func (p *Permit) askPresence(ctx context.Context, loc source.Location, query wire.ProofQuery, waiting func(string),
) (shown bool, _ error) {
	s := p.service
	turn, cancel := context.WithTimeout(ctx, presenceTurn)
	defer cancel()
	if proven, err := s.awaitTurn(turn, query, waiting); errors.Is(err, context.DeadlineExceeded) {
		waiting(awaitingPresence + "this machine is waiting for its turn to ask")
		return false, ctx.Err()
	} else if proven || err != nil {
		return proven, err
	}
	failure := s.cfg.Origin.Hub.Serves(ctx, loc, p.token)
	if failure == nil {
		return true, nil
	}
	why := errcode.From(failure)
	if why.Passing() {
		waiting(awaitingPresence + why.Message)
	} else {
		query.Outcome = wire.ProofFailed
		s.loop.Post(func() { s.core.Send(&query) })
	}
	current, remembered, err := s.resolveRepo(ctx, p.listing.Target(), p.token, waiting)
	switch {
	case why.Passing() && err != nil, refusalIn(err, p.token) == wire.RevisionRefused:
		return false, err // A forced push takes no access away, and the pull can start over.
	case why.Passing():
	case !remembered || !current.Private:
		return false, unproven(failure)
	default:
		waiting("the hub does not serve the file, and cannot say now whether it has dropped the commit: " + why.Message)
	}
	return false, loop.Sleep(ctx, max(proofRetry, why.RetryAfter))
}

const awaitingPresence = "no machine that answers has seen the hub serve this file to this token, so the hub has to show that it would: "

// servedElsewhere reports whether some node has a record that the hub served a file to the pull's token.
func (p *Permit) servedElsewhere(ctx context.Context, key source.Key) bool {
	ctx, cancel := context.WithTimeout(ctx, PinSearchTime)
	defer cancel()
	q := p.service.question(source.Target{Repo: p.listing.Repo, Revision: servedPrefix + key.String()}, p.token)
	q.Saved = true
	known, _, err := p.service.lookUp(ctx, q, "", func(string) {})
	if err != nil {
		return false
	}
	if p.served == nil {
		p.served = map[source.Key]bool{}
	}
	for _, e := range known.Files { // The pull's other files need no search of their own.
		p.served[e.Key] = true
	}
	return p.served[key]
}

// noCommit stands in the answer to a search that is about no commit.
const noCommit = "0000000000000000000000000000000000000000"

// served answers that search: with nil unless the file was served, and else with all such files of a commit that has it.
func (g *gate) served(q wire.Question, keyText string) *source.Listing {
	key, err := source.ParseKey(keyText)
	if err != nil || !g.ledger.Served(q.Credential, key) {
		return nil
	}
	known := &source.Listing{Repo: q.Target.Repo, Commit: noCommit, Private: true}
	known.Files = []source.Entry{{Path: "file", Key: key}} // The record may outlive every listing.
	for item := range g.catalog.Named(q.Target) {
		if slices.ContainsFunc(item.Files, func(e source.Entry) bool { return e.Key == key }) {
			unserved := func(e source.Entry) bool { return !g.ledger.Served(q.Credential, e.Key) }
			known.Files = slices.DeleteFunc(slices.Clone(item.Files), unserved)
			break
		}
	}
	return known
}

// deliveredWithoutIdentifier yields what the listings that an earlier build has saved can say of that record.
func deliveredWithoutIdentifier(listings *catalog.Catalog) iter.Seq2[catalog.Credential, source.Key] {
	return func(yield func(catalog.Credential, source.Key) bool) {
		for item := range listings.All() {
			if !lacksIdentifier(item.Listing) || len(item.Credentials()) != 1 { // Of several, some may have been refused the files.
				continue
			}
			for _, e := range item.Files {
				if outsideHistory(e.Key) && !e.Root.IsZero() && !yield(item.Credentials()[0], e.Key) {
					return
				}
			}
		}
	}
}
