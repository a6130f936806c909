package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/prefetch"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin"
	"github.com/kettle-swarm/kettle/internal/source"
)

// stallPatiences is how many times --patience a repository may make no progress before the next one gets its turn.
const stallPatiences = 10

// errStalled ends an order that would otherwise keep every later release of an organisation waiting.
var errStalled = errors.New("no machine has made progress for a long time; it will be tried again")

// followOrganisation deploys the new repositories of an organisation and their later commits, one at a time.
func (p *prefetcher) followOrganisation(ctx context.Context, org *prefetch.Organisation) error {
	var hub string
	err := p.withDaemon(ctx, func(daemon local.Client) (err error) {
		hub, err = daemon.HubFor(ctx, "/api/"+org.Kind+"?author="+org.Owner)
		return err
	})
	if err != nil {
		return explainEnd(ctx, err, 0, "")
	}
	client, err := origin.New(origin.Config{Hub: cmp.Or(hub, p.settings.Hub)})
	if err != nil {
		return err
	}
	defer client.Close()
	p.stallLimit = stallPatiences * max(p.patience, time.Second)
	told := map[source.Target]string{}
	for first := true; ctx.Err() == nil; _ = sleep(ctx, p.interval) {
		list, err := client.Hub.Repositories(ctx, org.Kind, org.Owner, origin.Token())
		switch {
		case ctx.Err() != nil:
			return errInterrupted
		case err != nil && first && !errcode.From(err).Passing():
			return err
		case err != nil:
			p.view.Waiting(err.Error())
			continue
		}
		p.view.Waiting("")
		if first {
			p.view.Note(fmt.Sprintf("%s has %s now. Looking for new ones every %s.",
				org.Owner, count(len(list), "repository", "repositories"), p.interval))
			first = false
		}
		for _, change := range org.Changes(time.Now(), list) {
			switch err := p.deployChange(ctx, change); {
			case ctx.Err() != nil:
				return errInterrupted
			case err == nil:
				delete(told, change.Target)
			case told[change.Target] != err.Error(): // A gated repository fails in the same way at every look.
				told[change.Target] = err.Error()
				p.view.Failed(fmt.Errorf("%s: %w", change.Target.Repo, err))
			}
		}
	}
	return errInterrupted
}

// deployChange marks a change as handled once the machines have been given it, whether or not all of them got it.
func (p *prefetcher) deployChange(ctx context.Context, change prefetch.Change) error {
	p.target = change.Target
	pinning, cancel := context.WithTimeout(ctx, p.stallLimit)
	defer cancel()
	resolved, err := p.pin(pinning)
	if err != nil {
		return err
	}
	if resolved.Remembered {
		return errors.New("the hub is failing, so its latest commit is not known; it will be tried again")
	}
	err = p.deploy(ctx, resolved)
	if !errors.Is(err, errStalled) {
		change.Handled(resolved.Listing.Commit)
	}
	return err
}
