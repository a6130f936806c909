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
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A release can be published in parts, by one command for each. The commands meet at a coordinator (meeting.go). Once all are
// there, the machine with the first part publishes the whole as any other, and its keepers fetch the files from wherever they are.
//
// A part lasts only as long as its command, and no command succeeds before the whole is safe. So nothing is left of a run that
// has crashed, which a later run's parts could be mixed with. And every machine holds its files until two keepers have them.

// errPartsChanged ends the publishing of a whole whose parts are no longer those that are waiting.
var errPartsChanged = errcode.New(errcode.Unavailable, "a part has been withdrawn")

// PublishPart is Publish for some of a release's files. It returns once the whole is published.
func (s *Service) PublishPart(ctx context.Context, target source.Target, part source.Part, files []source.Entry,
	waiting func(reason string),
) (Outcome, error) {
	if _, err := s.catchUp(ctx, waiting); err != nil {
		return Outcome{}, err
	}
	p := &participant{
		Service: s, target: target, files: files, waiting: waiting, began: time.Now(),
		call: wire.PartCall{Name: target.Repo, Tag: target.Revision, Part: part, Sum: source.Listing{Files: files}.Sum()},
	}
	defer p.withdraw()
	before, _ := p.tagged()
	for {
		var outcome Outcome
		var err error
		tagged, changed := p.tagged()
		switch {
		case slices.ContainsFunc(tagged, wire.Binding.Live):
			outcome, err = p.confirm(ctx)
		case !slices.Equal(tagged, before):
			err = errcode.New(errcode.RevisionNotFound, "%s has been unpublished meanwhile", target)
		default:
			outcome, err = p.meet(ctx)
		}
		if ctx.Err() != nil || err == nil || !errcode.From(err).Passing() {
			return outcome, err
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
	target  source.Target
	files   []source.Entry
	call    wire.PartCall
	began   time.Time
	waiting func(reason string)
	said    string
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

func (p *participant) tagged() (bindings []wire.Binding, changed <-chan struct{}) {
	changed = p.table.watch(func(t *registry.Table) { bindings = t.Tagged(p.target.Repo, p.target.Revision) })
	return bindings, changed
}

// meet publishes the whole if that is this part's task now. Otherwise it fails with the reason to wait.
func (p *participant) meet(ctx context.Context) (Outcome, error) {
	reply, err := p.attend(ctx, &p.call)
	switch {
	case err != nil:
		return Outcome{}, err
	case reply.Lacking > 0:
		return Outcome{}, p.errMissing(reply)
	case reply.Whole == nil:
		return Outcome{}, errcode.New(errcode.Unavailable, "all parts of %s are there, and the machine with part 1 is publishing them", p.target)
	}
	p.said = ""
	outcome, err := p.join(ctx, source.Listing{Files: reply.Whole})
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

// attend makes a call. It repeats that with the files if the coordinator lacks them, and to answer a new company.
func (p *participant) attend(ctx context.Context, call *wire.PartCall) (wire.PartReply, error) {
	reply, err := p.routePart(ctx, *call, 0)
	if err == nil && reply.Part.NeedsFiles {
		full := *call
		full.Files, full.Waited = p.files, max(time.Since(p.began), 1)
		reply, err = p.routePart(ctx, full, 0)
	}
	if err == nil && reply.Part.Company != call.Company {
		call.Company = reply.Part.Company
		reply, err = p.routePart(ctx, *call, 0)
	}
	return reply.Part, err
}

// join publishes the whole, for as long as its parts are waiting.
func (p *participant) join(ctx context.Context, whole source.Listing) (Outcome, error) {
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
			switch reply, err := p.attend(ctx, &call); {
			case reply.Whole != nil:
				complete = time.Time{}
			case err != nil || reply.Lacking == 0:
				complete = time.Now()
			}
		}
		cancel(errPartsChanged)
	})
	outcome, err := p.Publish(ctx, p.target, id, whole.Files, p.waiting)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return outcome, err
}

// confirm returns the outcome if the tag is bound to a whole that has this part, and two keepers have promised to keep that.
// If none has, the parts publish it again.
func (p *participant) confirm(ctx context.Context) (Outcome, error) {
	b, err := p.bound()
	if err != nil {
		return Outcome{}, err
	}
	reply, _ := p.askCoordinator(ctx, wire.NameRequest{Keepers: registry.Key(b)}) // Without an answer there are none.
	if len(reply.Keepers) == 0 {                                                  // The parts may be all that is left of the release.
		return p.meet(ctx)
	}
	whole, err := p.filesOf(ctx, b, p.say)
	if err != nil {
		return Outcome{}, err
	}
	keys := map[string]source.Key{}
	for _, e := range whole {
		keys[e.Path] = e.Key
	}
	if i := slices.IndexFunc(p.files, func(e source.Entry) bool { return keys[e.Path] != e.Key }); i >= 0 {
		return Outcome{}, errcode.New(errcode.Invalid, "%s is bound to %s for good, which does not have this %q; "+
			"publish every part under a new tag", b, b.ID, p.files[i].Path)
	}
	if len(reply.Keepers) < registry.Copies {
		return Outcome{}, errcode.New(errcode.Unavailable, "%s is bound, and two machines have yet to say that they keep it", b)
	}
	outcome := Outcome{Bindings: []wire.Binding{b}}
	for _, keeper := range reply.Keepers {
		outcome.Keepers = append(outcome.Keepers, keeper.Addr)
	}
	d, err := p.withMajority(ctx, p.say)
	if err == nil {
		_, err = p.bound()
	}
	outcome.Unanswered, outcome.Caveat = d.unanswered, d.caveat
	return outcome, err
}

func (p *participant) bound() (b wire.Binding, err error) {
	p.read(func(t *registry.Table) { b, err = t.Resolve(p.target) })
	return b, err
}

// withdraw takes the part out of the meeting. If the coordinator does not hear of it, that takes partLife.
func (p *participant) withdraw() {
	ctx, cancel := context.WithTimeout(p.ctx, memberTimeout)
	defer cancel()
	p.call.Withdrawn = true
	_, _ = p.routePart(ctx, p.call, 0)
}

// routePart takes a call to the coordinator of the first site, in order of name, that answers. So parts in any sites meet.
func (s *Service) routePart(ctx context.Context, call wire.PartCall, hops int) (wire.NameReply, error) {
	send := func(hops int) func(context.Context, peer) (wire.NameReply, error) {
		return func(ctx context.Context, to peer) (wire.NameReply, error) {
			return s.calls.call(ctx, to, wire.NameRequest{Part: &call, Hops: hops})
		}
	}
	return s.viaCoordinator(ctx, hops, func(c *coordinator) (reply wire.NameReply, err error) {
		if first := c.firstSite(); first != nil {
			return c.callFirstSite(ctx, first, send(0))
		}
		reply.Part, err = c.meetings.attend(call, time.Now())
		return reply, err
	}, send(hops+1))
}
