package names

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/node/plan"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A release can be published in parts, by one command for each. The commands meet at a coordinator (meeting.go). Once all are
// there, the machine with the first part publishes the whole as any other, and its keepers fetch the files from wherever they are.
// A large release is divided into shares that follow the parts, each with two keepers, so that no machine needs room for all of it.
//
// A part lasts only as long as its command, and no command succeeds before the whole is safe. So nothing is left of a run that
// has crashed, which a later run's parts could be mixed with. And every machine holds its files until two keepers have them.
//
// A command succeeds only by a publish that was bound after it began, and by the keepers' own word. One that repeats a part exactly
// as it was published needs no others for that: it publishes the whole again by itself.

// errPartsChanged ends the publishing of a whole whose parts are no longer those that are waiting.
var errPartsChanged = errcode.New(errcode.Unavailable, "a part has been withdrawn")

// PublishPart is Publish for some of a release's files. It returns once the whole is published.
func (s *Service) PublishPart(ctx context.Context, target source.Target, part source.Part, shards source.Shards,
	files []source.Entry, waiting func(reason string),
) (Outcome, error) {
	if shards.Failed != "" {
		return Outcome{}, s.announceFailure(ctx, target, part, shards)
	}
	if shards.Next != "" {
		return Outcome{}, s.announceNext(ctx, target, part, shards.Next)
	}
	p := &participant{
		Service: s, target: target, files: files, shards: shards, waiting: waiting, began: time.Now(),
		call: wire.PartCall{Name: target.Repo, Tag: target.Revision, Part: part, Sum: source.Listing{Files: files}.Sum()},
	}
	// The first part is refused as it publishes the whole, which ends the others too. One that has met them may be published already.
	if err := s.copies.checkUndrained(); err != nil && part.Index > 1 && !plan.Of(ctx).Met {
		return Outcome{}, err
	}
	if _, err := s.withMajority(ctx, waiting); err != nil {
		return Outcome{}, err
	}
	p.accompanied = time.Now()
	defer p.withdraw()
	for {
		changed := p.table.watch(func(*registry.Table) {})
		outcome, err := p.advance(ctx)
		if ctx.Err() != nil || err == nil || !errcode.From(err).Passing() {
			return outcome, asTemporary(err)
		}
		p.say(err.Error())
		select {
		case <-changed:
		case <-ctx.Done():
			return outcome, ctx.Err()
		case <-time.After(p.pause()):
		}
	}
}

// participant is one call of PublishPart.
type participant struct {
	*Service
	target source.Target
	files  []source.Entry
	shards source.Shards
	call   wire.PartCall
	// began is when the call did, and accompanied when no part was last lacking.
	began, accompanied time.Time
	waiting            func(reason string)
	said               string
}

func (p *participant) say(reason string) {
	if reason != p.said {
		p.said = reason
		p.waiting(reason)
	}
}

// pause spaces the calls. The first part hurries, since all wait for it to see that they are there.
func (p *participant) pause() time.Duration {
	if p.call.Part.Index == 1 {
		return retryPause / 2
	}
	return min(max(retryPause, callSpacing*time.Duration(p.call.Part.Count)), beatPause)
}

// advance takes the next step that the table allows. It fails with the reason to wait, unless the command is over.
func (p *participant) advance(ctx context.Context) (Outcome, error) {
	var b wire.Binding
	var later []wire.Binding // the tag's publishes since the parts met
	var had, divided, unrecorded bool
	var err error
	p.read(func(t *registry.Table) {
		if tagged := t.Tagged(p.target.Repo, p.target.Revision); slices.ContainsFunc(tagged, wire.Binding.Live) {
			b, err = t.Resolve(p.target)
			had, divided = t.HadPart(registry.Key(b), p.call.Part, p.call.Sum)
			unrecorded = len(t.Homes(registry.Key(b))) == 0
		}
		later = p.laterPublishes(t, plan.Of(ctx))
	})
	if err != nil {
		return Outcome{}, err
	}
	ours := slices.IndexFunc(later, wire.Binding.Live)
	var keepers []wire.Keeper
	if b.Sequence > 0 {
		reply, _ := call.Coordinator(ctx, p.calls, &wire.FindKeepers{Key: registry.Key(b)}) // Without an answer there are none.
		keepers = reply.Keepers
	}
	switch {
	case len(later) > 0 && ours < 0:
		return Outcome{}, errcode.New(errcode.RevisionNotFound, "%s has been unpublished meanwhile", p.target)
	case len(keepers) == 0: // If the tag is bound, the parts may be all that is left of the release.
		return p.meet(ctx)
	}
	whole, err := p.wholeOf(ctx, b)
	alone := time.Since(p.accompanied) > 2*partLife
	switch {
	case err != nil:
		return Outcome{}, err
	case ours >= 0 && (had || !divided):
		return p.confirm(ctx, later[ours], whole, keepers)
	case had && p.call.Company == 0, unrecorded && alone:
		others := len(keepers) >= registry.Copies && !hasNode(keepers, p.asKeeper())
		return p.PublishDraft(ctx, Draft{Target: p.target, ID: b.ID, Files: whole, inParts: true, onlyChecks: others}, p.waiting)
	case divided && !had && alone: // The others may have been repeated exactly, and be gone.
		return Outcome{}, errcode.New(errcode.Invalid, "%s is bound to %s for good, whose part %s had other files; "+
			"publish every part under a new tag", b, b.ID, p.call.Part)
	}
	return p.meet(ctx)
}

// laterPublishes returns the command's own publish, and any since its parts first met, if they have been confirmed or ended.
func (p *participant) laterPublishes(t *registry.Table, planned plan.Plan) (later []wire.Binding) {
	for _, id := range t.Publishes(p.target.Repo, p.target.Revision) {
		ours := planned.Met && !slices.Contains(planned.Earlier, id) || planned.Generation > 0 && id.Nonce == planned.Nonce
		if publish, _ := t.Publish(id); ours && (!publish.Tentative || !publish.Live()) {
			later = append(later, publish)
		}
	}
	return later
}

// wholeOf returns the files of a binding, and fails unless this part's are among them.
func (p *participant) wholeOf(ctx context.Context, b wire.Binding) ([]source.Entry, error) {
	whole, err := p.filesOf(ctx, b, p.say)
	if err != nil {
		return nil, err
	}
	keys := map[string]source.Key{}
	for _, e := range whole {
		keys[e.Path] = e.Key
	}
	if i := slices.IndexFunc(p.files, func(e source.Entry) bool { return keys[e.Path] != e.Key }); i >= 0 {
		return nil, errcode.New(errcode.Invalid, "%s is bound to %s for good, which does not have this %q; "+
			"publish every part under a new tag", b, b.ID, p.files[i].Path)
	}
	return whole, nil
}

// confirm ends as the publisher of a publish does, with the keepers that that has found. It asks only those of the shares that have
// this part's files, since the tag was bound only after every share had two keepers.
func (p *participant) confirm(ctx context.Context, publish wire.Binding, files []source.Entry, keepers []wire.Keeper) (Outcome, error) {
	whole := &publication{Service: p.Service, binding: publish, waiting: p.say}
	own := p.ownShares(publish, files)
	for _, r := range p.newRecruiters(registry.Shares(publish), nil, p.say) {
		having := slices.DeleteFunc(slices.Clone(keepers), func(node wire.Keeper) bool {
			return !slices.Contains(node.Copies, wire.Copy{Key: registry.CopyKey(r.binding), State: wire.CopyWhole})
		})
		if len(having) < registry.Copies {
			return Outcome{}, errcode.New(errcode.Unavailable, "%s is bound, and two machines have yet to say that they keep it", publish)
		}
		apart := slices.IndexFunc(having, func(other wire.Keeper) bool { return !registry.SameRack(other, having[0]) })
		r.began = p.began
		r.enlist(having[0], true)
		r.enlist(having[max(apart, 1)], true)
		if slices.Contains(own, r.binding.Share) {
			whole.shares = append(whole.shares, r)
		} else {
			whole.unasked = withNodes(whole.unasked, r.chosen...)
		}
	}
	for site := range p.cfg.Remotes() {
		whole.referred = whole.referred || site < p.cfg.Site
	}
	return whole.confirm(ctx)
}

// ownShares returns the shares of a publish that have any of this part's files, or else the first.
func (p *participant) ownShares(publish wire.Binding, whole []source.Entry) (own []int) {
	paths := map[string]bool{}
	for _, e := range p.files {
		paths[e.Path] = true
	}
	shares := registry.Shares(publish)
	for _, share := range shares {
		if slices.ContainsFunc(filesOfShare(share, whole), func(e source.Entry) bool { return paths[e.Path] }) {
			own = append(own, share.Share)
		}
	}
	if own == nil {
		return []int{shares[0].Share}
	}
	return own
}

// meet publishes the whole if that is this part's task now. Otherwise it fails with the reason to wait.
func (p *participant) meet(ctx context.Context) (Outcome, error) {
	reply, err := p.attend(ctx, &p.call, p.noteMeeting)
	switch {
	case err != nil:
		return Outcome{}, err
	case reply.Lacking > 0:
		return Outcome{}, p.errMissing(reply)
	}
	if p.accompanied = time.Now(); reply.Whole == nil {
		return Outcome{}, errcode.New(errcode.Unavailable, "all parts of %s are there, and the machine with part 1 is publishing them", p.target)
	}
	p.said = ""
	outcome, err := p.join(ctx, reply)
	if problem := errcode.From(err); err != nil && ctx.Err() == nil && !problem.Passing() {
		p.call.Problem = problem
	}
	return outcome, err
}

func (p *participant) errMissing(reply wire.PartReply) error {
	var numbers []string
	for _, index := range reply.Missing {
		numbers = append(numbers, strconv.Itoa(index))
	}
	if more := reply.Lacking - len(numbers); more > 0 {
		numbers = append(numbers, fmt.Sprint(more, " more"))
	}
	return errcode.New(errcode.Unavailable, "%s lacks %s %s; the commands for all %d parts must run at the same time",
		p.target, english.PluralWord(reply.Lacking, "part", ""), english.WordSeries(numbers, "and"), p.call.Part.Count)
}

// noteMeeting plans that any publish of the tag from now on is the command's own.
func (p *participant) noteMeeting(ctx context.Context) error {
	if plan.Of(ctx).Met {
		return nil
	}
	return plan.Settle(ctx, func(own *plan.Plan) {
		p.read(func(t *registry.Table) { own.Met, own.Earlier = true, t.Publishes(p.target.Repo, p.target.Revision) })
	})
}

// attend makes a call. It repeats that with the files if the coordinator lacks them, and, after calling met, to answer a new company.
func (p *participant) attend(ctx context.Context, call *wire.PartCall, met func(context.Context) error) (wire.PartReply, error) {
	reply, err := p.routePart(ctx, *call)
	if err == nil && reply.NeedsFiles {
		full := *call
		full.Files, full.Shards, full.Waited = p.files, p.shards, max(time.Since(p.began), 1)
		full.Holder = p.asKeeper()
		full.Holder.Spot = p.cfg.Spot
		reply, err = p.routePart(ctx, full)
	}
	if err == nil && reply.Company != 0 {
		err = met(ctx)
	}
	if err == nil && reply.Company != call.Company {
		call.Company = reply.Company
		reply, err = p.routePart(ctx, *call)
	}
	return reply, err
}

// join publishes the whole, for as long as its parts are waiting.
func (p *participant) join(ctx context.Context, met wire.PartReply) (Outcome, error) {
	whole := source.Listing{Files: met.Whole}
	id, err := whole.ReleaseID()
	if err != nil {
		return Outcome{}, errcode.New(errcode.Invalid, "the parts of %s do not make one folder: %w", p.target, err)
	}
	var attending sync.WaitGroup
	defer attending.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	call := p.call
	call.Joining = whole.Sum()
	attending.Go(func() {
		// A new coordinator takes a moment to hear from every part.
		for complete := time.Now(); time.Since(complete) < partLife && pause(ctx, retryPatience, nil); {
			switch reply, err := p.attend(ctx, &call, context.Context.Err); {
			case reply.Whole != nil:
				complete = time.Time{}
			case err != nil && errcode.From(err).Passing(), err == nil && reply.Lacking == 0:
				complete = time.Now()
			}
		}
		cancel(errPartsChanged)
	})
	outcome, err := p.PublishDraft(ctx, Draft{
		Target: p.target, ID: id, Files: whole.Files, inParts: true, marks: met.Marks, division: met.Division, holders: met.Holders,
	}, p.waiting)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return outcome, err
}

// withdraw takes the part out of the meeting. If the coordinator does not hear of it, that takes partLife.
func (p *participant) withdraw() {
	ctx, cancel := context.WithTimeout(p.ctx, memberTimeout)
	defer cancel()
	p.call.Withdrawn = true
	_, _ = p.routePart(ctx, p.call)
}

// routePart takes a call to the coordinator of the first site, in order of name, that answers. So parts in any sites meet.
func (s *Service) routePart(ctx context.Context, request wire.PartCall) (wire.PartReply, error) {
	return viaCoordinator(ctx, s, func(c *coordinator) (wire.PartReply, error) {
		if first := c.firstSite(); first != nil {
			return callFirstSite(ctx, c, first, &request)
		}
		return c.meetings.attend(request, time.Now())
	}, passOn(s, &request))
}
