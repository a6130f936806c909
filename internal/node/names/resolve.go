package names

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Resolve returns the files of a published name, after asking every site what it knows.
func (s *Service) Resolve(ctx context.Context, target source.Target, waiting func(reason string),
) (source.Listing, error) {
	target.Revision = source.ShortRevision(target.Revision)
	b, d, err := s.lookUp(ctx, target)
	var moves int
	s.read(func(t *registry.Table) {
		if err == nil && t.IsAlias(target) { // It may have moved since, and the count must be that of the binding.
			moves = t.CountMoves(target)
			b, err = t.Resolve(target)
		}
	})
	if err != nil {
		return source.Listing{}, err
	}
	b.Name = target.Repo // as the caller spells it
	listing, err := s.Listing(ctx, b, waiting)
	if errcode.Is(err, errcode.RevisionNotFound) && (source.MeansLatest(target.Revision) || moves > 0) { // It may mean another tag now.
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
	listing.Published = &source.Publication{
		Tag: b.Tag, Sequence: b.Sequence, Latest: source.MeansLatest(target.Revision), Moves: moves,
		Unanswered: d.unanswered, Caveat: d.caveat,
	}
	return listing, nil
}

// ResolveRetired returns the files of a commit that Resolve has refused with [errcode.Error.Retired]. It is for a reader that opened
// the commit before that, and for which the keepers have spared the files.
func (s *Service) ResolveRetired(ctx context.Context, target source.Target, waiting func(reason string)) (source.Listing, error) {
	var named []wire.Binding
	s.read(func(t *registry.Table) { named = t.Named(target.Repo) })
	i := slices.IndexFunc(named, func(b wire.Binding) bool { return b.Commit() == source.ShortRevision(target.Revision) })
	if i < 0 {
		return source.Listing{}, errcode.New(errcode.RevisionNotFound, "%s has been unpublished", target)
	}
	named[i].Name = target.Repo // as the caller spells it
	return s.Listing(ctx, named[i], waiting)
}

// Listing returns the files of a binding. It waits until a machine that has their list answers.
func (s *Service) Listing(ctx context.Context, b wire.Binding, waiting func(reason string)) (source.Listing, error) {
	files, err := s.filesOf(ctx, b, waiting)
	s.host.AwaitDrafts(ctx, b.Name, b.Tag)
	_, name := source.SplitRepo(b.Name)
	info, _ := json.Marshal(map[string]any{"id": name, "tags": []string{}}) // It is plain data.
	return source.Listing{
		Repo: b.Name, Commit: b.Commit(), Files: files, Taken: time.Now(), Info: info, Published: &source.Publication{Tag: b.Tag},
	}, err
}

// lookUp returns the binding that a target means, and why that may be behind. It waits for nobody for long: without the
// voters or the coordinator, it answers from this node's table, and names the sites that it could not ask.
func (s *Service) lookUp(ctx context.Context, target source.Target) (b wire.Binding, d doubt, err error) {
	if !s.cfg.Self.IsValid() {
		return b, d, errNoDaemon
	}
	for began := time.Now(); ; {
		d, err = s.refresh(ctx)
		if ctx.Err() != nil {
			return b, d, ctx.Err()
		}
		if !slices.Contains(d.unanswered, s.cfg.Site) && !s.awaitPending(ctx, target) {
			d.unanswered = union(d.unanswered, []string{s.cfg.Site})
		}
		settling := (err != nil || slices.Contains(d.unanswered, s.cfg.Site)) && s.noteTrouble()
		var known, withdrawn bool
		s.read(func(t *registry.Table) {
			b, err = t.Resolve(target)
			for _, b := range t.Named(target.Repo) {
				if b.Tag == target.Revision || b.Commit() == target.Revision {
					known, withdrawn = true, withdrawn || !t.Retired(b)
				}
			}
		})
		if known && len(d.unanswered) == 0 { // This site has published or unpublished the tag, whatever other site there may be.
			return b, doubt{}, noteRetirement(err, !withdrawn)
		}
		// Even a tag that was unpublished may have been published again.
		absent := errcode.Is(err, errcode.RepoNotFound) || errcode.Is(err, errcode.RevisionNotFound)
		if len(d.unanswered) > 0 && (absent || settling) && time.Since(began) < d.patience() && pause(ctx, retryPause, nil) {
			continue
		}
		if absent {
			why := errcode.From(d.notFound(err))
			why.Unpublished = known
			err = noteRetirement(why, known && !withdrawn)
		}
		return b, d, err
	}
}

// noteTrouble records that a lookup lacks the voters or the coordinator. It reports whether that is so new that an
// election may be the cause, and is worth waiting for.
func (s *Service) noteTrouble() (recent bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.lastTroubled) > callTimeout {
		s.troubled = time.Now()
	}
	s.lastTroubled = time.Now()
	return time.Since(s.troubled) < siteTimeout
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
	if listing.Published.IsAlias() {
		return errcode.New(errcode.Changed, "%s was unpublished meanwhile, and its alias may have moved", named[0])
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

// doubt is why a table that has just been refreshed may still lack something.
type doubt struct {
	unanswered []string // sites
	// unasked are those of them that the coordinator does not know of.
	unasked []string
	// trouble says why this site is among them, if that is known.
	trouble string
	// slow is set if it is among them although it waits for no machine and no operator.
	slow bool
	// caveat is set if a site has answered that may know too little, and says how to rule that out.
	caveat string
	// unfounded is as in [wire.SyncReply]. It matters only for orders: with a namespace, such a site does not answer at all.
	unfounded []string
}

// heardAll reports whether every site has answered.
func (d doubt) heardAll() bool { return len(d.unanswered) == 0 }

// patience returns how long a lookup tries to be rid of the doubt. Voters that lack nobody are only slow.
func (d doubt) patience() time.Duration {
	if d.slow {
		return slowVotersTime
	}
	return siteTimeout
}

// notFound turns the error for something absent into a temporary one, if a machine that did not answer may have it.
func (d doubt) notFound(err error) error {
	switch {
	case d.caveat != "":
		return errcode.New(errcode.Unavailable, "%v; but %s", err, d.caveat)
	case len(d.unanswered) > 0:
		problem := errcode.New(errcode.Unavailable, "%v; but %s %s did not answer and may know more, so try again when that is back",
			err, english.PluralWord(len(d.unanswered), "site", ""), english.WordSeries(d.unanswered, "and"))
		if d.trouble != "" {
			problem.Message += "; " + d.trouble
		}
		problem.Inconclusive = true
		return problem
	}
	return err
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
	for i, b := range bindings {
		if b.Tentative && s.isStranded(registry.Key(b)) {
			bindings[i] = registry.Unpublished(b)
		}
	}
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
func (s *Service) Kept() ([]inventory.Release, error) { return s.copies.kept.Kept() }

// noteRetirement sets [errcode.Error.Retired] on the error, if there is one.
func noteRetirement(err error, retired bool) error {
	if err == nil || !retired {
		return err
	}
	why := errcode.From(err)
	why.Retired = true
	return why
}
