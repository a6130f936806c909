package cli

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/prefetch"
	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	statusPause = 250 * time.Millisecond
	// withdrawPatience bounds the wait for the daemon on the way out. An order that
	// cannot be withdrawn lapses.
	withdrawPatience = time.Second
)

// deploy gets one listing onto the machines.
func (p *prefetcher) deploy(ctx context.Context, resolved local.Resolved) error {
	listing := resolved.Listing
	if err := listing.Refuse(p.filter); err != nil {
		return err
	}
	order := wire.SnapshotOf(p.target, listing).Order(p.filter.Include, p.filter.Exclude)
	order.ID = rand.Uint64() | 1
	order.Sites, order.Selector, order.Hosts = p.selection.Sites, p.selection.Selector, p.selection.Hosts
	terms, files := prefetch.Terms{Expect: p.expect, Patience: p.patience}, p.filter.Choose(listing.Files)
	for _, e := range files {
		terms.Size += e.Key.Size
	}
	if len(files) == 0 {
		return errcode.New(errcode.FileNotFound, "no file of %s matches --include and --exclude; patterns match whole paths", p.target)
	}
	if resolved.Remembered {
		p.view.Note(pull.RememberedNote(order.Target, order.Commit))
	}
	p.view.Planned(order, len(files), terms.Size)
	if note := pull.PublishedNote(p.target, listing.Published); note != "" {
		p.view.Note(note)
	}
	if note := pull.NoDigestNote(p.target, files); note != "" {
		p.view.Note(note)
	}
	limited, cancel, _ := limit(ctx, p.timeout)
	defer cancel()
	status, err := p.campaign(limited, order, terms)
	if note := pull.LatestNote(p.target, listing.Published); note != "" && status.Complete() {
		p.view.Note(note)
	}
	p.view.Ended(status)
	return p.verdict(limited, status, err)
}

// campaign keeps renewing an order until it is finished or ctx ends, and then withdraws it.
func (p *prefetcher) campaign(ctx context.Context, order wire.Order, terms prefetch.Terms) (prefetch.Status, error) {
	type news struct {
		home      string
		jobStatus wire.JobStatus
	}
	heard, failed := make(chan news), make(chan error, 1)
	ctx, stop := context.WithCancel(ctx)
	var issuer sync.WaitGroup
	issuer.Go(func() {
		failed <- p.withDaemon(ctx, func(daemon local.Client) error {
			return daemon.Order(ctx, order, func(home string, t wire.JobStatus) {
				select {
				case heard <- news{home, t}:
				case <-ctx.Done():
				}
			})
		})
	})
	defer func() {
		stop()
		issuer.Wait()
		p.withdraw(ctx, order)
	}()

	c := prefetch.New(time.Now(), order, terms)
	ticker := time.NewTicker(statusPause)
	defer ticker.Stop()
	var held int64
	moved := time.Now()
	for {
		var err error
		select {
		case err = <-failed:
		case n := <-heard:
			p.view.Waiting("")
			err = c.Hear(time.Now(), n.home, n.jobStatus)
		case <-ticker.C:
		}
		status := c.Status(time.Now())
		if status.Held != held {
			held = status.Held
			moved = time.Now()
		}
		if p.stallLimit > 0 && time.Since(moved) > p.stallLimit {
			return status, errStalled
		}
		if err != nil || status.Over {
			return status, err
		}
		p.view.Show(status)
	}
}

func (p *prefetcher) withdraw(ctx context.Context, order wire.Order) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), withdrawPatience)
	defer cancel()
	order.Withdrawn = true
	_ = local.Client{Data: p.settings.Data}.Order(ctx, order, func(string, wire.JobStatus) {})
}

// verdict is nil exactly if every selected machine is done.
func (p *prefetcher) verdict(ctx context.Context, st prefetch.Status, err error) error {
	summary := fmt.Sprintf("%d of %s finished", st.Done, english.Plural(st.Machines, "machine", ""))
	if st.Waiting != "" {
		summary = st.Waiting
	}
	for _, site := range st.Sites {
		if site.Waiting != "" && st.Waiting == "" {
			summary += ", and site " + site.Name + " was not counted"
		}
	}
	switch {
	case st.Complete():
		return nil
	case errors.Is(err, errStalled):
		return err
	case err != nil:
		return explainEnd(ctx, err, p.timeout, summary)
	case st.Failed > 0:
		return errors.New(summary)
	case len(st.UnknownHosts) > 0 && st.Counted():
		return fmt.Errorf("%s, but no selected machine is called %s; `kettle nodes` lists them",
			summary, strings.Join(st.UnknownHosts, " or "))
	case st.Machines == 0 && st.Counted():
		return errors.New("no machine is selected; machines get their labels from `kettle serve --label`")
	case st.Machines < st.Expect && st.Counted():
		summary += fmt.Sprintf(", but %d were expected", st.Expect)
	}
	return errcode.New(errcode.Unavailable, "%s", summary)
}
