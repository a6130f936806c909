package names

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

func TestANameWithoutATagOutlivesAnUnpublishOfItsLatest(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		v2 := release // Nobody has its list of files.
		v2.Tag, v2.Sequence, v2.Generation = "v2", 9, 2
		v2.Sum[0]++
		site[0].learn(v2)
		latest := source.Target{Repo: target.Repo, Revision: source.DefaultRevision}
		listing, err := site[1].Resolve(f.t.Context(), latest, func(string) {
			_, _ = site[0].Unpublish(f.t.Context(), source.Target{Repo: target.Repo, Revision: v2.Tag}, func(string) {})
		})
		if err != nil || listing.Published.Tag != "v1" {
			f.t.Errorf("the name means %+v: %v", listing.Published, err)
		}
	})
}

// A download that is waiting for a file asks Withdrawn about its listing, and ends with that error.
func TestADownloadOfANameWithoutATagOutlivesAnUnpublishOfItsLatest(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		ctx, quiet := f.t.Context(), func(string) {}
		v2, other := source.Target{Repo: target.Repo, Revision: "v2"}, slices.Clone(files)
		other[0].Key.Digest[0]++
		other[0].Root[0]++
		id := manifest.FileID(1, other[0].Key.Digest, other[0].Root)
		if _, err := site[0].Publish(ctx, v2, id, other, quiet); err != nil {
			f.t.Fatal(err)
		}
		listing, err := site[1].Resolve(ctx, source.Target{Repo: target.Repo, Revision: source.DefaultRevision}, quiet)
		if err != nil || listing.Published.Tag != v2.Revision {
			f.t.Fatalf("the name means %+v: %v", listing.Published, err)
		}
		if _, err := site[0].Unpublish(ctx, v2, quiet); err != nil {
			f.t.Fatal(err)
		}
		f.wantLatest(site[1], "v1")
		if err := site[1].Withdrawn(listing); !errcode.Is(err, errcode.Changed) {
			f.t.Errorf("v1 is live, but the download does not start over: %v", err)
		}
	})
}

func TestATagThatIsBoundAgainLaterDoesNotBecomeTheLatest(t *testing.T) {
	t.Parallel()
	for _, confirmed := range []bool{false, true} { // in a publish that an upgrade cut short, or in a site that is cut off
		for _, nonce := range []uint32{0, 1} { // for the same call of publish, or for another
			onSite(t, 3, func(f *fleet, site []*machine) {
				again := site[0].tagged("v1")[0]
				f.mustPublish(site[1], "v2")
				again.Nonce, again.Tentative = again.Nonce+nonce, !confirmed
				again.Sequence = site[0].tagged("v2")[0].Sequence + 1
				site[0].learn(again)
				f.wantLatest(site[2], "v2")
			})
		}
	}
}

func TestAShortIdentifierIsNotUnknownWhileAMemberIsSilent(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		expand := func() error {
			_, err := site[1].Expand(context.Background(), "0123456789", [16]byte{}, func(string) {})
			return err
		}
		if err := expand(); !errcode.Is(err, errcode.FileNotFound) {
			f.t.Errorf("with every member: %v", err)
		}
		f.move(1, site[2])
		if err := expand(); !errcode.Is(err, errcode.Unavailable) {
			f.t.Errorf("with one silent: %v", err)
		}
		f.agree(site[:2], site[:2]...)
		if err := expand(); !errcode.Is(err, errcode.Unavailable) {
			f.t.Errorf("just after it was given up for dead: %v", err)
		}
	})
}

func TestAnIdentifierIsNotUnknownWhileItsOnlyHolderIsLongAway(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.move(1, site[2])
		f.agree(site[:2], site[:2]...)
		time.Sleep(10 * time.Minute)
		_, err := site[1].Expand(f.t.Context(), "0123456789", [16]byte{}, func(string) {})
		if !errcode.Is(err, errcode.Unavailable) {
			f.t.Errorf("got %v", err)
		}
	})
}

func TestAKnownTagResolvesWithNeitherVotersNorACoordinator(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.kill(site...)
		f.start(site[0])
		listing, err := site[0].Resolve(f.t.Context(), target, func(string) {})
		if err != nil || !slices.Equal(listing.Published.Unanswered, []string{"here"}) {
			f.t.Errorf("v1 is %+v: %v", listing.Published, err)
		}
	})
}

func TestALookupWaitsForVotersThatAreOnlySlow(t *testing.T) {
	t.Parallel()
	onTwoSites(t, func(f *fleet, here, _ []*machine, disk *moodyDisk) {
		disk.slow.Store(true)
		unpublished := make(chan error)
		go func() { unpublished <- f.unpublish(here[1]) }()
		time.Sleep(retryPause)
		if got := f.lookUp(here[2], "v9"); got != "none" {
			f.t.Errorf("v9 is %q", got)
		}
		if err := <-unpublished; err != nil {
			f.t.Error(err)
		}
	})
}
