package listings

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/jellydator/ttlcache/v3"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Some hubs give repositories no identifier, so one that is made under a freed name would pass for the old one, and get
// its files with no proof. There a private repository is known by its history. A new commit is in the realm of the last
// one that the fleet has seen under that name, if the hub still has that one too. Otherwise it begins a new realm.

// lastSeen is the revision by which nodes are asked for that commit. Git allows no such name.
const lastSeen = "^"

// byHistory begins a realm that no identifier of the hub's is behind.
const byHistory = "~"

// lineagePatience is how long the hub has to show that it has that commit. A mirror may fail for one that it has lost.
const lineagePatience = 10 * time.Second

// errTokenOrCommit says that the hub has refused the earlier commit in words that it also has for a token without access.
var errTokenOrCommit = errors.New("the hub may have refused the token, and not the commit")

// realms has the realms that this node has lately worked out, by commit.
type realms = ttlcache.Cache[source.Target, string]

func newRealms() *realms {
	const life, most = 10 * time.Minute, 1024
	return ttlcache.New(ttlcache.WithTTL[source.Target, string](life), ttlcache.WithCapacity[source.Target, string](most))
}

func lacksRealm(l source.Listing) bool {
	return l.Origin() == source.HubOrigin && l.Private && l.Realm == ""
}

// withRealm returns a listing that the hub has just given, in the realm that its history shows.
func (s *Service) withRealm(ctx context.Context, l source.Listing, token string, waiting func(reason string),
) (_ source.Listing, err error) {
	if !lacksRealm(l) {
		return l, nil
	}
	if known := s.gate.realms.Get(l.Target()); known != nil {
		l.Realm = known.Value()
		return l, nil
	}
	l.Realm, err = s.findRealm(ctx, l, token, waiting)
	if errors.Is(err, errTokenOrCommit) { // It holds for this caller alone, if that still has access.
		_, _, err = s.lookUp(ctx, s.question(l.Target(), token), token, waiting)
	} else if err == nil {
		s.gate.realms.Set(l.Target(), l.Realm, ttlcache.DefaultTTL)
	}
	if err != nil {
		return source.Listing{}, err
	}
	return l, nil
}

func (s *Service) findRealm(ctx context.Context, l source.Listing, token string, waiting func(reason string)) (string, error) {
	for item := range s.gate.catalog.Named(l.Target()) {
		if item.Private && item.Commit == l.Commit {
			return item.Realm, nil
		}
	}
	// The search ends at the word that nobody who answers knows the name, since a node that is away must stop no pull.
	search, stop := context.WithCancel(ctx)
	defer stop()
	q := wire.Question{Target: source.Target{Repo: l.Repo, Revision: lastSeen}, Saved: true}
	last, _, err := s.lookUp(search, q, "", func(reason string) {
		if strings.HasPrefix(reason, wire.NobodyKnows) {
			stop()
		} else {
			waiting(reason)
		}
	})
	if err != nil {
		return "", ctx.Err()
	} else if last.Commit == l.Commit {
		return last.Realm, nil
	}
	patient, cancel := context.WithTimeout(ctx, lineagePatience)
	defer cancel()
	_, _, err = s.lookUp(patient, s.question(last.Target(), token), token, waiting)
	if revokes(err, token) {
		return byHistory + source.RealmOf(l.Commit), errTokenOrCommit
	} else if err != nil && ctx.Err() == nil {
		return byHistory + source.RealmOf(l.Commit), nil
	}
	return last.Realm, err
}

// lastSeen returns the commit and realm of the newest private listing of a repository that this node has, or nil.
func (g *gate) lastSeen(repo string) *source.Listing {
	item, found := g.catalog.LastPrivate(repo)
	if !found {
		return nil
	}
	return &source.Listing{Repo: repo, Commit: item.Commit, Realm: item.Realm, Taken: item.Taken, Private: true}
}
