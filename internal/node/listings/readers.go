package listings

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/jellydator/ttlcache/v3"
	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/core/access"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
	ledger "github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// If a hub gives no identifier, a private repository is known only by its name and its commits. Whoever takes over the name can
// push a copy of the git history, which has the same commits but only pointers to the large files. So before a token is first let
// into such a commit, the hub must serve that token one byte of each file that is kept outside git.
//
// The node that asks the hub makes this check for the whole site. The grant that follows is the record that the check has passed.

const (
	// samplesAtOnce is how many files are asked for at a time.
	samplesAtOnce = 16
	// readerPatience is how long the fleet has to find an earlier grant, before the hub is asked instead.
	readerPatience = time.Second
	// samplePatience is how long the hub has to serve one byte.
	samplePatience = 30 * time.Second
	// maxSamples bounds the samples that a node remembers. They spare a later commit, or a retry after a 429, the same requests.
	maxSamples = 1 << 17
)

// sample is the fact that the hub has served a token the first byte of a repository's file.
type sample struct {
	credential Credential
	repo       string
	key        source.Key
}

func newSamples() *ttlcache.Cache[sample, struct{}] {
	return ttlcache.New(ttlcache.WithCapacity[sample, struct{}](maxSamples))
}

// lookUpAtOrigin asks the origin what a target holds now. Every lookup that this node makes goes through it.
func (s *Service) lookUpAtOrigin(ctx context.Context, target source.Target, token string, known *source.Listing) (source.Listing, error) {
	l, err := s.cfg.Origin.Lookup(ctx, target, token, known)
	if err == nil && l.Origin() == source.RegistryOrigin && !l.Private && s.gate.ledger.Standing(ledger.Everyone(target)).Refused {
		return l, s.proveOpen(ctx, l, target.Confined)
	}
	if err == nil && l.Private && !l.Unsure && l.Origin().HasRevisions() {
		s.reportClosed(target)
	}
	s.recheckGrants(ctx, target, token, err)
	knownByHistory := l.Origin() == source.HubOrigin && l.Private && l.Realm == ""
	if err != nil || !knownByHistory {
		return l, err
	}
	credential := s.question(target, token).Credential
	unsampled := slices.DeleteFunc(slices.Clone(l.Files), func(e source.Entry) bool {
		outsideGit := e.Key.Kind == source.SHA256 || e.Key.Kind == source.Xet
		return !outsideGit || e.Key.Size == 0 || s.samples.Has(sample{credential, l.Repo, e.Key})
	})
	if len(unsampled) == 0 || s.isKnownReader(ctx, l, credential, unsampled[0].Key) {
		return l, nil
	}
	switch err := s.sampleFiles(ctx, l, unsampled, token, credential); {
	case err == nil:
	case errcode.Is(err, errcode.RevisionNotFound):
		return source.Listing{}, errcode.New(errcode.Unavailable, "%s changed while it was being listed", l.Repo)
	case ctx.Err() != nil, errcode.From(err).Passing(), access.Revokes(err, token):
		return source.Listing{}, err
	default: // A mirror may really lack a file. The token then gets only what this repository serves.
		l.Realm = source.UnprovenRealm(token)
	}
	return l, nil
}

// proveOpen returns nil if a registry gives a byte of an artifact to a caller with no login. The lookup may have taken only a HEAD,
// which is too little to take back the word that the name is private.
func (s *Service) proveOpen(ctx context.Context, l source.Listing, confined bool) error {
	largest := l.Locate(slices.MaxFunc(l.Files, func(a, b source.Entry) int { return cmp.Compare(a.Key.Size, b.Key.Size) }))
	if largest.Confined = confined; largest.Key.Size == 0 {
		return nil
	}
	return s.readFirstByte(ctx, largest, "")
}

// isKnownReader reports whether some node has a grant for a credential and a commit that has not ended.
func (s *Service) isKnownReader(ctx context.Context, l source.Listing, credential Credential, file source.Key) bool {
	q := wire.Question{Kind: wire.FindReader, Target: l.Target(), Hub: s.cfg.HubName, Credential: credential, Owner: l.Scope(), Key: file}
	if len(s.gate.reader(q).Owned) > 0 {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, readerPatience)
	defer cancel()
	answer, err := s.ask(ctx, q, "", freshness{since: time.Now()}, func(string) {})
	return err == nil && answer.Ownership != nil && len(answer.Ownership.Owned) > 0
}

// reader answers wire.FindReader. A grant that has ended proves nothing, since it may be older than the reading of first bytes.
func (g *gate) reader(q wire.Question) *wire.Ownership {
	if q.Owner == (source.Owner{}) {
		return &wire.Ownership{Sources: g.granted(q)}
	}
	if at, _ := g.standing(ledger.Caller(q.Target, q.Credential)).Granted(q.Owner); !at.IsZero() {
		return &wire.Ownership{Owned: []source.Key{q.Key}}
	}
	return &wire.Ownership{}
}

// sampleFiles returns nil once the hub has served a token the first byte of each of some files.
func (s *Service) sampleFiles(ctx context.Context, l source.Listing, files []source.Entry, token string, credential Credential) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(samplesAtOnce)
	for _, e := range files {
		group.Go(func() error {
			if err := s.readFirstByte(running, l.Locate(e), token); err != nil {
				return err
			}
			s.samples.Set(sample{credential, l.Repo, e.Key}, struct{}{}, ttlcache.NoTTL)
			httpclient.Progress(ctx)
			return nil
		})
	}
	return group.Wait()
}

func (s *Service) readFirstByte(ctx context.Context, loc source.Location, token string) error {
	ctx, cancel := context.WithTimeout(ctx, samplePatience)
	defer cancel()
	body, err := s.cfg.Origin.Open(ctx, loc, token, 0, 1)
	if err == nil {
		defer func() { _ = body.Close() }()
		_, err = io.Copy(io.Discard, body)
	}
	switch {
	case errcode.Is(err, errcode.Unranged): // The hub has begun to send the whole file.
		return nil
	case errors.Is(err, context.DeadlineExceeded):
		return errcode.New(errcode.Unavailable, "the origin lists %s, but has not served its first byte", loc.Path)
	}
	return err
}
