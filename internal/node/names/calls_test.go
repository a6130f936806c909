package names

import (
	"testing"
	"testing/synctest"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestAConnectionThatLeadsBackToThePublisherMakesNoSecondCopy(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 3)
		publisher, meant := site[1], site[2]
		meant.config.Rack = "apart"
		publisher.forwarded = map[wire.Addr]*machine{meant.config.Self: publisher}
		f.boot(site...)
		if f.publish(publisher, "v1") == nil {
			t.Fatalf("it succeeded with copies on %v", addrsOf(keepersOf(site)))
		}
		set(publisher, &publisher.forwarded, nil)
		for _, link := range get(publisher, &publisher.links) {
			link.Close()
		}
		if f.mustPublish(publisher, "v1"); !meant.copies.has(registry.Key(release)) {
			t.Error("only the publisher has a copy")
		}
	})
}

func TestAnotherSiteMayBeCalledThroughAForwardedAddress(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		here, there := f.addSite("here", 2), f.addSite("there", 2)
		here[0].config.Remotes = func() map[string][]wire.Addr { return map[string][]wire.Addr{"there": {there[0].config.Self}} }
		here[0].forwarded = map[wire.Addr]*machine{there[0].config.Self: there[1]}
		f.start(here...)
		f.boot(there...)
		f.agree(here, here...)
		f.mustPublish(there[0], "v1")
		f.wantLatest(here[1], "v1")
	})
}
