package listings

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jellydator/ttlcache/v3"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A private repository may have been listed under its former name on one machine, and under its present name on another.
// So a token's refusal is reported a second time, with the realm that the fleet knows for the refused name. That name may only
// have been given up, so the hub is then asked about the others, and each that it still allows is opened again.
//
// For the nodes that miss those reports, the coordinator joins the names again in an outage. This file has the replies to that.

const (
	// realmPrefix, with a realm, is the revision of that report. Git allows no such name.
	realmPrefix = "^realm "
	// reopenFormat is that of the hub's yes to another name. It has the realm, the time, and whether the repository is private.
	reopenFormat = "^open %s %d %t"
	// storePrefix, with a realm, is the revision in the report that an S3 prefix is gone. Other stores may have one of its name.
	storePrefix = "^store "
	// anyStore stands for the realm of the last such report.
	anyStore = "*"
	// maxFollowUps bounds the refusals that are being followed up.
	maxFollowUps = 64
	// maxEnclosing bounds the prefixes above a refused one that are noted.
	maxEnclosing = 8
)

// followUp is that work for one refusal, with no revision.
type followUp struct {
	wire.Question
	askHub bool
}

// followUp begins it in the background, once the refusal has been reported.
func (s *Service) followUp(refused wire.Question, token string, askHub bool) {
	q := followUp{refused, askHub}
	if q.Target.Origin() != source.HubOrigin || q.Refusal != wire.TokenRefused && q.Refusal != wire.RepoRefused {
		return
	}
	q.Target.Revision = ""
	s.loop.Post(func() {
		if _, begun := s.followUps[q]; begun {
			s.followUps[q] = true
		} else if len(s.followUps) < maxFollowUps {
			s.beginFollowUp(q, token)
		}
	})
}

// beginFollowUp runs on the loop. A refusal that comes meanwhile closes the other names again, so it gets a turn afterwards.
func (s *Service) beginFollowUp(q followUp, token string) {
	if s.followUps == nil {
		s.followUps = map[followUp]bool{}
	}
	s.followUps[q] = false
	s.loop.Work(func() {
		s.settleOtherNames(s.loop.Context(), q, token)
		s.loop.Post(func() {
			again := s.followUps[q]
			if delete(s.followUps, q); again {
				s.beginFollowUp(q, token)
			}
		})
	})
}

func (s *Service) settleOtherNames(ctx context.Context, q followUp, token string) {
	search := func(realm string) []wire.Alias {
		_, err := s.searchPins(ctx, wire.Question{Target: source.Target{Repo: q.Target.Repo, Revision: wire.NamesOf + realm}, Saved: true})
		return aliasesIn(err)
	}
	// A report travels as a refusal that takes nothing away, so that a node which does not know of it ignores it.
	report := func(repo, revision string) {
		target := source.Target{Repo: repo, Revision: revision}
		_, _ = s.searchPins(ctx, wire.Question{Target: target, Credential: q.Credential, Refusal: wire.Unusable})
	}
	own := search("")
	if len(own) == 0 {
		return
	}
	_, realm, _ := own[0].Named()
	if realm == "" || strings.HasPrefix(realm, byHistory) {
		return
	}
	if q.Credential != (catalog.Credential{}) {
		report(q.Target.Repo, realmPrefix+realm)
	}
	if !q.askHub {
		return
	}
	names := search(realm)
	for _, l := range s.allowedAmong(ctx, names[:min(len(names), wire.MaxNames)], q.Target.Repo, token) {
		if l.Realm == realm {
			s.gate.allowed(l, q.Credential, false)
			report(l.Repo, fmt.Sprintf(reopenFormat, realm, l.Allowed.UnixNano(), l.Private))
		}
	}
}

// allowedAmong asks the hub about the names other than one, and reports its refusals, with no follow-up. Those close the rest
// again, so the listings that it returns are from after them.
func (s *Service) allowedAmong(ctx context.Context, names []wire.Alias, except, token string) (allowed []source.Listing) {
	var reported time.Time
	for _, alias := range names {
		name, _, commit := alias.Named()
		if strings.EqualFold(name, except) || s.names.Owns(name) {
			continue
		}
		// A commit is asked for, since news of a branch that has moved would change what memory answers.
		q := s.question(source.Target{Repo: name, Revision: commit}, token)
		if l, ok, err := s.allowedNow(ctx, q.Target, token); ok {
			allowed = append(allowed, l)
		} else if revokes(err, token) && !errcode.From(err).Local {
			q.Refusal = s.extentOf(ctx, q.Target, token, err)
			_, _, _ = s.reportRefusal(ctx, q, err)
			reported = time.Now()
		}
	}
	for i, l := range allowed {
		if l.Allowed.Before(reported) {
			allowed[i], _, _ = s.allowedNow(ctx, l.Target(), token)
		}
	}
	return allowed
}

// allowedNow returns the listing that the hub, asked after this call began, gives a token, or else an empty one.
func (s *Service) allowedNow(ctx context.Context, target source.Target, token string) (_ source.Listing, ok bool, _ error) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, AccessLife)
	defer cancel()
	for {
		listing, remembered, err := s.lookUp(ctx, s.question(target, token), token, func(string) {})
		if err != nil || remembered {
			return source.Listing{}, false, err
		} else if !listing.Allowed.Before(began) {
			return listing, true, nil
		}
	}
}

// closeRealm takes the report of a realm, and does nothing for any other.
func (g *gate) closeRealm(q wire.Question) {
	realm, ok := strings.CutPrefix(q.Target.Revision, realmPrefix)
	if !ok {
		return
	}
	for _, name := range g.catalog.NamesOf(realm) {
		if l := g.latest(name); name != q.Target.Repo && l.Private && l.Realm == realm {
			g.closeOtherName(wire.Question{Target: source.Target{Repo: name}, Credential: q.Credential, Refusal: wire.TokenRefused})
		}
	}
}

func (g *gate) closeOtherName(q wire.Question) {
	g.closedByOther.Set(ledgerName(q.Target), struct{}{}, ttlcache.NoTTL)
	g.closeTo(q)
}

// reopen takes the report of the hub's yes, and does nothing for any other. It never undoes a refusal of that name itself.
func (g *gate) reopen(q wire.Question) {
	l, at := source.Listing{Repo: q.Target.Repo}, int64(0)
	if _, err := fmt.Sscanf(q.Target.Revision, reopenFormat, &l.Realm, &at, &l.Private); err != nil ||
		!g.closedByOther.Has(ledgerName(q.Target)) || g.latest(l.Repo).Realm != l.Realm {
		return
	}
	l.Allowed = time.Unix(0, min(at, time.Now().UnixNano()))
	g.recordAllowed(l, q.Credential)
}

// recallNames fills in the reply to a question about other names, and reports whether it was one.
func (g *gate) recallNames(m *wire.Memory) bool {
	q := m.Question
	realm, ofNames := strings.CutPrefix(q.Target.Revision, wire.NamesOf)
	if !ofNames && q.Target.Revision != wire.VerdictOn {
		return false
	}
	switch {
	case q.Target.URL != "" && ofNames:
		m.Aliases, m.Verdicts.Revision = g.prefixesAbove(q, realm), g.ledger.Verdict(goneFrom(q.Target.URL, realm))
	case q.Target.URL != "":
		m.Verdicts.Caller = laterOf(g.verdictOn(q.Target, q.Credential), g.verdictOn(source.Target{URL: q.Target.URL + "/"}, q.Credential))
	case ofNames && realm != "":
		for _, name := range g.catalog.NamesOf(realm) {
			if l := g.latest(name); l.Realm == realm {
				m.Aliases = wire.MergeAliases(m.Aliases, []wire.Alias{wire.NameAlias(name, l), wire.NameAlias(describedAs(l), l)})
			}
		}
	default:
		m.Verdicts.Caller = g.verdictOn(q.Target, q.Credential)
		l := g.latest(q.Target.Repo)
		if private := g.lastSeen(q.Target.Repo); private != nil && l.Repo == "" { // It may have been spelt otherwise.
			l = *private
		}
		if l.Repo != "" {
			m.Aliases = []wire.Alias{wire.NameAlias(q.Target.Repo, l)}
		}
	}
	return true
}

func (g *gate) verdictOn(target source.Target, credential catalog.Credential) wire.Verdict {
	return g.ledger.Verdict(access.Caller{Repo: ledgerName(target), Credential: credential})
}

func laterOf(a, b wire.Verdict) wire.Verdict {
	if b.At.After(a.At) {
		return b
	}
	return a
}

// prefixesAbove returns those above a question's whose refusal closes it, since its caller has had the whole of them.
func (g *gate) prefixesAbove(q wire.Question, realm string) (above []wire.Alias) {
	had := slices.DeleteFunc(g.catalog.URLs(func(url string) bool { return covers(url, q.Target.URL) }), func(url string) bool {
		_, had := g.catalog.Recall(source.Target{URL: url}, q.Credential)
		return !had
	})
	for _, prefix := range prefixesOf(q.Target.URL)[1:] {
		if slices.ContainsFunc(had, func(url string) bool { return covers(url, prefix) }) {
			above = append(above, wire.NameAlias(prefix, source.Listing{Realm: realm}))
		}
	}
	return above
}

// prefixesOf returns the one spelling of an address that stands for all, and then the S3 prefixes above it from the bucket down.
func prefixesOf(url string) []string {
	if (source.Target{URL: url}).Origin() != source.S3Origin {
		url, _, _ = strings.Cut(url, "#")
		return []string{url}
	}
	url = strings.TrimSuffix(url, "/")
	prefixes := []string{url}
	for i := len("s3://"); i < len(url) && len(prefixes) <= maxEnclosing; i++ {
		if url[i] == '/' {
			prefixes = append(prefixes, url[:i])
		}
	}
	return prefixes
}

// within returns the ledger's key for the refusal of anything at or below a prefix.
func within(prefix string, credential catalog.Credential) access.Caller {
	return access.Caller{Repo: access.OwnerOf(prefix + "\nwithin"), Credential: credential}
}

// goneFrom returns the ledger's key for one store's word that it has nothing at an address.
func goneFrom(url, realm string) access.Caller {
	return access.Caller{Repo: access.OwnerOf(url + "\n" + storePrefix + realm)}
}

// enclosing returns the keys of the prefixes that a refusal is within.
func enclosing(q wire.Question) (keys []access.Caller) {
	if q.Target.URL != "" && q.Credential != (catalog.Credential{}) && q.Refusal == wire.TokenRefused {
		for _, prefix := range prefixesOf(q.Target.URL) {
			keys = append(keys, within(prefix, q.Credential))
		}
	}
	return keys
}

// addOtherRefusals adds to the verdicts on a question what this node has heard under other names.
func (g *gate) addOtherRefusals(q wire.Question, v *wire.Verdicts) {
	if q.Credential == (catalog.Credential{}) {
		return
	}
	now := time.Now()
	v.Latest = g.ledger.LastRefusal(q.Credential, now)
	if q.Target.URL == "" {
		return
	}
	v.Latest = laterOf(v.Latest, g.ledger.Verdict(goneFrom(q.Target.URL, anyStore)))
	if below := g.ledger.Verdict(within(prefixesOf(q.Target.URL)[0], q.Credential)); !below.At.After(now) {
		v.Caller = laterOf(v.Caller, below)
	}
}
