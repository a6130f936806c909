package cli

import (
	"context"
	"io"
	"sync"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/cli/progress"
	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/source"
)

// spareSteps keeps a job's published releases open, as streams that read nothing, until stop has returned. An engine may take minutes
// to open its model, and --keep would otherwise remove the weights meanwhile.
func spareSteps(ctx context.Context, settings config.Settings, holds []pull.Held, filter source.Filter) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var streams sync.WaitGroup
	for _, held := range holds {
		if held.Listing.Published == nil {
			continue
		}
		streams.Go(func() {
			display := progress.ForPeople(io.Discard)
			defer display.Close()
			p := pull.New(pull.Request{Target: held.Target, Path: held.Path, Filter: filter}, display)
			stream := &pull.Stream{Commit: held.Listing.Commit, Opened: func(pull.Opened) error { return nil }}
			// The job's own streams report any trouble.
			_ = withNode(ctx, settings, func(string) {}, func(node local.Client) error { return stream.Run(ctx, p, node) })
		})
	}
	return func() {
		cancel()
		streams.Wait()
	}
}
