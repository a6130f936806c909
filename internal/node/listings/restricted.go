package listings

import (
	"cmp"
	"context"
	"slices"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// confirmRestricted is confirm for an addition that is only for the readers of some private repositories. Anyone may have
// asked, so it does not say which those are.
//
// A forced push takes no access away, so the default branch answers for a commit that is gone. It does not if the
// repository has turned public, which it may have been purged for. With no identifier the hub cannot show that it is still
// the same repository, so there it answers only for a token that had the commit.
func (s *Service) confirmRestricted(ctx context.Context, listing source.Listing, stranger bool, token string, waiting func(string),
) (_ source.Listing, remembered bool, _ error) {
	const subject = "some of the files are from a private or gated repository"
	discreet := func(reason string) {
		if reason != "" {
			reason = subject + ", and the hub has yet to confirm this caller's access"
		}
		waiting(reason)
	}
	denial := errcode.New(errcode.Denied, subject+"; pull with a token that may read it")
	outlives := !stranger || listing.Realm != source.RestrictedRealm(nil)
	var sources []source.Listing
	for _, commit := range listing.Commits() {
		var current source.Listing
		var fromMemory bool
		var err error
		gone := outlives && s.gate.isGone(commit)
		if !gone {
			current, fromMemory, err = s.resolveRepo(ctx, commit, token, discreet)
			gone = outlives && refusalIn(finalFor(listing, token, err), token) == wire.RevisionRefused
		}
		if gone {
			if current, fromMemory, err = s.resolveInstead(ctx, commit, token, discreet); err == nil && (!current.Private || !current.SpeaksFor(listing)) {
				err = denial
			}
		}
		if refusal := finalFor(listing, token, err); refusalIn(refusal, token) != 0 {
			denial.Kind = errcode.From(refusal).Kind
			return source.Listing{}, false, denial
		} else if err != nil {
			err = errcode.New(errcode.From(err).Kind, subject+", about which the hub gives no answer")
			return source.Listing{}, false, cmp.Or(ctx.Err(), err)
		}
		if remembered = remembered || fromMemory; current.Allowed.Before(listing.Allowed) {
			listing.Allowed = current.Allowed
		}
		s.saves.files(ctx, s.question(commit, token), current, nil) // Memory can then repeat this yes in an outage.
		sources = append(sources, current)
	}
	if source.RestrictedRealm(sources) != listing.Realm {
		return source.Listing{}, false, denial
	}
	return listing, remembered, nil
}

// OwnPart returns the listing of a restricted addition for whoever made it, with the files that did not come from its repositories. Those
// are the adder's whatever becomes of the repositories, so the listing needs no origin's yes. The caller must deliver no other file by it.
func (s *Service) OwnPart(id manifest.Hash) (_ source.Listing, own map[source.Key]bool) {
	l, _ := s.gate.catalog.Search(source.Target{ID: id}, func(item catalog.Item) bool { return item.Restricted() })
	own = map[source.Key]bool{}
	for _, e := range l.Files {
		if owners := s.gate.ledger.Owners(e.Key); slices.Contains(owners, access.Beside) || len(owners) == 0 && !s.gate.lacks(e) {
			own[e.Key] = true
		}
	}
	return source.Listing{Private: true, Taken: l.Taken, Files: l.Files}, own
}
