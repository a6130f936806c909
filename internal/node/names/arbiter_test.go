package names

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
)

// inEitherSite runs a test twice, with each site as the trainer's. Both have heard of v1 and v2.
func inEitherSite(t *testing.T, test func(f *fleet, trainers, evaluators []*machine)) {
	t.Helper()
	for _, names := range [][2]string{{"east", "west"}, {"west", "east"}} {
		synctest.Test(t, func(t *testing.T) {
			f := newFleet(t)
			trainers, evaluators := f.addSite(names[0], 2), f.addSite(names[1], 2)
			f.start(evaluators...)
			f.boot(trainers...)
			f.agree(evaluators, evaluators...)
			f.mustPublish(trainers[1], "v1")
			f.mustPublish(trainers[1], "v2")
			test(f, trainers, evaluators)
		})
	}
}

// step publishes a tag with --keep 1.
func (f *fleet) step(m *machine, tag string) Outcome {
	f.t.Helper()
	f.mustPublish(m, tag)
	outcome, err := m.Retire(f.t.Context(), tagOf(tag), 1, ignore)
	if err != nil {
		f.t.Fatal(err)
	}
	return outcome
}

func (f *fleet) wantTags(m *machine, want ...string) {
	f.t.Helper()
	listed, err := m.Tags(f.t.Context(), target.Repo)
	var got []string
	for _, b := range listed.Bindings {
		got = append(got, b.Tag)
	}
	if !slices.Equal(got, want) {
		f.t.Errorf("the tags are %q, not %q: %v", got, want, err)
	}
}

// decideTogether holds the first two changes with some words back, until both have been sent to voters.
func (f *fleet) decideTogether(words ...string) {
	arrived := make(chan struct{}, 2)
	both := make(chan struct{})
	open := sync.OnceFunc(func() { close(both) })
	for _, m := range f.machines {
		set(m, &m.aroundVotes, func(command []byte, send func() ([]byte, error)) ([]byte, error) {
			if slices.ContainsFunc(words, func(word string) bool { return bytes.Contains(command, []byte(word)) }) {
				select {
				case arrived <- struct{}{}:
				default:
				}
				if len(arrived) == cap(arrived) {
					open()
				}
				<-both
			}
			return send()
		})
	}
}

func TestAMoveAndARetirementInTwoSitesNeverBothTakeEffect(t *testing.T) {
	t.Parallel()
	inEitherSite(t, func(f *fleet, trainers, evaluators []*machine) {
		f.alias(evaluators[1], new(command), "v1")
		f.mustPublish(trainers[1], "v3")
		f.decideTogether(`"move"`, `"retires"`)
		var retiring sync.WaitGroup
		retiring.Go(func() {
			if _, err := trainers[1].Retire(f.t.Context(), tagOf("v3"), 1, ignore); err != nil {
				f.t.Error(err)
			}
		})
		_, err := evaluators[1].Alias(f.t.Context(), tagOf("best"), "v2", ignore)
		retiring.Wait()
		want := "v2"
		if errcode.Is(err, errcode.RevisionNotFound) {
			want = "v1"
		} else if err != nil {
			f.t.Fatal(err)
		}
		f.step(trainers[1], "v4")
		for _, m := range f.machines {
			f.wantBest(m, want)
			f.wantTags(m, want, "v4")
		}
	})
}

func TestMovesAtOneMomentInTwoSitesMakeNoConflict(t *testing.T) {
	t.Parallel()
	inEitherSite(t, func(f *fleet, here, there []*machine) {
		f.decideTogether(`"move"`)
		var moving sync.WaitGroup
		moving.Go(func() { f.alias(here[1], new(command), "v1") })
		f.alias(there[1], new(command), "v2")
		moving.Wait()
		if best := f.lookUp(here[0], "best"); best != "v1" && best != "v2" || best != f.lookUp(there[0], "best") {
			f.t.Errorf("best is %q", best)
		}
	})
}

func TestARetirementSparesWhatASilentSiteHasHeardOf(t *testing.T) {
	t.Parallel()
	inEitherSite(t, func(f *fleet, trainers, evaluators []*machine) {
		f.move(1, evaluators...)
		f.alias(evaluators[1], new(command), "v1")
		if caveat := f.step(trainers[1], "v3").Caveat; !strings.Contains(caveat, "spared v2 and v1") {
			f.t.Errorf("the caveat is %q", caveat)
		}
		f.kill(trainers...)
		f.boot(trainers...)
		f.step(trainers[0], "v4")
		f.wantTags(trainers[1], "v1", "v2", "v4")

		f.move(0, evaluators...)
		time.Sleep(time.Minute)
		f.move(1, evaluators...) // It has heard of v4 now.
		f.alias(evaluators[1], new(command), "v4")
		f.step(trainers[1], "v5")
		f.move(0, evaluators...)
		time.Sleep(time.Minute)
		f.step(trainers[1], "v6")
		f.wantTags(evaluators[1], "v4", "v6")
		f.wantBest(trainers[0], "v4")
	})
}

func TestNoAliasMovesToATagThatASilentSiteMayRetire(t *testing.T) {
	t.Parallel()
	inEitherSite(t, func(f *fleet, trainers, evaluators []*machine) {
		f.move(1, evaluators...)
		f.mustPublish(trainers[1], "v3")
		evaluators[1].replica.Learn(slices.Collect(trainers[1].table.Records())...) // as by way of a third site
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
		defer cancel()
		if _, err := evaluators[1].Alias(ctx, tagOf("best"), "v3", ignore); err == nil {
			f.t.Error("the alias has moved")
		}
		f.move(0, evaluators...)
		f.alias(evaluators[1], new(command), "v3")
		f.wantBest(trainers[1], "v3")
	})
}

func TestAnAliasThatHasLostItsTagToARetirementSparesTheOneBefore(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.alias(site[0], new(command), "v1")
		f.step(site[0], "v2")
		f.step(site[0], "v3")
		late := registry.Move{Name: target.Repo, Alias: "best", Tag: "v2", ID: 2} // as an earlier release decided it
		site[0].read(func(t *registry.Table) { late = t.Replacing(late) })
		if err := site[0].commit(f.t.Context(), ignore, registry.Change{Moved: &late}); err != nil {
			f.t.Fatal(err)
		}
		f.step(site[0], "v4")
		f.wantTags(site[1], "v1", "v4")
	})
}

func TestATagAndAnAliasOfOneSpellingNeverBothTakeEffect(t *testing.T) {
	t.Parallel()
	inEitherSite(t, func(f *fleet, site, _ []*machine) {
		f.decideTogether(`"move"`, `"bind"`)
		published := make(chan error)
		go func() { published <- f.publish(site[0], "best") }()
		_, moved := site[1].Alias(f.t.Context(), tagOf("best"), "v1", ignore)
		if bound := <-published; (bound == nil) == (moved == nil) {
			f.t.Errorf("the publish ends with %v, and the move with %v", bound, moved)
		}
	})
}

func TestARetirementSparesATagThatAnOrderNames(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		order := func(revision string, generation uint64, ended bool) {
			o := registry.Order{Generation: generation, Ended: ended}
			o.Target, o.Newest, o.Interval = "team/Policy@"+revision, 1, time.Minute
			if err := site[0].commit(f.t.Context(), ignore, registry.Change{Order: &o}); err != nil {
				f.t.Fatal(err)
			}
		}
		order("main", 1, false)
		order("v1", 1, false)
		f.step(site[0], "v2")
		f.step(site[0], "v3")
		f.wantTags(site[1], "v1", "v3")
		order("v1", 2, true)
		f.step(site[0], "v4")
		f.wantTags(site[1], "v4")
	})
}
