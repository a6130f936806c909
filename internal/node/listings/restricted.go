package listings

import (
	"cmp"
	"context"
	"encoding/json"
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// An addition that has a file of a private repository is for those who may read that repository. The listing names its
// commit, which is only a way to ask the hub: it may be squashed away, and a copy of it may turn up under a freed name. So
// the listing's realm says which repositories were meant. If the hub has identifiers for them all, that settles who may
// pull. Otherwise only the tokens that had been let in when the files were added can.

// restricted begins the realm of such an addition. It is the whole of it if a repository has no identifier.
const restricted = "+"

func isRestricted(l source.Listing) bool { return strings.HasPrefix(l.Realm, restricted) }

// opensToReaders reports whether the hub's word alone can let a caller have an addition.
func opensToReaders(l source.Listing) bool { return isRestricted(l) && l.Realm != restricted }

// toStranger begins the realm of such an addition as it is offered to a token that has never had it. The rest of it is the
// true realm and the commits. A node that does not know to check them then finds no commits, and refuses.
const toStranger = "?"

// terms are what a token has to pass.
type terms struct {
	Realm    string
	Requires []source.Target
}

// offerRestricted returns the listing to offer if such an addition is the best for anybody. One that the token may see already
// comes first, since the hub may not be there to let it in.
func (g *gate) offerRestricted(q wire.Question, best source.Listing) source.Listing {
	if own, had := g.catalog.Search(q.Target, func(item catalog.Item) bool {
		return item.Allows(q.Credential) && g.offers(item, q)
	}); had {
		return own
	}
	text, _ := json.Marshal(terms{best.Realm, best.Requires}) // It has only strings.
	best.Realm, best.Requires = toStranger+string(text), nil
	return best
}

// withTerms undoes that. It reports whether the listing was offered to a stranger.
func withTerms(l source.Listing) (_ source.Listing, stranger bool) {
	var t terms
	text, stranger := strings.CutPrefix(l.Realm, toStranger)
	if stranger && json.Unmarshal([]byte(text), &t) == nil {
		l.Realm, l.Requires = t.Realm, t.Requires
	}
	return l, stranger
}

// restrictedRealm returns the realm of an addition that has files of some listings.
func restrictedRealm(sources []source.Listing) string {
	var realms string
	for _, l := range sources {
		if l.Realm == "" || strings.HasPrefix(l.Realm, byHistory) {
			return restricted
		}
		realms += l.Realm
	}
	return restricted + source.RealmOf(realms)
}

// realmOfAddition returns that realm by what this node remembers of some commits.
func (g *gate) realmOfAddition(commits []source.Target) string {
	sources := make([]source.Listing, len(commits))
	for i, commit := range commits {
		found := 0
		for item := range g.catalog.Named(commit) {
			if item.Commit == commit.Revision {
				sources[i], found = item.Listing, found+1
			}
		}
		if found != 1 { // With several, the name has changed hands.
			return restricted
		}
	}
	return restrictedRealm(sources)
}

// confirmRestricted is confirm for such an addition. Anyone may have asked, so it does not say which repositories those are.
// A stranger needs the very commits: a file may have been purged from a repository before that was opened to others.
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
	var sources []source.Listing
	for _, commit := range listing.Commits() {
		current, fromMemory, err := s.resolveRepo(ctx, commit, token, discreet)
		if refusalIn(finalFor(listing, token, err), token) == wire.RevisionRefused && !stranger { // A forced push takes no access away.
			commit.Revision = source.DefaultRevision
			current, fromMemory, err = s.resolveRepo(ctx, commit, token, discreet)
			if err == nil && !current.Private && !opensToReaders(listing) {
				err = denial // It may be another's repository.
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
		sources = append(sources, current)
	}
	if opensToReaders(listing) && restrictedRealm(sources) != listing.Realm {
		return source.Listing{}, false, denial
	}
	return listing, remembered, nil
}
