package names

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/names/registry"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Greeted is closed once the node has asked the fleet for its namespaces. Until then a false from Owns means nothing.
func (s *Service) Greeted() <-chan struct{} { return s.greeted }

// Owns reports whether a repository's name is in one of the fleet's namespaces, so that the hub must not be asked about
// it. A namespace in which anything was ever published stays the fleet's for good.
func (s *Service) Owns(repo string) bool {
	namespace := source.Namespace(repo)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.table.Uses(namespace) ||
		slices.ContainsFunc(s.namespacesLocked(), func(n wire.Namespace) bool { return n.Name == namespace })
}

// Resolve returns the files of a published name, after asking every site what it knows.
func (s *Service) Resolve(ctx context.Context, target source.Target, waiting func(reason string),
) (source.Listing, error) {
	b, d, err := s.lookUp(ctx, target, waiting)
	if err != nil {
		return source.Listing{}, err
	}
	files, err := s.filesOf(ctx, b, waiting)
	if errcode.Is(err, errcode.RevisionNotFound) && source.MeansLatest(target.Revision) { // Another tag is the latest now.
		return s.Resolve(ctx, target, waiting)
	}
	if err != nil {
		return source.Listing{}, err
	}
	s.read(func(t *registry.Table) {
		if d.caveat == "" && source.MeansLatest(target.Revision) && t.OrderedByClocks(b) {
			d.caveat = "it was published during a split, without knowing of another tag, and only the sites' clocks say that it " +
				"is the later one; the next publish settles that"
		}
	})
	_, name := source.SplitRepo(target.Repo)
	info, _ := json.Marshal(map[string]any{"id": name, "tags": []string{}}) // It is plain data.
	return source.Listing{
		Repo: target.Repo, Commit: b.Commit(), Files: files, Taken: time.Now(), Info: info,
		Published: &source.Publication{
			Tag: b.Tag, Latest: source.MeansLatest(target.Revision), Unanswered: d.unanswered, Quorate: d.quorate, Caveat: d.caveat,
		},
	}, nil
}

// lookUp returns the binding that a target means, and why that may be behind. If only silent sites could know the name,
// it gives them a moment, which outlasts a change of coordinator.
func (s *Service) lookUp(ctx context.Context, target source.Target, waiting func(reason string),
) (b wire.Binding, d doubt, _ error) {
	var spreading wire.Binding // It is one that was still tentative in the round before.
	for deadline := time.Now().Add(siteTimeout); ; {
		heard, err := s.catchUp(ctx, wire.NameSync{Reach: wire.ReachFleet, Spread: spreading.Tentative}, waiting)
		if err != nil {
			return b, d, err
		}
		d = s.doubtAfter(heard)
		majority := !slices.Contains(heard.Unanswered, s.cfg.Site)
		if spreading.Tentative && majority {
			s.confirm(spreading)
		}
		var known bool
		s.read(func(t *registry.Table) {
			b, err = t.Resolve(target)
			known = slices.ContainsFunc(t.Named(target.Repo), func(b wire.Binding) bool {
				return b.Tag == target.Revision || b.Commit() == target.Revision
			})
		})
		// A tentative binding may yet lose its tag. Its publisher may have died, so finish its work. An identifier needs no tag.
		if b.Tentative && (b.Tag == target.Revision || source.MeansLatest(target.Revision)) {
			if again := spreading.Tentative || !majority; again && (time.Now().After(deadline) || !pause(ctx, retryPause, nil)) {
				return wire.Binding{}, d, errcode.New(errcode.Unavailable,
					"the publish of %s has not been confirmed by a majority of this site; try again, or see `kettle status`", b)
			}
			spreading = b
			continue
		}
		if known && len(d.unanswered) == 0 { // This site has published or unpublished the tag, whatever other site there may be.
			return b, doubt{quorate: true}, err
		}
		// Even a tag that was unpublished may have been published again.
		if !errcode.Is(err, errcode.RepoNotFound) && !errcode.Is(err, errcode.RevisionNotFound) {
			return b, d, err
		}
		if len(d.unanswered) == 0 || time.Now().After(deadline) || !pause(ctx, retryPatience, nil) {
			return b, d, d.notFound(err)
		}
	}
}

// Withdrawn returns an error if a listing was published, and no tag of its name has that content any more. It does no
// I/O.
func (s *Service) Withdrawn(listing source.Listing) error {
	if listing.Published == nil {
		return nil
	}
	var named []wire.Binding
	s.read(func(t *registry.Table) { named = t.Entered(listing.Repo) })
	named = slices.DeleteFunc(named, func(b wire.Binding) bool { return b.Commit() != listing.Commit })
	if len(named) == 0 || slices.ContainsFunc(named, wire.Binding.Live) {
		return nil
	}
	if listing.Published.Latest { // The name may mean something else now.
		return errcode.New(errcode.Changed, "%s was unpublished meanwhile, and is no longer the latest", named[0])
	}
	return errcode.New(errcode.RevisionNotFound, "%s was unpublished meanwhile; ask for another tag", named[0])
}

// Identified returns the files of a published release by its identifier, or nil if no published release has that. The
// table knows that such a release exists even while its keepers are out of reach, and a search of the nodes' catalogs
// would call it unknown.
func (s *Service) Identified(ctx context.Context, id manifest.Hash, waiting func(reason string),
) ([]source.Entry, error) {
	found := s.startingWith(id.String())
	if len(found) == 0 || !s.cfg.Self.IsValid() {
		return nil, nil
	}
	return s.filesOf(ctx, found[0], waiting)
}

// Published reports whether some tag has the content with an identifier at present.
func (s *Service) Published(id manifest.Hash) (live bool) {
	s.read(func(t *registry.Table) {
		for _, b := range t.All() {
			live = live || b.Live() && (b.ID == id || b.Folder == id)
		}
	})
	return live
}

// startingWith returns the live bindings whose identifiers start with a prefix.
func (s *Service) startingWith(prefix string) (found []wire.Binding) {
	s.read(func(t *registry.Table) {
		for _, b := range t.All() {
			if b.Live() && strings.HasPrefix(b.ID.String(), prefix) {
				found = append(found, b)
			}
		}
	})
	slices.SortFunc(found, func(a, b wire.Binding) int { return cmp.Compare(registry.Key(a), registry.Key(b)) })
	return found
}

func (s *Service) knowsNames() (some bool) {
	s.read(func(t *registry.Table) { some = !t.Empty() })
	return some
}

// notFound turns the error for something absent into a temporary one, if a machine that did not answer may have it.
func (d doubt) notFound(err error) error {
	switch {
	case d.quorate && d.caveat != "":
		return errcode.New(errcode.Unavailable, "%v; but %s", err, d.caveat)
	case len(d.unanswered) > 0:
		problem := errcode.New(errcode.Unavailable, "%v; but %s %s did not answer and may know more, so try again when that is back",
			err, english.PluralWord(len(d.unanswered), "site", ""), english.WordSeries(d.unanswered, "and"))
		problem.Inconclusive = true
		return problem
	}
	return err
}

// catchUp is refresh for a command. It waits for as long as the node is not in touch with its site.
func (s *Service) catchUp(ctx context.Context, ask wire.NameSync, waiting func(reason string)) (wire.NameReply, error) {
	if !s.cfg.Self.IsValid() {
		return wire.NameReply{}, errcode.New(errcode.Unavailable,
			"no daemon answers, and published names need one that belongs to the fleet; start it with `kettle serve`")
	}
	for said := false; ; said = true {
		reply, err := s.refresh(ctx, ask, 0)
		if err == nil {
			return reply, nil
		}
		if !said && ctx.Err() == nil {
			waiting(errNoRegistrar.Message)
		}
		if !pause(ctx, retryPause, nil) {
			return reply, ctx.Err()
		}
	}
}

// Meant returns the bindings that a target means by this node's table, or meant until they were unpublished.
func (s *Service) Meant(target source.Target) (bindings []wire.Binding) {
	s.read(func(t *registry.Table) {
		if b, err := t.Resolve(target); err == nil {
			bindings = []wire.Binding{b}
		} else {
			bindings = t.Tagged(target.Repo, target.Revision)
		}
	})
	return bindings
}

// Titles returns the names under which a list of files is published, or else those under which it was.
func (s *Service) Titles(sum manifest.Hash) (titles []inventory.Title) {
	var bindings []wire.Binding
	s.read(func(t *registry.Table) { bindings = t.Listing(sum) })
	anyLive := slices.ContainsFunc(bindings, wire.Binding.Live)
	for _, b := range bindings {
		if anyLive && !b.Live() {
			continue
		}
		i := slices.IndexFunc(titles, func(t inventory.Title) bool { return strings.EqualFold(t.Name, b.Name) })
		if i < 0 {
			i = len(titles)
			titles = append(titles, inventory.Title{Name: b.Name, Version: b.Commit()})
		}
		if b.Live() {
			titles[i].Revisions = append(titles[i].Revisions, b.Tag)
		}
	}
	return titles
}

// Kept returns the published releases that this node must not remove. It fails if it cannot tell what one consists of.
func (s *Service) Kept() ([]inventory.Release, error) { return s.copies.releases() }

// Keeps reports whether a file may be part of a release that this node keeps. It does no I/O.
func (s *Service) Keeps(key source.Key) bool { return s.copies.includes(key) }
