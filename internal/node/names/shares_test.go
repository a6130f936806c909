package names

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

// largeShards returns a file of a gigabyte for each of some ranks.
func largeShards(count int) (files []source.Entry) {
	for i := range count {
		file := shard(fmt.Sprint("rank-", i), byte(1+i))
		file.Key.Size = 1 << 30
		files = append(files, file)
	}
	return files
}

// publishLarge has each of some machines publish one of the files.
func (f *fleet) publishLarge(ranks []*machine, files []source.Entry) {
	f.t.Helper()
	var parts []*rank
	for i, m := range ranks {
		parts = append(parts, f.startPart(m, i+1, len(ranks), files[i]))
	}
	for _, part := range parts {
		part.wantWhole(files...)
	}
}

func keeping(machines []*machine, file source.Entry) []*machine {
	return slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return m.Service == nil || !m.Keeps(file.Key) })
}

func (f *fleet) wantCopies(machines []*machine, files []source.Entry, copies int) {
	f.t.Helper()
	for _, file := range files {
		if keepers := keeping(machines, file); len(keepers) != copies {
			f.t.Fatalf("%s is kept on %v", file.Path, addrsOf(keepers))
		}
	}
}

func TestEachPartOfALargeReleaseHasItsOwnTwoKeepersUntilItIsUnpublished(t *testing.T) {
	t.Parallel()
	onSite(t, 6, func(f *fleet, site []*machine) {
		files := largeShards(4)
		f.publishLarge(site[2:], files)
		f.wantCopies(site, files, 2)
		for i, m := range site {
			kept := slices.DeleteFunc(slices.Clone(files), func(e source.Entry) bool { return !m.Keeps(e.Key) })
			if len(kept) > 3 || i >= 2 && !slices.Contains(kept, files[i-2]) {
				f.t.Errorf("machine %d keeps %v", i, kept)
			}
		}
		f.startPart(site[0], 2, 4, files[1]).wantWhole(files...) // It is only checked.
		f.kill(site...)
		f.boot(site...)
		time.Sleep(time.Minute)
		f.wantCopies(site, files, 2)
		if _, err := site[0].Unpublish(f.t.Context(), source.Target{Repo: target.Repo, Revision: "v2"}, func(string) {}); err != nil {
			f.t.Fatal(err)
		}
		time.Sleep(time.Minute)
		f.wantCopies(site, files, 0)
	})
}

func TestALostShareIsReplacedAndADrainedOneHandedOver(t *testing.T) {
	t.Parallel()
	onSite(t, 7, func(f *fleet, site []*machine) {
		files := largeShards(4)
		f.publishLarge(site[3:], files)
		f.wipe(site[6])
		f.agree(site, site[:6]...)
		time.Sleep(time.Minute)
		f.wantCopies(site, files, 2)
		if _, err := site[5].Drain(f.t.Context(), false, func(string) {}); err != nil {
			f.t.Fatal(err)
		}
		f.wantCopies(site[:5], files, 2)
	})
}

func TestTwoMachinesKeepEachOthersShares(t *testing.T) {
	t.Parallel()
	onSite(t, 2, func(f *fleet, site []*machine) {
		files := largeShards(2)
		f.publishLarge(site, files)
		f.wantCopies(site, files, 2)
	})
}

func TestATagWaitsForItsSlowestShareWhoseSiblingsStayKept(t *testing.T) {
	t.Parallel()
	onSite(t, 4, func(f *fleet, site []*machine) {
		files, slow := largeShards(2), 3*proposalLife
		for _, m := range site {
			set(m, &m.secure, func(ctx context.Context, some []source.Entry, moved func()) error {
				for began := time.Now(); some[0] == files[1] && time.Since(began) < slow && pause(ctx, time.Second, nil); {
					moved()
				}
				return ctx.Err()
			})
		}
		first, second := f.startPart(site[0], 1, 2, files[0]), f.startPart(site[1], 2, 2, files[1])
		if time.Sleep(slow - 10*time.Second); len(site[0].tagged("v2")) > 0 {
			f.t.Fatal("the tag is bound without its second share")
		}
		f.wantCopies(site, files[:1], 2)
		first.wantWhole(files...)
		second.wantWhole(files...)
		f.wantCopies(site, files, 2)
	})
}

func TestTheSharesOfAPublisherThatDiesAreLetGo(t *testing.T) {
	t.Parallel()
	onSite(t, 5, func(f *fleet, site []*machine) {
		files := largeShards(2)
		for _, m := range site {
			set(m, &m.secure, func(ctx context.Context, some []source.Entry, _ func()) error {
				if some[0] == files[1] {
					<-ctx.Done()
				}
				return ctx.Err()
			})
		}
		f.startPart(site[4], 1, 2, files[0])
		f.startPart(site[1], 2, 2, files[1])
		f.wantCopies(site, files[:1], 2)
		f.wipe(site[4])
		f.agree(site, site[:4]...)
		time.Sleep(3 * proposalLife)
		f.wantCopies(site, files, 0)
	})
}

func TestPartsThatArePublishedAgainRestoreAShareThatHasLostBothKeepers(t *testing.T) {
	t.Parallel()
	onSite(t, 8, func(f *fleet, site []*machine) {
		files := largeShards(3)
		f.publishLarge(site[5:], files)
		lost := keeping(site, files[1])
		f.wipe(lost...)
		f.start(lost...)
		f.agree(site, site...)
		if warnings := site[0].warnings(); !slices.ContainsFunc(warnings, func(w string) bool { return strings.Contains(w, "whole copy of team/policy@v2") }) {
			f.t.Errorf("the warnings are %q", warnings)
		}
		f.publishLarge(site[5:], files)
		time.Sleep(time.Minute)
		f.wantCopies(site, files, 2)
	})
}

func TestEveryShareIsInTwoRacks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 8)
		for i, m := range site {
			m.config.Rack, m.config.Spot = fmt.Sprint(min(i/5, 1)), i == 7
		}
		f.boot(site...)
		files := largeShards(4)
		f.publishLarge(site[4:], files)
		f.wantCopies(site[:7], files, 2)
		for _, file := range files {
			if pair := keeping(site, file); pair[0].config.Rack == pair[1].config.Rack {
				t.Errorf("%s is on %v, in one rack", file.Path, addrsOf(pair))
			}
		}
	})
}

func TestTheSharesOfPartsInAnotherSiteAreKeptWherePartOneIs(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		here, there := f.addSite("here", 3), f.addSite("there", 3)
		f.boot(here...)
		f.boot(there...)
		files := largeShards(2)
		f.publishLarge([]*machine{there[1], here[1]}, files)
		time.Sleep(time.Minute)
		f.wantCopies(there, files, 2)
		f.wantCopies(here, files, 0)
	})
}

func TestManySharesDependOnFewPairsOfMachines(t *testing.T) {
	t.Parallel()
	for _, spot := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newFleet(t)
			site := f.addSite("here", 7)
			for i, m := range site {
				m.config.Rack, m.config.Spot = fmt.Sprint(i%2), i == 6
			}
			f.boot(site...)
			files := largeShards(18)
			ranks := slices.Repeat(site[:6], 3)
			if spot {
				ranks = slices.Repeat(site[6:], len(files))
			}
			f.publishLarge(ranks, files)
			f.wantCopies(site, files, 2)
			pairs := map[[2]*machine]int{}
			for _, file := range files {
				pairs[[2]*machine(keeping(site, file))]++
			}
			if !slices.Equal(slices.Collect(maps.Values(pairs)), []int{6, 6, 6}) {
				t.Errorf("six machines make %d pairs, of which each would lose the release", len(pairs))
			}
		})
	}
}
