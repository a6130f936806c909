package listings

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jellydator/ttlcache/v3"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// passOverTime is how long a search for an identifier skips a repository that has just refused the caller. It is long
// enough for the retries of one pull.
const passOverTime = 10 * time.Second

// gate is what this node remembers of the hub's permissions and refusals. It decides which remembered listings the node
// may offer to whom. It is safe for concurrent use, and its methods may wait for the disk.
type gate struct {
	ledger  *access.Ledger
	catalog *catalog.Catalog
	// pins returns the pinned releases. It is set last, since the garbage collector keeps them.
	pins func() ([]inventory.Release, error)
	log  *slog.Logger

	// permissions and refusals have the recent answers to each caller, by commit.
	permissions, refusals recent
	// pinsUsed has the callers whom the hub has recently refused a commit, and who were given it because it is pinned.
	pinsUsed recent
	// recalled has the callers who have recently been given a private commit from memory.
	recalled recent
	// throttles has the lookups that the hub has recently rate-limited, by repository.
	throttles recent
	// closed has the whole files that were public here until lately, by digest.
	closed recent
	// closedByOther has the names that were last closed by the refusal of another name.
	closedByOther *ttlcache.Cache[access.Owner, struct{}]
	// announced has when each pin was last heard of.
	announced *ttlcache.Cache[access.Caller, time.Time]
	realms    *realms
	store     *storage.Store
}

func openGate(data string, store *storage.Store, listings *catalog.Catalog, log *slog.Logger) (*gate, error) {
	cfg := access.Config{Data: data, Stored: store.Has, Remembers: func() bool {
		for range listings.All() {
			return true
		}
		return false
	}}
	cfg.Public, cfg.Delivered = listings.PublicFiles, deliveredWithoutIdentifier(listings)
	for _, r := range store.Inventory() {
		cfg.Files = append(cfg.Files, r.Key)
	}
	ledger, err := access.Open(cfg)
	if err != nil {
		return nil, err
	}
	g := &gate{
		ledger: ledger, catalog: listings, log: log,
		permissions: newRecent(), refusals: newRecent(), pinsUsed: newRecent(), throttles: newRecent(),
		closed: newRecent(), recalled: newRecent(), realms: newRealms(), store: store,
		announced:     ttlcache.New(ttlcache.WithCapacity[access.Caller, time.Time](maxAnnounced)),
		closedByOther: ttlcache.New(ttlcache.WithCapacity[access.Owner, struct{}](maxAnnounced)),
	}
	// Content that is private under one key is also private under any other key that names the same bytes.
	store.OnTwin = func(key, twin source.Key) error {
		if owners := ledger.Owners(twin); len(owners) > 0 {
			return g.markPrivate([]source.Key{key}, owners...)
		}
		return nil
	}
	store.OnNew = ledger.MarkNew
	return g, nil
}

// repoOwner ignores case, as the hub does.
func repoOwner(repo string) access.Owner { return access.OwnerOf(strings.ToLower(repo)) }

// keeperOfRepo is [Service.keeperOf] for a repository that is private now, whatever its listing says.
func keeperOfRepo(l source.Listing) access.Owner {
	return access.OwnerOf(strings.ToLower(l.Repo) + l.Realm)
}

// ledgerName returns the name under which the ledger keeps the verdicts on a target's repository or URL.
func ledgerName(target source.Target) access.Owner {
	if target.Origin() == source.HubOrigin {
		return repoOwner(target.Repo)
	}
	return access.OwnerOf(target.URL)
}

func (g *gate) warn(err error) {
	if err != nil {
		g.log.Warn("cannot save who has access to what; it is kept in memory until the disk takes it", "error", err)
	}
}

// markPrivate fails only if a restart could make one of the files public.
func (g *gate) markPrivate(keys []source.Key, owners ...access.Owner) error {
	for _, key := range keys {
		if record, _ := g.store.Record(key); record.Sealed && len(g.ledger.Owners(key)) == 0 {
			g.closed.add(source.Target{ID: key.Digest}, catalog.Credential{})
		}
	}
	err := g.ledger.MarkPrivate(keys, owners...)
	if errors.Is(err, access.ErrExposed) {
		return err
	}
	g.warn(err)
	return nil
}

// wasPublic reports whether a file was whole and public on this node at some recent time.
func (g *gate) wasPublic(key source.Key, at time.Time) bool {
	return !at.IsZero() && g.closed.has(source.Target{ID: key.Digest}, catalog.Credential{}, age(at))
}

// importing returns the context for an import whose files an owner keeps private from their first byte.
func (g *gate) importing(ctx context.Context, owner access.Owner) context.Context {
	return storage.BeforeImport(ctx, func(keys []source.Key) error { return g.markPrivate(keys, owner) })
}

// allowed notes that a caller has been given a listing.
func (g *gate) allowed(l source.Listing, credential catalog.Credential, remembered bool) {
	g.asked(wire.Question{Target: permitted(l.Target(), l), Credential: credential}, l.Allowed)
	if remembered && l.Private {
		g.recalled.add(l.Target(), credential)
	}
	if !remembered && !l.Partial {
		g.recordAllowed(l, credential)
	}
}

// recordAllowed notes the verdicts that follow from the origin's own listing.
func (g *gate) recordAllowed(l source.Listing, credential catalog.Credential) {
	anyone := access.Caller{Repo: ledgerName(l.Target())}
	caller := access.Caller{Repo: anyone.Repo, Credential: credential}
	refused := map[access.Caller]bool{}
	if l.Private {
		refused[caller] = false
		if l.Origin() == source.HubOrigin { // A signed URL does not imply that the file is closed to others.
			refused[anyone] = true
		}
	} else {
		// A public listing carries its date, so it needs no verdict of its own. Only an earlier refusal has to be
		// withdrawn.
		for _, c := range []access.Caller{anyone, caller} {
			if g.ledger.Verdict(c).Refused || c == anyone && g.ledger.Doubted() {
				refused[c] = false
			}
		}
	}
	// This answer may be older than a refusal that has been heard since, and must not undo it. A refusal that is dated
	// in the future does not count, so that a wrong clock cannot keep a caller refused.
	now := time.Now()
	maps.DeleteFunc(refused, func(c access.Caller, isRefused bool) bool {
		last := g.verdict(c)
		return !isRefused && last.Refused && last.At.After(l.Allowed) && !last.At.After(now)
	})
	g.warn(g.ledger.Record(l.Allowed, refused))
}

// permitted returns what the hub has let a caller read by giving it a listing of a commit. A partial listing is
// permission for its one file, since a gated repository leaves some files open to all. Git spells that COMMIT:PATH.
func permitted(commit source.Target, l source.Listing) source.Target {
	if l.Partial {
		commit.Revision += ":"
		for _, file := range l.Files {
			commit.Revision += file.Path
		}
	}
	return commit
}

// asked records that the origin was asked about a commit at some time, and did not revoke access.
func (g *gate) asked(q wire.Question, at time.Time) { g.permissions.addAt(q.Target, q.Credential, at) }

func (g *gate) askedWithin(q wire.Question, age time.Duration) bool {
	return g.permissions.has(q.Target, q.Credential, age)
}

// recall returns the listing that this node remembers for a question, if the caller may have it, and what the node
// knows of the caller's access.
func (g *gate) recall(q wire.Question) *wire.Memory {
	memory := &wire.Memory{Question: q}
	if q.Saved && q.Target.Revision == lastSeen {
		memory.Listing = g.lastSeen(q.Target.Repo)
		return memory
	}
	if key, ok := strings.CutPrefix(q.Target.Revision, servedPrefix); ok && q.Saved {
		memory.Listing = g.served(q, key)
		return memory
	}
	if q.Saved && g.recallNames(memory) {
		return memory
	}
	if q.Refusal == wire.PinMade {
		g.notePin(q.Target)
		g.announced.Set(pinMark(q.Target), time.Now(), ttlcache.NoTTL)
		memory.Aliases = g.aliasesOf(q.Target)
		return memory
	}
	failures := g.catalog.Failures()
	if q.Refusal != 0 {
		g.refused(q)
		memory.PinHeard, memory.Aliases = g.heardOfPin(q.Target), g.pinnedAlias(q.Target)
	} else if listing, ok := g.search(q); ok {
		if isRestricted(listing) {
			listing = g.offerRestricted(q, listing)
		}
		memory.Listing = &listing
	}
	if pinned, ok := g.pinned(q.Target); ok && (memory.Listing == nil || sameVersion(*memory.Listing, pinned)) {
		memory.Listing = &pinned
		memory.Pinned = true
	}
	if memory.Listing == nil { // What it cannot read may have been the answer.
		_, unread := g.pins()
		if memory.Partial = g.catalog.Failures() != failures || unread != nil && q.Refusal != 0; memory.Partial {
			g.log.Warn("cannot read all listings and pins, so a search of the fleet has no final answer; check the disk")
		}
	}
	if (!q.Target.ID.IsZero() || q.Refusal != 0) && memory.Listing != nil {
		memory.Lacks = wire.LacksOf(memory.Listing.Files, func(e source.Entry) bool {
			return g.lacks(e) || g.store.Vanished(e.Key)
		})
	}
	if q.Target.Origin() != source.NoOrigin && q.Refusal == 0 {
		repo := ledgerName(q.Target)
		memory.Verdicts = wire.Verdicts{
			Anyone:   g.ledger.Verdict(access.Caller{Repo: repo}),
			Caller:   g.verdict(access.Caller{Repo: repo, Credential: q.Credential}),
			Revision: g.ledger.Verdict(anyCallerOf(q.Target)),
		}
		g.addOtherRefusals(q, &memory.Verdicts)
	}
	return memory
}

// search returns the best listing that may answer a question. For an identifier, those that the hub has ever refused come
// last, since anyone can make copies of a release and delete them, and those whose files are all here come first.
func (g *gate) search(q wire.Question) (source.Listing, bool) {
	if listing, ok := g.pinnedAddition(q); ok {
		return listing, true
	}
	wasRefused := func(item catalog.Item) bool {
		return slices.ContainsFunc(item.Commits(), func(c source.Target) bool {
			caller := access.Caller{Repo: ledgerName(c), Credential: q.Credential}
			return g.verdict(caller).Refused || g.ledger.Verdict(anyCallerOf(c)).Refused
		})
	}
	incomplete := func(item catalog.Item) bool { return wasRefused(item) || g.lacksSome(item.Files) }
	for _, worse := range []func(catalog.Item) bool{incomplete, wasRefused} {
		passedOver := false
		listing, ok := g.catalog.Search(q.Target, func(item catalog.Item) bool {
			doubtful := !q.Target.ID.IsZero() && worse(item)
			passedOver = passedOver || doubtful
			return !doubtful && g.offers(item, q)
		})
		if ok || !passedOver {
			return listing, ok
		}
	}
	return g.catalog.Search(q.Target, func(item catalog.Item) bool { return g.offers(item, q) })
}

// lacks reports whether a file is not whole on this node.
func (g *gate) lacks(e source.Entry) bool {
	record, _ := g.store.Record(e.Key)
	return !record.Sealed && e.Key.Size > 0
}

func (g *gate) lacksSome(files []source.Entry) bool { return slices.ContainsFunc(files, g.lacks) }

// pinnedAddition returns the listing of an identifier whose files are pinned and whole here, and have no origin. An origin's
// listing of the same content would not do in an outage, since it may know the files by keys that no node has.
func (g *gate) pinnedAddition(q wire.Question) (source.Listing, bool) {
	if q.Target.ID.IsZero() || q.Refusal != 0 {
		return source.Listing{}, false
	}
	lacking := func(e source.Entry) bool {
		record, _ := g.store.Record(e.Key)
		return !g.store.Pinned(e.Key) || !record.Sealed
	}
	return g.catalog.Search(q.Target, func(item catalog.Item) bool {
		return item.Origin() == source.NoOrigin && !item.Private && g.offers(item, q) && !slices.ContainsFunc(item.Files, lacking)
	})
}

// verdict returns the hub's last word on a caller. That its token is invalid counts for every repository, until the hub
// lets it into that one again.
func (g *gate) verdict(caller access.Caller) wire.Verdict {
	last, invalid := g.ledger.Verdict(caller), g.ledger.Verdict(access.Caller{Credential: caller.Credential})
	if invalid.Refused && invalid.At.After(last.At) {
		return invalid
	}
	return last
}

// anyCallerOf returns the ledger's key for a verdict on a revision, which applies to every caller.
func anyCallerOf(target source.Target) access.Caller {
	if target.Origin() != source.HubOrigin {
		return access.Caller{Repo: access.OwnerOf(target.URL + "\n")} // No URL has a line break.
	}
	return access.Caller{Repo: access.OwnerOf(strings.ToLower(target.Repo) + "@" + target.Revision)}
}

// offers reports whether a remembered listing may answer a question.
func (g *gate) offers(item catalog.Item, q wire.Question) bool {
	if !item.Allows(q.Credential) && (q.Target.ID.IsZero() || !opensToReaders(item.Listing)) {
		return false
	}
	if q.Target.ID.IsZero() {
		return g.admits(item, q.Credential)
	}
	// The asking node checks these commits with the hub, so an old refusal need not hide the listing. A recent one
	// must, or that node would never be offered another repository with the same files.
	commits := item.Commits()
	if item.Private && len(commits) == 0 {
		return false
	}
	return !slices.ContainsFunc(commits, func(c source.Target) bool {
		// For those who have had it, an addition outlives a commit that is gone.
		if isRestricted(item.Listing) && item.Allows(q.Credential) && g.ledger.Verdict(anyCallerOf(c)).Refused {
			c.Revision = source.DefaultRevision
		}
		return g.refusals.has(c, q.Credential, passOverTime)
	})
}

// admits reports whether the hub's last word, as far as this node knows, lets a caller have a listing. If the ledger
// may have lost a refusal, it needs a yes since then, unless the listing is public and no refusal has marked its files.
func (g *gate) admits(item catalog.Item, credential catalog.Credential) bool {
	last := g.verdict(callerOf(item, credential))
	if last.Refused || !last.At.IsZero() || !g.ledger.Doubted() {
		return !last.Refused
	}
	keeper := keeperOfRepo(item.Listing)
	return !item.Private && !slices.ContainsFunc(item.Files, func(e source.Entry) bool {
		return slices.Contains(g.ledger.Owners(e.Key), keeper)
	})
}

// callerOf returns the caller on whose access a listing depends. A public listing is open to all only as long as it is
// open to an anonymous caller.
func callerOf(item catalog.Item, credential catalog.Credential) access.Caller {
	if !item.Private {
		credential = catalog.Credential{}
	}
	return access.Caller{Repo: ledgerName(item.Target()), Credential: credential}
}

// refused records that the hub has refused a lookup by some node. It is saved even if this node has no such listing,
// because a node that has one may be down now, and offer it later.
func (g *gate) refused(q wire.Question) {
	if q.Refusal == wire.Unusable {
		g.closeRealm(q)
		g.reopen(q)
		return
	}
	g.refusals.add(q.Target, q.Credential)
	if q.Refusal == wire.RevisionRefused {
		gone := map[access.Caller]bool{anyCallerOf(q.Target): true}
		if realm, ok := strings.CutPrefix(q.Target.Revision, storePrefix); ok && q.Target.URL != "" {
			gone = map[access.Caller]bool{goneFrom(q.Target.URL, realm): true, goneFrom(q.Target.URL, anyStore): true}
		}
		g.warn(g.ledger.Record(time.Now(), gone))
		return
	}
	g.closeOtherNames(q)
	g.closeOverlapping(q)
	g.closedByOther.Delete(ledgerName(q.Target))
	g.closeTo(q, enclosing(q)...)
}

// closeOverlapping extends a refusal to the other addresses by which its caller has had the same files. A key may be meant
// for only a part of a prefix, so what is below that is closed only if the key has had the whole.
func (g *gate) closeOverlapping(q wire.Question) {
	if q.Target.URL == "" || q.Credential == (catalog.Credential{}) {
		return
	}
	urls := slices.DeleteFunc(g.catalog.URLs(func(url string) bool { return covers(url, q.Target.URL) || covers(q.Target.URL, url) }),
		func(url string) bool {
			_, had := g.catalog.Recall(source.Target{URL: url}, q.Credential)
			return !had
		})
	hadWhole := slices.ContainsFunc(urls, func(url string) bool { return covers(url, q.Target.URL) })
	for _, url := range urls {
		if hadWhole && url != q.Target.URL {
			other := q
			other.Target = source.Target{URL: url}
			g.closeTo(other)
		}
	}
}

// covers reports whether one address has all the files of another: a prefix and what is below it, or a URL with and without
// its digest.
func covers(whole, part string) bool {
	if !strings.HasPrefix(whole, "s3://") {
		whole, _, _ = strings.Cut(whole, "#")
		part, _, _ = strings.Cut(part, "#")
		return whole == part
	}
	return strings.HasPrefix(part+"/", strings.TrimSuffix(whole, "/")+"/")
}

// closeOtherNames extends a refusal to the names that the hub's identifier shows its repository to have had. A former name
// may be refused only because it has been given up, so that closes no later one that is public.
func (g *gate) closeOtherNames(q wire.Question) {
	if q.Target.Origin() != source.HubOrigin {
		return
	}
	refused := g.latest(q.Target.Repo)
	if refused.Realm == "" || strings.HasPrefix(refused.Realm, byHistory) {
		return
	}
	for _, name := range g.catalog.NamesOf(refused.Realm) {
		other, l := q, g.latest(name)
		other.Target.Repo = name
		if name != q.Target.Repo && l.Realm == refused.Realm && (l.Private || l.Taken.Before(refused.Taken) || leadsTo(l, q.Target.Repo)) {
			g.closeOtherName(other)
		}
	}
}

// leadsTo reports whether the hub, asked for a listing's name, described the repository by another.
func leadsTo(l source.Listing, repo string) bool { return strings.EqualFold(describedAs(l), repo) }

// describedAs returns the name that the hub gave a listing's repository, or else the one that it was asked for.
func describedAs(l source.Listing) string {
	var info struct{ ID string }
	if json.Unmarshal(l.Info, &info) != nil || info.ID == "" {
		return l.Repo
	}
	_, name := source.SplitRepo(l.Repo)
	described, err := source.ParseTarget(strings.TrimSuffix(l.Repo, name) + info.ID)
	if err != nil || described.Repo == "" {
		return l.Repo
	}
	return described.Repo
}

// latest returns the newest listing under a name.
func (g *gate) latest(repo string) (latest source.Listing) {
	for item := range g.catalog.Named(source.Target{Repo: repo}) {
		if item.Taken.After(latest.Taken) {
			latest = item.Listing
		}
	}
	return latest
}

// closeTo records the refusal of a repository or a URL under one name, and under some more keys of the ledger.
func (g *gate) closeTo(q wire.Question, also ...access.Caller) {
	repo := ledgerName(q.Target)
	refused := map[access.Caller]bool{{Repo: repo, Credential: q.Credential}: true}
	for _, caller := range also {
		refused[caller] = true
	}
	if q.Refusal == wire.RepoRefused {
		refused[access.Caller{Repo: repo}] = true
	}
	var guarding []access.Caller
	if everywhere := (access.Caller{Credential: q.Credential}); q.Refusal == wire.TokenInvalid {
		// The permissions that are known are replaced, so that no clock has a say in it.
		if guarding = g.ledger.Allowed(q.Credential); len(guarding) > 0 {
			guarding = append(guarding, everywhere)
		}
		refused[everywhere] = true
		for _, caller := range guarding {
			refused[caller] = true
		}
	}
	for item := range g.catalog.Named(q.Target) {
		if caller := callerOf(item, q.Credential); item.Allows(q.Credential) && refused[caller] {
			guarding = append(guarding, caller)
			if item.Origin() == source.HubOrigin { // Only a repository can have been public until now.
				g.warn(g.markPrivate(source.Keys(item.Files), keeperOfRepo(item.Listing)))
			}
		}
	}
	g.warn(g.ledger.Record(time.Now(), refused, guarding...))
}

// pinned returns the listing of a target if it belongs to a release that an operator pinned here while it was public.
func (g *gate) pinned(target source.Target) (source.Listing, bool) {
	pins, _ := g.pins() // A file of pins that cannot be read opens nothing, and `kettle ls` reports it.
	if len(pins) == 0 {
		return source.Listing{}, false
	}
	isPinned := func(item catalog.Item) bool {
		return slices.ContainsFunc(pins, func(pin inventory.Release) bool { return !pin.Private && isOf(item, pin) })
	}
	listing, ok := g.catalog.Search(target, isPinned)
	if !ok && target.Origin() == source.HTTPOrigin {
		listing, ok = g.catalog.KeptOf(target.URL, isPinned)
	}
	if ok && g.lacksSome(listing.Files) { // The origin will not give the rest, so an older commit that is whole serves better.
		if whole, found := g.catalog.Search(target, func(item catalog.Item) bool { return isPinned(item) && !g.lacksSome(item.Files) }); found {
			listing = whole
		}
	}
	listing.Private = false
	return listing, ok
}

// isOf reports whether a listing is that of a release from the hub, or of a public URL's file.
func isOf(item catalog.Item, r inventory.Release) bool {
	if item.Origin() == source.HTTPOrigin && !item.Private && len(item.Files) == 1 {
		_, has := r.Paths[item.Files[0].Key]
		address, _, _ := strings.Cut(item.URL, "#") // A release's name has no digest.
		return has && r.Name == address
	}
	return item.Origin() == source.HubOrigin && r.Name == item.Repo && r.Version == item.Commit
}

func sameVersion(a, b source.Listing) bool {
	return a.Commit == b.Commit && (a.Commit != "" || a.Sum() == b.Sum())
}

// recent records, for accessLimit, when each pair of a commit and a credential was last added.
type recent struct {
	times *ttlcache.Cache[wire.Question, time.Time]
}

func newRecent() recent {
	return recent{ttlcache.New(ttlcache.WithDisableTouchOnHit[wire.Question, time.Time]())}
}

func (r recent) add(commit source.Target, credential catalog.Credential) {
	r.addAt(commit, credential, time.Now())
}

// addAt is add for something that happened earlier. It does not replace a later time.
func (r recent) addAt(commit source.Target, credential catalog.Credential, at time.Time) {
	r.times.DeleteExpired()
	if !r.has(commit, credential, age(at)) {
		r.times.Set(wire.Question{Target: commit, Credential: credential}, at, accessLimit)
	}
}

func (r recent) has(commit source.Target, credential catalog.Credential, within time.Duration) bool {
	added := r.times.Get(wire.Question{Target: commit, Credential: credential})
	return added != nil && age(added.Value()) < within
}
