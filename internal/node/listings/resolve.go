package listings

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/access"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func (s *Service) question(target source.Target, token string) wire.Question {
	token = target.OwnToken(token)
	q := wire.Question{Target: target, Hub: s.hubOf(target)}
	q.Credential, q.Login = s.fingerprints(target, token)
	if target.Origin().HasPrefixes() {
		q.Realm = source.RealmOf(s.cfg.Origin.Server(target, token))
	}
	if token != "" || q.Realm != "" || strings.Contains(target.URL, "?") { // A query may be a secret.
		q.Grace = s.cfg.AccessGrace
	}
	return q
}

// hubOf returns [wire.Question.Hub] for a target.
func (s *Service) hubOf(target source.Target) string {
	if target.Origin() != source.HubOrigin {
		return ""
	}
	return s.cfg.HubName
}

// resolution is a listing, with the permission under which one caller was given it. A published name needs no permission.
type resolution struct {
	source.Listing
	access.Permission
}

// fromOrigin returns the resolution for a listing that the origin has itself given a caller.
func fromOrigin(l source.Listing, allowed time.Time) resolution {
	return resolution{l, access.Permission{Allowed: allowed, Granted: allowed}}
}

// lookUp sends one question to the site's coordinator, and waits for a final answer that is recent enough. It records
// nothing, which is left to Resolve.
func (s *Service) lookUp(ctx context.Context, q wire.Question, token string, waiting func(reason string)) (resolution, error) {
	return s.lookUpWithin(ctx, q, token, freshness{since: time.Now()}, waiting)
}

func (s *Service) lookUpWithin(ctx context.Context, q wire.Question, token string, need freshness, waiting func(reason string),
) (resolution, error) {
	answer, err := s.ask(ctx, q, token, need, waiting)
	if err != nil {
		return resolution{}, err
	}
	return s.resolutionIn(answer)
}

// resolutionIn returns an answer's listing and permission, or its problem.
func (s *Service) resolutionIn(answer *wire.Answer) (resolution, error) {
	switch {
	case answer.Problem != nil && len(answer.Aliases) > 0:
		return resolution{}, aliasedError{answer.Problem, answer.Aliases}
	case answer.Problem != nil:
		return resolution{}, answer.Problem
	case answer.Listing == nil:
		return resolution{}, errcode.New(errcode.Corrupt, "the coordinator gave no listing; look for a faulty node")
	}
	r := fromOrigin(s.confine(answer.Question.Target, *answer.Listing), answer.Asked.Add(answer.Lasted))
	if r.Asked = answer.Asked; answer.Remembered {
		r.Remembered, r.Granted = true, answer.Asked.Add(-answer.GrantAge)
		r.Guarded = false // The hub may have said that of another caller.
		if len(answer.Aliases) > 0 {
			r.Named = map[string]time.Time{}
		}
		for _, alias := range answer.Aliases {
			r.Named[alias.Revision] = alias.Taken
		}
	}
	return r, checkListing(answer.Question.Target, *answer.Listing)
}

// ask returns the first final answer to a question that is recent enough.
func (s *Service) ask(ctx context.Context, q wire.Question, token string, need freshness, waiting func(reason string),
) (*wire.Answer, error) {
	if err := s.checkAllowed(q.Target, token); err != nil {
		return nil, err
	}
	if !q.Valid() {
		return nil, errcode.New(errcode.Invalid, "the target is too long to be a real URL or revision; check it")
	}
	if own, ok := s.gate.pinnedAddition(q); ok {
		return &wire.Answer{Question: q, Listing: &own, Asked: time.Now()}, nil
	}
	await := s.awaitAnswer
	if q.Kind == wire.FindListing && s.isOwnServer(s.cfg.Origin.Server(q.Target, token)) {
		await = s.answerHere
	} else if q.Grace != 0 && q.Credential == (Credential{}) && q.Target.Origin() == source.HTTPOrigin {
		await = s.awaitShared
	}
	for ; ; need.repeated = true {
		if answer, err := await(ctx, q, token, waiting); err != nil || need.accepts(answer) {
			return answer, err
		}
	}
}

// awaitShared is awaitAnswer for a URL that others may pull with another grace. Only equal questions share a download, so the grace
// is left out until an outage calls for it.
func (s *Service) awaitShared(ctx context.Context, q wire.Question, token string, waiting func(reason string)) (*wire.Answer, error) {
	sharing, stop := context.WithCancel(ctx)
	defer stop()
	shared := q
	shared.Grace = 0
	answer, err := s.awaitAnswer(sharing, shared, token, func(reason string) {
		if strings.HasPrefix(reason, wire.PastGrace) {
			stop()
		} else {
			waiting(reason)
		}
	})
	if err != nil && sharing.Err() != nil && ctx.Err() == nil {
		return s.awaitAnswer(ctx, q, token, waiting)
	}
	return answer, err
}

// checkAllowed refuses a confined target whose server the operator has not allowed. That cannot be left to the lookup, which
// may be made by a node that allows other origins.
func (s *Service) checkAllowed(target source.Target, token string) error {
	if server := s.cfg.Origin.Server(target, token); target.Confined && (server != "" || target.URL != "") && !s.cfg.Origins.Allows(server) {
		return httpclient.Forbidden(server)
	}
	return nil
}

// checkAllowedCommits is checkAllowed for the origins that must confirm a listing which was found by its identifier.
func (s *Service) checkAllowedCommits(l source.Listing, confined bool) error {
	for _, commit := range l.Commits() {
		commit.Confined = confined
		if err := s.checkAllowed(commit, ""); err != nil {
			return err
		}
	}
	return nil
}

// awaitAnswer asks the coordinator a question, and returns its final answer.
func (s *Service) awaitAnswer(ctx context.Context, q wire.Question, token string, waiting func(reason string),
) (*wire.Answer, error) {
	a := &asker{answer: make(chan *wire.Answer, 1)}
	s.loop.Post(func() { s.resolver.ask(q, token, a) })
	defer s.loop.Post(func() { s.resolver.withdraw(q, a) })
	ticker := time.NewTicker(progressPause)
	defer ticker.Stop()
	var alone errcode.Error // why the origin has last failed this node, when it asked by itself
	var retry time.Time
	for said := ""; ; {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case answer := <-a.answer:
			if answer.Remembered && a.waiting != "" && a.waiting != said {
				waiting(a.waiting) // Tell the user why a remembered listing was used.
			}
			return answer, nil
		case <-ticker.C:
			if time.Now().After(retry) {
				if answer := s.answerAlone(ctx, q, token); answer != nil && (answer.Problem == nil || !answer.Problem.Passing()) {
					return answer, nil
				} else if answer != nil {
					alone, retry = *answer.Problem, time.Now().Add(max(aloneAfter, answer.Problem.RetryAfter))
				}
			}
			var reason string
			err := s.loop.Call(func() {
				if reason = s.core.WhyNoCoordinator(); reason == "" {
					reason = a.waiting
				} else if alone.Message != "" {
					reason += "; and " + alone.Message
				}
			})
			if err != nil {
				return nil, err
			}
			if reason != said {
				said = reason
				waiting(reason)
			}
		}
	}
}

// checkListing validates a listing that came from another node, as the origin client would have done here.
func checkListing(target source.Target, l source.Listing) error {
	if !target.ID.IsZero() && l.Match(target.ID) == source.Disproven {
		return errcode.New(errcode.Corrupt, "the coordinator gave a listing that is not %s; look for a faulty node", target.ID)
	}
	if !l.Answers(target) {
		return errcode.New(errcode.Corrupt,
			"the coordinator gave a listing of another repository, commit or URL; look for a faulty node")
	}
	if err := source.CheckPaths(l.Files); err != nil && len(l.Files) > 0 {
		return errcode.New(errcode.Invalid, "the listing is unsafe: %v", err)
	}
	return nil
}

// confine takes the origin out of a listing that was found by its identifier, if that is another server here, or is a URL which
// the caller could not have named itself. Its files then come from peers only.
func (s *Service) confine(target source.Target, l source.Listing) source.Listing {
	if target.Origin() != source.NoOrigin {
		return l
	}
	if s.isOwnServer(l.URL) || target.Confined && (l.HasQuery() || !s.cfg.Origins.Allows(l.URL)) {
		l.URL = ""
	}
	if slices.ContainsFunc(l.Commits(), func(c source.Target) bool { return s.isOwnServer(s.cfg.Origin.Server(c, "")) }) {
		l.Repo, l.Commit, l.Requires = "", "", nil
	}
	return l
}
