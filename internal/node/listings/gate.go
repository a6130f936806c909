package listings

import (
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jellydator/ttlcache/v3"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// gate is what this node remembers of the origins' answers: the listings in its catalog, and the grants and refusals in its
// ledger. This file records them, memory.go answers from them, and marks.go says what they mean for the stored files.
// It is safe for concurrent use, and its methods may wait for the disk.
type gate struct {
	ledger  *access.Ledger
	catalog *catalog.Catalog
	store   *storage.Store
	// pins returns the pinned releases. It is set last, since the garbage collector keeps them.
	pins func() ([]inventory.Release, error)
	// served is [Host.Served].
	served func(by access.Owner, key source.Key) bool
	log    *slog.Logger
	// hub is the name of the hub that gave the listings, grants and refusals.
	hub string
	// settling is held while an addition is opened or closed, so that two of the same files cannot do both.
	settling sync.Mutex

	// permissions and refusals have the recent answers to each caller, by commit.
	permissions, refusals recent
	// pinsUsed has the callers whom the hub has recently refused a commit, and who were given it because it is pinned.
	pinsUsed recent
	// throttles has the lookups that the hub has recently rate-limited, by repository.
	throttles recent
	// announced has when each pin was last heard of.
	announced *ttlcache.Cache[access.Owner, time.Time]
	// commits has those that anybody in the site has lately looked up, by the owner that each is if its origin gives no identifier.
	commits *ttlcache.Cache[access.Owner, source.Target]
}

func openGate(cfg Config) (*gate, error) {
	stored := access.Config{Data: cfg.Data, Hub: cfg.Hub, Stored: cfg.Store.Has, Remembers: cfg.Catalog.Any}
	for _, r := range cfg.Store.Inventory() {
		stored.Files = append(stored.Files, r.Key)
	}
	ledger, err := access.Open(stored)
	if err != nil {
		return nil, err
	}
	g := &gate{
		ledger: ledger, catalog: cfg.Catalog, store: cfg.Store, log: cfg.Log, hub: cfg.HubName,
		permissions: newRecent(), refusals: newRecent(), pinsUsed: newRecent(), throttles: newRecent(),
		announced: ttlcache.New(ttlcache.WithCapacity[access.Owner, time.Time](maxAnnounced)),
		commits:   ttlcache.New(ttlcache.WithCapacity[access.Owner, source.Target](maxCommits)),
	}
	cfg.Store.OnTwin, cfg.Store.OnNew, cfg.Store.OnGone = g.markTwin, ledger.MarkNew, ledger.Unmark
	return g, nil
}

func (g *gate) warn(err error) {
	if err != nil {
		g.log.Warn("cannot save who has access to what; it is kept in memory until the disk takes it", "error", err)
	}
}

func callerOf(target source.Target, credential Credential) access.Caller {
	return access.Caller{Name: access.NameOf(target), Credential: credential}
}

// anyoneAt returns the caller who is refused unless a target's name is public.
func anyoneAt(target source.Target) access.Caller { return callerOf(target, Credential{}) }

// revisionOf returns the caller who is refused once a revision, a URL or a prefix of one store is gone.
func revisionOf(q wire.Question) access.Caller {
	switch {
	case q.Target.Origin().HasRevisions():
		return access.Caller{Name: source.OwnerOf(strings.ToLower(q.Target.Repo) + "@" + q.Target.Revision)}
	case q.Realm != "": // No URL has a line break.
		return access.Caller{Name: source.OwnerOf(q.Target.URL + "\n^store " + q.Realm)}
	default:
		return access.Caller{Name: source.OwnerOf(q.Target.URL + "\n")}
	}
}

// allowed notes that a caller has been given a listing.
func (g *gate) allowed(l source.Listing, credential Credential, remembered bool) {
	g.permissions.addAt(permitted(l.Target(), l, credential), l.Allowed)
	caller, anyone := callerOf(l.Target(), credential), anyoneAt(l.Target())
	switch {
	case l.Partial:
	case l.Unproven():
		if g.refuse(caller, l.Allowed); !l.Unsure {
			g.closeToAll(l.Target(), l.Allowed)
		}
	case l.MayBeOpen() && g.ledger.Standing(caller).Refused: // That takes back no refusal.
		if !remembered && !l.Unsure {
			g.closeToAll(l.Target(), l.Allowed)
		}
	case remembered && l.Private: // The grant outlives the machine that had it, and is no younger for that.
		g.grant(caller, l, l.Granted)
	case remembered:
	case l.Private:
		g.grant(caller, l, l.Allowed)
		if l.Origin().HasRevisions() && !l.Unsure { // A signed URL does not imply that the file is closed to others.
			g.closeToAll(l.Target(), l.Allowed)
		}
	case l.Unsure && g.ledger.Standing(anyone).Refused: // A yes to a token takes back no refusal of a caller with none.
	default:
		// A public listing needs no grant. But its date is by the origin's clock, and cannot be held against a refusal's age.
		g.warn(g.ledger.Allow(anyone, l.Allowed))
		if g.ledger.Standing(caller).Refused {
			g.warn(g.ledger.Allow(caller, l.Allowed))
		}
	}
}

// listed notes that the origin has a question's revision, and the commit that it names.
func (g *gate) listed(q wire.Question, l source.Listing) {
	g.warn(g.ledger.Allow(revisionOf(q), l.Allowed))
	if q.Target = l.Target(); g.ledger.Standing(revisionOf(q)).Refused {
		g.warn(g.ledger.Allow(revisionOf(q), l.Asked))
		g.refusals.forget(q.Target)
	}
}

// refused records that the origin has refused a lookup by some node. It is saved even if this node has no such listing,
// because a node that has one may be down now, and offer it later.
func (g *gate) refused(q wire.Question) {
	if q.Refusal == 0 {
		return
	}
	now := time.Now()
	g.refusals.add(recentKey{target: q.Target, credential: q.Credential})
	if q.Refusal == wire.RevisionRefused {
		g.warn(g.ledger.Refuse(revisionOf(q), now, false))
		return
	}
	if q.Refusal == wire.TokenInvalid {
		g.warn(g.ledger.Refuse(access.Caller{Credential: q.Credential}, now, false))
	}
	if q.Credential != (Credential{}) {
		g.refuse(callerOf(q.Target, q.Credential), now)
		g.suspend(q, now)
	}
	if q.Refusal == wire.RepoRefused || q.Credential == (Credential{}) {
		g.closeToAll(q.Target, now)
	}
}

// closeToAll records that a name is not public. If this node has listings from when it was, that is never forgotten, and
// their files become private.
func (g *gate) closeToAll(target source.Target, at time.Time) {
	anyone := anyoneAt(target)
	var opened []catalog.Item
	if !g.ledger.Standing(anyone).Kept {
		opened = g.catalog.Public(target)
		g.closeFiles(opened)
	}
	g.warn(g.ledger.Refuse(anyone, at, len(opened) > 0))
}

// access returns what this node knows of the origin's word on a question.
func (g *gate) access(q wire.Question) wire.Access {
	now := time.Now()
	word := func(caller access.Caller) *wire.Word {
		s := g.ledger.Standing(caller)
		if s.At.IsZero() && caller != revisionOf(q) {
			s.Refused, s.At = true, g.ledger.Horizon()
		}
		if s.Refused && !s.At.IsZero() && now.Sub(s.At) > -clockDoubt {
			return &wire.Word{Refused: true, Age: max(now.Sub(s.At), 0)}
		} else if age, known := ageOf(earliest(s), now); known {
			return &wire.Word{Refused: s.Refused, Age: age}
		}
		return nil
	}
	caller := callerOf(q.Target, q.Credential)
	known := wire.Access{Anyone: word(anyoneAt(q.Target)), Caller: word(caller), Revision: word(revisionOf(q))}
	known.Suspensions = g.suspensions(q, now)
	standing := g.standing(caller)
	if q.Credential != (Credential{}) && !standing.At.IsZero() && !standing.Elsewhere {
		known.Named = known.Caller
	}
	for _, grant := range standing.Grants {
		if age, current := ageOf(grant.At, now); current {
			known.Grants = append(known.Grants, wire.Grant{Scope: grant.Scope, Age: age})
		}
	}
	known.Grants = known.Grants[max(len(known.Grants)-wire.MaxGrants, 0):]
	return known
}

// clockDoubt is by how much a machine's clock may have been set back.
const clockDoubt = 24 * time.Hour

// earliest returns the date with which a yes is held against other nodes' refusals. One from before the clock was set must not pass for later
// than a refusal that this node has missed. It does come after the one that it took back, which the others heard at about the same time.
func earliest(yes access.Standing) time.Time {
	const spread = 5 * time.Second
	if yes.SameClock() || yes.At.IsZero() {
		return yes.At
	}
	return yes.At.Add(-min(max(yes.At.Sub(yes.Overruled.Add(spread)), 0), clockDoubt))
}

// ageOf returns the age of a time in the ledger. It is not known if the clock has since been set back by much, or that word
// would outlast every later one.
func ageOf(at, now time.Time) (_ time.Duration, known bool) {
	const slack = time.Minute
	age := source.Elapsed(at, now)
	return max(age, 0), !at.IsZero() && age > -slack
}

// hasHad reports whether this node knows a caller to have been let into a listing, whenever that was.
func (g *gate) hasHad(l source.Listing, credential Credential) bool {
	if !l.Private {
		return true
	}
	standing := func(target source.Target) access.Standing { return g.standing(callerOf(target, credential)) }
	if l.Restricted() {
		return !slices.ContainsFunc(l.Requires, func(commit source.Target) bool {
			_, ever := standing(commit).Granted(source.Listing{Repo: commit.Repo, Commit: commit.Revision, Private: true}.Scope())
			return !ever && (l.Realm == source.RestrictedRealm(nil) || len(standing(commit).Grants) == 0)
		})
	}
	target := l.Target()
	if l.Nested() {
		target = l.Requires[0]
	}
	_, ever := standing(target).Granted(l.Scope())
	return ever
}

// recent records, for accessLimit, when each of some things last happened to a caller.
type recent struct {
	times *ttlcache.Cache[recentKey, time.Time]
}

type recentKey struct {
	target     source.Target
	credential Credential
	// path is set for a permission to read only one file.
	path string
}

// permitted returns what the hub has let a caller read by giving it a listing of a commit. A partial listing is
// permission for its one file, since a gated repository leaves some files open to all.
func permitted(commit source.Target, l source.Listing, credential Credential) recentKey {
	key := recentKey{target: commit, credential: credential}
	if l.Partial {
		key.path = "/"
		for _, file := range l.Files {
			key.path += file.Path
		}
	}
	return key
}

func newRecent() recent {
	return recent{ttlcache.New(ttlcache.WithDisableTouchOnHit[recentKey, time.Time]())}
}

func (r recent) add(key recentKey) { r.addAt(key, time.Now()) }

// addAt is add for something that happened earlier. It does not replace a later time.
func (r recent) addAt(key recentKey, at time.Time) {
	r.times.DeleteExpired()
	if !r.has(key, age(at)) {
		r.times.Set(key, at, accessLimit)
	}
}

func (r recent) has(key recentKey, within time.Duration) bool {
	added := r.times.Get(key)
	return added != nil && age(added.Value()) < within
}

// forget drops what has happened to every caller at a target.
func (r recent) forget(target source.Target) {
	for _, key := range r.times.Keys() {
		if key.target == target {
			r.times.Delete(key)
		}
	}
}
