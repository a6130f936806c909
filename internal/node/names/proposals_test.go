package names

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	corenames "github.com/kettle-swarm/kettle/internal/core/names"
	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/tablelog"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// watchedReplica lets a test stand between a machine and the voters.
type watchedReplica struct {
	Replica
	m *machine
}

func (w watchedReplica) Propose(ctx context.Context, subject string, command []byte) ([]byte, error) {
	send := func() ([]byte, error) { return w.Replica.Propose(ctx, subject, command) }
	if around := get(w.m, &w.m.aroundVotes); around != nil {
		return around(command, send)
	}
	return send()
}

// interruptPublish publishes v2 until the voters are first asked, and returns that command. They get it only if sent is set.
func (f *fleet) interruptPublish(m *machine, sent bool) (first []byte) {
	ctx, interrupt := context.WithCancel(f.t.Context())
	defer interrupt()
	set(m, &m.aroundVotes, func(command []byte, send func() ([]byte, error)) ([]byte, error) {
		if first = command; sent {
			_, _ = send()
		}
		interrupt()
		return nil, ctx.Err()
	})
	defer set(m, &m.aroundVotes, nil)
	if _, err := m.Publish(ctx, tagOf("v2"), release.ID, files, ignore); err == nil {
		f.t.Fatal("the publish has succeeded")
	}
	return first
}

func keepersOfV2(site []*machine) []*machine {
	v2 := release
	v2.Tag = "v2"
	return slices.DeleteFunc(slices.Clone(site), func(m *machine) bool { return !m.copies.has(registry.Key(v2)) })
}

func (f *fleet) restart(site ...*machine) {
	f.kill(site...)
	f.boot(site...)
}

func TestATagThatIsBoundAfterItsKeepersHaveRestartedHasTwoCopies(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		late := f.interruptPublish(site[1], false)
		f.restart(site...)
		if _, err := site[0].voter.Propose(f.t.Context(), target.Repo, late); err != nil {
			f.t.Fatal(err)
		}
		if f.wantLatest(site[2], "v2"); len(keepersOfV2(site)) != 2 {
			f.t.Errorf("its keepers are %v", addrsOf(keepersOfV2(site)))
		}
	})
}

func TestCopiesThatWereFreedAreNeverBoundWhateverTheClocksSay(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		late := f.interruptPublish(site[1], false)
		for _, m := range site {
			m.skew = -2 * proposalLife
		}
		f.restart(site...)
		if time.Sleep(2 * proposalLife); len(keepersOfV2(site)) > 0 {
			f.t.Fatal("an abandoned publish still takes room")
		}
		if _, err := site[0].voter.Propose(f.t.Context(), target.Repo, late); err != nil {
			f.t.Fatal(err)
		}
		f.wantLatest(site[2], "v1")
		if f.restart(site...); len(keepersOfV2(site)) > 0 {
			f.t.Fatal("it takes room again after a restart")
		}
		f.mustPublish(site[1], "v2")
		f.wantLatest(site[2], "v2")
	})
}

func TestAPublisherThatWasPausedUntilItsProposalLapsedGoesOn(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		var paused atomic.Bool
		set(site[1], &site[1].aroundVotes, func(_ []byte, send func() ([]byte, error)) ([]byte, error) {
			if !paused.Swap(true) {
				time.Sleep(2 * proposalLife)
			}
			return send()
		})
		if _, err := site[1].Publish(new(command).request(f.t), tagOf("v2"), release.ID, files, ignore); err != nil {
			f.t.Fatal(err)
		}
		f.wantLatest(site[2], "v2")
	})
}

func TestAnUnpublishSparesTheCopiesOfAPublishThatIsAboutToBeBound(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.mustPublish(site[1], "v2")
		late := f.interruptPublish(site[1], false)
		if _, err := site[0].Unpublish(f.t.Context(), tagOf("v2"), ignore); err != nil {
			f.t.Fatal(err)
		}
		time.Sleep(time.Second)
		if _, err := site[0].voter.Propose(f.t.Context(), target.Repo, late); err != nil {
			f.t.Fatal(err)
		}
		if f.wantLatest(site[2], "v2"); len(keepersOfV2(site)) != 2 {
			f.t.Errorf("its keepers are %v", addrsOf(keepersOfV2(site)))
		}
	})
}

func TestARecordThatOnlyOneDiskHasSavedSpoilsNoConfirmedTag(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		records, _ := site[0].table.Decide(f.interruptPublish(site[1], false))
		f.kill(site...)
		if err := saveRecords(vfs.OS{}, site[2].config.Data, records); err != nil || len(records) == 0 {
			f.t.Fatal(records, err)
		}
		f.boot(site[:2]...)
		f.wantWaitFor(site[0], site[2])
		if err := f.publishOther(site[0], "v2"); err != nil {
			f.t.Fatal(err)
		}
		f.start(site[2])
		f.agree(site, site...)
		time.Sleep(time.Minute)
		for _, m := range site {
			if b, _, err := m.lookUp(f.t.Context(), tagOf("v2")); err != nil || b.ID == release.ID {
				f.t.Errorf("v2 is %s: %v", b.ID, err)
			}
		}
	})
}

func TestATagWhosePublisherDiesAsItIsBoundAppearsInItsPlace(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.interruptPublish(site[1], true)
		f.mustPublish(site[2], "v3")
		if len(site[2].tagged("v2")) != 1 {
			f.t.Error("v3 has appeared before v2")
		}
		f.wantLatest(site[0], "v3")
	})
}

func TestAPublishThatIsDrainedWhileItsAnswerIsLostDoesNotPassForRefused(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		set(site[1], &site[1].aroundVotes, func(_ []byte, send func() ([]byte, error)) ([]byte, error) {
			_, _ = send()
			_ = site[1].copies.setDrained(true)
			time.Sleep(siteTimeout)
			return nil, context.DeadlineExceeded
		})
		if err := f.publish(site[1], "v2"); !errcode.Is(err, errcode.Unavailable) {
			f.t.Errorf("the publish ended with %v", err)
		}
		f.wantLatest(site[2], "v2")
	})
}

func TestAPublishThatLosesARaceInAnotherSiteIsRefused(t *testing.T) {
	t.Parallel()
	onTwoSites(t, func(f *fleet, here, there []*machine, _ *moodyDisk) {
		var won registry.Table // The loser's site has yet to hear of this.
		won.Merge(wire.Binding{Name: target.Repo, Tag: "v2", ID: release.Sum, Sequence: 1})
		for _, m := range here {
			set(m, &m.aroundVotes, func(command []byte, _ func() ([]byte, error)) ([]byte, error) {
				_, answer := won.Decide(command, time.Now())
				return answer, nil
			})
		}
		if err := f.publish(there[1], "v2"); !errcode.Is(err, errcode.Invalid) {
			f.t.Errorf("the publish ended with %v", err)
		}
	})
}

func TestAnInterruptedPublishDoesNotLongKeepTheFilesOfAnUnpublishedTag(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.mustPublish(site[1], "v2")
		f.interruptPublish(site[1], false)
		if _, err := site[0].Unpublish(f.t.Context(), tagOf("v2"), ignore); err != nil {
			f.t.Fatal(err)
		}
		if time.Sleep(20 * time.Second); len(keepersOfV2(site)) > 0 {
			f.t.Errorf("%v still keep it", addrsOf(keepersOfV2(site)))
		}
	})
}

func TestAPendingTagThatNoCoordinatorConfirmsIsNeverDenied(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		set(site[0], &site[0].aroundVotes, func([]byte, func() ([]byte, error)) ([]byte, error) { return nil, context.Canceled })
		f.interruptPublish(site[1], true)
		for i, want := range []string{"", "v2"} {
			if got := f.lookUp(site[i], "v2"); got != want {
				f.t.Errorf("on machine %d, v2 is %q", i, got)
			}
		}
	})
}

func TestAPublishThatLosesItsTagBetweenItsTwoDecisionsLeavesNoCopy(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		set(site[1], &site[1].aroundVotes, func(_ []byte, send func() ([]byte, error)) ([]byte, error) {
			defer time.Sleep(time.Second)
			defer site[0].learn(wire.Binding{Name: target.Repo, Tag: "v2", ID: release.Sum, Sequence: 1}) // from across a split
			return send()
		})
		err := f.publish(site[1], "v2")
		if time.Sleep(callTimeout); !errcode.Is(err, errcode.Invalid) || len(keepersOfV2(site)) > 0 {
			f.t.Errorf("it ended with %v, and %v keep its files", err, addrsOf(keepersOfV2(site)))
		}
	})
}

// loseTag has a publish of v2 die between its two decisions, and another content take the tag across a split.
func (f *fleet) loseTag(site []*machine) {
	records, _ := site[0].table.Decide(f.interruptPublish(site[1], false))
	rival := registry.Records(wire.Binding{Name: target.Repo, Tag: "v2", ID: release.Sum, Sequence: 1})
	site[0].replica.Learn(append(rival, records...)...)
	time.Sleep(2 * proposalLife)
}

func TestAnAbandonedPublishThatHasLostItsTagLeavesNoCopy(t *testing.T) {
	t.Parallel()
	onSite(t, 4, func(f *fleet, site []*machine) {
		if f.loseTag(site); len(keepersOfV2(site)) > 0 {
			f.t.Errorf("%v keep its files", addrsOf(keepersOfV2(site)))
		}
		if titles := site[1].Titles(release.Sum); slices.ContainsFunc(titles, func(t inventory.Title) bool { return slices.Contains(t.Revisions, "v2") }) {
			f.t.Errorf("its files go by %v", titles)
		}
		outcome, err := site[1].Drain(f.t.Context(), false, ignore)
		if err != nil || slices.ContainsFunc(outcome.Bindings, func(b wire.Binding) bool { return b.Tentative }) {
			f.t.Errorf("a drain hands over %v: %v", outcome.Bindings, err)
		}
	})
}

func TestAPublishThatSeemsToHaveLostItsTagIsKeptWhileASiteIsSilent(t *testing.T) {
	t.Parallel()
	onTwoSites(t, func(f *fleet, here, there []*machine, _ *moodyDisk) {
		f.move(1, there...)
		if f.loseTag(here); len(keepersOfV2(here)) != registry.Copies {
			f.t.Errorf("%v keep its files, although the other site may have confirmed it", addrsOf(keepersOfV2(here)))
		}
		f.move(0, there...)
		if time.Sleep(2 * proposalLife); len(keepersOfV2(here)) > 0 {
			f.t.Errorf("%v still keep its files", addrsOf(keepersOfV2(here)))
		}
	})
}

func TestAnAbandonedPublishWithALapsedAttemptLeavesNoCopy(t *testing.T) {
	t.Parallel()
	onSite(t, 4, func(f *fleet, site []*machine) {
		bind := f.interruptPublish(site[1], false)
		change, _ := registry.ReadChange(bind)
		change.Bind.Attempt++ // An earlier one, which a drain has ended.
		for _, command := range [][]byte{registry.Change{Lapse: change.Bind}.Encode(), bind} {
			if _, err := site[0].replica.Propose(f.t.Context(), target.Repo, command); err != nil {
				f.t.Fatal(err)
			}
		}
		if time.Sleep(2 * proposalLife); len(keepersOfV2(site)) > 0 {
			f.t.Errorf("%v keep its files", addrsOf(keepersOfV2(site)))
		}
		_, err := site[0].replica.Propose(f.t.Context(), target.Repo, bind) // Its second request, much delayed.
		if err != nil || len(site[0].tagged("v2")) > 0 {
			f.t.Errorf("the tag has %v without a keeper: %v", site[0].tagged("v2"), err)
		}
		f.mustPublish(site[1], "v2")
	})
}

// abandon leaves v2 tentative, with a lapsed attempt and no keeper. It returns the publisher's request to bind it.
func (f *fleet) abandon(site []*machine) (bind []byte) {
	bind = f.interruptPublish(site[1], false)
	change, _ := registry.ReadChange(bind)
	change.Bind.Attempt++
	for _, command := range [][]byte{registry.Change{Lapse: change.Bind}.Encode(), bind} {
		if _, err := site[0].replica.Propose(f.t.Context(), target.Repo, command); err != nil {
			f.t.Fatal(err)
		}
	}
	time.Sleep(2 * proposalLife)
	return bind
}

func TestAnAbandonedPublishThatLeavesNoCopyFreesItsTag(t *testing.T) {
	t.Parallel()
	onSite(t, 4, func(f *fleet, site []*machine) {
		f.abandon(site)
		if err := f.publishOther(site[1], "v2"); err != nil {
			f.t.Fatal(err)
		}
		if f.wantLatest(site[2], "v2"); !errcode.Is(f.publish(site[3], "v2"), errcode.Invalid) {
			f.t.Error("the first files are not refused now")
		}
	})
}

func TestAFreedPublishIsNeverConfirmed(t *testing.T) {
	t.Parallel()
	onSite(t, 4, func(f *fleet, site []*machine) {
		change, _ := registry.ReadChange(f.abandon(site))
		change.Bind.Attempt += 2 // Its publisher was only paused, and makes an attempt that has not lapsed.
		for _, c := range []registry.Change{{Free: change.Bind}, change} {
			if _, err := site[0].replica.Propose(f.t.Context(), target.Repo, c.Encode()); err != nil {
				f.t.Fatal(err)
			}
		}
		f.wantLatest(site[2], "v1")
		f.mustPublish(site[1], "v2") // A new publish of the same files is another matter.
		f.wantLatest(site[2], "v2")
	})
}

func TestAnAbandonedTagIsNotFreedWhileASiteIsSilent(t *testing.T) {
	t.Parallel()
	onTwoSites(t, func(f *fleet, here, there []*machine, _ *moodyDisk) {
		f.abandon(here)
		f.move(1, there...)
		if err := f.publishOther(here[1], "v2"); err == nil || errcode.Is(err, errcode.Invalid) || len(here[0].tagged("v2")) > 0 {
			f.t.Fatalf("the publish does not wait for the other site, and ends with %v", err)
		}
		f.move(0, there...)
		if err := f.publishOther(here[1], "v2"); err != nil {
			f.t.Fatal(err)
		}
		f.wantLatest(there[0], "v2")
	})
}

// saveRecords adds records to the table of a machine that is off.
func saveRecords(fsys vfs.FS, data string, records [][]byte) error {
	log, stored, err := tablelog.Open(fsys, data)
	if err != nil {
		return err
	}
	return log.Save(corenames.Write{Records: records, Note: stored.Note})
}
