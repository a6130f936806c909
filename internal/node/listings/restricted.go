package listings

import (
	"cmp"
	"context"
	"slices"

	"github.com/kettle-swarm/kettle/internal/core/access"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	ledger "github.com/kettle-swarm/kettle/internal/storage/access"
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
) (remembered bool, _ error) {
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
		var current resolution
		var err error
		gone := outlives && s.gate.isGone(commit)
		if !gone {
			current, err = s.resolveRepo(ctx, commit, token, discreet)
			gone = outlives && access.ExtentOf(finalFor(listing, token, err), token) == wire.RevisionRefused
		}
		if gone {
			if current, err = s.resolveInstead(ctx, commit, token, discreet); err == nil && (!current.Private || !current.SpeaksFor(listing)) {
				err = denial
			}
		}
		if refusal := finalFor(listing, token, err); access.ExtentOf(refusal, token) != 0 {
			denial.Kind = errcode.From(refusal).Kind
			return false, denial
		} else if err != nil {
			err = errcode.New(errcode.From(err).Kind, subject+", about which the hub gives no answer")
			return false, cmp.Or(ctx.Err(), err)
		}
		remembered = remembered || current.Remembered
		s.saves.files(ctx, s.question(commit, token), current.Listing, nil) // Memory can then repeat this yes in an outage.
		sources = append(sources, current.Listing)
	}
	if source.RestrictedRealm(sources) != listing.Realm {
		return false, denial
	}
	return remembered, nil
}

// OwnPart returns the listing of a restricted addition for whoever made it, with the files that did not come from its repositories. Those
// are the adder's whatever becomes of the repositories, so the listing needs no origin's yes. The caller must deliver no other file by it.
func (s *Service) OwnPart(id manifest.Hash) (_ source.Listing, own map[source.Key]bool) {
	l, _ := s.gate.catalog.Search(source.Target{ID: id}, func(item catalog.Item) bool { return item.Restricted() })
	own = map[source.Key]bool{}
	for _, e := range l.Files {
		if owners := s.gate.ledger.Owners(e.Key); slices.Contains(owners, ledger.Beside) || len(owners) == 0 && !s.gate.lacks(e) {
			own[e.Key] = true
		}
	}
	return source.Listing{Private: true, Taken: l.Taken, Files: l.Files}, own
}
