package names

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
)

// alias moves "best" for a command, which may have asked before.
func (f *fleet) alias(m *machine, c *command, tag string) Outcome {
	f.t.Helper()
	outcome, err := m.Alias(c.request(f.t), tagOf("best"), tag, ignore)
	if err != nil {
		f.t.Error(err)
	}
	return outcome
}

func (f *fleet) wantBest(m *machine, want string) {
	f.t.Helper()
	if got := f.lookUp(m, "best"); got != want {
		f.t.Errorf("best is %q, not %q", got, want)
	}
}

func TestAMoveOfAnAliasThatIsSentAgainUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.mustPublish(site[0], "v2")
		var first, second, removal, last command
		for _, step := range []struct {
			command   *command
			tag, want string
		}{
			{&first, "v1", "v1"},
			{&second, "v2", "v2"},
			{&first, "v1", "v2"},
			{&removal, "", "none"},
			{&second, "v2", "none"},
			{&last, "v1", "v1"},
			{&removal, "", "v1"},
		} {
			f.alias(site[1], step.command, step.tag)
			f.wantBest(site[2], step.want)
		}
		f.wantLatest(site[0], "v2")
	})
}

func TestMovesOfAnAliasAtOneMomentAllSucceedAndOutlastAPowerCut(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.mustPublish(site[0], "v2")
		f.mustPublish(site[0], "v3")
		var moving sync.WaitGroup
		for i, tag := range []string{"v1", "v2", "v3"} {
			moving.Go(func() { f.alias(site[i], new(command), tag) })
		}
		moving.Wait()
		winner := f.lookUp(site[0], "best")
		if winner == "" || winner == "none" {
			f.t.Fatalf("best is %q", winner)
		}
		f.kill(site...)
		f.boot(site...)
		f.wantBest(site[1], winner)
	})
}

func TestAnAliasSparesItsTagFromARetirementAndNotFromAnUnpublish(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.mustPublish(site[0], "v2")
		f.mustPublish(site[0], "v3")
		var early command
		site[0].read(func(t *registry.Table) { early.planned.Ends = t.Publishes(target.Repo, "v1", "v2") }) // before the alias is made
		f.alias(site[2], new(command), "v1")
		for i, c := range []*command{&early, {}} {
			outcome, err := site[1].Retire(c.request(f.t), tagOf("v3"), 1, ignore)
			if err != nil || len(outcome.Bindings) != 1-i {
				f.t.Errorf("the retirement ended %v: %v", outcome.Bindings, err)
			}
			f.wantBest(site[0], "v1")
		}
		if _, err := site[1].Unpublish(f.t.Context(), tagOf("best"), ignore); !errcode.Is(err, errcode.Invalid) {
			f.t.Errorf("unpublishing the alias got %v", err)
		}
		if err := f.unpublish(site[1]); err != nil {
			f.t.Fatal(err)
		}
		f.wantBest(site[0], "none")
	})
}

func TestMovesOfAnAliasOnBothSidesOfASplitAreAConflictUntilTheNext(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		east, west := f.addSite("east", 2), f.addSite("west", 2)
		f.start(west...)
		f.boot(east...)
		f.agree(west, west...)
		for _, tag := range []string{"v1", "v2", "v3"} {
			f.mustPublish(east[0], tag)
		}
		f.alias(west[1], new(command), "v1")
		f.wantBest(east[1], "v1")

		f.move(1, west...)
		if outcome := f.alias(east[1], new(command), "v2"); len(outcome.Unanswered) != 1 {
			t.Errorf("the sites that did not answer are %q", outcome.Unanswered)
		}
		f.wantBest(west[1], "") // It says that it may be behind.
		f.alias(west[1], new(command), "v3")
		f.move(0, west...)
		time.Sleep(time.Minute)
		for _, m := range []*machine{east[1], west[1]} {
			if _, err := m.Resolve(t.Context(), tagOf("best"), ignore); !errcode.Is(err, errcode.Corrupt) {
				t.Errorf("after the merge, a lookup got %v", err)
			}
		}
		f.alias(west[0], new(command), "v2")
		f.wantBest(east[1], "v2")
	})
}
