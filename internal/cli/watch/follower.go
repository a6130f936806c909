package watch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/orders"
)

// retryPause is the pause before a tag that could not be had is tried again, and stallPause that between two looks at a download.
const retryPause, stallPause = 2 * time.Second, time.Second

// firstLead is how many tags a watcher reaches ahead after its first loss. That doubles with each loss, until it has caught up.
const firstLead = 4

// Source is the daemon, as the follower of one published name sees it. Await and a download run in the background.
type Source interface {
	// Await returns the news that follows a digest, for a watcher at a place. It fails only when ctx ends.
	Await(ctx context.Context, seen uint64, from *registry.Step) (_ orders.News, ok bool)
	// Prepare returns a download of a tag, which must be run once.
	Prepare(tag string) Download
	// Withdraw takes back the line of a tag if the reader has not begun it, and reports whether it did.
	Withdraw(tag string) bool
	// Note tells the user something. Complain tells of a download that has failed, or with nil that none is failing any more.
	Note(text string)
	Complain(err error)
}

// Download gets one version.
type Download struct {
	// Run returns once the version is whole and held.
	Run func(ctx context.Context) (Line, error)
	// Stuck reports whether it is waiting for something that nobody supplies.
	Stuck func() bool
}

// call is a function that runs in the background. The zero value is idle.
type call[T any] struct {
	cancel context.CancelFunc
	done   chan T
}

func (c *call[T]) start(ctx context.Context, f func(context.Context) T) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan T, 1)
	c.cancel, c.done = cancel, done
	go func() {
		defer cancel()
		done <- f(ctx)
	}()
}

// stop ends the call, if there is one, and returns its result.
func (c *call[T]) stop() (result T) {
	if c.done != nil {
		c.cancel()
		result, c.done = <-c.done, nil
	}
	return result
}

type outcome struct {
	line Line
	err  error
}

// follower is one call of FollowTags.
//
// A watcher that is slower than a trainer with --keep would lose tag after tag, since the next in order is also the next to be retired.
// So after such a loss it gets a later tag ahead of its turn. That is printed once those before it have been printed or retired.
type follower struct {
	*place
	source   Source
	awaiting call[orders.News]
	// held has the tags that are whole and have yet to be printed.
	held map[string]Line

	fetching call[outcome]
	download Download
	step     registry.Step // of the download
	moved    time.Time     // when that was last seen not to be stuck
	retryAt  time.Time
	// outlasted is the last tag that was retired during its download.
	outlasted registry.Step
	// lead is how many tags ahead to reach, and lost is set while that is to be done.
	lead int
	lost bool
	// failing is set from a failed download until one succeeds, or no tag is due.
	failing bool
	// retracted is set if the line of the last tag was taken back, so that the reader may still need that tag.
	retracted bool
}

// FollowTags has the tags of a name printed until ctx ends, starting from some news. With skip, it always gets the latest.
func FollowTags(ctx context.Context, source Source, news orders.News, skip bool, lines chan<- Line) {
	f := &follower{place: newPlace(skip), source: source, held: map[string]Line{}}
	f.hear(news)
	defer f.awaiting.stop()
	defer f.abandon()
	tick := time.NewTicker(stallPause)
	defer tick.Stop()
	for ctx.Err() == nil {
		f.listen(ctx)
		f.withdrawUnpublished()
		due := f.due()
		if f.failing && len(due) == 0 {
			f.failing = false
			source.Complain(nil)
		}
		ready, offer := f.choose(due), lines
		if ready.Tag == "" {
			offer = nil
		}
		f.pursue(ctx, due)
		select {
		case offer <- f.held[ready.Tag]:
			delete(f.held, ready.Tag)
			// News from a later place, or from none, would not say if this tag is unpublished.
			if f.last == nil || f.last.After(ready) {
				f.awaiting.stop()
			}
			f.printed(ready)
			f.retracted = false
		case news := <-f.awaiting.done:
			f.awaiting.done = nil
			f.hear(news)
		case result := <-f.fetching.done:
			f.fetching.done = nil
			f.conclude(ctx, result)
		case <-tick.C:
			if f.fetching.done != nil && !f.download.Stuck() {
				f.moved = time.Now()
			}
		case <-ctx.Done():
		}
		f.report("Left out, since unpublished meanwhile", f.news.Unpublished)
		f.report("Left out, since a later tag has been printed", f.news.Tags)
	}
}

// due adds to the tags that are to be printed one that was retired during its download, unless that has failed. Any download may take that long.
func (f *follower) due() []registry.Step {
	underWay := f.fetching.done != nil && slices.Contains(f.news.Retired, f.step.Tag)
	if underWay {
		f.outlasted = f.step
	}
	due, s := f.place.due(), f.outlasted
	_, whole := f.held[s.Tag]
	if (underWay || whole && slices.Contains(f.news.Retired, s.Tag)) && !f.news.Live(s.Tag) && (f.last == nil || s.After(*f.last)) {
		due = append(due, s)
		slices.SortFunc(due, registry.Step.Compare)
	}
	if len(due) == 0 && f.retracted && f.news.Live(f.last.Tag) {
		return []registry.Step{*f.last}
	}
	return due
}

// withdrawUnpublished takes back the last line if its tag has been unpublished. A tag that only made way for later ones is still
// the newest on this machine, until one of those replaces its line.
func (f *follower) withdrawUnpublished() {
	if f.last != nil && f.withdrawn[f.last.Tag] && !slices.Contains(f.news.Retired, f.last.Tag) {
		f.retractLast()
	}
}

func (f *follower) retractLast() {
	if f.last != nil && f.source.Withdraw(f.last.Tag) {
		f.retracted = true
	}
}

func (f *follower) listen(ctx context.Context) {
	if seen, from := f.news.Digest, f.last; f.awaiting.done == nil {
		f.awaiting.start(ctx, func(ctx context.Context) orders.News {
			news, _ := f.source.Await(ctx, seen, from) // Then it is not used.
			return news
		})
	}
}

func (f *follower) report(why string, steps []registry.Step) {
	if tags := f.leftOut(steps); len(tags) > 0 {
		f.source.Note(fmt.Sprintf("%s: %s.", why, strings.Join(tags, ", ")))
	}
}

// choose returns the tag to print now, or zero. It lets go of those that will not be printed.
func (f *follower) choose(due []registry.Step) (ready registry.Step) {
	wanted := map[string]bool{}
	for i, s := range due {
		if _, whole := f.held[s.Tag]; !whole {
			continue
		}
		if i == 0 || f.jumps() {
			ready = s
			clear(wanted)
		}
		wanted[s.Tag] = true
	}
	f.releaseBut(wanted)
	return ready
}

func (f *follower) releaseBut(wanted map[string]bool) {
	for tag, line := range f.held {
		if !wanted[tag] {
			_ = line.Hold.Close() // It was only locked.
			delete(f.held, tag)
		}
	}
}

// pursue starts the next download. One that is under way goes on, unless its tag is no longer due, or it is stuck and need not be
// waited for.
func (f *follower) pursue(ctx context.Context, due []registry.Step) {
	var next registry.Step
	if len(due) == 0 {
		f.lead, f.lost = 0, false
	} else if next = due[0]; f.jumps() {
		next = due[len(due)-1]
	}
	switch {
	case f.fetching.done == nil:
	case !slices.ContainsFunc(due, func(s registry.Step) bool { return s.Tag == f.step.Tag }):
		f.abandon()
		f.lost = len(due) > 0
	case f.step.Tag != next.Tag && time.Since(f.moved) >= orders.StallTime:
		f.abandon()
	default:
		return
	}
	if _, whole := f.held[next.Tag]; whole || next.Tag == "" || next.Tag == f.step.Tag && time.Now().Before(f.retryAt) {
		return
	}
	if f.lost && len(f.held) == 0 && !f.jumps() {
		f.lead = min(max(2*f.lead, firstLead), len(due)-1)
		next = due[f.lead]
	}
	download := f.source.Prepare(next.Tag)
	f.download, f.step, f.moved, f.lost = download, next, time.Now(), false
	f.fetching.start(ctx, func(ctx context.Context) outcome {
		line, err := download.Run(ctx)
		return outcome{line, err}
	})
}

func (f *follower) abandon() {
	if hold := f.fetching.stop().line.Hold; hold != nil {
		_ = hold.Close() // It was only locked.
	}
}

// conclude takes the outcome of the download.
func (f *follower) conclude(ctx context.Context, result outcome) {
	err := result.err
	switch {
	case err == nil:
		result.line.Tag = f.step.Tag // Its listing may be that of another tag with the same content.
		f.held[f.step.Tag] = result.line
	case slices.Contains(f.news.Conflicts, f.step.Tag), errcode.Is(err, errcode.FileNotFound):
		f.refused[f.step.Tag], f.settled[f.step.Tag] = true, true
		err = fmt.Errorf("leaving out %s: %w", f.step.Tag, err)
	case errcode.Is(err, errcode.RevisionNotFound):
		f.lost = true
	case errcode.Is(err, errcode.NoSpace):
		f.releaseBut(nil)
		if f.skip { // The unread line is out of date, and its folder may be what takes the room.
			f.retractLast()
		}
	case errors.Is(err, context.DeadlineExceeded):
		f.hurried = true
	}
	if f.failing = err != nil; f.failing {
		f.retryAt = time.Now().Add(retryPause)
	}
	if ctx.Err() == nil {
		f.source.Complain(err)
	}
}
